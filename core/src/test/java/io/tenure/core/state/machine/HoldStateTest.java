package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteWriter;
import io.tenure.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a primary tells holders and waiters (R7, R11), and who can end a hold (R20). */
final class HoldStateTest {
  private static final byte[] LOCK = toBytes("lock");
  private static final long PERIOD_MILLIS = 60_000;
  private static final ReleaseSecret SECRET = new ReleaseSecret(0x0123456789abcdefL);

  private final Simulation simulation = new Simulation(1);
  private final StateFixture node = new StateFixture(simulation, "node", 1 << 20);

  @BeforeEach
  void startServing() {
    node.startServing(0);
  }

  @ParameterizedTest(name = "secret={0}")
  @ValueSource(longs = {0, 7})
  void onlyRevokesWithoutTheSecretAlsoAfterARestart(long secretValue) {
    ReleaseSecret other = new ReleaseSecret(secretValue);
    Result.LockGranted grant = acquireLock();
    for (Operation release :
        List.of(
            new Mutation.Release(LOCK, grant.token(), other),
            new Operation.Transaction(
                List.of(), List.of(new Mutation.Release(LOCK, grant.token(), other))),
            new Operation.CancelWait(LOCK, grant.leaseId(), false, 0, other),
            new Operation.RevokeLease(grant.leaseId(), true, other))) {
      restartNode(0);
      FakeCall call = node.createCall(release);
      assertThat(((Result.Written) node.runCall(call)).revoked()).isTrue();
      assertThat(node.runCall(createRetry(call))).isEqualTo(call.result);
      assertThat(findToken()).contains(grant.token());
    }
    assertFailure(
        node.runOperation(new Operation.RenewLease(grant.leaseId())), ErrorCode.LEASE_NOT_FOUND);

    node.runOperation(new Mutation.Release(LOCK, grant.token(), SECRET));
    assertThat(findToken()).isEmpty();
  }

  @Test
  void doesNotContinueASharedLeasesWaitThatHasNoClaimId() {
    long leaseId = grantLease();
    FakeCall call = node.createCall(createAcquire(leaseId));
    // The record of an HTTP wait that release 0.1.0 queued, and that has ended since.
    ByteWriter writer = node.log.beginRecord(node.log.getTimeMicros(), "");
    new RecordBody.Call(
            call.getRequest().clientId(),
            call.getRequest().sequence(),
            0,
            new Result.Queued(leaseId, 0, 0),
            false,
            0)
        .encode(writer);
    node.log.appendRecord();
    node.commitRecords();
    node.runOperation(createAcquire(leaseId));

    assertFinalUnknownOutcome(node.runCall(createRetry(call)));
  }

  @ParameterizedTest(name = "leaseSecret={0}")
  @ValueSource(longs = {0, 7})
  void refusesAnAcquisitionWhoseSecretWouldNotProtectTheGrant(long secretValue) {
    Operation grant = new Operation.GrantLease(PERIOD_MILLIS, new ReleaseSecret(secretValue));
    long leaseId = ((Result.LeaseGranted) node.runOperation(grant)).leaseId();

    assertFailure(node.runOperation(createAcquire(leaseId)), ErrorCode.INVALID_ARGUMENT);
    assertThat(findToken()).isEmpty();
    assertThat(node.runOperation(new Mutation.Acquire(LOCK, leaseId, 0, "worker", true)))
        .isInstanceOf(Result.LockGranted.class);
  }

