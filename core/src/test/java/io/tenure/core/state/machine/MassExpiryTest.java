package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many leases or keys are due at once, and other calls neither wait for them nor observe them. */
final class MassExpiryTest {
  private static final int LEASE_COUNT = 40;
  private static final int KEYS_PER_LEASE = 500;
  private static final int KEY_COUNT = LEASE_COUNT * KEYS_PER_LEASE;
  private static final byte[] LOCK = toBytes("lock");
  private static final byte[] EMPTY = {};

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 16 << 20);

  @BeforeEach
  void startServing() {
    node.startServing(0);
  }

  @Test
  void renewalQueuesBehindFewOfTheExpiredKeys() {
    long leaseId = grantLease(60_000);
    attachKeys();
    node.pauseProcess(ofSeconds(2));
    node.simulation.runFor(ofMillis(20));

    node.startCall(new Operation.RenewLease(leaseId));

    assertThat(countUncommittedEffects()).isLessThan(KEY_COUNT / 5);
    node.runWithCommits(ofSeconds(1));
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isEqualTo(KEY_COUNT);
  }

  @Test
  void observesNoDueLeaseThatAwaitsItsTurn() {
    long lastLeaseId = attachKeys();
    long token = ((Result.LockGranted) acquireLock(1000)).token();
    acquireLock(1000);
    node.pauseProcess(ofSeconds(2));

    FakeCall get = node.startCall(new Operation.Get(createKey(KEY_COUNT - KEYS_PER_LEASE - 1)));
    FakeCall renewal = node.startCall(new Operation.RenewLease(lastLeaseId));
    FakeCall check = node.startCall(new Operation.CheckToken(LOCK, token));
    assertThat(countUncommittedEffects()).isLessThan(3 * KEYS_PER_LEASE);
    FakeCall scan = node.startCall(new Operation.Scan(EMPTY, EMPTY, 1));

    assertThat(node.awaitResult(get)).isInstanceOf(Result.NotFound.class);
    assertThat(((Result.Failure) node.awaitResult(renewal)).code())
        .isEqualTo(ErrorCode.LEASE_NOT_FOUND);
    assertThat(((Result.Conflict) node.awaitResult(check)).lock()).isNull();
    assertThat(((Result.KeyPage) node.awaitResult(scan)).rows()).isEmpty();
    assertThat(node.countEffects(EffectKind.LOCK_GRANT)).isEqualTo(1);
  }

  @Test
  void logsDueExpiryBeforeWriteThatPrecedesTheTimer() {
    acquireLock(1000);
    node.pauseProcess(ofSeconds(2));

    node.startCall(new Operation.GrantLease(1000));

    assertThat(node.log.uncommittedRecords)
        .flatMap(StateFixture::listEffects)
        .map(effect -> effect.kind())
        .containsExactly(EffectKind.LOCK_EXPIRE, EffectKind.LEASE_EXPIRE, EffectKind.LEASE_GRANT);
  }

  @Test
  void grantsToAPollingWaiterAheadOfTheBacklog() {
    attachKeys();
    acquireLock(1001);
    Result.Queued wait = (Result.Queued) acquireLock(60_000);
    node.startCall(new Operation.AwaitGrant(LOCK, wait.leaseId(), 10_000, wait.claimId()));

    // Nothing commits, so the backlog advances only at its slowest pace.
    node.simulation.runFor(ofMillis(1200));

    assertThat(countUncommittedEffects()).isLessThan(KEY_COUNT);
    assertThat(node.log.uncommittedRecords)
        .flatMap(StateFixture::listEffects)
        .anyMatch(effect -> effect.kind() == EffectKind.LOCK_GRANT);
  }

  @Test
  void scanOfExpiredKeysAppendsOnlySmallRecords() {
    for (int i = 0; i < KEY_COUNT; i++) {
      node.runOperation(new Mutation.Put(createKey(i), EMPTY, 1000, 0));
    }
    node.pauseProcess(ofSeconds(2));

    Result page = node.runOperation(new Operation.Scan(EMPTY, EMPTY, 1));

    assertThat(((Result.KeyPage) page).rows()).isEmpty();
    assertThat(node.committedRecords)
        .allMatch(record -> StateFixture.listEffects(record).size() <= 256);
  }

  @Test
  void scanSkipsDueKeysThatNoLaterPrimaryReturns() {
    for (int i = 0; i < KEY_COUNT; i++) {
      node.runOperation(new Mutation.Put(createKey(i), EMPTY, 1000, 0));
    }
    node.runOperation(new Mutation.Put(LOCK, EMPTY));
    node.pauseProcess(ofSeconds(2));

    Result page =
        node.runOperation(
            new Operation.Scan(EMPTY, EMPTY, 1, EMPTY, false, List.of(), /* skipsDueKeys= */ true));

    assertThat(((Result.KeyPage) page).rows()).map(row -> row.key()).containsExactly(LOCK);
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isLessThan(KEY_COUNT / 5);
    node.stopServing();
    node.startServing(node.state.getAppliedTimeMicros());
    assertThat(node.runOperation(new Operation.Get(createKey(KEY_COUNT - 1))))
        .isInstanceOf(Result.NotFound.class);
  }

  @Test
  void claimSkipsDueJobsUntilTheyArePutAgain() {
    for (int i = 0; i < KEY_COUNT; i++) {
      node.runOperation(new Mutation.Put(toBytes("{queue}/" + i), new byte[100], 1000, 0));
    }
    byte[] liveJob = toBytes("{queue}/live");
    node.runOperation(new Mutation.Put(liveJob, EMPTY));
    node.pauseProcess(ofSeconds(2));
    Operation claim =
        new Operation.ClaimNext(toBytes("{queue}/"), 60_000, "worker", 0, ReleaseSecret.NONE);

    assertThat(((Result.Claimed) node.runOperation(claim)).row().key()).isEqualTo(liveJob);
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isLessThan(KEY_COUNT / 2);

    byte[] skippedJob = toBytes("{queue}/9999");
    node.runOperation(new Mutation.Put(skippedJob, EMPTY));
    assertThat(((Result.Claimed) node.runOperation(claim)).row().key()).isEqualTo(skippedJob);
  }

  @Test
  void skippedKeysDelayOtherReadsNoMoreThanAPage() {
    for (int i = 0; i < 1000; i++) {
      node.runOperation(new Mutation.Put(createKey(i), new byte[50_000], 1000, 0));
    }
    node.pauseProcess(ofSeconds(2));

    node.runOperation(
        new Operation.Scan(EMPTY, EMPTY, 1, EMPTY, false, List.of(), /* skipsDueKeys= */ true));

    assertThat(node.context.admission().disk().getDelayNanos(node.context.loop().getNanos()))
        .isLessThan(ofMillis(50).toNanos());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void scanReturnsTheLiveKeysAmongManyExpiredOnes(boolean reverse, boolean skipsDueKeys) {
    for (int i = 1000; i < 5000; i++) {
      node.runOperation(new Mutation.Put(createKey(i), EMPTY, i % 1000 == 0 ? 0 : 1000, 0));
    }
    node.pauseProcess(ofSeconds(2));

    Result page =
        node.runOperation(
            new Operation.Scan(EMPTY, EMPTY, 3, EMPTY, reverse, List.of(), skipsDueKeys));

    List<Integer> expected = reverse ? List.of(4000, 3000, 2000) : List.of(1000, 2000, 3000);
    assertThat(((Result.KeyPage) page).rows().stream().map(row -> row.key()))
        .containsExactlyElementsOf(expected.stream().map(MassExpiryTest::createKey).toList());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void scanEndsItsPageAmongManyExpiredKeys(boolean reverse, boolean skipsDueKeys) {
    List<Integer> liveNumbers = List.of(19_000, 19_001, 21_000, 21_001);
    for (int i = 10_000; i < 30_000; i++) {
      node.runOperation(
          new Mutation.Put(createKey(i), new byte[200], liveNumbers.contains(i) ? 0 : 1000, 0));
    }
    node.pauseProcess(ofSeconds(2));
    Operation.Scan scan =
        new Operation.Scan(EMPTY, EMPTY, 1000, EMPTY, reverse, List.of(), skipsDueKeys)
            .withResumeKeyAccepted();

    Result.KeyPage page = (Result.KeyPage) node.runOperation(scan);

    assertThat(page.hasMore()).isTrue();
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isLessThan(KEY_COUNT / 4);
    List<ScanRow> rows = new ArrayList<>(page.rows());
    while (page.hasMore()) {
      byte[] startAfter = page.rows().isEmpty() ? page.resumeKey() : page.rows().getLast().key();
      assertThat(startAfter).isNotEmpty();
      page = (Result.KeyPage) node.runOperation(scan.withStarts(startAfter, List.of()));
      rows.addAll(page.rows());
    }
    assertThat((reverse ? rows.reversed() : rows).stream().map(ScanRow::key))
        .containsExactlyElementsOf(liveNumbers.stream().map(MassExpiryTest::createKey).toList());
  }

  @Test
  void scanEndsItsPageAmongExpiredKeysWithLargeValues() {
    int keyCount = 4000;
    for (int i = 0; i < keyCount; i++) {
      node.runOperation(new Mutation.Put(createKey(i), new byte[5000], 1000, 0));
    }
    node.pauseProcess(ofSeconds(2));

    Result page = node.runOperation(new Operation.Scan(EMPTY, EMPTY, 1000).withResumeKeyAccepted());

    assertThat(((Result.KeyPage) page).resumeKey()).isNotEmpty();
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isLessThan(keyCount);
  }

  /** Returns the id of the last of the leases, which are all due after a second. */
  private long attachKeys() {
    long leaseId = 0;
    for (int i = 0; i < KEY_COUNT; i++) {
      leaseId = i % KEYS_PER_LEASE == 0 ? grantLease(1000) : leaseId;
      node.runOperation(new Mutation.Put(createKey(i), EMPTY, 0, leaseId));
    }
    return leaseId;
  }

  private long grantLease(long periodMillis) {
    return ((Result.LeaseGranted) node.runOperation(new Operation.GrantLease(periodMillis)))
        .leaseId();
  }

  private Result acquireLock(long periodMillis) {
    return node.runOperation(new Mutation.Acquire(LOCK, 0, periodMillis, "worker", true));
  }

  private int countUncommittedEffects() {
    return node.log.uncommittedRecords.stream()
        .mapToInt(record -> StateFixture.listEffects(record).size())
        .sum();
  }

  private static byte[] createKey(int number) {
    return toBytes("k" + number);
  }
}
