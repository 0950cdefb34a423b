package io.tenure.bench;

import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.load.BulkRunner;
import io.tenure.bench.load.ProgressListener;
import io.tenure.bench.report.ResultFiles;
import io.tenure.bench.report.RunResult;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.Findings.Check;
import io.tenure.bench.verify.StreamComparison;
import io.tenure.bench.verify.StreamSummary;
import io.tenure.bench.verify.StreamVerifier;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.history.Fingerprints;
import io.tenure.history.History;
import io.tenure.history.HistoryDirectory;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Checks that a finished run's data, fencing tokens and cursors are still valid, such as after a
 * restart of every process.
 */
public final class RunVerifier {
  private static final Duration LEASE_PERIOD = Duration.ofSeconds(10);
  private static final Duration LOCK_WAIT = Duration.ofSeconds(30);
  private static final int MAX_CALLS_IN_FLIGHT = 256;

  private final RunResult result;
  private final RunNamespace namespace;
  private final StoreClient client;
  private final ProgressListener listener;
  private final Findings findings = new Findings();
  private final Map<String, KeyCall> finalReads = new LinkedHashMap<>();
  private final Map<String, Long> highestTokens = new LinkedHashMap<>();
  private final Map<String, Long> newTokens = new ConcurrentHashMap<>();
  private long writesEndNanos = Long.MAX_VALUE;

  /** How much was checked, and what was found. */
  public record Verification(
      int keyCount, int lockCount, long changeCount, Findings.Snapshot findings) {}

  private RunVerifier(RunResult result, StoreClient client, ProgressListener listener) {
    this.result = result;
    this.namespace = new RunNamespace(result.identity().keyPrefix(), result.identity().runId());
    this.client = client;
    this.listener = listener;
  }

  /**
   * Reads keys and the feed, and acquires and releases each of the run's locks. It writes no key.
   */
  public static Verification verifyRun(
      Path directory, Driver driver, ConnectOptions connection, ProgressListener listener)
      throws IOException, InterruptedException {
    History history = HistoryDirectory.open(directory);
    RunResult result = ResultFiles.readResults(List.of(directory));
    try (StoreClient client = driver.connect(connection, 0)) {
      return verifyRun(history, result, client, listener);
    }
  }

  static Verification verifyRun(
      History history, RunResult result, StoreClient client, ProgressListener listener)
      throws IOException, InterruptedException {
    RunVerifier verifier = new RunVerifier(result, client, listener);
    verifier.checkNoLaterRun();
    history.forEachEvent(verifier::collectEvent);
    verifier.verifyKeys();
    verifier.verifyTokens();
    long changeCount =
        result.streams().isEmpty() ? 0 : verifier.verifyCursors(result.streams().getFirst());
    return new Verification(
        verifier.finalReads.size(),
        verifier.newTokens.size(),
        changeCount,
        verifier.findings.createSnapshot());
  }

  private void checkNoLaterRun() throws IOException, InterruptedException {
    String key = namespace.getLatestRunKey();
    long version = BulkRunner.runCall("get " + key, () -> client.get(key)).version();
    if (result.shards().stream().allMatch(shard -> version > shard.markerVersion())) {
      throw new IllegalArgumentException(
          "a later run has overwritten the keys under %s; only the latest run can be verified"
              .formatted(result.identity().keyPrefix()));
    }
  }

  private void collectEvent(HistoryEvent event) {
    switch (event) {
      case HistoryEvent.WritesEnded ended -> writesEndNanos = ended.timeNanos();
      case KeyCall call
          when call.type() == KeyCall.Type.GET
              && call.outcome() == Outcome.OK
              && call.startNanos() >= writesEndNanos ->
          finalReads.merge(
              call.key(),
              call,
              (left, right) -> left.startNanos() > right.startNanos() ? left : right);
      case LockCall call when call.token() > 0 ->
          highestTokens.merge(call.lock(), call.token(), Math::max);
      default -> {}
    }
  }

  private void verifyKeys() throws IOException, InterruptedException {
    List<KeyCall> reads = List.copyOf(finalReads.values());
    BulkRunner.runCalls(
        "verify keys",
        reads.size(),
        MAX_CALLS_IN_FLIGHT,
        listener,
        index -> {
          KeyCall expected = reads.get(index);
          return client
              .get(expected.key())
              .thenApply(
                  reply -> {
                    byte[] value = reply.value();
                    long valueId =
                        value == null ? HistoryEvent.ABSENT : Fingerprints.computeValueId(value);
                    if (reply.isOk()
                        && (reply.version() != expected.version()
                            || valueId != expected.valueId())) {
                      findings.addViolation(
                          Check.LOST_WRITE,
                          "key %s has version %d and value %x; the run ended with version %d and value %x"
                              .formatted(
                                  expected.key(),
                                  reply.version(),
                                  valueId,
                                  expected.version(),
                                  expected.valueId()));
                    }
                    return reply;
                  });
        });
  }

