package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static io.tenure.core.state.machine.StateFixture.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PrimaryStateTest {
  private static final byte[] KEY = toBytes("key");
  private static final byte[] LOCK = toBytes("lock");
  private static final byte[] EMPTY = {};

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 64 << 10);

  @BeforeEach
  void startServing() {
    node.startServing(0);
  }

  @Test
  void pipelinesConditionalWritesWhileGetsSeeCommittedState() {
    node.runOperation(new Mutation.Put(KEY, EMPTY));
    for (long version = 1; version <= 3; version++) {
      node.startCall(createConditionalPut(new Condition.VersionEquals(KEY, version)));
    }
    FakeCall conflicting =
        node.startCall(createConditionalPut(new Condition.VersionEquals(KEY, 1)));

    assertThat(node.log.uncommittedRecords).hasSize(3);
    assertThat(((Result.Found) node.startCall(new Operation.Get(KEY)).result).version())
        .isEqualTo(1);
    assertThat(conflicting.result).isNull();
    assertThat(node.awaitResult(conflicting))
        .isEqualTo(
            new Result.Conflict(
                ErrorCode.CONDITION_FAILED,
                "key 'key' has version 4; expected version 1",
                0,
                4,
                null));
  }

  @Test
  void keepsOrderOnOneKeyDuringCacheMiss() {
    FakeCall create = node.startCall(createConditionalPut(new Condition.Absent(KEY)));
    FakeCall overwrite = node.startCall(new Mutation.Put(KEY, EMPTY));
    FakeCall unrelated = node.startCall(new Mutation.Put(toBytes("other"), EMPTY));

    assertThat(node.awaitResult(overwrite)).isEqualTo(new Result.Written(3, 0));
    assertThat(create.result).isEqualTo(new Result.Written(2, 0));
    assertThat(unrelated.result).isEqualTo(new Result.Written(1, 0));
  }

  @Test
  void answersCacheMissAtOnceIfTheStoreDoesNotBlock() {
    node.runOperation(new Mutation.Put(KEY, toBytes("value")));
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());
    node.store.setBlocksReads(() -> false);

    assertThat(((Result.Found) node.startCall(new Operation.Get(KEY)).result).value())
        .isEqualTo(toBytes("value"));
    assertThat(node.startCall(new Operation.Get(LOCK)).result).isInstanceOf(Result.NotFound.class);
  }

  @ParameterizedTest(name = "lastTtlMillis={0}")
  @ValueSource(longs = {0, 86_400_000})
  void leavesNoIndexEntryOfAnOverwrittenUncachedKey(long lastTtlMillis) {
    int keyCount = 3000;
    for (long ttlMillis : List.of(86_400_000L, 86_400_000L, lastTtlMillis)) {
      for (int i = 0; i < keyCount; i++) {
        node.runOperation(new Mutation.Put(toBytes("k" + i), EMPTY, ttlMillis, 0));
      }
      node.awaitCompletion(node.machines::checkpoint);
      node.runWithCommits(Duration.ofSeconds(1));
    }

    // The format, header and request rows are the other three.
    assertThat(node.store.getRowCount()).isEqualTo((lastTtlMillis == 0 ? 1 : 2) * keyCount + 3);
  }

  @Test
  void dropsAttemptWhoseDeadlinePassesDuringCacheMiss() {
    FakeCall call = node.startCall(createConditionalPut(new Condition.Absent(KEY)));
    call.expired = true;

    assertFailure(node.awaitResult(call), ErrorCode.UNAVAILABLE, "deadline");
    assertThat(node.log.getLastIndex()).isZero();
  }

  @Test
  void blocksEarlierAttemptAfterRefusalEvenIfServingRestarts() {
    Operation operation = createConditionalPut(new Condition.Present(KEY));
    assertThat(node.runCall(new FakeCall(7, 1, 1, 2, operation)))
        .isInstanceOf(Result.Conflict.class);
    node.runOperation(new Mutation.Put(KEY, EMPTY));
    node.stopServing();
    node.startServing(node.state.getAppliedTimeMicros());

    assertFailure(
        node.runCall(new FakeCall(7, 1, 1, 1, operation)), ErrorCode.UNAVAILABLE, "superseded");
  }

  @Test
  void returnsOriginalResultAfterRestartUntilClientCompletesIt() {
    Operation acquire = new Mutation.Acquire(LOCK, 0, 1000, "worker", false);
    var original = (Result.LockGranted) node.runCall(new FakeCall(7, 1, 1, 1, acquire));
    node.runWithCommits(Duration.ofMillis(2 * Limits.MAX_CALL_TIMEOUT_MILLIS));
    node.runOperation(new Mutation.Put(KEY, EMPTY));
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());

    assertThat(node.runCall(new FakeCall(7, 1, 1, 3, acquire)))
        .isEqualTo(new Result.LockGranted(original.token(), original.leaseId(), 0));
    assertThat(node.counters.getCount(Counters.Event.RETRIES_DEDUPLICATED)).isEqualTo(1);
    node.runCall(new FakeCall(7, 2, 2, 1, new Mutation.Put(KEY, EMPTY)));
    assertFailure(
        node.runCall(new FakeCall(7, 1, 1, 2, acquire)),
        ErrorCode.OUTCOME_UNKNOWN,
        "firstIncompleteSequence 2");
  }

  @Test
  void expiresOnlyRequestIdsOlderThan90Seconds() {
    Mutation.Put put = new Mutation.Put(KEY, EMPTY);
    node.runWithCommits(Duration.ofMillis(9_900));
    Result expired = node.runCall(new FakeCall(7, 1, 1, 1, put));
    node.runWithCommits(Duration.ofMillis(300));
    Result retained = node.runCall(new FakeCall(8, 1, 1, 1, put));

    node.runWithCommits(Duration.ofMillis(89_900));
    node.runCall(new FakeCall(9, 1, 1, 1, put));

    assertThat(node.runCall(new FakeCall(8, 1, 1, 2, put))).isEqualTo(retained);
    assertThat(node.runCall(new FakeCall(7, 1, 1, 2, put))).isNotEqualTo(expired);
  }

  @Test
  void doesNotRestartLeasePeriodAtFailover() {
    acquireLock(10_000);
    node.runWithCommits(Duration.ofSeconds(6));
    node.stopServing();
    node.startServing(6_000_000);
    node.runWithCommits(Duration.ofSeconds(10));

    assertThat(StateFixture.listEffects(node.committedRecords.getLast()))
        .extracting(Effect::kind)
        .containsExactly(EffectKind.LOCK_EXPIRE, EffectKind.LEASE_EXPIRE);
    assertThat(node.committedRecords.getLast().getTimeMicros()).isBetween(10_000_000L, 10_001_000L);
  }

  @Test
  void limitsWaitersAndSkipsThoseThatExpireWithTheHolder() {
    for (int i = 0; i < Limits.MAX_LOCK_WAITERS; i++) {
      acquireLock(1000);
    }
    long lastLeaseId = ((Result.Queued) acquireLock(5000)).leaseId();
    assertThat(((Result.Conflict) acquireLock(1000)).message())
        .contains("'worker'", "10000 waiters; the limit is 10000");

    assertThat(node.runOperation(new Operation.AwaitGrant(LOCK, lastLeaseId, 3000, 0)))
        .usingRecursiveComparison()
        .ignoringFields("remainingMillis")
        .isEqualTo(new Result.LockGranted(node.getAppliedIndex(), lastLeaseId, 0));
    assertThat(node.countEffects(EffectKind.LOCK_GRANT)).isEqualTo(2);
  }

  @Test
  void limitsAttachmentsOfLease() {
    long leaseId = ((Result.LockGranted) acquireLock(1000)).leaseId();
    for (int i = 1; i < Limits.MAX_LEASE_ATTACHMENTS; i++) {
      node.runOperation(new Mutation.Put(toBytes("k" + i), EMPTY, 0, leaseId));
    }

    assertFailure(
        node.runOperation(new Mutation.Put(KEY, EMPTY, 0, leaseId)),
        ErrorCode.INVALID_ARGUMENT,
        "1025 attached keys and locks; the limit is 1024");
    assertThat(node.runOperation(new Mutation.Put(toBytes("k1"), EMPTY, 0, leaseId)))
        .isInstanceOf(Result.Written.class);
  }

  @Test
  void admitsRenewalsAndReleasesUnderOverloadAndDeletesOnFullDisk() {
    Result.LockGranted grant = (Result.LockGranted) acquireLock(1000);
    node.runOperation(new Mutation.Put(KEY, EMPTY));

    node.log.admissionError = ErrorCode.OVERLOADED;
    assertFailure(node.runOperation(new Mutation.Delete(KEY)), ErrorCode.OVERLOADED, "uncommitted");
    assertThat(node.runOperation(new Operation.RenewLease(grant.leaseId())))
        .isInstanceOf(Result.LeaseGranted.class);
    assertThat(node.runOperation(new Mutation.Release(LOCK, grant.token())))
        .isEqualTo(new Result.Written(4, 0));

    node.log.admissionError = ErrorCode.DISK_FULL;
    assertFailure(node.runOperation(new Mutation.Put(KEY, EMPTY)), ErrorCode.DISK_FULL, "disk");
    assertThat(node.runOperation(new Mutation.Delete(KEY))).isEqualTo(new Result.Written(5, 1));
  }

  @Test
  void expiresMoreKeysThanFitInCacheAndThenBecomesIdle() {
    int keyCount = 5000;
    for (long ttlMillis : List.of(70_000L, 140_000L)) {
      for (int i = 0; i < keyCount; i++) {
        node.runOperation(new Mutation.Put(toBytes("k" + i), EMPTY, ttlMillis, 0));
      }
      node.awaitCompletion(node.machines::checkpoint);
    }

    node.runWithCommits(Duration.ofSeconds(139));
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isZero();
    node.runWithCommits(Duration.ofSeconds(2));
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isEqualTo(keyCount);
    node.awaitCompletion(node.machines::checkpoint);
    assertThat(node.store.getRowCount()).as("format and header rows").isEqualTo(2);
    long eventCount = node.simulation.getEventCount();
    node.runWithCommits(Duration.ofHours(1));
    assertThat(node.simulation.getEventCount()).isEqualTo(eventCount);
  }

  @Test
  void scansPrefixOfHighestBytesAndHidesInternalKeys() {
    String internalKey = Keys.INTERNAL_PREFIX + "cursor";
    List.of(internalKey, "a", "ÿ", "ÿÿ1")
        .forEach(key -> node.runOperation(new Mutation.Put(toBytes(key), EMPTY)));

    assertThat(scanKeys("")).containsExactly("a", "ÿ", "ÿÿ1");
    assertThat(scanKeys("ÿÿ")).containsExactly("ÿÿ1");
    assertThat(scanKeys(Keys.INTERNAL_PREFIX)).containsExactly(internalKey);
  }

  @Test
  void listsInternalLocksOnlyUnderInternalPrefix() {
    byte[] name = toBytes(Keys.INTERNAL_PREFIX + "lock");
    node.runOperation(new Mutation.Acquire(name, 0, 1000, "worker", false));

    assertThat(
            ((Result.LockPage) node.runOperation(new Operation.ListLocks(EMPTY, EMPTY, 10)))
                .locks())
        .isEmpty();
    assertThat(
            ((Result.LockPage) node.runOperation(new Operation.ListLocks(name, EMPTY, 10))).locks())
        .hasSize(1);
  }

  @Test
  void boundsScanPageInBytes() {
    List.of("a", "b", "c")
        .forEach(key -> node.runOperation(new Mutation.Put(toBytes(key), new byte[600_000])));

    assertThat(scanKeys("")).containsExactly("a", "b");
  }

  @Test
  void refusesInvalidOperation() {
    assertFailure(
        node.runOperation(new Operation.Get(new byte[1025])),
        ErrorCode.INVALID_ARGUMENT,
        "key size in bytes is 1025");
  }

  private List<String> scanKeys(String prefix) {
    return ((Result.KeyPage) node.runOperation(new Operation.Scan(toBytes(prefix), EMPTY, 100)))
        .rows().stream().map(row -> toText(row.key())).toList();
  }

  private Result acquireLock(long periodMillis) {
    return node.runOperation(new Mutation.Acquire(LOCK, 0, periodMillis, "worker", true));
  }

  private static Operation createConditionalPut(Condition condition) {
    return new Operation.Transaction(List.of(condition), List.of(new Mutation.Put(KEY, EMPTY)));
  }

  private static void assertFailure(Result result, ErrorCode expectedCode, String expectedText) {
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(expectedCode);
              assertThat(failure.message()).contains(expectedText);
            });
  }
}
