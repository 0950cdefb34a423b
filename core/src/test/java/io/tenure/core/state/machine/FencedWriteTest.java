package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Slots;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WriteOrder;
import io.tenure.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes whose fences are in partition 1, with the answers of their checks in any order (R18). */
class FencedWriteTest {
  private static final byte[] KEY = findName(0);
  private static final byte[] LOCK = findName(1);
  private static final byte[] EMPTY = {};
  private static final Result CURRENT = new Result.LockGranted(1, 1, 1000);
  private static final Result STALE =
      new Result.Conflict(ErrorCode.STALE_TOKEN, "stale", -1, 0, null);
  private static final Result SILENT = new Result.Failure(ErrorCode.UNAVAILABLE, "silent");

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 64 << 10);

  /** Leaves {@link #KEY} in the store, but not in the cache. */
  @BeforeEach
  void storeKey() {
    node.startServing(0);
    node.runOperation(new Mutation.Put(KEY, EMPTY));
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());
    node.log.partitionCount = 2;
  }

  @Test
  void keepsLaterCallsBehindWriteThatWaitsForItsRow() {
    FakeCall delete = startFencedDelete(1);
    answerCheck(0, CURRENT);
    assertThat(node.log.uncommittedRecords).isEmpty();

    FakeCall scan = node.startCall(new Operation.Scan(EMPTY, EMPTY, 10));
    FakeCall get = node.startCall(new Operation.Get(KEY));

    assertThat(((Result.KeyPage) node.awaitResult(scan)).rows()).isEmpty();
    assertThat(node.awaitResult(get)).isInstanceOf(Result.NotFound.class);
    assertThat(node.awaitResult(delete)).isEqualTo(new Result.Written(2, 1));
  }

  @Test
  void keepsScanBehindLoadingWriteThatPrecedesFencedWrite() {
    node.startCall(new Mutation.Delete(KEY));
    byte[] otherKey = toBytes("{%s}/other".formatted(new String(KEY, StandardCharsets.UTF_8)));
    node.startCall(
        new Operation.Transaction(
            List.of(new Condition.LockHeld(LOCK, 1)), List.of(new Mutation.Put(otherKey, EMPTY))));
    FakeCall scan = node.startCall(new Operation.Scan(KEY, EMPTY, 10));
    answerCheck(0, CURRENT);
    assertThat(((Result.KeyPage) node.awaitResult(scan)).rows()).isEmpty();
  }

  @Test
  void checksRepeatedFenceOnceAndReportsFirstStaleOne() {
    FakeCall delete = startFencedDelete(1, 1, 2, 3);
    assertThat(node.grantCheckCallbacks).hasSize(3);

    answerCheck(1, STALE);
    answerCheck(2, STALE);
    answerCheck(0, CURRENT);

    assertThat(node.awaitResult(delete))
        .isEqualTo(new Result.Conflict(ErrorCode.STALE_TOKEN, "stale", 2, 0, null));
  }

  @Test
  void voidsOtherAnswersWhenOneCheckFails() {
    FakeCall delete = startFencedDelete(1, 2);
    FakeCall get = node.startCall(new Operation.Get(KEY));

    answerCheck(1, SILENT);

    assertThat(delete.result).isEqualTo(SILENT);
    assertThat(node.awaitResult(get)).isInstanceOf(Result.Found.class);
    answerCheck(0, CURRENT);
    assertThat(node.runOperation(new Operation.Get(KEY))).isInstanceOf(Result.Found.class);
  }

  @Test
  void dropsAttemptWhoseDeadlinePassesInQueue() {
    FakeCall delete = startFencedDelete(1);

    delete.expired = true;
    answerCheck(0, CURRENT);

    assertThat(node.awaitResult(delete)).isInstanceOf(Result.Failure.class);
    assertThat(node.runOperation(new Operation.Get(KEY))).isInstanceOf(Result.Found.class);
  }

  @Test
  void refusesWriteWithMissingPredecessorWithoutACheck() {
    Operation operation =
        new Operation.Transaction(
            List.of(new Condition.LockHeld(LOCK, 1)), List.of(new Mutation.Delete(KEY)));
    FakeCall call =
        new FakeCall(
            new Request(
                7,
                2,
                1,
                1,
                0,
                1,
                Long.MAX_VALUE,
                operation,
                WriteOrder.ORDERED,
                1,
                FakeCall.RECENT_ORIGIN,
                ClockRange.NONE));

    node.state.handleCall(call);

    assertThat(call.result)
        .isEqualTo(new Result.NotEvaluated(Result.NotEvaluated.Reason.PREDECESSOR_MISSING));
    assertThat(node.grantCheckCallbacks).isEmpty();
  }

  @Test
  void returnsQueuedCallsWhenServingStops() {
    FakeCall delete = startFencedDelete(1);
    FakeCall get = node.startCall(new Operation.Get(KEY));

    assertThat(node.stopServing()).containsExactly(delete, get);
  }

  private FakeCall startFencedDelete(int... tokens) {
    return node.startCall(
        new Operation.Transaction(
            IntStream.of(tokens)
                .<Condition>mapToObj(token -> new Condition.LockHeld(LOCK, token))
                .toList(),
            List.of(new Mutation.Delete(KEY))));
  }

  private void answerCheck(int checkIndex, Result answer) {
    node.grantCheckCallbacks.get(checkIndex).accept(answer);
  }

  private static byte[] findName(int partition) {
    return IntStream.range(0, 100)
        .mapToObj(index -> toBytes("name-" + index))
        .filter(name -> Slots.getPartition(name, 2) == partition)
        .findFirst()
        .orElseThrow();
  }
}
