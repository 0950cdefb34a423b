package io.tenure.core.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.link.SiteRelay;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.core.manager.proto.SiteReport;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.core.manager.proto.SiteStatus;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteRole;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A site of real managers and three {@link ModelNode}s, whose primaries report as told. */
final class ModelSite {
  static final int PARTITION_COUNT = 6;
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  final ModelManagerGroup group;
  final List<ModelNode> nodes = new ArrayList<>();
  final ManagerSettings settings = new ManagerSettings();
  private final Simulation simulation;

  /** The site whose seals this one copies. */
  ModelSite peer;

  /** What the managers last told the last node to enforce. */
  Revocations revocations = Revocations.getDefaultInstance();

  boolean seals = true;
  boolean copiesSeals = true;
  boolean completesClosure = true;
  boolean needsSnapshot;

  ModelSite(Simulation simulation, String name, byte[] bootstrapCommand) {
    this.simulation = simulation;
    group = new ModelManagerGroup(simulation, name + "-", bootstrapCommand, settings);
    for (int i = 0; i < 3; i++) {
      nodes.add(new ModelNode(simulation.addMachine(name + "-node-" + i)));
    }
    startNodes();
  }

  void startNodes() {
    for (ModelNode node : nodes) {
      node.startProcess(group.getAddresses());
      Acceptor acceptor = new Acceptor(node.process.getEventLoop(), ModelManagerGroup.CLUSTER_ID);
      acceptor.addService(Role.SITE, new SiteRelay(node.link));
      try {
        node.process.getNetwork().listen(node.machine.getAddress(7400), acceptor::startHandshake);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      node.process.getEventLoop().execute(() -> reportPeriodically(node));
    }
    nodes.getLast().link.setRevocationListener(list -> revocations = list);
  }

  /** Sets the access file of the first node, until it restarts. */
  void setRevocationFile(Revocations list) {
    ServerReport report = ServerReport.newBuilder().setRevocations(list).build();
    nodes.getFirst().link.setReportSupplier(() -> report);
  }

  void stopNodes() {
    nodes.forEach(node -> node.process.kill());
  }

  List<Address> getEndpoints() {
    return nodes.stream().map(node -> node.machine.getAddress(7400)).toList();
  }

  List<SimulatedMachine> getMachines() {
    return Stream.concat(
            nodes.stream().map(node -> node.machine),
            group.managers.stream().map(manager -> manager.process.getMachine()))
        .toList();
  }

  ClusterMap getMap() {
    return group.leader.service.findMap();
  }

  SiteState getState() {
    return getMap().getMode().site();
  }

  List<PartitionConfig> getConfigs() {
    return getMap().createUpdate(0).configs();
  }

  SiteStatus getStatus() {
    return runCommand(SiteRequest.newBuilder().setStatus(true));
  }

  void awaitRole(SiteRole role) {
    simulation.runUntil(() -> getState().role() == role, TIMEOUT);
  }

  void awaitPromotable() {
    simulation.runUntil(
        () ->
            SiteRecords.findPromotionRefusal(group.leader.service.findStatus().getSite().getLocal())
                == null,
        TIMEOUT);
    simulation.runFor(Duration.ofMillis(500));
  }

  SiteStatus runCommand(SiteRequest.Builder request) {
    AdminReply reply = sendRequest(AdminRequest.newBuilder().setSite(request));
    assertThat(reply.getError().getMessage()).isEmpty();
    return reply.getSite();
  }

  String getRefusal(SiteRequest.Builder request) {
    return sendRequest(AdminRequest.newBuilder().setSite(request)).getError().getMessage();
  }

  AdminReply sendRequest(AdminRequest.Builder request) {
    List<byte[]> replies = new ArrayList<>();
    ModelNode node = nodes.getFirst();
    node.process
        .getEventLoop()
        .execute(() -> node.link.forwardAdminRequest(request.build().toByteArray(), replies::add));
    simulation.runUntil(() -> !replies.isEmpty(), TIMEOUT);
    return ManagerMessages.parseMessage(AdminReply.parser(), replies.getFirst());
  }

  private void reportPeriodically(ModelNode node) {
    if (node.self != null) {
      SiteState site = node.map.getMode().site();
      SiteReport.Builder report = SiteReport.newBuilder();
      for (PartitionConfig config : node.map.createUpdate(0).configs()) {
        if (config.primary().equals(node.self)) {
          report
              .addPartitionsBuilder()
              .setPartition(config.partition())
              .setPrimaryEpoch(config.primaryEpoch())
              .setSealId(getSealId(site))
              .setLastPrimaryEpoch(1)
              .setLastIndex(100 + config.partition())
              .setClosureRound(completesClosure ? site.closureRound() : -1)
              .setNeedsSnapshot(needsSnapshot)
              .setServing(site.role() == SiteRole.ACTIVE);
        }
      }
      node.link.reportSite(report.build(), /* urgent= */ true);
    }
    node.process
        .getEventLoop()
        .schedule(Duration.ofMillis(20).toNanos(), () -> reportPeriodically(node));
  }

  private long getSealId(SiteState site) {
    return switch (site.role()) {
      case ACTIVE -> 0;
      case SEALING, RETIRED, PROMOTING -> seals ? site.sealId() : 0;
      case STANDBY -> copiesSeals && peer.getState().isSealOrdered() ? peer.getState().sealId() : 0;
    };
  }
}
