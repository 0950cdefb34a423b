package io.tenure.verification.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.verification.audit.Event.Call;
import io.tenure.verification.audit.Event.Delivery;
import io.tenure.verification.audit.Request.CallType;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks a history in which only the next grant orders a fenced put, whose call never ends. */
class FencedWriteCheckTest {
  private static final String LOCK = "{job}/lock";
  private static final String KEY = "{output}";
  private static final String VALUE = "result";
  private static final long FIRST_TOKEN = 1;
  private static final long NEXT_TOKEN = 3;
  private static final long PUT_VERSION = 7;
  private static final long NEXT_GRANT_NANOS = 100;

  @Test
  void failsOnGetThatMissesFencedPutOfEarlierGrant() {
    assertThat(checkGet(NEXT_GRANT_NANOS + 1, Reply.ofVersion(0)).getViolatedChecks())
        .containsExactly(Check.FENCED_WRITES);
  }

  @Test
  void passesGetThatReturnsFencedPutOfEarlierGrant() {
    assertThat(
            checkGet(NEXT_GRANT_NANOS + 1, Reply.ofValue(PUT_VERSION, VALUE)).getViolatedChecks())
        .isEmpty();
  }

  @Test
  void passesGetThatMissesFencedPutBeforeNextGrant() {
    assertThat(checkGet(NEXT_GRANT_NANOS - 1, Reply.ofVersion(0)).getViolatedChecks()).isEmpty();
  }

  private static Findings checkGet(long startNanos, Reply reply) {
    Request acquire = Request.create(CallType.ACQUIRE, LOCK);
    Request put = Request.create(CallType.PUT, KEY);
    put.value = VALUE;
    put.fenceLock = LOCK;
    put.token = FIRST_TOKEN;
    List<FeedEntry> feed =
        List.of(
            new FeedEntry("0.1", 0, FIRST_TOKEN, "lock_grant", LOCK, "", FIRST_TOKEN, 1, false),
            new FeedEntry("0.2", 0, 2, "lock_expire", LOCK, "", FIRST_TOKEN, 1, true),
            new FeedEntry("0.3", 0, NEXT_TOKEN, "lock_grant", LOCK, "", NEXT_TOKEN, 2, false),
            new FeedEntry("1.7", 1, PUT_VERSION, "put", KEY, VALUE, 0, 0, false));
    return RecordedRun.checkEvents(
        List.of(
            new Call("java", acquire, Reply.ofVersion(FIRST_TOKEN), 0, 10),
            new Call("java", put, Reply.ofVersion(PUT_VERSION), 20, Event.NEVER),
            new Call("java", acquire, Reply.ofVersion(NEXT_TOKEN), 30, NEXT_GRANT_NANOS),
            new Call("java", Request.create(CallType.GET, KEY), reply, startNanos, startNanos + 1),
            new Delivery(Delivery.FINAL_READER, feed, /* isSaved= */ true, Event.NEVER)));
  }
}
