package io.tenure.verification.simulator.workload;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.WatchOptions;
import io.tenure.history.FeedRecorder;
import io.tenure.history.HistoryEvent;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.FeedCheck;
import io.tenure.verification.simulator.invariant.FeedMatchesLog;
import io.tenure.verification.simulator.invariant.SnapshotReproducesState;
import io.tenure.verification.simulator.invariant.WatchMatchesLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A feed reader or a watcher that saves its cursor, stalls, and resumes from the saved cursor after
 * its own or its process's crash.
 */
final class FeedActor extends Actor {
  /** Opens the reader again at a cursor. */
  interface Source {
    CompletableFuture<FeedReader> resumeReader(TenureClient client, FeedCursor cursor);

    static Source of(FeedOptions filter) {
      return (client, cursor) ->
          client.openFeedAsync(
              FeedOptions.from(cursor)
                  .prefix(filter.getPrefix())
                  .kinds(filter.getKinds().toArray(Change.Kind[]::new)));
    }
  }

  /** What a reader stores atomically with its output. */
  record SavedProgress(
      Source source, String cursor, FeedCheck check, @Nullable FeedRecorder recorder) {}

  private record OpenReader(
      FeedReader reader, Source source, FeedCheck check, @Nullable FeedRecorder recorder) {}

  private final boolean watcher;
  private @Nullable SavedProgress saved;
  private @Nullable OpenReader open;

  FeedActor(
      WorkloadContext context,
      SimulatedClient host,
      boolean watcher,
      @Nullable SavedProgress saved) {
    super(context, host);
    this.watcher = watcher;
    this.saved = saved;
  }

  @Nullable SavedProgress getSavedProgress() {
    return saved;
  }

  boolean isCaughtUp() {
    return open != null && open.check.isCaughtUp();
  }

  void recordCaughtUp() {
    if (open != null && open.recorder != null) {
      open.recorder.recordCaughtUp(host.getNanos());
    }
  }

  @Override
  boolean shouldStop() {
    return false;
  }

  /** The liveness check times the feed, so the reader polls continuously during it. */
  @Override
  Duration drawThinkTime() {
    return context.stopping ? Duration.ofMillis(1) : super.drawThinkTime();
  }

