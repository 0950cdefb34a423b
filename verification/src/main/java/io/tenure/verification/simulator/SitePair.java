package io.tenure.verification.simulator;

import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.core.store.HistoryBounds;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.SiteRole;
import io.tenure.protocol.map.SiteState;
import io.tenure.verification.simulator.invariant.SitesFollowRules;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Two sites in one simulation. Clients and the checks of their results use {@link #getCluster},
 * which stands for whichever site was promoted last, and whose committed logs continue across
 * promotions.
 */
public final class SitePair {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);

  private final SimulatedCluster cluster;
  private final List<SimulatedCluster> sites;
  private SimulatedCluster promotedSite;
  private long promotedTerm;

  /** Creates the sites without servers, so that observers can be added before {@link #start}. */
  public SitePair(long seed, ClusterSpec spec) {
    cluster = new SimulatedCluster(seed, spec, this);
    sites = List.of(new SimulatedCluster(cluster, "a-"), new SimulatedCluster(cluster, "b-"));
    promotedSite = sites.getFirst();
    SitesFollowRules rules = cluster.getMonitor().addObserver(new SitesFollowRules(this));
    ClusterObserver forwarder =
        new ClusterObserver() {
          @Override
          public void onMapApplied(SimulatedManager manager, ClusterMap map) {
            rules.onMapApplied(manager, map);
          }

          @Override
          public void onLogReset(
              SimulatedNode node,
              int partition,
              long commitIndex,
              long baseIndex,
              HistoryBounds before,
              HistoryBounds after) {
            rules.onSiteCommitted(node, partition, baseIndex, /* record= */ null);
          }
        };
    sites.forEach(site -> site.getMonitor().addObserver(forwarder));
  }

  /** Starts both sites, and waits until the second could be promoted. */
  public static SitePair startPair(long seed, Consumer<ClusterSpec> customizer) {
    ClusterSpec spec = new ClusterSpec();
    customizer.accept(spec);
    SitePair pair = new SitePair(seed, spec);
    pair.start();
    pair.startStandby();
    pair.awaitStandby();
    return pair;
  }

  /** Starts the first site. */
  public void start() {
    sites.getFirst().start();
  }

  /** Starts the second site as the standby of the first, without waiting for its copy. */
  public void startStandby() {
    SimulatedCluster active = sites.getFirst();
    sites
        .getLast()
        .startServers(
            active.getClusterId(),
            active.getNodes().stream().map(SimulatedNode::getAddress).toList());
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public List<SimulatedCluster> getSites() {
    return sites;
  }

  /** Returns the site that was promoted last, or else the first one. It may have retired. */
  public SimulatedCluster getActive() {
    return promotedSite;
  }

  /** Returns the site other than {@link #getActive}, whatever its role. */
  public SimulatedCluster getStandby() {
    return sites.get(1 - sites.indexOf(promotedSite));
  }

  public static SiteState getState(SimulatedCluster site) {
    return site.getMap().getMode().site();
  }

  public SimulatedCluster getSiteOf(SimulatedNode node) {
    return node.cluster;
  }

  /** Returns whether the standby is attached, and S2 allows its promotion. */
  public boolean isStandbyClosed() {
    SiteState standby = getState(getStandby());
    return standby.role() == SiteRole.STANDBY
        && standby.closureRound() % 4 == 3
        && getState(getActive()).isPaired();
  }

  /** Returns whether every in-sync member of the standby has applied every committed record. */
  public boolean isStandbyCaughtUp() {
    SimulatedCluster standby = getStandby();
    return IntStream.range(0, cluster.getSpec().partitionCount)
        .allMatch(
            partition ->
                standby.getConfig(partition).inSync().stream()
                    .map(member -> standby.getNode(member.nodeId()).findReplicas())
                    .allMatch(
                        replicas ->
                            replicas != null
                                && replicas.getAppliedIndex(partition)
                                    == cluster.getCommittedLog(partition).getLastIndex()));
  }

  public void awaitStandby() {
    cluster.runUntil(() -> isStandbyClosed() && isStandbyCaughtUp());
  }

  /** Delays every packet between the sites' present servers by {@code oneWayDelay}. */
  public void setLinkDelay(Duration oneWayDelay) {
    for (SimulatedServer first : sites.getFirst().getServers()) {
      for (SimulatedServer second : sites.getLast().getServers()) {
        cluster.getNetwork().setExtraDelay(first.getMachine(), second.getMachine(), oneWayDelay);
        cluster.getNetwork().setExtraDelay(second.getMachine(), first.getMachine(), oneWayDelay);
      }
    }
  }

  public void cutLink() {
    cluster.partitionNetwork(sites.getFirst().getServers(), sites.getLast().getServers());
  }

  /** Sends {@code request} once, and returns whether the site's managers have accepted it. */
  public boolean runCommand(SimulatedCluster site, SiteRequest.Builder request) {
    CompletableFuture<AdminReply> reply =
        site.getOperator().sendRequest(AdminRequest.newBuilder().setSite(request).build());
    long deadlineNanos = cluster.getNanos() + COMMAND_TIMEOUT.toNanos();
    cluster.runUntil(() -> reply.isDone() || cluster.getNanos() > deadlineNanos);
    boolean answered = reply.state() == Future.State.SUCCESS;
    cluster.addTraceLine(
        "the command %s at %s gets %s",
        request.getKindCase(),
        site.getOperator(),
        !answered
            ? "no reply"
            : reply.resultNow().hasError() ? reply.resultNow().getError().getMessage() : "ok");
    return answered && !reply.resultNow().hasError();
  }

  /** Repeats {@code request} until it is accepted. */
  public void awaitCommand(SimulatedCluster site, SiteRequest.Builder request) {
    long deadlineNanos = cluster.getNanos() + SimulatedCluster.DEFAULT_TIMEOUT.toNanos();
    while (!runCommand(site, request)) {
      if (cluster.getNanos() > deadlineNanos) {
        throw new AssertionError(
            "Liveness: the command %s is not accepted (seed %d)"
                .formatted(request.getKindCase(), cluster.getSimulation().getSeed()));
      }
      cluster.runFor(Duration.ofMillis(200));
    }
  }

  /** Switches over once, and waits until the other site serves. */
  public void switchOver() {
    SimulatedCluster standby = getStandby();
    awaitCommand(getActive(), SiteRequest.newBuilder().setSwitchover(COMMAND_TIMEOUT.toMillis()));
    awaitServing(standby);
  }

  /** Promotes the standby by force, and waits until it serves. */
  public void promoteStandby() {
    SimulatedCluster standby = getStandby();
    awaitCommand(standby, SiteRequest.newBuilder().setPromote(true));
    awaitServing(standby);
  }

  /** Makes the retired site the standby, and waits until it could be promoted. */
  public void failBack() {
    awaitCommand(
        getStandby(), SiteRequest.newBuilder().setAttach(SiteRequest.Attach.getDefaultInstance()));
    awaitStandby();
  }

  private void awaitServing(SimulatedCluster site) {
    cluster.runUntil(
        () ->
            site.equals(promotedSite)
                && IntStream.range(0, cluster.getSpec().partitionCount).allMatch(site::isServing));
  }

  /** Runs when the first manager of {@code site} has applied a new map. */
  void handleMap(SimulatedCluster site) {
    SiteState state = getState(site);
    if (!state.isStandby() && state.term() > promotedTerm) {
      promotedTerm = state.term();
      promotedSite = site;
      cluster.getMonitor().reportPromotion(site.getMap());
    }
  }
}
