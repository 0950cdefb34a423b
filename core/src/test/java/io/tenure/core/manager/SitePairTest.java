package io.tenure.core.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.cluster.ClusterStateMachine;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.protocol.map.SiteRole;
import io.tenure.protocol.map.SiteState;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests the managers of two sites together, on a simulated network and with model nodes. */
final class SitePairTest {
  private static final ClusterSettings SETTINGS = new ClusterSettings(ModelSite.PARTITION_COUNT, 3);
  private static final SiteRequest.Builder SWITCHOVER =
      SiteRequest.newBuilder().setSwitchover(3_000);
  private static final SiteRequest.Builder PROMOTE = SiteRequest.newBuilder().setPromote(true);
  private static final SiteRequest.Builder DETACH = SiteRequest.newBuilder().setDetach(true);
  private static final SiteRequest.Builder ATTACH =
      SiteRequest.newBuilder().setAttach(SiteRequest.Attach.getDefaultInstance());
  private static final SiteRequest.Builder CONFIRM_STOPPED =
      SiteRequest.newBuilder().setConfirmStopped(false);

  private final Simulation simulation = new Simulation(1);
  private final ModelSite east = new ModelSite(simulation, "east", SETTINGS.toBootstrapCommand());
  private final ModelSite west;

  SitePairTest() {
    east.settings.maxLeasePeriod = Duration.ofSeconds(30);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(east.getState()).isEqualTo(SiteState.SINGLE);
    west = createStandby("west", 7);
    west.awaitPromotable();
  }

  @Test
  void attachesStandbyUnderCeilingAndNextTerm() {
    assertThat(east.getState().ceilingIndex())
        .isEqualTo((1L << 32) + (1L << 38))
        .isEqualTo(west.getState().ceilingIndex());
    assertThat(east.getState().maxLeasePeriodMillis()).isEqualTo(30_000);
    assertThat(east.getState().peerEndpoints())
        .containsExactlyInAnyOrderElementsOf(west.getEndpoints());
    assertThat(west.getConfigs())
        .allMatch(config -> SiteState.getTermOf(config.primaryEpoch()) == 1);
    assertThat(SiteState.getTermOf(west.getMap().getVersion())).isEqualTo(1);
  }

  @Test
  void enforcesRevocationOfEitherSiteAtBothUntilItIsWithdrawn() {
    Revocations eastList = createRevocations("e", 1);
    Revocations westList = createRevocations("f", 1);
    east.setRevocationFile(eastList);
    west.setRevocationFile(westList);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(List.of(east, west))
        .allSatisfy(
            site -> assertThat(site.revocations.getTokenHashesList()).containsOnly("e0", "f0"));

    east.setRevocationFile(Revocations.getDefaultInstance());
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(List.of(east.revocations, west.revocations)).containsOnly(westList);

    east.setRevocationFile(westList);
    simulation.runFor(Duration.ofSeconds(3));
    east.setRevocationFile(Revocations.getDefaultInstance());
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(List.of(east.revocations, west.revocations)).containsOnly(westList);

    west.setRevocationFile(Revocations.getDefaultInstance());
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(List.of(east.revocations, west.revocations))
        .containsOnly(Revocations.getDefaultInstance());
  }

  @Test
  void keepsLongListOfActiveSiteThroughLeaderChangesAndForcedPromotion() {
    Revocations list =
        createRevocations("e", 1_201).toBuilder().addCertificateSerialNumbers("0a").build();
    east.setRevocationFile(list);
    simulation.runFor(Duration.ofSeconds(3));
    for (ModelSite site : List.of(east, west)) {
      site.group.leader.service.onLeadershipChanged(false);
      site.group.electLeader(1);
      simulation.runFor(Duration.ofSeconds(5));
    }
    cutSites();
    west.runCommand(PROMOTE);
    west.awaitRole(SiteRole.ACTIVE);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(west.revocations).isEqualTo(list);
  }

  @Test
  void keepsRevocationWhoseFileIsGoneThroughSwitchovers() {
    Revocations list = createRevocations("e", 1);
    east.setRevocationFile(list);
    simulation.runFor(Duration.ofSeconds(3));
    east.stopNodes();
    east.startNodes();
    simulation.runFor(Duration.ofSeconds(5));
    for (ModelSite site : List.of(east, west)) {
      site.runCommand(SWITCHOVER);
      site.awaitPromotable();
      simulation.runFor(Duration.ofSeconds(3));
      assertThat(List.of(east.revocations, west.revocations)).containsOnly(list);
    }
  }

  private static Revocations createRevocations(String prefix, int count) {
    return Revocations.newBuilder()
        .addAllTokenHashes(IntStream.range(0, count).mapToObj(index -> prefix + index).toList())
        .build();
  }

