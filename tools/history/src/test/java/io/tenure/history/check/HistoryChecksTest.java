package io.tenure.history.check;

import static io.tenure.history.check.HistoryBuilder.KEY;
import static io.tenure.history.check.HistoryBuilder.LOCK;
import static io.tenure.history.check.HistoryBuilder.OTHER_KEY;
import static io.tenure.history.check.HistoryBuilder.PERIOD_MILLIS;
import static io.tenure.history.check.HistoryBuilder.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedCursorSaved;
import io.tenure.history.HistoryEvent.FeedDigest;
import io.tenure.history.HistoryEvent.FeedOpened;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.PowerOutage;
import io.tenure.history.HistoryHeader;
import io.tenure.history.check.CheckResult.Verdict;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Slots;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Each test builds a correct history and a faulty variant of it. */
class HistoryChecksTest {
  @Test
  void reportsNothingAsHeldWithoutEvidence() {
    assertThat(HistoryChecks.checkHistory(new HistoryBuilder().build()))
        .extracting(CheckResult::verdict)
        .containsOnly(Verdict.NOT_TESTED);
  }

  @Test
  void reportsTimeoutAsNotTested() {
    HistoryBuilder history = new HistoryBuilder();
    history.addPut(KEY, 1, 2, 5);
    CheckResult result =
        selectResult(HistoryChecks.checkHistory(history.build(), Duration.ZERO), "linearizability");
    assertThat(result.verdict()).isEqualTo(Verdict.NOT_TESTED);
    assertThat(result.summary()).startsWith("timed out");
  }

  @Test
  void detectsLostPut() {
    for (long staleVersion : new long[] {0, 5}) {
      assertDetects(
          "durability",
          (history, faulty) -> {
            history.addPut(KEY, 1, 2, 5);
            history.addPut(KEY, 3, 4, 6);
            history.addFinalRead(faulty ? staleVersion : 6);
          });
    }
  }

