package io.tenure.verification.simulator.workload;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.MirrorEqualsScan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One instance of the named consumer that all clients share. It is interrupted, acknowledges less
 * than it applied, stalls and leaves. It finishes with a comparison once the writers stop.
 */
final class ConsumerActor extends Actor {
  /** A consumer with the output of all its instances. */
  record Group(String name, FeedOptions start, MirrorEqualsScan mirror) {}

  private record Instance(
      Group group, FeedConsumer consumer, @Nullable Runnable comparison, boolean last) {}

  private @Nullable Instance open;
  private boolean finished;

  ConsumerActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  boolean shouldStop() {
    return finished;
  }

  @Override
  CompletableFuture<?> runStep() {
    Instance current = open;
    if (current == null) {
      return openInstance();
    }
    if (current.comparison != null && current.consumer.isFinished()) {
      context.cluster.getCoverage().increment("client.consumer_comparisons");
      current.comparison.run();
      finished = current.last;
      if (!context.stopping && choices.drawBoolean(0.3)) {
        retireGroup(current.group);
      }
      return closeInstance(current);
    }
    if (!current.last
        && (context.stopping
            || !current.group.equals(context.consumerGroup)
            || choices.drawBoolean(0.03))) {
      return closeInstance(current);
    }
    if (!context.stopping && choices.drawBoolean(0.1)) {
      return choices.drawBoolean(0.5) ? current.consumer.commitAsync() : awaitHoldTime();
    }
    return pollInstance(current);
  }

  private CompletableFuture<?> openInstance() {
    Group group = getOrCreateGroup();
    boolean last = context.stopping;
    Runnable comparison = last || choices.drawBoolean(0.5) ? group.mirror.beginCatchUp() : null;
    ConsumerOptions options =
        ConsumerOptions.of(comparison == null ? group.start : group.start.untilCaughtUp())
            .label(host.getName())
            .ttl(context.drawLeasePeriod())
            .processingTimeout(choices.drawMillis(last ? 60_000 : 1_000, last ? 300_000 : 20_000))
            .maxBatchChanges(last ? 500 : choices.drawLogUniform(1, 500));
    return new Consumers(client)
        .openInstanceAsync(group.name, options)
        .thenAccept(
            consumer -> {
              group.mirror.recordOpened();
              open = new Instance(group, consumer, comparison, last);
            });
  }

  private Group getOrCreateGroup() {
    if (context.consumerGroup == null) {
      FeedOptions start =
          (choices.drawBoolean(0.6) ? FeedOptions.fromSnapshot() : FeedOptions.fromLatest())
              .prefix(context.drawNamespace().getPrefix());
      context.consumerGroup =
          new Group(
              "consumer-" + host.getNanos(),
              start,
              new MirrorEqualsScan(
                  context.cluster, start, MirrorEqualsScan.Policy.SKIP_OLDER_INDEXES));
    }
    return context.consumerGroup;
  }

  private void retireGroup(Group group) {
    if (group.equals(context.consumerGroup)) {
      context.consumerGroup = null;
    }
  }

  private CompletableFuture<?> pollInstance(Instance current) {
    CompletableFuture<List<Change>> poll = current.consumer.pollAsync(choices.drawMillis(1, 1_500));
    if (!context.stopping && choices.drawBoolean(0.25)) {
      // This is what an interrupt does to a blocking poll.
      scheduleTask(
          choices.drawMillis(1, 100).dividedBy(choices.drawLogUniform(1, 1_000)),
          () -> poll.complete(List.of()));
    }
    return poll.thenAccept(changes -> applyChanges(current, changes))
        .exceptionallyCompose(
            failure -> {
              if (!FeedActor.isCursorExpired(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              current.group.mirror.checkExpiry();
              retireGroup(current.group);
              return closeInstance(current);
            });
  }

  private void applyChanges(Instance current, List<Change> changes) {
    boolean complete = changes.isEmpty() || context.stopping || choices.drawBoolean(0.5);
    int appliedCount = complete ? changes.size() : choices.drawInt(0, changes.size());
    changes.subList(0, appliedCount).forEach(current.group.mirror::applyChange);
    if (complete) {
      current.consumer.acknowledge();
    } else if (choices.drawBoolean(0.5)) {
      current.consumer.acknowledge(choices.drawInt(0, appliedCount));
    }
  }

  private CompletableFuture<Void> closeInstance(Instance current) {
    open = null;
    return current.consumer.closeAsync();
  }
}