  @Test
  void switchesOverInBothDirectionsWithRisingIndexesAndEpochs() {
    long ceilingIndex = east.getState().ceilingIndex();
    east.runCommand(SWITCHOVER);
    west.awaitRole(SiteRole.ACTIVE);
    assertThat(west.getState().grantsWithheld()).isFalse();
    for (PartitionConfig config : west.getConfigs()) {
      assertThat(config.window().baseIndex()).isEqualTo(ceilingIndex);
      assertThat(config.window().recoveries())
          .containsExactly(new RecoveryPoint(config.primaryEpoch(), 1, 100 + config.partition()));
    }

    east.awaitPromotable();
    assertThat(east.getConfigs().getFirst().window().recoveries())
        .isEqualTo(west.getConfigs().getFirst().window().recoveries());
    west.runCommand(SWITCHOVER);
    east.awaitRole(SiteRole.ACTIVE);
    assertThat(east.getConfigs())
        .allMatch(config -> SiteState.getTermOf(config.primaryEpoch()) == 2)
        .allMatch(config -> config.window().baseIndex() > ceilingIndex + (1L << 38));
    west.awaitPromotable();
    assertThat(west.getState().term()).isEqualTo(3);
  }

  @Test
  void cancelsSealThatStandbyDoesNotReportEvenAfterLeaderChange() {
    west.copiesSeals = false;
    long sealId = east.runCommand(SWITCHOVER).getLocal().getRecord().getSealId();
    east.group.leader.service.onLeadershipChanged(false);
    east.group.electLeader(1);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(east.getState().role()).isEqualTo(SiteRole.SEALING);

    east.awaitRole(SiteRole.ACTIVE);
    assertThat(east.getState().isSealCancelled(sealId)).isTrue();
    assertThat(east.getStatus().getLocal().getRecord().getCancellation())
        .contains("did not report");
    assertThat(west.getState().role()).isEqualTo(SiteRole.STANDBY);
  }

  @Test
  void withholdsGrantsUntilCutOffSiteHasSealed() {
    cutSites();
    west.runCommand(PROMOTE);
    west.awaitRole(SiteRole.ACTIVE);
    assertThat(west.getState().holdoffMillis()).isEqualTo(30_000);
    assertThat(west.getStatus().getPromotionReportsList()).hasSize(ModelSite.PARTITION_COUNT);

    east.seals = false;
    simulation.getNetwork().heal();
    east.awaitRole(SiteRole.RETIRED);
    east.runCommand(ATTACH);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(west.getState().grantsWithheld()).isTrue();
    assertThat(east.getState().role()).isEqualTo(SiteRole.RETIRED);
    assertThat(west.getRefusal(CONFIRM_STOPPED)).contains("the old site is running");
    assertThat(east.getRefusal(DETACH)).contains("was promoted");

    east.seals = true;
    east.awaitPromotable();
    assertThat(west.getState().grantsWithheld()).isFalse();
    assertThat(west.getState().holdoffMillis()).isEqualTo(30_000);
  }

  @Test
  void keepsRetiredSiteAfterForcedPromotionUntilItIsAttached() {
    west.runCommand(PROMOTE);
    east.awaitRole(SiteRole.RETIRED);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(west.getState().grantsWithheld()).isFalse();
    assertThat(east.getState().role()).isEqualTo(SiteRole.RETIRED);
  }

  @Test
  void acceptsConfirmationWhileOnlyTheOldManagersRun() {
    east.stopNodes();
    west.runCommand(PROMOTE);
    east.awaitRole(SiteRole.RETIRED);
    simulation.runFor(Duration.ofSeconds(3));
    west.runCommand(SiteRequest.newBuilder().setConfirmStopped(true));
    assertThat(west.getState().grantsWithheld()).isFalse();
    assertThat(west.getState().holdoffMillis()).isZero();
  }

  @Test
  void restartsPartitionsOnlyAfterStandbyHasAnswered() {
    cutSites();
    restartEastNodes();
    assertThat(east.getConfigs()).noneMatch(config -> east.getMap().isRunning(config.primary()));
    assertThat(east.getStatus().getAwaitsStandbyAnswer()).isTrue();

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(east.getConfigs()).allMatch(config -> east.getMap().isRunning(config.primary()));
    assertThat(west.getConfigs().getFirst().window().recoveries())
        .hasSize(1)
        .isEqualTo(east.getConfigs().getFirst().window().recoveries());

    cutSites();
    restartEastNodes();
    assertThat(east.getConfigs()).noneMatch(config -> east.getMap().isRunning(config.primary()));
  }

