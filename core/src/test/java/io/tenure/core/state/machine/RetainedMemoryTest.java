package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.Caller;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Request ids, leases and locks are bounded, and only the caller that has too many is refused. */
final class RetainedMemoryTest {
  private static final long RETAINED_BYTES = 4 << 20;
  private static final byte[] KEY = toBytes("key");
  private static final Operation PUT = new Mutation.Put(KEY, new byte[0]);
  private static final Operation FAILED_PUT =
      new Operation.Transaction(
          List.of(new Condition.Present(toBytes("absent"))), List.of((Mutation) PUT));

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 1 << 20);
  private Caller greedyCaller;
  private Result lastResult;

  @BeforeEach
  void startServing() {
    node.limitRetainedMemory(RETAINED_BYTES);
    greedyCaller = node.createCaller(1);
  }

  @Test
  void keepsManyClientsInLittleMemoryAndReleasesItWhenIdle() {
    int clientCount = runUntilRefused(clientId -> new FakeCall(clientId, 1, 1, 1, PUT));

    assertThat(clientCount).isGreaterThan((int) (RETAINED_BYTES / 100));
    assertOnlyGreedyCallerIsRefused("request id");
    assertThat(node.runCall(new FakeCall(7, 1, 1, 2, PUT))).isEqualTo(new Result.Written(8, 0));

    // Sessions last at least 90 s and at most 100 s.
    node.runWithCommits(Duration.ofSeconds(89));
    assertThat(runGreedyCall(new FakeCall(-2, 1, 1, 1, PUT))).isInstanceOf(Result.Failure.class);
    node.runWithCommits(Duration.ofSeconds(11));
    assertThat(greedyCaller.retained().getUsedBytes()).isZero();
    assertThat(runGreedyCall(new FakeCall(-2, 1, 1, 1, PUT))).isInstanceOf(Result.Written.class);
  }

  @Test
  void refusesOnlyTheCallerWhoseIdempotencyKeysConflict() {
    runUntilRefused(
        clientId -> new FakeCall(clientId, 1, Request.MIN_KEYED_SEQUENCE, 1, FAILED_PUT));

    assertOnlyGreedyCallerIsRefused("request id");
  }

  @Test
  void refusesOnlyTheCallerWhoseReleasesWithIdempotencyKeysFail() {
    runUntilRefused(
        clientId ->
            new FakeCall(clientId, 1, Request.MIN_KEYED_SEQUENCE, 1, new Mutation.Release(KEY, 1)));

    assertOnlyGreedyCallerIsRefused("idempotency key");
  }

  @Test
  void refusesOnlyTheCallerWhoseRetriesFail() {
    runGreedyCall(new FakeCall(1, 0, 0, 1, PUT));
    runUntilRefused(index -> new FakeCall(1, index + 1, index + 1, 2, FAILED_PUT));

    assertOnlyGreedyCallerIsRefused("retry");
  }

  @Test
  void refusesOnlyTheLocksOfTheCallerThatHoldsTooMany() {
    int lockCount =
        runUntilRefused(
            sequence -> new FakeCall(1, sequence, sequence, 1, createAcquire("held/" + sequence)));

    assertThat(lockCount).isGreaterThan((int) (RETAINED_BYTES / 512));
    assertOnlyGreedyCallerIsRefused("leases and locks");
    assertThat(runGreedyCall(new FakeCall(1, lockCount + 1, lockCount + 1, 1, PUT)))
        .isInstanceOf(Result.Written.class);
    assertThat(runGreedyCall(new FakeCall(2, 1, 1, 1, new Mutation.Release(toBytes("held/0"), 1))))
        .isInstanceOf(Result.Written.class);
  }

  /** Returns the number of calls that were admitted. */
  private int runUntilRefused(IntFunction<FakeCall> callFactory) {
    for (int count = 0; count < RETAINED_BYTES / 16; count++) {
      lastResult = runGreedyCall(callFactory.apply(count));
      if (lastResult instanceof Result.Failure) {
        return count;
      }
    }
    throw new AssertionError("no call was refused");
  }

  private Result runGreedyCall(FakeCall call) {
    call.caller = greedyCaller;
    return node.runCall(call);
  }

  private void assertOnlyGreedyCallerIsRefused(String expectedSubject) {
    assertThat(((Result.Failure) lastResult).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(((Result.Failure) lastResult).message())
        .contains(expectedSubject, "caller_memory_bytes");
    assertThat(node.getRetainedBytes()).isLessThan(RETAINED_BYTES);
    Caller otherCaller = node.createCaller(2);
    for (Operation operation : List.of(PUT, FAILED_PUT, createAcquire("other"))) {
      FakeCall call = new FakeCall(-3, node.getAppliedIndex() + 1, 0, 3, operation);
      call.caller = otherCaller;
      assertThat(node.runCall(call)).isNotInstanceOf(Result.Failure.class);
      node.runOperation(PUT);
    }
  }

  private static Operation createAcquire(String name) {
    return new Mutation.Acquire(toBytes(name), 0, 3_600_000, "worker", false);
  }
}
