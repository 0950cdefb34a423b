package io.tenure.history.check;

import io.tenure.history.History;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs every checker on a history. A checker reports only what the events prove. */
public final class HistoryChecks {
  private static final List<Checker> CHECKERS =
      List.of(
          new DurabilityChecker(),
          new KeyLinearizabilityChecker(),
          new AtMostOnceChecker(),
          new RefusalChecker(),
          new WriteOrderChecker(),
          new TransactionIsolationChecker(),
          new SerializabilityChecker(),
          new JobAttemptChecker(),
          new ExclusionChecker(),
          new CapacityChecker(),
          new TokenOrderChecker(),
          new EarlyExpiryChecker(),
          new LateExpiryChecker(),
          new FencedWriteChecker(),
          new FeedCompletenessChecker(),
          new FeedOrderChecker(),
          new FeedResumeChecker(),
          new FeedFinalStateChecker());

  private HistoryChecks() {}

  /** Checks {@code history} without a timeout, so that the results depend on nothing else. */
  public static List<CheckResult> checkHistory(History history) {
    return checkHistoryWithReadLease(history, Duration.ZERO);
  }

  /** Like {@link #checkHistory(History)}, but a freeze may shorten a TTL by {@code readLease}. */
  public static List<CheckResult> checkHistoryWithReadLease(History history, Duration readLease) {
    return runCheckers(new IndexedHistory(history, readLease), () -> false);
  }

  /** Linearizability is not tested if its search takes longer than {@code searchTimeout}. */
  public static List<CheckResult> checkHistory(History history, Duration searchTimeout) {
    IndexedHistory indexed = new IndexedHistory(history, Duration.ZERO);
    long startNanos = System.nanoTime();
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(searchTimeout);
    return runCheckers(indexed, () -> System.nanoTime() - startNanos >= timeoutNanos);
  }

  private static List<CheckResult> runCheckers(IndexedHistory history, BooleanSupplier isTimedOut) {
    return CHECKERS.stream()
        .map(
            checker -> {
              CheckReport report = new CheckReport(history.originNanos, isTimedOut);
              checker.checkHistory(history, report);
              return report.createResult(checker);
            })
        .toList();
  }
}