  @Test
  void restartsPartitionsAfterDetach() {
    cutSites();
    restartEastNodes();
    east.runCommand(DETACH);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(east.getConfigs()).allMatch(config -> east.getMap().isRunning(config.primary()));

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(east.getState().isPaired()).isFalse();
    assertThat(west.getRefusal(PROMOTE)).contains("detached");

    west.runCommand(ATTACH);
    west.awaitPromotable();
    assertThat(east.getState().isPaired()).isTrue();
  }

  @Test
  void boundsLimitByAcknowledgedCeiling() {
    long ceilingIndex = east.getState().ceilingIndex();
    cutSites();
    proposeLimit(ceilingIndex + 1_000);
    assertThat(east.getConfigs().getFirst().window().limitIndex()).isEqualTo(ceilingIndex);

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(east.getState().ceilingIndex()).isEqualTo(ceilingIndex + (1L << 38));
  }

  @Test
  void allowsLongerLeasesOnlyOnceStandbyHasAgreed() {
    cutSites();
    east.settings.maxLeasePeriod = Duration.ofSeconds(60);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(east.getState().maxLeasePeriodMillis()).isEqualTo(30_000);

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(east.getState().maxLeasePeriodMillis()).isEqualTo(60_000);

    east.settings.maxLeasePeriod = Duration.ofSeconds(10);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(east.getState().maxLeasePeriodMillis()).isEqualTo(10_000);
    assertThat(west.getState().maxLeasePeriodMillis()).isEqualTo(60_000);
  }

  @Test
  void refusesPromotionAfterSnapshotUntilClosureIsComplete() {
    west.needsSnapshot = true;
    west.completesClosure = false;
    simulation.runFor(Duration.ofSeconds(1));
    west.needsSnapshot = false;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(west.getRefusal(PROMOTE)).contains("has not completed its copy");
    assertThat(east.getRefusal(SWITCHOVER)).contains("has not completed its copy");

    west.completesClosure = true;
    west.awaitPromotable();
  }

  @Test
  void ignoresSecondStandby() {
    ModelSite north = createStandby("north", 8);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(north.getRefusal(PROMOTE)).contains("has not accepted");
    assertThat(east.getState().peerEndpoints())
        .containsExactlyInAnyOrderElementsOf(west.getEndpoints());
  }

  @Test
  void reportsCopiedConsumerAsLostOnlyAfterForcedPromotion() {
    AdminRequest.Builder registration =
        AdminRequest.newBuilder().setRegisterConsumer(5).setConsumerNameHash(9);
    east.sendRequest(registration);
    east.runCommand(SWITCHOVER);
    east.awaitPromotable();
    assertThat(west.sendRequest(registration).getConsumerLoss().getRecoveryIndex()).isZero();

    east.runCommand(PROMOTE);
    east.awaitRole(SiteRole.ACTIVE);
    assertThat(east.sendRequest(registration).getConsumerLoss().getRecoveryIndex())
        .isEqualTo(east.getState().promotionIndex());
    assertThat(
            east.sendRequest(registration.setConsumerNameHash(10))
                .getConsumerLoss()
                .getRecoveryIndex())
        .isZero();
  }

  @Test
  void keepsSiteStateInSnapshot() {
    west.runCommand(PROMOTE);
    west.awaitRole(SiteRole.ACTIVE);
    ClusterStateMachine copy = new ClusterStateMachine();
    copy.installSnapshot(west.group.leader.service.takeSnapshot());
    assertThat(copy.findState().getMap().createUpdate(0)).isEqualTo(west.getMap().createUpdate(0));
    assertThat(copy.findState().getPromotionReports()).hasSize(ModelSite.PARTITION_COUNT);
  }

  private ModelSite createStandby(String name, long siteId) {
    ModelSite standby =
        new ModelSite(
            simulation,
            name,
            SETTINGS.toStandbyBootstrapCommand(
                ModelManagerGroup.CLUSTER_ID, siteId, 0, east.getEndpoints()));
    standby.peer = east;
    if (east.peer == null) {
      east.peer = standby;
    }
    simulation.runFor(Duration.ofMillis(100));
    return standby;
  }

  private void cutSites() {
    simulation.getNetwork().partition(east.getMachines(), west.getMachines());
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void restartEastNodes() {
    east.stopNodes();
    simulation.runFor(Duration.ofSeconds(1));
    east.startNodes();
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void proposeLimit(long limitIndex) {
    PartitionConfig config = east.getConfigs().getFirst();
    ModelNode primary =
        east.nodes.stream()
            .filter(node -> node.self.equals(config.primary()))
            .findFirst()
            .orElseThrow();
    Proposal proposal =
        new Proposal(
            0, config.epoch(), config.primary(), config.inSync(), limitIndex, false, Map.of());
    primary.process.getEventLoop().execute(() -> primary.link.submitProposal(proposal));
    simulation.runFor(Duration.ofSeconds(1));
  }
}
