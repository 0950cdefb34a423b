package io.tenure.core.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WriteOrder;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R22: when the result of a write without effects lets its successor proceed. */
final class UnrecordedResultsTest {
  private static final byte[] KEY = {'k'};
  private static final Operation DELETE = new Mutation.Delete(KEY);
  private static final Operation PUT = new Mutation.Put(KEY, new byte[0]);
  private static final Result UNCHANGED = new Result.Written(0, 0);
  private static final Result PREDECESSOR_MISSING =
      new Result.NotEvaluated(Result.NotEvaluated.Reason.PREDECESSOR_MISSING);

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 64 << 10);

  @BeforeEach
  void runDeleteOfAbsentKey() {
    node.startServing(0);
    assertThat(runWrite(7, 1, 1, 1, DELETE)).isEqualTo(UNCHANGED);
  }

  @Test
  void recordsResultOnlyWhenSuccessorArrives() {
    assertThat(node.log.getLastIndex()).isZero();
    assertThat(runWrite(7, 2, 1, 1, PUT)).isEqualTo(new Result.Written(2, 0));
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());

    assertThat(runWrite(7, 1, 2, 2, DELETE)).isEqualTo(UNCHANGED);
    assertThat(runWrite(7, 3, 1, 2, PUT)).isEqualTo(new Result.Written(3, 0));
  }

  @Test
  void ignoresResultOfAnotherPrimaryEpoch() {
    assertThat(runWrite(7, 2, 1, 2, PUT)).isEqualTo(PREDECESSOR_MISSING);
  }

  @Test
  void refusesSuccessorAfterResultWasEvicted() {
    for (long clientId = 100; clientId < 5000; clientId++) {
      runWrite(clientId, 1, 1, 1, DELETE);
    }
    assertThat(runWrite(7, 2, 1, 1, PUT)).isEqualTo(PREDECESSOR_MISSING);
  }

  @Test
  void forgetsResultOnceLaterAttemptHasTakenEffect() {
    node.runOperation(PUT);
    assertThat(runWrite(7, 1, 2, 1, DELETE)).isEqualTo(new Result.Written(2, 1));
    node.runWithCommits(Duration.ofSeconds(101));
    node.runOperation(PUT);

    assertThat(runWrite(7, 2, 1, 1, PUT)).isEqualTo(PREDECESSOR_MISSING);
  }

  /** Runs a write whose predecessor has the previous sequence. */
  private Result runWrite(
      long clientId, long sequence, int attempt, long primaryEpoch, Operation operation) {
    return node.runCall(
        new FakeCall(
            new Request(
                clientId,
                sequence,
                1,
                attempt,
                0,
                primaryEpoch,
                Long.MAX_VALUE,
                operation,
                WriteOrder.ORDERED,
                sequence - 1,
                FakeCall.RECENT_ORIGIN,
                ClockRange.NONE)));
  }
}
