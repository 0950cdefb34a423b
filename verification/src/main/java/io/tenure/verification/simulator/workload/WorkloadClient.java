package io.tenure.verification.simulator.workload;

import io.tenure.client.ClientOptions;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedGateway;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An application whose process is replaced by a new one, on a new machine, after it ends. */
final class WorkloadClient {
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(300);

  private static final Duration EXIT_DELAY = Duration.ofMillis(500);

  private final WorkloadContext context;
  private final List<Actor> writers = new ArrayList<>();
  private SimulatedClient host;
  private final List<FeedActor> feedActors = new ArrayList<>();
  private @Nullable FeedActor watchActor;
  private @Nullable MirrorActor mirrorActor;
  private boolean terminated;
  private boolean closed;

  WorkloadClient(WorkloadContext context) {
    this.context = context;
    host = startHost();
    superviseHost();
  }

  SimulatedClient getHost() {
    return host;
  }

  /** Returns whether no call of the current process is in flight, and none will follow. */
  boolean hasStoppedWriting() {
    return !closed && writers.stream().allMatch(Actor::isStopped);
  }

  boolean isCaughtUp() {
    return !feedActors.isEmpty()
        && feedActors.getFirst().host.isAlive()
        && feedActors.stream().allMatch(FeedActor::isCaughtUp)
        && Objects.requireNonNull(watchActor).isCaughtUp();
  }

  void recordCaughtUp() {
    feedActors.forEach(FeedActor::recordCaughtUp);
  }

  /** Closes the client in the middle of its work. The process ends once that has completed. */
  private void closeClient() {
    SimulatedClient closing = host;
    context.cluster.addTraceLine("%s closes its client", closing);
    context.cluster.getCoverage().increment("client.closes");
    writers.forEach(Actor::closeActor);
    feedActors.forEach(FeedActor::closeActor);
    Objects.requireNonNull(watchActor).closeActor();
    // The process outlives its client, so that its holders can still believe.
    var _ =
        closing
            .getApi()
            .closeAsync()
            .thenRun(() -> context.cluster.getSimulation().schedule(EXIT_DELAY, closing::kill));
    closed = true;
  }

  private void slewClock(SimulatedClient client) {
    if (client.isAlive()) {
      // Half of the slews are extreme.
      client.setClockSlew(
          SimulatedClient.MAX_CLOCK_SLEW
              * Math.clamp(context.choices.random().nextDouble(-2, 2), -1, 1));
      context
          .cluster
          .getSimulation()
          .schedule(context.choices.drawMillis(500, 120_000), () -> slewClock(client));
    }
  }

  void pollPartition(int partition) {
    if (!writers.isEmpty() && !closed) {
      writers.add(new PollingActor(context, host, partition));
      writers.getLast().scheduleStep(Duration.ZERO);
    }
  }

  void terminate() {
    terminated = true;
    host.kill();
  }

  private void superviseHost() {
    if (terminated) {
      return;
    }
    if (!host.isAlive() || host.getConnection().isCompletedExceptionally()) {
      host.getProcess().kill();
      writers.clear();
      closed = false;
      host = startHost();
    }
    context.cluster.getSimulation().schedule(SUPERVISION_INTERVAL, this::superviseHost);
  }

  private ClientOptions selectEndpoints() {
    List<SimulatedGateway> gateways = context.cluster.getGateways();
    if (gateways.isEmpty() || context.choices.drawBoolean(0.25)) {
      return context.cluster.createClientOptions();
    }
    context.cluster.getCoverage().increment("client.through_gateway");
    return context.cluster.createClientOptions(gateways);
  }

  private SimulatedClient startHost() {
    ClientOptions options =
        selectEndpoints()
            .callTimeout(context.choices.drawMillis(200, 30_000))
            .idleTimeout(context.choices.drawMillis(1_000, 300_000));
    SimulatedClient started = context.cluster.startClient(options);
    if (context.isEnabled(Activity.CLOCK_SLEWS)) {
      slewClock(started);
    }
    var _ =
        started
            .getConnection()
            .thenRun(() -> started.getProcess().getEventLoop().execute(this::startActors));
    return started;
  }

  /** With gateways there are several, so that some share a filter and thereby a stream. */
  private void startFeedActors() {
    List<FeedActor> earlierActors = List.copyOf(feedActors);
    feedActors.clear();
    int actorCount = context.cluster.getGateways().isEmpty() ? 1 : 2;
    for (int index = 0; index < actorCount; index++) {
      feedActors.add(
          new FeedActor(
              context,
              host,
              /* watcher= */ false,
              earlierActors.isEmpty() ? null : earlierActors.get(index).getSavedProgress()));
    }
    feedActors.forEach(FeedActor::scheduleStep);
  }

  private void startActors() {
    writers.add(new KeyActor(context, host));
    writers.add(new JobActor(context, host));
    writers.add(
        context.choices.drawBoolean(0.5)
            ? new KeyActor(context, host)
            : new LeaseActor(context, host));
    if (context.isEnabled(Activity.FENCED_UPDATES)) {
      writers.add(new FencedUpdateActor(context, host));
    }
    if (context.isEnabled(Activity.CLAIMS_AND_COUNTERS)) {
      writers.add(new ClaimActor(context, host));
    }
    if (context.isEnabled(Activity.READING_TRANSACTIONS)) {
      writers.add(new ReadingTransactionActor(context, host));
    }
    if (context.isEnabled(Activity.SHARED_LOCKS)) {
      writers.add(new SharedLockActor(context, host));
      writers.add(new SharedLockActor(context, host));
    }
    if (context.isEnabled(Activity.CROSS_PARTITION_TRANSACTIONS)) {
      for (int i = 0; i < 3; i++) {
        writers.add(new CrossPartitionActor(context, host));
      }
      writers.add(new LeasedReadActor(context, host));
    }
    if (context.isEnabled(Activity.LOCK_GROUPS)) {
      writers.add(new LockGroupActor(context, host));
    }
    if (context.isEnabled(Activity.PIPELINES)) {
      writers.add(new PipelineActor(context, host));
    }
    if (context.isEnabled(Activity.FEED_MIRRORS)) {
      mirrorActor = new MirrorActor(context, host, mirrorActor);
      writers.add(mirrorActor);
      writers.add(new ConsumerActor(context, host));
    }
    if (context.isEnabled(Activity.LONG_HOLDS)) {
      writers.add(new LongHoldActor(context, host));
    }
    if (context.isEnabled(Activity.CLIENT_CLOSES)) {
      writers
          .getFirst()
          .scheduleTask(
              context.choices.drawMillis(1_000, 30_000),
              () -> {
                if (!context.stopping) {
                  closeClient();
                }
              });
    }
    writers.forEach(Actor::scheduleStep);
    startFeedActors();

    watchActor =
        new FeedActor(
            context,
            host,
            /* watcher= */ true,
            watchActor == null ? null : watchActor.getSavedProgress());
    watchActor.scheduleStep();
  }
}
