package io.tenure.verification.simulator.workload;

import io.tenure.client.PutOptions;
import io.tenure.history.History;
import io.tenure.history.HistoryEvent;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random clients that use the whole API. Their results are checked against the committed logs, and
 * recorded as a history.
 */
public final class Workload implements ClientLoad {
  /** The "few seconds" of P5. */
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(5);

  private final WorkloadContext context;
  private final List<WorkloadClient> clients = new ArrayList<>();
  private final List<String> unreadKeys;

  /** The actors of a client that holds nothing and suffers no fault of its own. */
  private final List<Actor> outsideActors = new ArrayList<>();

  public Workload(SimulatedCluster cluster, WorkloadSpec spec) {
    context = new WorkloadContext(cluster, spec);
    unreadKeys = new KeyNamespace(cluster, context.choices, "unread/", 1, 0).listKeys();
  }

  /** Writes the unread keys, and starts the clients. */
  public void start() {
    runCalls(unreadKeys, (actor, key) -> actor.putKey(key, PutOptions.defaults()));
    for (int i = 0; i < context.spec.clientCount(); i++) {
      clients.add(new WorkloadClient(context));
    }
    SimulatedClient outsideHost = connectClient();
    if (context.isEnabled(Activity.FOREIGN_RELEASES)) {
      outsideActors.add(new ForeignReleaseActor(context, outsideHost));
    }
    if (context.isEnabled(Activity.IDEMPOTENT_WRITES)) {
      Gateways gateways = new Gateways(context.choices, this::getHosts);
      outsideActors.add(new IdempotentWriteActor(context, outsideHost, gateways));
      outsideActors.add(new HttpLockActor(context, outsideHost, gateways));
    }
    outsideActors.forEach(Actor::scheduleStep);
  }

  /** Makes every client read and write one key of {@code partition} often, for a few seconds. */
  @Override
  public void pollPartition(int partition) {
    clients.forEach(client -> client.pollPartition(partition));
  }

  /** Starts no step for {@code duration}. Calls in flight and renewals continue. */
  public void suspendSteps(Duration duration) {
    context.idleEndNanos = context.cluster.getNanos() + duration.toNanos();
  }

  /**
   * Returns one key per partition that no client uses before the final read, so that only a scrub
   * or a snapshot can find damage to it.
   */
  @Override
  public List<String> getUnreadKeys() {
    return unreadKeys;
  }

  @Override
  public List<SimulatedClient> getHosts() {
    return clients.stream().map(WorkloadClient::getHost).toList();
  }

  /**
   * Runs {@code fault}, and requires that for {@code duration} every call of one client succeeds
   * within {@link #MAX_OUTAGE}.
   */
  public void probeAvailability(Runnable fault, Duration duration) {
    SimulatedClient host = connectClient();
    long endNanos = context.cluster.getNanos() + duration.toNanos();
    List<AvailabilityProbe> probes =
        IntStream.range(0, context.cluster.getSpec().partitionCount)
            .mapToObj(partition -> new AvailabilityProbe(context, host, partition, endNanos))
            .toList();
    probes.forEach(Actor::scheduleStep);
    context.cluster.runFor(context.choices.drawMillis(1, 1_000));
    fault.run();
    context.cluster.runUntil(
        () -> probes.getFirst().isStopped() && probes.stream().allMatch(Actor::isStopped));
    host.getProcess().kill();
  }

  /** Lets every writer finish its step. Feed readers continue. */
  public void stopWriting() {
    context.stopping = true;
  }

  public boolean hasStoppedWriting() {
    return clients.stream().allMatch(WorkloadClient::hasStoppedWriting)
        && outsideActors.stream().allMatch(Actor::isStopped);
  }

  public boolean hasExpiringEntries() {
    return context.model.hasExpiringEntries(LongHoldActor.MIN_PERIOD_MILLIS - 1);
  }

  public boolean areReadersCaughtUp() {
    return clients.stream().allMatch(WorkloadClient::isCaughtUp);
  }

  /** Kills every client and starts no other. */
  public void terminateClients() {
    clients.forEach(WorkloadClient::terminate);
    clients.clear();
    outsideActors.forEach(actor -> actor.host.kill());
    outsideActors.clear();
  }

  /**
   * Reads every key outside {@code lostPartitions}, and returns the complete history. Writers must
   * have stopped and readers caught up.
   */
  public History finishHistory(Set<Integer> lostPartitions) {
    context.recorder.close();
    context.outages.recordLastFreezes();
    clients.forEach(WorkloadClient::recordCaughtUp);
    context.history.append(new HistoryEvent.WritesEnded(context.cluster.getNanos()));
    runCalls(
        Stream.of(
                context.plain.listKeys(),
                context.mixed.listKeys(),
                context.guarded.listKeys(),
                listRecoverableUnreadKeys())
            .flatMap(List::stream)
            .filter(key -> !lostPartitions.contains(context.cluster.getPartition(key)))
            .toList(),
        Actor::readKey);
    return context.history;
  }

  /** A forced recovery deletes an altered key. */
  private List<String> listRecoverableUnreadKeys() {
    return unreadKeys.stream()
        .filter(
            key ->
                context.cluster.getConfig(context.cluster.getPartition(key)).generationIndex() == 0)
        .toList();
  }

  private SimulatedClient connectClient() {
    SimulatedClient host =
        context.cluster.startClient(context.cluster.createClientOptions().callTimeout(MAX_OUTAGE));
    context.cluster.awaitResult(host.getConnection());
    return host;
  }

  /** Makes one call per key from a new client, and throws if one fails. */
  private void runCalls(List<String> keys, BiFunction<Actor, String, CompletableFuture<?>> call) {
    SimulatedClient host = connectClient();
    Actor actor = new KeyActor(context, host);
    keys.forEach(key -> context.cluster.awaitResult(call.apply(actor, key)));
    host.getProcess().kill();
  }
}
