package io.tenure.cli.data;

import io.tenure.cli.common.ExitCodes;
import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.AssignedShard;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;
import io.tenure.client.system.Backups;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "feed",
    description = {
      "Print committed changes, in commit order within each partition.",
      "Columns: partition, index, kind, key, value, token, lease."
    })
public final class FeedCommand extends ClientCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STOP_TIMEOUT_SECONDS = 3;

  @Option(
      names = "--from",
      paramLabel = "earliest|latest|snapshot|TIME",
      description =
          "Where to start without a saved cursor. TIME is such as 2026-03-01T08:00:00Z. Default:"
              + " latest.")
  String start = "latest";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Resume from this file if it exists, and save the position in it.")
  @Nullable Path cursorPath;

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      description = "Run as an instance of this named consumer, whose cursor is stored in Tenure.")
  @Nullable String consumerName;

  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "Print only keys and locks with this prefix. Repeat it for several.")
  List<String> prefixes = new ArrayList<>();

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      split = ",",
      description = "Print only these kinds, such as put, delete or lock_grant.")
  Change.Kind[] kinds = Change.Kind.values();

  @Option(
      names = "--partition",
      paramLabel = "N",
      split = ",",
      description = "Read only these partitions.")
  List<Integer> partitions = new ArrayList<>();

  @Option(names = "--limit", paramLabel = "N", description = "Exit after this many changes.")
  long limit = Long.MAX_VALUE;

  @Option(
      names = "--until-caught-up",
      description = "Exit after the changes acknowledged before this command started.")
  boolean untilCaughtUp;

  @Option(
      names = "--snapshot-if-expired",
      description =
          "If the cursor has expired, continue with the keys and locks written after it. A"
              + " history_gap change reports that a partition's removals were missed.")
  boolean snapshotIfExpired;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description =
          "Run this shell command for each batch, with JSON lines on its input. Exit code 0"
              + " acknowledges the batch.")
  @Nullable String command;

  @Option(
      names = "--on-assign",
      paramLabel = "COMMAND",
      description =
          "With --consumer and --exec, keep the cursors in the output's database. This shell"
              + " command stores TENURE_FENCING_TOKEN for TENURE_SHARD, and prints that shard's"
              + " cursor.")
  @Nullable String assignmentCommand;

  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile boolean stopRequested;
  private volatile @Nullable ChangeSink openSink;

  @Override
  int runCommand(TenureClient client) throws IOException, InterruptedException {
    try (ChangeSink sink = createSink()) {
      openSink = sink;
      if (consumerName != null && assignmentCommand != null) {
        runWithApplicationCursors(
            client, consumerName, new AssignmentCommand(assignmentCommand), (CommandSink) sink);
        return ExitCodes.SUCCESS;
      }
      if (consumerName != null) {
        runConsumer(client, consumerName, sink);
        return ExitCodes.SUCCESS;
      }
      CursorFile cursorFile = cursorPath == null ? null : new CursorFile(cursorPath);
      FeedCursor savedCursor = cursorFile == null ? null : cursorFile.getSavedCursor();
      try (FeedReader reader = client.openFeed(createOptions(savedCursor))) {
        checkPartitions(reader.cursor(), client.getPartitionCount());
        runReader(client, reader, cursorFile, sink);
      }
      return ExitCodes.SUCCESS;
    } finally {
      finished.countDown();
    }
  }

  /** A reader without a list of partitions reads those of its cursor, which may be a few. */
  private void checkPartitions(FeedCursor cursor, int partitionCount) {
    if (partitions.isEmpty() && cursor.partitions().size() < partitionCount) {
      throw new IllegalArgumentException(
          "--cursor-file %s covers %d of %d partitions; name them with --partition, or use another file"
              .formatted(cursorPath, cursor.partitions().size(), partitionCount));
    }
  }

  private ChangeSink createSink() throws IOException {
    Limits.checkRange("--limit", limit, 0, Long.MAX_VALUE);
    if (cursorPath != null && consumerName != null) {
      throw new IllegalArgumentException("--consumer and --cursor-file exclude each other");
    }
    if (assignmentCommand != null
        && (consumerName == null || command == null || limit != Long.MAX_VALUE)) {
      throw new IllegalArgumentException(
          "--on-assign needs --consumer and --exec, and excludes --limit");
    }
    return command != null
        ? new CommandSink(command, arguments.getTimeout())
        : new OutputSink(this, cursorPath != null || consumerName != null);
  }

  private void runConsumer(TenureClient client, String name, ChangeSink sink)
      throws IOException, InterruptedException {
    try (FeedConsumer consumer =
        new Consumers(client).openInstance(name, ConsumerOptions.of(createOptions(null)))) {
      long remainingCount = limit;
      CatchUpMonitor monitor = createConsumerMonitor(client, name);
      while (remainingCount > 0 && !stopRequested && !consumer.isFinished()) {
        List<Change> changes = pollConsumer(consumer, monitor);
        int endIndex = (int) Math.min(changes.size(), remainingCount);
        int deliveredCount = 0;
        while (deliveredCount < endIndex && !stopRequested) {
          deliveredCount += sink.deliverChanges(changes.subList(deliveredCount, endIndex));
        }
        if (deliveredCount > 0) {
          sink.syncChanges();
          consumer.acknowledge(deliveredCount);
        }
        remainingCount -= deliveredCount;
      }
    }
  }

  private void runWithApplicationCursors(
      TenureClient client, String name, AssignmentCommand listener, CommandSink sink)
      throws IOException, InterruptedException {
    ConsumerOptions options = ConsumerOptions.of(createOptions(null)).applicationCursors(listener);
    try (FeedConsumer consumer = new Consumers(client).openInstance(name, options)) {
      CatchUpMonitor monitor = createConsumerMonitor(client, name);
      while (!stopRequested && !consumer.isFinished()) {
        List<Change> changes = pollConsumer(consumer, monitor);
        Map<AssignedShard, FeedCursor> cursors = consumer.getCursorsToStore();
        if (!stopRequested && !(changes.isEmpty() && cursors.isEmpty())) {
          sink.runCommand(changes, List.of(ChangeFormat.formatCursors(cursors)));
          consumer.acknowledge();
        }
      }
    }
  }

  private static List<Change> pollConsumer(
      FeedConsumer consumer, @Nullable CatchUpMonitor monitor) {
    long pollStartNanos = System.nanoTime();
    List<Change> changes = consumer.poll(POLL_TIMEOUT);
    if (monitor != null && !consumer.isFinished()) {
      monitor.recordPoll(changes, pollStartNanos);
    }
    return changes;
  }

  private @Nullable CatchUpMonitor createConsumerMonitor(TenureClient client, String name) {
    return createMonitor(
        client,
        _ ->
            new Consumers(client)
                .listShards(name).stream()
                    .anyMatch(shard -> shard.lag().unavailablePartitionCount() > 0));
  }

  /**
   * Call this after the feed has been opened, so that the monitor's target is not below the feed's.
   */
  private @Nullable CatchUpMonitor createMonitor(
      TenureClient client, Predicate<FeedCursor> isBlocked) {
    if (!untilCaughtUp) {
      return null;
    }
    try (FeedReader latest = client.openFeed(applyFilter(FeedOptions.fromLatest()))) {
      return new CatchUpMonitor(latest.cursor(), arguments.getTimeout(), isBlocked);
    }
  }

  private static boolean isBlocked(TenureClient client, FeedCursor cursor, FeedCursor target) {
    List<Integer> remaining =
        target.partitions().stream()
            .filter(partition -> !cursor.hasReached(target.selectPartitions(List.of(partition))))
            .toList();
    return !remaining.isEmpty()
        && client
                .measureLag(List.of(cursor.selectPartitions(remaining)))
                .getFirst()
                .unavailablePartitionCount()
            > 0;
  }

  private FeedOptions applyFilter(FeedOptions startOptions) {
    FeedOptions options =
        startOptions.prefixes(prefixes.isEmpty() ? List.of("") : prefixes).kinds(kinds);
    return partitions.isEmpty() ? options : options.partitions(partitions);
  }

  private FeedOptions createOptions(@Nullable FeedCursor savedCursor) {
    FeedOptions startOptions = FeedOptions.parseStart(start);
    FeedOptions options =
        applyFilter(savedCursor != null ? FeedOptions.from(savedCursor) : startOptions);
    options = snapshotIfExpired ? options.snapshotIfExpired() : options;
    return untilCaughtUp ? options.untilCaughtUp() : options;
  }

  private void runReader(
      TenureClient client, FeedReader reader, @Nullable CursorFile cursorFile, ChangeSink sink)
      throws IOException, InterruptedException {
    long remainingCount = limit;
    long nextSaveNanos = System.nanoTime();
    FeedBatch batch = null;
    int deliveredCount = 0;
    StallDetector stalls = new StallDetector(arguments.getTimeout());
    CatchUpMonitor monitor =
        createMonitor(client, target -> isBlocked(client, reader.cursor(), target));
    boolean inSnapshot = !reader.cursor().isSnapshotComplete();
    try {
      while (remainingCount > 0 && !stopRequested && !reader.isFinished()) {
        boolean acknowledged = command != null && deliveredCount > 0;
        if (cursorFile != null && (acknowledged || System.nanoTime() - nextSaveNanos >= 0)) {
          sink.syncChanges();
          cursorFile.saveCursor(reader.cursor());
          nextSaveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
        }
        long pollStartNanos = System.nanoTime();
        FeedBatch next = reader.poll(POLL_TIMEOUT).orElse(null);
        List<Change> changes = next == null ? List.of() : next.changes();
        batch = next;
        deliveredCount = 0;
        if (untilCaughtUp
            && stalls.recordPoll(
                Backups.takeProgress(reader) || next != null || reader.isFinished(),
                pollStartNanos)) {
          throw stalls.createException();
        }
        if (monitor != null && !reader.isFinished()) {
          monitor.recordPoll(changes, pollStartNanos);
        }
        int endIndex = (int) Math.min(changes.size(), remainingCount);
        while (deliveredCount < endIndex && !stopRequested) {
          deliveredCount += sink.deliverChanges(changes.subList(deliveredCount, endIndex));
        }
        remainingCount -= deliveredCount;
        if (inSnapshot
            && !untilCaughtUp
            && deliveredCount == changes.size()
            && reader.cursor().isSnapshotComplete()) {
          inSnapshot = false;
          spec.commandLine().getErr().println("the snapshot is complete");
        }
      }
    } finally {
      if (cursorFile != null) {
        sink.syncChanges();
        cursorFile.saveCursor(batch == null ? reader.cursor() : batch.cursorAfter(deliveredCount));
      }
    }
  }

  @Override
  void stopCommand() {
    stopRequested = true;
    try (ChangeSink _ = openSink) {
      if (!finished.await(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          && (cursorPath != null || consumerName != null)) {
        spec.commandLine()
            .getErr()
            .printf(
                "warning: could not stop within %d s; the next run resumes from the last saved"
                    + " cursor%n",
                STOP_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