  private void verifyTokens() throws IOException, InterruptedException {
    List<Map.Entry<String, Long>> locks = List.copyOf(highestTokens.entrySet());
    BulkRunner.runCalls(
        "verify tokens",
        locks.size(),
        MAX_CALLS_IN_FLIGHT,
        listener,
        index -> {
          String name = locks.get(index).getKey();
          long highestToken = locks.get(index).getValue();
          return client
              .acquireLock(name, LEASE_PERIOD, LOCK_WAIT)
              .thenCompose(
                  reply -> {
                    HeldLock lock = reply.lock();
                    if (lock == null) {
                      if (!reply.isFailure()) {
                        findings.addIncompleteCheck(
                            "lock %s is still held, so its next token is unknown".formatted(name));
                      }
                      return CompletableFuture.completedFuture(reply);
                    }
                    if (lock.getToken() <= highestToken) {
                      findings.addViolation(
                          Check.TOKEN_ORDER,
                          "lock %s was granted token %d after token %d"
                              .formatted(name, lock.getToken(), highestToken));
                    }
                    newTokens.put(name, lock.getToken());
                    return lock.release();
                  });
        });
  }

  /** Returns the number of the run's changes that were read again. */
  private long verifyCursors(StreamSummary expected) throws InterruptedException {
    Map<Integer, Long> lastIndexes = new HashMap<>();
    expected.chains().forEach(chain -> lastIndexes.put(chain.partition(), chain.lastIndex()));
    try {
      ChangeStream.Position end = client.fetchLatestPosition();
      resumeFromFinalCursor(expected, lastIndexes, end);
      return replayFromStartCursor(expected, lastIndexes, end);
    } catch (IOException e) {
      findings.addIncompleteCheck(
          "a saved cursor could not be read to the end of the feed: " + e.getMessage());
      return 0;
    }
  }

  /**
   * The final cursor must deliver none of the run's changes, and every grant of {@link
   * #verifyTokens}.
   */
  private void resumeFromFinalCursor(
      StreamSummary expected, Map<Integer, Long> lastIndexes, ChangeStream.Position end)
      throws IOException, InterruptedException {
    Map<String, Long> missingGrants = new TreeMap<>(newTokens);
    try (ChangeStream stream =
        client.openFeed(ChangeStream.Position.ofSavedCursor(expected.cursor()))) {
      stream.drain(
          end,
          (partition, index, kind, key, _) -> {
            if (index <= lastIndexes.getOrDefault(partition, 0L)) {
              findings.addViolation(
                  Check.FEED_ORDER,
                  "the final cursor delivered index %d of partition %d again"
                      .formatted(index, partition));
            }
            if (kind == ChangeStream.Kind.LOCK_GRANT
                || kind == ChangeStream.Kind.LOCK_QUEUED_GRANT) {
              missingGrants.remove(key, index);
            }
          });
    }
    missingGrants.forEach(
        (name, token) ->
            findings.addViolation(
                Check.FEED_COMPLETENESS,
                "the final cursor skipped the grant of lock %s with token %d"
                    .formatted(name, token)));
  }

  /** The start cursor must deliver exactly what the run's readers received. */
  private long replayFromStartCursor(
      StreamSummary expected, Map<Integer, Long> lastIndexes, ChangeStream.Position end)
      throws IOException, InterruptedException {
    int readerId = result.streams().stream().mapToInt(stream -> stream.readerIds().size()).sum();
    StreamVerifier verifier = new StreamVerifier(readerId, namespace, findings);
    try (ChangeStream stream =
        client.openFeed(ChangeStream.Position.ofSavedCursor(result.startCursor()))) {
      stream.drain(
          end,
          (partition, index, kind, key, value) -> {
            if (index <= lastIndexes.getOrDefault(partition, 0L)) {
              verifier.checkChange(partition, index, kind, key, value);
            }
          });
    }
    StreamSummary actual = verifier.createSummary(end.cursor());
    StreamComparison.compareChains(expected, actual, true, findings);
    return actual.countChanges();
  }
}
