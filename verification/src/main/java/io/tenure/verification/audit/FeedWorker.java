package io.tenure.verification.audit;

import io.tenure.verification.audit.Event.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A feed reader that often stops, and resumes from its saved cursor through any interface. */
final class FeedWorker {
  private final String name;
  private final String prefix;
  private final List<Api> apis;
  private final Recording recording;
  private final Random random = new Random();
  private String cursor;

  FeedWorker(String name, String prefix, String cursor, List<Api> apis, Recording recording) {
    this.name = name;
    this.prefix = prefix;
    this.cursor = cursor;
    this.apis = apis;
    this.recording = recording;
  }

  /** Reads for a few seconds, and then discards a batch as a crash would. */
  void followFeed() throws InterruptedException {
    long endNanos = System.nanoTime() + random.nextLong(8_000_000_000L);
    readFeed(
        /* untilCaughtUp= */ false,
        (entries, nextCursor) -> {
          boolean isSaved = System.nanoTime() < endNanos;
          recordDelivery(entries, isSaved);
          cursor = isSaved ? nextCursor : cursor;
          return isSaved;
        });
    Thread.sleep(random.nextInt(20) == 0 ? 5000 : 20);
  }

  /** Reads every acknowledged change, and returns the new ones. */
  List<FeedEntry> catchUp() throws InterruptedException {
    List<FeedEntry> changes = new ArrayList<>();
    readUntilCaughtUp(
        0,
        entries -> {
          recordDelivery(entries, /* isSaved= */ true);
          changes.addAll(entries);
        });
    return changes;
  }

  /** Like {@link #catchUp}, for the prefix of the {@link ResourceWorker}s. */
  void recordResourceFeed() throws InterruptedException {
    readUntilCaughtUp(0, entries -> recording.addEvent(new Event.ResourceFeed(entries)));
  }

  /** Builds a copy of the keys and locks from a snapshot that it interrupts and resumes. */
  void copySnapshot() throws InterruptedException {
    List<FeedEntry> entries = new ArrayList<>();
    cursor = Api.SNAPSHOT;
    long startNanos = System.nanoTime();
    readUntilCaughtUp(3, entries::addAll);
    recording.addEvent(
        new Listing(
            Listing.Source.SNAPSHOT,
            prefix,
            FeedEntry.computeRows(entries),
            startNanos,
            System.nanoTime()));
    Thread.sleep(3000);
  }

  /** Interrupts the first {@code interruptionCount} streams after a random batch. */
  private void readUntilCaughtUp(int interruptionCount, Consumer<List<FeedEntry>> output)
      throws InterruptedException {
    for (int attempt = 0; ; attempt++) {
      boolean isInterrupted = attempt < interruptionCount;
      if (readFeed(
          /* untilCaughtUp= */ true,
          (entries, nextCursor) -> {
            output.accept(entries);
            cursor = nextCursor;
            return !isInterrupted || random.nextInt(4) != 0;
          })) {
        return;
      }
      Thread.sleep(100);
    }
  }

  private boolean readFeed(boolean untilCaughtUp, BiPredicate<List<FeedEntry>, String> listener)
      throws InterruptedException {
    return apis.get(random.nextInt(apis.size())).readFeed(prefix, cursor, untilCaughtUp, listener);
  }

  private void recordDelivery(List<FeedEntry> entries, boolean isSaved) {
    if (!entries.isEmpty()) {
      recording.addEvent(new Event.Delivery(name, entries, isSaved, System.nanoTime()));
    }
  }
}