  @Override
  CompletableFuture<?> runStep() {
    return startStep()
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                handleFailure(unwrapFailure(failure));
              }
            });
  }

  private CompletableFuture<?> startStep() {
    if (!context.stopping && choices.drawBoolean(0.02)) {
      closeReader();
    }
    if (!context.stopping && choices.drawBoolean(open == null ? 0.3 : 0.01)) {
      return awaitDelay(choices.drawMillis(100, 5_000));
    }
    OpenReader current = open;
    if (current != null) {
      return current
          .reader
          .pollAsync(Duration.ofSeconds(1))
          .thenAccept(batch -> batch.ifPresent(present -> consumeBatch(current, present)));
    }
    if (watcher && (saved == null || (!context.stopping && choices.drawBoolean(0.3)))) {
      return openNewWatch();
    }
    return saved == null ? openNewReader() : resumeReader(saved);
  }

  private CompletableFuture<?> openNewWatch() {
    KeyNamespace namespace = context.drawObservedNamespace();
    WatchOptions options =
        switch (choices.drawInt(0, 3)) {
          case 0 -> WatchOptions.key(namespace.drawKey());
          case 1 ->
              WatchOptions.lock(
                  (namespace.equals(context.shared) ? namespace : context.guarded).drawLock());
          case 2 -> WatchOptions.keyAndLock(namespace.drawKey());
          default ->
              WatchOptions.prefix(
                  namespace.getPrefix(context.cluster.getPartition(namespace.drawKey())));
        };
    WatchMatchesLog check = new WatchMatchesLog(context.cluster, options);
    Source source =
        (resumingClient, cursor) -> resumingClient.watchAsync(options.resumeAfter(cursor));
    return client
        .watchAsync(options)
        .whenComplete(
            (_, failure) -> {
              // The saved progress belongs to the previous watch, perhaps of another partition.
              if (failure != null && isCursorExpired(failure)) {
                saved = null;
                check.checkExpiry();
              }
            })
        .thenAccept(
            reader -> {
              context.cluster.getCoverage().increment("client.watches");
              adoptReader(new OpenReader(reader, source, check, null));
            });
  }

  private CompletableFuture<?> openNewReader() {
    if (choices.drawBoolean(0.3)) {
      String prefix = context.drawNamespace().getPrefix();
      FeedOptions options = FeedOptions.fromSnapshot().prefix(prefix);
      context.cluster.getCoverage().increment("client.feed_snapshots");
      return client
          .openFeedAsync(options)
          .thenAccept(
              reader ->
                  adoptReader(
                      new OpenReader(
                          reader,
                          Source.of(options),
                          new SnapshotReproducesState(context.cluster, context.model, prefix),
                          null)));
    }
    boolean recorded = choices.drawBoolean(0.4);
    FeedOptions options = recorded ? FeedOptions.fromLatest() : drawOptions();
    FeedMatchesLog check = new FeedMatchesLog(context.cluster, options);
    return client
        .openFeedAsync(options)
        .thenAccept(
            reader -> {
              check.recordOpened();
              FeedRecorder recorder = null;
              if (recorded) {
                recorder = context.recorder.createFeedRecorder(++context.lastHistoryId, true, host);
                recorder.recordOpen(
                    HistoryEvent.FeedOpened.Origin.LATEST, options.getPrefix(), host.getNanos());
              }
              adoptReader(new OpenReader(reader, Source.of(options), check, recorder));
            });
  }

  private FeedOptions drawOptions() {
    FeedOptions options =
        choices.drawBoolean(0.7) ? FeedOptions.fromEarliest() : FeedOptions.fromLatest();
    return switch (choices.drawInt(0, 3)) {
      case 0 -> options.prefix(context.drawNamespace().getPrefix());
      case 1 ->
          options.kinds(Change.Kind.DELETE, choices.drawElement(List.copyOf(options.getKinds())));
      default -> options;
    };
  }

  private void adoptReader(OpenReader opened) {
    open = opened;
    saveProgress(opened, opened.reader.cursor());
  }

  private CompletableFuture<?> resumeReader(SavedProgress progress) {
    return progress
        .source
        .resumeReader(client, FeedCursor.parse(progress.cursor))
        .thenAccept(
            reader -> {
              context.cluster.getCoverage().increment("client.feed_resumptions");
              open =
                  new OpenReader(
                      reader, progress.source, progress.check.copyCheck(), progress.recorder);
              if (progress.recorder != null) {
                progress.recorder.recordOpen(
                    HistoryEvent.FeedOpened.Origin.SAVED_CURSOR, /* prefix= */ "", host.getNanos());
              }
            });
  }

  private void consumeBatch(OpenReader current, FeedBatch batch) {
    List<Change> changes = batch.changes();
    int savedCount = 0;
    if (choices.drawBoolean(0.3)) {
      savedCount = choices.drawInt(0, changes.size());
      consumeChanges(current, changes.subList(0, savedCount));
      saveProgress(
          current, savedCount == changes.size() ? batch.cursor() : batch.cursorAfter(savedCount));
    }
    consumeChanges(current, changes.subList(savedCount, changes.size()));
  }

  private static void consumeChanges(OpenReader current, List<Change> changes) {
    changes.forEach(current.check::checkChange);
    if (current.recorder != null) {
      current.recorder.recordChanges(changes);
    }
  }

  private void saveProgress(OpenReader current, FeedCursor cursor) {
    saved =
        new SavedProgress(
            current.source, cursor.toString(), current.check.copyCheck(), current.recorder);
    if (current.recorder != null) {
      current.recorder.recordCursorSave();
    }
  }

  static boolean isCursorExpired(Throwable failure) {
    return unwrapFailure(failure) instanceof TenureException error
        && error.getCode() == TenureException.Code.CURSOR_EXPIRED;
  }

  private void handleFailure(Throwable failure) {
    context.cluster.addTraceLine("the feed reader fails with %s", failure);
    if (isCursorExpired(failure) && saved != null) {
      (open == null ? saved.check : open.check).checkExpiry();
      saved = null;
    }
    closeReader();
  }

  private void closeReader() {
    if (open != null) {
      open.reader.close();
      open = null;
    }
  }
}