  @Test
  void detectsLostDelete() {
    assertDetects(
        "durability",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 5);
          history.addDelete(3, Outcome.OK, 6);
          history.addFinalRead(faulty ? 5 : 0);
        });
  }

  @Test
  void detectsReusedVersion() {
    assertDetects(
        "durability",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, faulty ? 6 : 5);
          history.addPut(KEY, 3, 4, 6);
          history.addFinalRead(6);
        });
  }

  @Test
  void detectsReorderedWritesOfOneThread() {
    assertDetects(
        "write order",
        (history, faulty) -> {
          history.addPipelinedWrite(KeyCall.Type.PUT, KEY, 1, 1, 6);
          history.addPipelinedWrite(KeyCall.Type.PUT, OTHER_KEY, faulty ? 1 : 2, 2, 5);
          history.addPipelinedWrite(KeyCall.Type.DELETE, KEY, 1, 3, 7);
        });
  }

  @Test
  void detectsDeleteThatOvertookEarlierPut() {
    assertDetects(
        "write order",
        (history, faulty) -> {
          history.addPipelinedWrite(KeyCall.Type.PUT, KEY, 1, 1, 5);
          history.addPipelinedWrite(KeyCall.Type.DELETE, KEY, 1, 2, faulty ? 0 : 6);
        });
  }

  @Test
  void detectsExpiryBetweenHolderDeadlineAndEndOfPeriodUnlessNodeWasFrozen() {
    assertDetects(
        "no early expiry",
        (history, faulty) -> {
          history.addReader(0);
          history.addLockCall(LockCall.Type.ACQUIRE, LOCK, 2_000, 2_001, 5, 10_800);
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 2_001, 5, 5);
          history.addLockChange(FeedChange.Kind.LOCK_EXPIRE, 11_000, 6, 5);
          history.addEvent(
              new HistoryEvent.NodeFreeze(
                  0, HistoryBuilder.toNanos(faulty ? 900 : 1_100), List.of(0)));
        });
  }

  @Test
  void explainsUndeliveredGrantByItsRevocation() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addReader(0);
          history.addWait(1, 10, Outcome.OK, 8, 8_000);
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 2, 5, 5);
          history.addEvent(
              new FeedChange(
                  0,
                  HistoryBuilder.toNanos(3),
                  0,
                  6,
                  faulty ? FeedChange.Kind.OTHER : FeedChange.Kind.LEASE_REVOKE,
                  "",
                  0,
                  0,
                  5));
          history.addLockChange(FeedChange.Kind.LOCK_RELEASE, 4, 7, 5);
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 5, 8, 8);
        });
  }

  @Test
  void detectsLostGrant() {
    assertDetects(
        "durability",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 4);
          history.addFinalRead(4);
          history.addAcquire(3, 5);
          history.addFencedPut(KEY, 10, faulty ? 11 : 11_000, Outcome.STALE_TOKEN, 0, 5);
        });
  }

  @Test
  void reducesStaleReadOfHotKeyToFewOperations() {
    CheckResult result =
        assertDetects(
            "linearizability",
            (history, faulty) -> {
              for (int version = 1; version <= 2_000; version++) {
                history.addPut(KEY, 2_000 - version, 3_000, version);
                history.addGet(version, 3_000, version);
              }
              history.addGet(3_001, 3_002, faulty ? 1_999 : 2_000);
            });
    assertThat(result.evidence())
        .hasSizeLessThanOrEqualTo(3)
        .last()
        .isEqualTo("3.001000..3.002000 client 1: get {a}/key -> ok version=1999 value=7cf");
  }

  @Test
  void detectsTwoSuccessfulSwapsOfOneVersion() {
    assertDetects(
        "linearizability",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 5);
          history.addCall(KeyCall.Type.PUT, KEY, 3, 9, Outcome.OK, 6, 6, 5);
          history.addCall(
              KeyCall.Type.PUT,
              KEY,
              3,
              9,
              faulty ? Outcome.OK : Outcome.CONDITION_FAILED,
              7,
              faulty ? 7 : 0,
              5);
        });
  }

  @Test
  void detectsReadOfUncommittedWrite() {
    assertDetects(
        "linearizability",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 5);
          history.addFailedPut(3, Outcome.UNKNOWN, 6);
          history.addGet(5, 6, 6);
          history.addGet(7, 8, faulty ? 5 : 6);
        });
  }

  @Test
  void acceptsUnknownDeleteAsCauseOnlyIfFeedAllows() {
    assertDetects(
        "linearizability",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 5);
          history.addDelete(3, Outcome.UNKNOWN, 0);
          history.addGet(7, 8, 0);
          if (faulty) {
            history.addReader(0);
            history.addPutChange(5);
          }
        });
  }

  @Test
  void allowsPreloadedValueAndClockError() {
    for (long clockErrorMillis : new long[] {0, 5}) {
      HistoryBuilder history =
          new HistoryBuilder(new HistoryHeader(toNanos(clockErrorMillis), false, false, 2));
      history.addPut(KEY, 1, 2, 5);
      history.addGet(4, 6, 3);
      assertThat(
              selectResult(HistoryChecks.checkHistory(history.build()), "linearizability")
                  .isViolated())
          .isEqualTo(clockErrorMillis == 0);
    }
  }

  @Test
  void detectsRepeatedPut() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 6);
          if (faulty) {
            history.addKeyChange(FeedChange.Kind.PUT, KEY, 3, 5, 6);
          }
          history.addPutChange(6);
        });
  }

  @Test
  void detectsRepeatedDelete() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 5);
          history.addDelete(3, Outcome.UNKNOWN, 0);
          history.addPut(KEY, 5, 6, 7);
          history.addKeyChange(FeedChange.Kind.DELETE, KEY, 9, 6, 0);
          if (faulty) {
            history.addKeyChange(FeedChange.Kind.DELETE, KEY, 9, 8, 0);
          }
        });
  }

  @Test
  void detectsRepeatedGrant() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addAcquire(1, 5);
          history.addRelease(3, 5);
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 9, 5, 5);
          if (faulty) {
            history.addLockChange(FeedChange.Kind.LOCK_GRANT, 9, 7, 7);
          }
        });
  }

  @Test
  void excusesOnlyAGrantThatOneRecordReplacedUnderItsLease() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addAcquire(1, 7);
          long leaseId = faulty ? 5 : 7;
          history.addEvent(
              new FeedChange(
                  0,
                  9_000_000,
                  0,
                  5,
                  FeedChange.Kind.LOCK_GRANT,
                  HistoryBuilder.LOCK,
                  0,
                  5,
                  leaseId));
          history.addEvent(
              new FeedChange(
                  0,
                  9_000_000,
                  0,
                  7,
                  FeedChange.Kind.LOCK_RELEASE,
                  HistoryBuilder.LOCK,
                  0,
                  5,
                  leaseId));
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 9, 7, 7);
        });
  }

  @Test
  void detectsSecondGrantOfSlowAcquireWithoutWait() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addAcquireCall(0, 12_000, Outcome.OK, 9, faulty ? 0 : 30_000, 21_000);
          addGrantChanges(history, 5, 9);
        });
  }

  /** An acquisition that was applied twice has both of its leases before the first grant. */
  @Test
  void excusesAMissedTurnOnlyIfTheWaitQueuedAgainAfterIt() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addEvent(
              new HistoryEvent.LockCall(
                  1,
                  HistoryEvent.LockCall.Type.ACQUIRE,
                  HistoryBuilder.LOCK,
                  0,
                  HistoryBuilder.toNanos(4_000),
                  Outcome.OK,
                  9,
                  HistoryBuilder.PERIOD_MILLIS,
                  30_000,
                  HistoryBuilder.toNanos(8_000),
                  LeaseIds.createLeaseId(0, faulty ? 3 : 7)));
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 500, 5, 5);
          history.addLockChange(FeedChange.Kind.LOCK_RELEASE, 3_500, 6, 5);
        });
  }

  @Test
  void excusesAShortenedLeaseOnlyUntilACommitHasCorrectedTheFreeze() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addEvent(
              new HistoryEvent.NodeFreeze(0, HistoryBuilder.toNanos(11_000), List.of(0)));
          if (faulty) {
            history.addPut(KEY, 11_001, 11_002, 4);
          }
          history.addWait(11_010, 11_020, Outcome.OK, 9, 19_000);
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 11_015, 5, 5);
        });
  }

  @Test
  void excusesAReplacementThatNoReaderReceivedOnlyUnderTheSameLease() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addAcquire(1, 7);
          history.addEvent(
              new FeedChange(
                  0,
                  1_500_000,
                  0,
                  5,
                  FeedChange.Kind.LOCK_GRANT,
                  HistoryBuilder.LOCK,
                  0,
                  5,
                  faulty ? 5 : 7));
        });
  }

  @Test
  void allowsOneGrantForUnknownAcquireWithoutWait() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addAcquireCall(0, 30_000, Outcome.UNKNOWN, 0, 0, 0);
          addGrantChanges(history, faulty ? new long[] {5, 9} : new long[] {5});
        });
  }

  /** The acquire without a wait runs from 20 to 32 s, and grant 7 is its first of two. */
  @Test
  void attributesGrantOnlyToWaitThatCanHaveHadIt() {
    for (Outcome outcome : List.of(Outcome.OK, Outcome.LOCK_HELD)) {
      assertDetects(
          "at most once",
          (history, faulty) -> {
            history.addWait(0, 11_000, outcome, outcome == Outcome.OK ? 5 : 0, 0);
            history.addAcquire(12_000, 6);
            history.addAcquireCall(20_000, 32_000, Outcome.OK, 9, 0, 41_000);
            history.addWait(33_000, 50_000, Outcome.UNKNOWN, 0, 0);
            addGrantChanges(history, faulty ? 7 : 4, 9);
          });
    }
  }

  @Test
  void detectsPartialTransaction() {
    assertDetects(
        "at most once",
        (history, faulty) -> {
          history.addReader(0);
          history.addUnknownTransactionPut(KEY, 5);
          history.addUnknownTransactionPut(OTHER_KEY, 9);
          history.addPutChange(5);
          if (!faulty) {
            history.addKeyChange(FeedChange.Kind.PUT, OTHER_KEY, 9, 5, 9);
          }
        });
  }

  @Test
  void detectsEffectOfRefusedPut() {
    assertDetects(
        "no effect after refusal",
        (history, faulty) -> {
          history.addFailedPut(1, Outcome.REFUSED, 5);
          history.addGet(5, 6, faulty ? 5 : 0);
        });
  }

  @Test
  void detectsEffectOfRefusedDelete() {
    assertDetects(
        "no effect after refusal",
        (history, faulty) -> {
          history.addPut(KEY, 1, 2, 5);
          history.addDelete(3, Outcome.REFUSED, 0);
          if (faulty) {
            history.addKeyChange(FeedChange.Kind.DELETE, KEY, 9, 6, 0);
          }
        });
  }

  @Test
  void detectsGrantDuringRenewedHold() {
    assertDetects(
        "exclusion",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addLockCall(LockCall.Type.RENEW, LOCK, 3_000, 3_001, 5, 12_980);
          history.addAcquire(faulty ? 11_000 : 13_000, 9);
        });
  }

  @Test
  void detectsMoreWeightThanPermits() {
    assertDetects(
        "capacity",
        (history, faulty) -> {
          history.addSharedHold(5, 3, 2, 0, 900);
          history.addSharedHold(6, 3, 1, 100, faulty ? 300 : 150);
          history.addSharedHold(7, 3, 1, 200, 900);
        });
  }

  @Test
  void detectsSharedHoldBesideExclusiveOneOrAnotherCapacity() {
    assertDetects(
        "capacity",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addRelease(faulty ? 300 : 100, 5);
          history.addSharedHold(6, 3, 1, 200, 900);
        });
    assertDetects(
        "capacity",
        (history, faulty) -> {
          history.addSharedHold(5, 3, 1, 0, 900);
          history.addSharedHold(6, faulty ? 4 : 3, 1, 200, 900);
        });
  }

  @Test
  void detectsTwoSetsWithOneLock() {
    assertDetects(
        "capacity",
        (history, faulty) -> {
          history.addSharedHold(5, 0, 0, 0, faulty ? 300 : 100);
          history.addSharedHold(6, 0, 0, 200, 900);
        });
  }

  @Test
  void allowsEarlierHoldThatSeemsLaterOnlyWithinClockError() {
    for (long releaseMillis : new long[] {60, 200}) {
      HistoryBuilder history = new HistoryBuilder(new HistoryHeader(toNanos(100), true, false, 2));
      history.addAcquire(0, 9);
      history.addRelease(500, 9);
      history.addAcquire(5, 5);
      history.addRelease(releaseMillis, 5);
      assertThat(
              selectResult(HistoryChecks.checkHistory(history.build()), "exclusion").isViolated())
          .isEqualTo(releaseMillis == 200);
    }
  }

  @Test
  void endsHoldAtReleaseOfSharedLease() {
    assertDetects(
        "exclusion",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addLockCall(LockCall.Type.RELEASE, "", faulty ? 200 : 50, 300, 5, 0);
          history.addAcquire(100, 9);
        });
  }

  @Test
  void detectsTokenThatDoesNotRise() {
    for (long faultyToken : new long[] {4, 5}) {
      assertDetects(
          "rising tokens",
          (history, faulty) -> {
            history.addAcquire(0, 5);
            history.addRelease(5, 5);
            history.addAcquire(10, faulty ? faultyToken : 7);
          });
    }
  }

  @Test
  void detectsEarlyLockExpiry() {
    assertDetects(
        "no early expiry",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addLockChange(FeedChange.Kind.LOCK_EXPIRE, faulty ? 9_970 : 9_990, 6, 5);
        });
  }

  @Test
  void detectsEarlyKeyExpiry() {
    assertDetects(
        "no early expiry",
        (history, faulty) -> {
          history.addExpiringPut(0, 5, 1_000, 0);
          history.addKeyChange(FeedChange.Kind.KEY_EXPIRE, KEY, faulty ? 990 : 1_001, 6, 0);
        });
  }

  @Test
  void attributesExpiryToUnobservedPutOnlyAfterItsTtl() {
    assertDetects(
        "no early expiry",
        (history, faulty) -> {
          history.addPut(KEY, 0, 1, 5);
          history.addEvent(
              new KeyCall(
                  1,
                  KeyCall.Type.PUT,
                  KEY,
                  toNanos(10),
                  toNanos(20),
                  Outcome.UNKNOWN,
                  6,
                  0,
                  HistoryEvent.ANY_VERSION,
                  "",
                  0,
                  1_000,
                  0,
                  0,
                  HistoryEvent.SendOrder.NONE));
          history.addKeyChange(FeedChange.Kind.KEY_EXPIRE, KEY, faulty ? 900 : 1_100, 7, 0);
        });
  }

  @Test
  void detectsPeriodRestartedByFailover() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          long expiry = faulty ? 17_000 : 10_100;
          addAbandonedLock(history, expiry);
          history.addEvent(
              new LockCall(
                  1,
                  LockCall.Type.ACQUIRE,
                  LOCK,
                  5,
                  toNanos(expiry),
                  Outcome.OK,
                  100,
                  PERIOD_MILLIS,
                  30_000,
                  toNanos(expiry + 8_000),
                  100));
          for (long time = 0; time < 20_000; time += 200) {
            history.addGet(time, time >= 6_000 && time < 7_000 ? 7_000 : time + 1, 0);
          }
        });
  }

  /** The write's index shows whether the expiry was logged late, or only committed late. */
  @Test
  void detectsLateGrantToWaiterUnlessCommitsMayHaveStalled() {
    for (long writeStart : new long[] {10_050, 10_790}) {
      assertDetects(
          "no late expiry",
          (history, faulty) -> {
            addAbandonedLock(history, 10_810);
            history.addWait(100, 10_800, Outcome.OK, 100, 20_000);
            history.addPut(OTHER_KEY, faulty ? 10_790 : writeStart, 10_801, faulty ? 99 : 101);
            for (long time = 0; time < 10_790; time += 100) {
              history.addGet(time, time + 1, 0);
            }
          });
    }
  }

  /** The waiter's last renewal was sent 1 s after the limit. No other call is in flight. */
  @Test
  void detectsRenewalOfWaiterThatIsLoggedBeforeLateExpiry() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addAbandonedLock(history, 13_000);
          history.addPut(OTHER_KEY, 60, 61, 6);
          history.addWait(1_600, 13_000, Outcome.OK, 100, 21_600);
          history.addLeaseChange(13_000, faulty ? 99 : 101, 100);
        });
  }

  @Test
  void exemptsOnlyFreezeOfNodeWithReplicaOfPartition() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addAbandonedLock(history, 15_000);
          history.addPut(OTHER_KEY, 14_900, 14_901, 99);
          history.addEvent(
              new HistoryEvent.NodeFreeze(toNanos(1_000), toNanos(6_000), List.of(faulty ? 1 : 0)));
          history.addEvent(createClockLag(7_000, 5_000));
        });
  }

  @Test
  void exemptsNoFreezeOfSecondaryAlone() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addLockThatIsLateByFreeze(history);
          if (!faulty) {
            history.addEvent(createClockLag(7_000, 5_000));
          }
        });
  }

  @Test
  void exemptsRegainedTimeOnlyWhilePrimaryLacksIt() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addLockThatIsLateByFreeze(history);
          history.addEvent(createClockLag(faulty ? 14_000 : 15_000, 0));
        });
  }

  private static void addLockThatIsLateByFreeze(HistoryBuilder history) {
    addAbandonedLock(history, 15_000);
    history.addPut(OTHER_KEY, 14_900, 14_901, 99);
    history.addEvent(new HistoryEvent.NodeFreeze(toNanos(1_000), toNanos(6_000), List.of(0)));
  }

  private static HistoryEvent createClockLag(long endMillis, long lostMillis) {
    return new HistoryEvent.ClockLag(
        0, toNanos(1_000), toNanos(endMillis), toNanos(5_000), toNanos(lostMillis));
  }

  @Test
  void exemptsPowerOutage() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addAbandonedLock(history, 15_000);
          history.addPut(OTHER_KEY, 14_900, 14_901, 99);
          history.addEvent(new PowerOutage(0, 1, toNanos(1_000), toNanos(faulty ? 5_000 : 6_000)));
        });
  }

  @Test
  void exemptsNoPowerOutageOfAnotherPartition() {
    int partition = Slots.getPartition(LOCK.getBytes(StandardCharsets.UTF_8), 2);
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addAbandonedLock(history, 15_000);
          history.addPut(OTHER_KEY, 14_900, 14_901, 99);
          history.addEvent(
              new PowerOutage(
                  faulty ? 1 - partition : partition, 2, toNanos(1_000), toNanos(6_000)));
        });
  }

  @Test
  void countsPeriodFromUnacknowledgedRenewal() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addAbandonedLock(history, 15_000);
          history.addPut(OTHER_KEY, 14_900, 14_901, 99);
          history.addLeaseChange(faulty ? 4_300 : 4_400, 6, 5);
        });
  }

  @Test
  void detectsLockThatNeverExpires() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          history.addReader(0);
          history.addAcquire(0, 5);
          history.addLeaseChange(50, 5, 5);
          long refusalNanos = toNanos(faulty ? 10_600 : 10_400);
          history.addEvent(
              new LockCall(
                  2,
                  LockCall.Type.ACQUIRE,
                  LOCK,
                  refusalNanos,
                  refusalNanos + 1,
                  Outcome.LOCK_HELD,
                  0,
                  PERIOD_MILLIS,
                  0,
                  0,
                  0));
        });
  }

  @Test
  void doesNotTestExpiryIfRenewalsFallBetweenTwoReaders() {
    HistoryBuilder history = new HistoryBuilder();
    history.addEvent(new FeedOpened(0, 0, FeedOpened.Origin.EARLIEST, ""));
    history.addAcquire(0, 5);
    history.addLeaseChange(50, 5, 5);
    history.addEvent(
        new FeedOpened(1, HistoryBuilder.toNanos(15_000), FeedOpened.Origin.LATEST, ""));
    history.addEvent(new HistoryEvent.FeedCaughtUp(1, HistoryBuilder.toNanos(60_000)));
    history.addLockCall(LockCall.Type.ABANDON, HistoryBuilder.LOCK, 16_000, 16_001, 5, 24_000);
    history.addPut(KEY, 20_000, 20_001, 9);
    history.addPutChange(9);
    assertThat(
            selectResult(HistoryChecks.checkHistory(history.build()), "no late expiry").verdict())
        .isEqualTo(Verdict.NOT_TESTED);
  }

  @Test
  void detectsLateKeyExpiry() {
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          history.addExpiringPut(0, 5, 1_000, 0);
          history.addGet(faulty ? 1_510 : 1_490, 1_520, 5);
        });
    assertDetects(
        "no late expiry",
        (history, faulty) -> {
          addAbandonedLock(history, 10_100);
          history.addExpiringPut(5, 6, 0, 5);
          history.addGet(faulty ? 10_600 : 10_500, 10_610, 6);
        });
  }

  @Test
  void detectsFencedWriteLoggedAfterNextGrant() {
    assertDetects(
        "fenced writes",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addAcquire(11_000, 9);
          history.addFencedPut(KEY, 9_000, 12_000, Outcome.OK, faulty ? 10 : 7, 5);
        });
  }

  @Test
  void detectsRemoteFencedWriteAfterLaterHoldersWrite() {
    assertDetects(
        "fenced writes",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addAcquire(11_000, 9);
          history.addFencedPut("remote", 11_100, 11_101, Outcome.OK, 50, 9);
          history.addFencedPut("remote", 9_000, 12_000, Outcome.OK, faulty ? 51 : 49, 5);
        });
  }

  @Test
  void detectsRemoteFencedWriteThatLaterCallMissed() {
    for (KeyCall.Type type : List.of(KeyCall.Type.GET, KeyCall.Type.PUT)) {
      assertDetects(
          "fenced writes",
          (history, faulty) -> {
            history.addAcquire(0, 5);
            history.addAcquire(11_000, 9);
            if (type == KeyCall.Type.GET) {
              history.addPut("remote", 10, 11, 40);
            }
            history.addFencedPut("remote", 9_000, 12_000, Outcome.OK, 50, 5);
            history.addCall(
                type,
                "remote",
                faulty ? 11_100 : 10_900,
                11_200,
                Outcome.OK,
                40,
                40,
                HistoryEvent.ANY_VERSION);
          });
    }
  }

  @Test
  void detectsRemoteFencedWriteAfterLaterGetOfAbsentKey() {
    assertDetects(
        "fenced writes",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addAcquire(11_000, 9);
          history.addFencedPut("remote", 9_000, 12_000, Outcome.OK, 50, 5);
          history.addCall(
              KeyCall.Type.GET,
              "remote",
              faulty ? 11_100 : 10_900,
              11_200,
              Outcome.OK,
              0,
              0,
              HistoryEvent.ANY_VERSION);
        });
  }

  @Test
  void detectsRemoteFencedWriteStartedAfterRelease() {
    assertDetects(
        "fenced writes",
        (history, faulty) -> {
          history.addAcquire(0, 5);
          history.addRelease(100, 5);
          history.addFencedPut("remote", faulty ? 110 : 90, 120, Outcome.OK, 50, 5);
        });
  }

  @Test
  void detectsMissingPutChange() {
    assertDetects(
        "feed completeness",
        (history, faulty) -> {
          history.addReader(0);
          history.addPut(KEY, 1, 2, 5);
          history.addPut(KEY, 3, 4, 6);
          if (!faulty) {
            history.addPutChange(5);
          }
          history.addPutChange(6);
        });
  }

  @Test
  void detectsMissingReleaseChange() {
    assertDetects(
        "feed completeness",
        (history, faulty) -> {
          history.addReader(0);
          history.addAcquire(1, 5);
          history.addRelease(5, 5);
          history.addLockChange(FeedChange.Kind.LOCK_GRANT, 9, 5, 5);
          if (!faulty) {
            history.addLockChange(FeedChange.Kind.LOCK_RELEASE, 9, 6, 5);
          }
        });
  }

  @Test
  void detectsDifferentOrShortDigest() {
    for (FeedDigest faultyDigest :
        List.of(
            new FeedDigest(1, 0, 5, 6, 2, 78),
            new FeedDigest(1, 0, 5, 5, 1, 3),
            new FeedDigest(1, 0, 6, 6, 1, 4))) {
      assertDetects(
          "feed completeness",
          (history, faulty) -> {
            history.addReader(0);
            history.addReader(1);
            history.addPut(KEY, 1, 2, 5);
            history.addPut(KEY, 3, 4, 6);
            history.addPutChange(5);
            history.addPutChange(6);
            history.addEvent(new FeedDigest(0, 0, 5, 6, 2, 77));
            history.addEvent(faulty ? faultyDigest : new FeedDigest(1, 0, 5, 6, 2, 77));
          });
    }
  }

  @Test
  void detectsReorderedOrDuplicateChange() {
    for (long faultyIndex : new long[] {4, 5}) {
      assertDetects(
          "feed order",
          (history, faulty) -> {
            history.addPutChange(5);
            history.addPutChange(faulty ? faultyIndex : 6);
          });
    }
  }

  @Test
  void detectsGapOrDuplicateAfterResume() {
    for (long faultyIndex : new long[] {5, 7}) {
      assertDetects(
          "feed resume",
          (history, faulty) -> {
            history.addReader(0);
            history.addPutChange(5);
            history.addEvent(new FeedCursorSaved(0, 1));
            history.addPutChange(6);
            history.addEvent(new FeedOpened(0, 2, FeedOpened.Origin.SAVED_CURSOR, ""));
            history.addPutChange(faulty ? faultyIndex : 6);
          });
    }
  }

  @Test
  void detectsUncommittedChangeInFeed() {
    assertDetects(
        "feed final state",
        (history, faulty) -> {
          history.addReader(0);
          history.addPut(KEY, 1, 2, 5);
          history.addFailedPut(3, Outcome.UNKNOWN, 6);
          history.addPutChange(5);
          history.addPutChange(6);
          history.addFinalRead(faulty ? 5 : 6);
        });
  }

  private static void addGrantChanges(HistoryBuilder history, long... tokens) {
    for (long token : tokens) {
      history.addLockChange(FeedChange.Kind.LOCK_GRANT, 50_000, token, token);
    }
  }

  private static void addAbandonedLock(HistoryBuilder history, long expiry) {
    history.addReader(0);
    history.addAcquire(0, 5);
    history.addLeaseChange(50, 5, 5);
    history.addLockChange(FeedChange.Kind.LOCK_EXPIRE, expiry, 100, 5);
  }

  private static CheckResult assertDetects(
      String checkName, BiConsumer<HistoryBuilder, Boolean> scenario) {
    HistoryBuilder correct = new HistoryBuilder();
    scenario.accept(correct, false);
    CheckResult held = selectResult(HistoryChecks.checkHistory(correct.build()), checkName);
    assertThat(held.verdict()).as("%s", held).isEqualTo(Verdict.HELD);
    HistoryBuilder faulty = new HistoryBuilder();
    scenario.accept(faulty, true);
    CheckResult violated = selectResult(HistoryChecks.checkHistory(faulty.build()), checkName);
    assertThat(violated.verdict()).isEqualTo(Verdict.VIOLATED);
    assertThat(violated.evidence()).isNotEmpty();
    return violated;
  }

  private static CheckResult selectResult(List<CheckResult> results, String checkName) {
    return results.stream()
        .filter(result -> result.name().equals(checkName))
        .findFirst()
        .orElseThrow();
  }
}
