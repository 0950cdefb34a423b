package io.tenure.history.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedOpened;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryHeader;
import io.tenure.history.MemoryHistory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** By the clocks, client 1 holds token 5 until 500 ms, and the next grant is at 400 ms. */
class ExclusionCheckerTest {
  private static final String LOCK = "lock";

  @Test
  void acceptsApparentOverlapIfTheFeedHasTheReleaseBeforeTheGrant() {
    CheckResult result = checkExclusion(createHistory(50, 2, 1, FeedChange.Kind.LOCK_RELEASE, 9));
    assertThat(result.verdict()).isEqualTo(CheckResult.Verdict.HELD);
    assertThat(result.summary()).contains("the feed refutes 1 overlaps");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the lock expired,50,2,1,LOCK_EXPIRE,8",
    "the release follows the grant,50,2,1,LOCK_RELEASE,10",
    "the feed has no end,50,2,1,OTHER,8",
    "another client released it,50,2,3,LOCK_RELEASE,8",
    "one client held both,50,1,1,LOCK_RELEASE,8",
    "there is one clock,0,2,1,LOCK_RELEASE,8"
  })
  void reportsOverlapThatTheFeedDoesNotRefute(
      String description,
      long clockErrorMillis,
      int nextClientId,
      int releasingClientId,
      FeedChange.Kind endKind,
      long endIndex) {
    MemoryHistory history =
        createHistory(clockErrorMillis, nextClientId, releasingClientId, endKind, endIndex);
    assertThat(checkExclusion(history).summary()).contains("two holders, with tokens 5 and 9");
  }

  @Test
  void reportsOverlapBehindARefutedOne() {
    MemoryHistory history = createHistory(50, 2, 1, FeedChange.Kind.LOCK_RELEASE, 8);
    history.append(createCall(2, LockCall.Type.RELEASE, 490, 9));
    history.append(createCall(3, LockCall.Type.ACQUIRE, 410, 12));
    assertThat(checkExclusion(history).summary()).contains("two holders, with tokens 9 and 12");
  }

  private static MemoryHistory createHistory(
      long clockErrorMillis,
      int nextClientId,
      int releasingClientId,
      FeedChange.Kind endKind,
      long endIndex) {
    MemoryHistory history =
        new MemoryHistory(new HistoryHeader(toNanos(clockErrorMillis), true, false, 2));
    history.append(new FeedOpened(1, 0, FeedOpened.Origin.EARLIEST, ""));
    history.append(createCall(1, LockCall.Type.ACQUIRE, 0, 5));
    history.append(createCall(releasingClientId, LockCall.Type.RELEASE, 500, 5));
    history.append(createCall(nextClientId, LockCall.Type.ACQUIRE, 400, 9));
    history.append(new FeedChange(1, toNanos(600), 0, endIndex, endKind, LOCK, 0, 5, 5));
    return history;
  }

  private static LockCall createCall(
      int clientId, LockCall.Type type, long timeMillis, long token) {
    long timeNanos = toNanos(timeMillis);
    return new LockCall(
        clientId,
        type,
        LOCK,
        timeNanos,
        timeNanos,
        Outcome.OK,
        token,
        10_000,
        0,
        toNanos(9_000),
        token);
  }

  private static CheckResult checkExclusion(MemoryHistory history) {
    return HistoryChecks.checkHistory(history).stream()
        .filter(result -> result.name().equals("exclusion"))
        .findFirst()
        .orElseThrow();
  }

  private static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
