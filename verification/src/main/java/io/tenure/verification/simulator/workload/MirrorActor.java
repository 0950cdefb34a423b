package io.tenure.verification.simulator.workload;

import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.MirrorEqualsScan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Copies a prefix from a snapshot to an output that has no transactions, so that its saved cursor
 * lags behind what it has applied. It finishes with a comparison once the writers stop.
 */
final class MirrorActor extends Actor {
  /** What survives the process. */
  static final class Output {
    private final FeedOptions start;
    private final MirrorEqualsScan mirror;
    private @Nullable String savedCursor;

    private Output(WorkloadContext context) {
      start = FeedOptions.fromSnapshot().prefix(context.drawObservedNamespace().getPrefix());
      mirror =
          new MirrorEqualsScan(
              context.cluster,
              start,
              context.choices.drawElement(
                  List.of(
                      MirrorEqualsScan.Policy.APPLY_ALL, MirrorEqualsScan.Policy.SKIP_KNOWN_IDS)));
    }
  }

  private record OpenReader(FeedReader reader, @Nullable Runnable comparison, boolean last) {}

  private Output output;
  private @Nullable OpenReader open;
  private boolean finished;

  MirrorActor(WorkloadContext context, SimulatedClient host, @Nullable MirrorActor predecessor) {
    super(context, host);
    output = predecessor == null ? new Output(context) : predecessor.output;
  }

  @Override
  boolean shouldStop() {
    return finished;
  }

  @Override
  CompletableFuture<?> runStep() {
    if (open != null && !open.last && (context.stopping || choices.drawBoolean(0.3))) {
      closeReader();
      return awaitHoldTime();
    }
    return (open == null ? openReader() : pollReader(open))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                closeReader();
                if (FeedActor.isCursorExpired(failure)) {
                  output.mirror.checkExpiry();
                  output = new Output(context);
                }
              }
            });
  }

  private CompletableFuture<?> openReader() {
    FeedOptions options =
        output.savedCursor == null
            ? output.start
            : FeedOptions.from(FeedCursor.parse(output.savedCursor))
                .prefix(output.start.getPrefix());
    boolean last = context.stopping;
    Runnable comparison = last || choices.drawBoolean(0.7) ? output.mirror.beginCatchUp() : null;
    return client
        .openFeedAsync(comparison == null ? options : options.untilCaughtUp())
        .thenAccept(
            reader -> {
              open = new OpenReader(reader, comparison, last);
              output.savedCursor = reader.cursor().toString();
            });
  }

  private CompletableFuture<?> pollReader(OpenReader current) {
    return current
        .reader
        .pollAsync(Duration.ofSeconds(1))
        .thenAccept(
            batch -> {
              batch.ifPresent(this::applyBatch);
              if (current.comparison != null && current.reader.isFinished()) {
                context.cluster.getCoverage().increment("client.mirror_comparisons");
                current.comparison.run();
                closeReader();
                finished = current.last;
                if (choices.drawBoolean(0.3)) {
                  output = new Output(context);
                }
              }
            });
  }

  private void applyBatch(FeedBatch batch) {
    batch.changes().forEach(output.mirror::applyChange);
    if (choices.drawBoolean(0.4)) {
      output.savedCursor = batch.cursorAfter(choices.drawInt(0, batch.changes().size())).toString();
    }
  }

  private void closeReader() {
    if (open != null) {
      open.reader.close();
      open = null;
    }
  }
}
