package io.tenure.verification.audit;

import io.tenure.client.FeedCursor;
import io.tenure.verification.audit.WatchTarget.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Opens one watch after another, and resumes each a few times through any interface. It leaves a
 * stream only at a batch or an error, so a stream that has silently stopped stays incomplete.
 */
final class WatchWorker {
  /** Few, so that a gateway has equal watches to merge. */
  private static final int TAG_COUNT = 2;

  private static final long MAX_STREAM_NANOS = TimeUnit.SECONDS.toNanos(12);

  private final String prefix;
  private final List<Api> apis;
  private final Recording recording;
  private final Random random = new Random();
  private final List<FeedEntry> snapshotEntries = new ArrayList<>();
  private final List<FeedEntry> changes = new ArrayList<>();
  private WatchTarget target;
  private String cursor = Api.SNAPSHOT;
  private long startNanos = System.nanoTime();
  private long stateNanos = Event.NEVER;
  private volatile boolean isFinished;

  WatchWorker(String prefix, List<Api> apis, Recording recording) {
    this.prefix = prefix;
    this.apis = apis;
    this.recording = recording;
    this.target = selectTarget();
  }

  /** Runs until {@link #finishWatch}, and the close of the connections. */
  void followWatches() throws InterruptedException {
    try {
      while (!isFinished) {
        long endNanos =
            System.nanoTime() + (random.nextBoolean() ? 0 : random.nextLong(MAX_STREAM_NANOS));
        apis.get(random.nextInt(apis.size()))
            .readWatch(
                target,
                cursor,
                (entries, nextCursor) -> {
                  addBatch(entries, nextCursor);
                  return System.nanoTime() < endNanos;
                });
        if (!changes.isEmpty() && random.nextBoolean()) {
          startNextWatch();
        }
        Thread.sleep(random.nextInt(200));
      }
    } catch (RuntimeException e) {
      if (!isFinished) {
        throw e;
      }
    }
  }

  /** Records the last watch, once it has all of {@code finalFeed} or at {@code deadlineNanos}. */
  synchronized void finishWatch(List<FeedEntry> finalFeed, long deadlineNanos)
      throws InterruptedException {
    while (!isCaughtUp(finalFeed) && System.nanoTime() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    recordWatch(finalFeed.size());
    isFinished = true;
  }

  private boolean isCaughtUp(List<FeedEntry> finalFeed) {
    List<FeedEntry> history = target.selectChanges(finalFeed);
    return changes.isEmpty()
        ? stateNanos != Event.NEVER
            && FeedEntry.computeRows(snapshotEntries).equals(FeedEntry.computeRows(history))
        : history.isEmpty()
            || changes.contains(history.getLast())
            || changes.getLast().index() > history.getLast().index();
  }

  private synchronized void addBatch(List<FeedEntry> entries, String nextCursor) {
    cursor = nextCursor;
    if (stateNanos != Event.NEVER) {
      changes.addAll(entries);
    } else {
      snapshotEntries.addAll(entries);
      if (FeedCursor.parse(nextCursor).isSnapshotComplete()) {
        stateNanos = System.nanoTime();
      }
    }
    notifyAll();
  }

  private synchronized void startNextWatch() {
    recordWatch(/* awaitedFeedSize= */ 0);
    snapshotEntries.clear();
    changes.clear();
    target = selectTarget();
    cursor = Api.SNAPSHOT;
    startNanos = System.nanoTime();
    stateNanos = Event.NEVER;
  }

  private void recordWatch(int awaitedFeedSize) {
    if (!isFinished) {
      recording.addEvent(
          new Event.Watch(
              target,
              FeedEntry.computeRows(snapshotEntries),
              startNanos,
              stateNanos,
              awaitedFeedSize,
              changes));
    }
  }

  private WatchTarget selectTarget() {
    int tag = random.nextInt(TAG_COUNT);
    return switch (random.nextInt(4)) {
      case 0 -> new WatchTarget(Kind.KEY, prefix + "hot/{%d}/0".formatted(tag));
      case 1 -> new WatchTarget(Kind.LOCK, prefix + "{job-%d}/lock".formatted(tag));
      case 2 -> new WatchTarget(Kind.PREFIX, prefix + "hot/{%d}/".formatted(tag));
      default -> new WatchTarget(Kind.PREFIX, prefix + "{job-%d}/".formatted(tag));
    };
  }
}
