package io.tenure.history.check;

import static io.tenure.history.check.HistoryBuilder.KEY;
import static io.tenure.history.check.HistoryBuilder.LOCK;
import static io.tenure.history.check.HistoryBuilder.OTHER_KEY;
import static io.tenure.history.check.HistoryBuilder.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.NodeFreeze;
import io.tenure.history.HistoryEvent.PrimaryLag;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A period of 10 s starts at 2,000 ms, so with drift it may end at 11,980 ms. */
class EarlyExpiryCheckerTest {
  @ParameterizedTest
  @CsvSource({
    "5, 2000, 100, 11880, false",
    "5, 2000, 100, 11879, true",
    // Another lease, and an earlier period.
    "4, 2000, 100, 11880, true",
    "5, 1999, 100, 11880, true",
    // The holder's deadline is 10,800 ms.
    "5, 2000, 5000, 10800, false",
    "5, 2000, 5000, 10799, true"
  })
  void excusesOnlyLagOfSameLeasePeriod(
      long leaseId, long timeMillis, long lagMillis, long expiryMillis, boolean violated) {
    HistoryBuilder history = new HistoryBuilder();
    history.addReader(0);
    history.addLockCall(LockCall.Type.ACQUIRE, LOCK, 2_000, 2_001, 5, 10_800);
    history.addLockChange(FeedChange.Kind.LOCK_GRANT, 2_001, 5, 5);
    history.addLockChange(FeedChange.Kind.LOCK_EXPIRE, expiryMillis, 6, 5);
    history.addEvent(new PrimaryLag("", leaseId, toNanos(timeMillis), toNanos(lagMillis)));

    assertThat(hasEarlyExpiry(history)).isEqualTo(violated);
  }

  @ParameterizedTest
  @CsvSource({KEY + ", 11880, false", KEY + ", 11879, true", OTHER_KEY + ", 11880, true"})
  void excusesOnlyLagOfSameKey(String key, long expiryMillis, boolean violated) {
    HistoryBuilder history = new HistoryBuilder();
    history.addReader(0);
    history.addExpiringPut(2_000, 5, 10_000, 0);
    history.addKeyChange(FeedChange.Kind.PUT, KEY, 2_001, 5, 5);
    history.addKeyChange(FeedChange.Kind.KEY_EXPIRE, KEY, expiryMillis, 6, 0);
    history.addEvent(new PrimaryLag(key, 0, toNanos(2_000), toNanos(100)));

    assertThat(hasEarlyExpiry(history)).isEqualTo(violated);
  }

  @ParameterizedTest
  @CsvSource({"0, 11980, false", "0, 11979, true", "500, 11470, false", "500, 11469, true"})
  void excusesNoMoreOfFreezeThanReadLease(
      long readLeaseMillis, long expiryMillis, boolean violated) {
    HistoryBuilder history = new HistoryBuilder();
    history.addReader(0);
    history.addEvent(new NodeFreeze(toNanos(2_000), toNanos(2_900), List.of(0)));
    history.addExpiringPut(2_000, 5, 10_000, 0);
    history.addKeyChange(FeedChange.Kind.PUT, KEY, 2_001, 5, 5);
    history.addKeyChange(FeedChange.Kind.KEY_EXPIRE, KEY, expiryMillis, 6, 0);

    assertThat(hasEarlyExpiry(history, Duration.ofMillis(readLeaseMillis))).isEqualTo(violated);
  }

  private static boolean hasEarlyExpiry(HistoryBuilder history) {
    return hasEarlyExpiry(history, Duration.ZERO);
  }

  private static boolean hasEarlyExpiry(HistoryBuilder history, Duration readLease) {
    return HistoryChecks.checkHistoryWithReadLease(history.build(), readLease).stream()
        .anyMatch(result -> result.name().equals("no early expiry") && result.isViolated());
  }
}