  @Test
  void statesNoTimeLeftForAGrantThatItWillReleaseAsUnannounced() {
    Result.LockGranted first = acquireLock();
    FakeCall poll = node.startCall(createPoll(enqueueWaiter()));
    poll.connected = false;

    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));

    assertThat(((Result.LockGranted) node.awaitResult(poll)).remainingMillis()).isZero();
  }

  @Test
  void storesNoSecretInTheLog() {
    node.runOperation(new Mutation.Release(LOCK, acquireLock().token(), SECRET));
    String secretText = StateFixture.toText(ByteBuffer.allocate(8).putLong(SECRET.value()).array());
    assertThat(node.committedRecords)
        .hasSize(2)
        .noneMatch(record -> StateFixture.toText(record.getBytes()).contains(secretText));
    assertThat(createAcquire(0).toString()).doesNotContain(Long.toString(SECRET.value()));

    long storedHash =
        ((Effect.LeaseChange) StateFixture.listEffects(node.committedRecords.getFirst()).getFirst())
            .secretHash();
    node.runOperation(
        new Mutation.Release(LOCK, acquireLock().token(), new ReleaseSecret(storedHash)));
    assertThat(findToken()).isPresent();
  }

  @Test
  void statesTheTimeLeftWhenItReplies() {
    FakeCall call = node.startCall(createAcquire(0));
    simulation.runFor(ofSeconds(10));
    Result.LockGranted grant = (Result.LockGranted) node.awaitResult(call);
    assertThat(grant.remainingMillis()).isBetween(49_980L, 50_020L);

    simulation.runFor(ofSeconds(10));
    FakeCall uncommittedRenewal = node.startCall(new Operation.RenewLease(grant.leaseId()));
    FakeCall retry = createRetry(call);
    node.state.handleCall(retry);
    assertThat(((Result.LockGranted) retry.result).remainingMillis()).isBetween(39_970L, 40_030L);

    simulation.runFor(ofSeconds(5));
    assertThat(((Result.LeaseGranted) node.awaitResult(uncommittedRenewal)).remainingMillis())
        .isBetween(54_990L, 55_010L);
  }

  @Test
  void statesNoTimeLeftForAGrantThatHasEndedUnderALiveLease() {
    long leaseId = grantLease();
    FakeCall call = node.createCall(createAcquire(leaseId));
    long token = ((Result.LockGranted) node.runCall(call)).token();
    node.runOperation(new Mutation.Release(LOCK, token, SECRET));
    node.runOperation(createAcquire(leaseId));

    assertThat(node.runCall(createRetry(call)))
        .isEqualTo(new Result.LockGranted(token, leaseId, 0));
  }

  @Test
  void keepsAnEndedWaitApartFromALaterClaimOfItsLease() {
    long leaseId = grantLease();
    Result.LockGranted first = acquireLock();
    Result.Queued ended = (Result.Queued) node.runOperation(createAcquire(leaseId));
    node.runOperation(createCancel(ended, false));
    Result.Queued later = (Result.Queued) node.runOperation(createAcquire(leaseId));
    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));
    restartNode(0);

    assertFailure(node.runOperation(createPoll(ended)), ErrorCode.LEASE_NOT_FOUND);
    assertThat(node.runOperation(createCancel(ended, true))).isEqualTo(new Result.Written(0, 0));
    assertThat(node.runOperation(createCancel(ended, false))).isEqualTo(new Result.Written(0, 0));
    assertThat(findToken())
        .contains(((Result.LockGranted) node.runOperation(createPoll(later))).token());
  }

  @Test
  void passesTheLockOverEveryAbsentWaiterAtOnce() {
    Result.LockGranted first = acquireLock();
    enqueueWaiter();
    FakeCall closedPoll = node.startCall(createPoll(enqueueWaiter()));
    closedPoll.connected = false;
    Result.Queued present = enqueueWaiter();
    node.runWithCommits(ofSeconds(10));
    FakeCall poll = node.startCall(createPoll(present));

    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));
    node.runWithCommits(ofMillis(10));

    long token = ((Result.LockGranted) poll.result).token();
    node.runWithCommits(ofSeconds(10));
    assertThat(findToken()).contains(token);
  }

  @Test
  void keepsAGrantForTheAbsenceTimeoutAfterALostReplyToTheAcquisition() {
    Result.LockGranted first = acquireLock();
    node.runWithCommits(ofSeconds(10));
    node.startCall(createAcquire(0)).connected = false;
    node.runWithCommits(ofMillis(10));
    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));

    node.runWithCommits(ofMillis(2_800));
    assertThat(findToken()).isPresent();
    node.runWithCommits(ofMillis(300));
    assertThat(findToken()).isEmpty();
  }

  @Test
  void releasesAProvisionalGrantAfterARestart() {
    grantToDisconnectedWaiter();
    restartNode(0);

    node.runWithCommits(ofMillis(2_900));
    assertThat(findToken()).isPresent();
    node.runWithCommits(ofMillis(200));
    assertThat(findToken()).isEmpty();
  }

  @ParameterizedTest(name = "polls={0}")
  @ValueSource(booleans = {false, true})
  void replacesAProvisionalGrantBeforeItIsAnnounced(boolean polls) {
    Result.Queued wait = grantToDisconnectedWaiter();
    long provisionalToken = findToken().orElseThrow();

    Result.LockGranted grant =
        (Result.LockGranted) node.runOperation(polls ? createPoll(wait) : createCancel(wait, true));
    assertThat(grant.token()).isGreaterThan(provisionalToken);
    assertThat(grant.remainingMillis()).isPositive();
    restartNode(0);
    node.runWithCommits(ofSeconds(10));
    assertThat(findToken()).contains(grant.token());
  }

  @Test
  void releasesAGrantWhosePollHasAClosedConnection() {
    Result.LockGranted first = acquireLock();
    FakeCall poll = node.startCall(createPoll(enqueueWaiter()));
    node.startCall(new Mutation.Release(LOCK, first.token(), SECRET));
    poll.connected = false;

    node.runWithCommits(ofMillis(2_900));
    assertThat(findToken()).isPresent();
    node.runWithCommits(ofMillis(200));
    assertThat(findToken()).isEmpty();
  }

  @ParameterizedTest(name = "pollsAgain={0}")
  @ValueSource(booleans = {true, false})
  void announcesAGrantOnlyToARecentPoll(boolean pollsAgain) {
    Result.LockGranted first = acquireLock();
    Result.Queued wait = enqueueWaiter();
    FakeCall oldPoll = node.startCall(createPoll(wait));
    node.runWithCommits(ofSeconds(4));

    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));
    assertThat(node.awaitResult(oldPoll)).isInstanceOf(Result.Queued.class);
    node.runWithCommits(ofMillis(2_900));
    Optional<Long> expectedToken =
        pollsAgain
            ? Optional.of(((Result.LockGranted) node.runOperation(createPoll(wait))).token())
            : Optional.empty();

    node.runWithCommits(ofSeconds(10));
    assertThat(findToken()).isEqualTo(expectedToken);
  }

  @Test
  void announcesAGrantToAnOldPollWhoseSenderWouldNotRepeatIt() {
    Result.LockGranted first = acquireLock();
    Result.Queued wait = enqueueWaiter();
    FakeCall poll =
        node.startCall(new Operation.AwaitGrant(LOCK, wait.leaseId(), 5_000, wait.claimId()));
    node.runWithCommits(ofSeconds(4));

    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));

    assertThat(node.awaitResult(poll)).isInstanceOf(Result.LockGranted.class);
  }

  @Test
  void keepsAGrantWhoseWaiterCouldNotPollDuringAStall() {
    Result.LockGranted first = acquireLock();
    FakeCall acquire = node.startCall(createAcquire(0));
    node.startCall(new Mutation.Release(LOCK, first.token(), SECRET));
    simulation.runFor(ofSeconds(10));
    node.runWithCommits(ofSeconds(1));

    Result.LockGranted grant =
        (Result.LockGranted) node.runOperation(createPoll((Result.Queued) acquire.result));
    node.runWithCommits(ofSeconds(10));
    assertThat(findToken()).contains(grant.token());
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {true, false})
  void keepsAGrantThatAnEarlierPrimaryMayHaveAnnounced(boolean restarts) {
    Result.LockGranted first = acquireLock();
    Result.Queued wait = enqueueWaiter();
    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));
    if (restarts) {
      restartNode(0);
    } else {
      node.stopServing();
      node.startServing(node.state.getAppliedTimeMicros());
    }
    FakeCall poll = node.createCall(createPoll(wait));
    poll.connected = false;
    node.runCall(poll);

    node.runWithCommits(ofSeconds(10));
    assertThat(findToken()).isPresent();
  }

  @ParameterizedTest(name = "byCancellation={0}")
  @ValueSource(booleans = {true, false})
  void grantsAgainToAWaiterWhoseGrantIsBelowTheBaseIndex(boolean byCancellation) {
    Result.LockGranted first = acquireLock();
    Result.Queued wait = enqueueWaiter();
    enqueueWaiter();
    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));
    long baseIndex = node.getAppliedIndex();
    restartNode(baseIndex);

    Operation operation = byCancellation ? createCancel(wait, true) : createPoll(wait);
    Result.LockGranted grant = (Result.LockGranted) node.runOperation(operation);

    assertThat(grant.token()).isGreaterThan(baseIndex);
    assertThat(grant.leaseId()).isEqualTo(wait.leaseId());
    assertThat(grant.remainingMillis()).isPositive();
    assertThat(StateFixture.listEffects(node.committedRecords.getLast()))
        .extracting(Effect::kind)
        .containsExactly(EffectKind.LOCK_RELEASE, EffectKind.LOCK_GRANT);
    assertThat(((Result.LockGranted) node.runOperation(operation)).token())
        .isEqualTo(grant.token());
  }

  @Test
  void neverRepeatsAGrantBelowTheBaseIndexToARetry() {
    FakeCall call = node.createCall(createAcquire(0));
    long oldToken = ((Result.LockGranted) node.runCall(call)).token();
    restartNode(oldToken);
    assertThat(node.runOperation(new Operation.CheckToken(LOCK, oldToken)))
        .isInstanceOf(Result.LockGranted.class);

    long token = ((Result.LockGranted) node.runCall(createRetry(call))).token();
    assertThat(token).isGreaterThan(oldToken);
    assertThat(((Result.LockGranted) node.runCall(createRetry(call))).token()).isEqualTo(token);
    node.runOperation(new Mutation.Release(LOCK, token, SECRET));
    assertFailure(node.runCall(createRetry(call)), ErrorCode.STALE_TOKEN);
  }

  @Test
  void keepsTheTokenOfAHolderWhoseKeyedRequestIsDuplicatedAfterARestart() {
    long token = ((Result.LockGranted) node.runCall(createKeyedCall(createAcquire(0)))).token();
    restartNode(token);

    assertFinalUnknownOutcome(node.runCall(createKeyedCall(createAcquire(0))));
    assertThat(findToken()).contains(token);
  }

  @ParameterizedTest(name = "byCancellation={0}")
  @ValueSource(booleans = {true, false})
  void keepsTheTokenOfAHolderWhoseKeyedWaitIsDuplicatedAfterARestart(boolean byCancellation) {
    Result.LockGranted first = acquireLock();
    Result.Queued wait = enqueueWaiter();
    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));
    long token = ((Result.LockGranted) node.runOperation(createPoll(wait))).token();
    restartNode(token);

    assertFinalUnknownOutcome(
        node.runCall(
            createKeyedCall(byCancellation ? createCancel(wait, true) : createPoll(wait))));
    assertThat(findToken()).contains(token);
  }

  private static FakeCall createKeyedCall(Operation operation) {
    return new FakeCall(7, 1, Request.MIN_KEYED_SEQUENCE, 1, operation);
  }

  @Test
  void namesTheLeaseButNotTheTokenOfAGrantThatIsNotRepeated() {
    Result.LockGranted grant = (Result.LockGranted) node.runCall(createKeyedCall(createAcquire(0)));
    restartNode(grant.token());

    LockStatus lock = ((Result.Conflict) node.runCall(createKeyedCall(createAcquire(0)))).lock();

    assertThat(lock)
        .extracting(LockStatus::leaseId, LockStatus::token)
        .containsExactly(grant.leaseId(), 0L);
  }

  @Test
  void namesNoLeaseThatTheAcquisitionOfAnotherLockCreated() {
    long leaseId = acquireLock().leaseId();
    Operation acquire = new Mutation.Acquire(toBytes("other"), leaseId, 0, "worker", false, SECRET);
    restartNode(((Result.LockGranted) node.runCall(createKeyedCall(acquire))).token());

    Result.Conflict conflict = (Result.Conflict) node.runCall(createKeyedCall(acquire));

    assertFinalUnknownOutcome(conflict);
    assertThat(conflict.lock()).isNull();
    assertThat(conflict.message()).doesNotContain("end that lease");
  }

  /** A client retries a {@link Result.Failure} with this code, but never a conflict. */
  private static void assertFinalUnknownOutcome(Result result) {
    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Conflict.class,
            conflict -> assertThat(conflict.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }

  private Result.Queued grantToDisconnectedWaiter() {
    Result.LockGranted first = acquireLock();
    Result.Queued wait = enqueueWaiter();
    node.startCall(createPoll(wait)).connected = false;
    node.runOperation(new Mutation.Release(LOCK, first.token(), SECRET));
    return wait;
  }

  private void restartNode(long baseIndex) {
    long timeMicros = node.log.getTimeMicros();
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(timeMicros);
    node.log.baseIndex = baseIndex;
  }

  private long grantLease() {
    return ((Result.LeaseGranted)
            node.runOperation(new Operation.GrantLease(PERIOD_MILLIS, SECRET)))
        .leaseId();
  }

  private Result.LockGranted acquireLock() {
    return (Result.LockGranted) node.runOperation(createAcquire(0));
  }

  private Result.Queued enqueueWaiter() {
    return (Result.Queued) node.runOperation(createAcquire(0));
  }

  private Optional<Long> findToken() {
    return ((Result.LockPage) node.runOperation(new Operation.ShowLock(LOCK)))
        .locks().stream().map(LockStatus::token).findFirst();
  }

  private static Operation createAcquire(long leaseId) {
    return new Mutation.Acquire(LOCK, leaseId, PERIOD_MILLIS, "worker", true, SECRET);
  }

  private static Operation createPoll(Result.Queued wait) {
    return new Operation.AwaitGrant(
        LOCK, wait.leaseId(), 5_000, wait.claimId(), /* pollsAgain= */ true);
  }

  private static Operation createCancel(Result.Queued wait, boolean keepGrant) {
    return new Operation.CancelWait(LOCK, wait.leaseId(), keepGrant, wait.claimId(), SECRET);
  }

  private static FakeCall createRetry(FakeCall call) {
    return new FakeCall(
        call.getRequest().clientId(),
        call.getRequest().sequence(),
        0,
        2,
        call.getRequest().operation());
  }

  private static void assertFailure(Result result, ErrorCode expectedCode) {
    assertThat(((Result.Failure) result).code()).isEqualTo(expectedCode);
  }

  @Test
  void refusesAClaimThatReusesTheRequestIdOfAGrantOutsideItsPrefix() {
    node.runOperation(new Mutation.Put(LOCK, toBytes("forbidden"), 0, 0));
    FakeCall acquisition = node.createCall(createAcquire(0));
    assertThat(node.runCall(acquisition)).isInstanceOf(Result.LockGranted.class);

    Operation claim =
        new Operation.ClaimNext(toBytes("job/{lock}"), PERIOD_MILLIS, "worker", 0, SECRET);
    Request request = acquisition.getRequest();

    assertFailure(
        node.runCall(new FakeCall(request.clientId(), request.sequence(), 0, 2, claim)),
        ErrorCode.INVALID_ARGUMENT);
  }
}
