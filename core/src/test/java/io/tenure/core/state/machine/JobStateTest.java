package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static io.tenure.core.state.machine.StateFixture.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.JobRow;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored attempts and delays of jobs, in queues of several pages. */
class JobStateTest {
  private static final byte[] EMPTY = {};
  private static final String QUEUE = "{q}/jobs/";
  private static final long HOUR_MILLIS = 3_600_000;

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 64 << 10);

  @BeforeEach
  void startServing() {
    node.startServing(0);
  }

  @Test
  void claimsReadyJobsAmongDelayedOnesInOrderAfterRestart() {
    for (int index = 0; index < 3_000; index++) {
      putJob(index, index % 1_024 == 0 ? 0 : HOUR_MILLIS);
    }
    putJob(2_999, 0);
    restartNode();
    for (int index : List.of(0, 1_024, 2_048, 2_999)) {
      assertThat(((Result.Claimed) claimJob("{q}/dead/")).row().key()).isEqualTo(createKey(index));
    }
    assertThat(claimJob("{q}/dead/")).isEqualTo(new Result.Written(0, 0));
  }

  /** The queue learns of the short delay from its effect, or after a restart from a page. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimsJobAtTheEndOfItsDelayWhileSweeperIsBlocked(boolean restarts) {
    claimJob("{q}/dead/");
    for (int index = 0; index < 1_500; index++) {
      putJob(index, HOUR_MILLIS);
    }
    putJob(1_500, 20_000);
    if (restarts) {
      restartNode();
    }
    node.blockWorker("state-sweeper");
    assertThat(claimJob("{q}/dead/")).isEqualTo(new Result.Written(0, 0));
    putJob(1_501, 0);

    node.runWithCommits(Duration.ofSeconds(20));

    assertThat(((Result.Claimed) claimJob("{q}/dead/")).row().key()).isEqualTo(createKey(1_500));
  }

  @Test
  void leavesNoRowOfFinishedMovedOrExpiredJob() {
    putJob(1, 0);
    putJob(2, 0);
    node.runOperation(new Mutation.Put(createKey(3), EMPTY, 1_500, 0));
    for (int index = 1; index <= 3; index++) {
      assertThat(((Result.Claimed) claimJob("{q}/dead/")).attempt()).isOne();
    }
    assertThat(listKeys(JobRow.getCommonPrefix(), false)).hasSize(3);
    node.runOperation(new Mutation.Delete(createKey(1)));
    node.runWithCommits(Duration.ofSeconds(2));
    claimJob("{q}/dead/");
    assertThat(listKeys(JobRow.getCommonPrefix(), false)).isEmpty();
    assertThat(listKeys(EMPTY, false)).containsExactly("{q}/dead/0002");
  }

  @Test
  void deletesRowsOfJobsThatWereDeletedWithoutWorkers() {
    for (int index = 0; index < 1_200; index++) {
      putJob(index, HOUR_MILLIS);
      node.runOperation(new Mutation.Delete(createKey(index)));
    }
    putJob(1_200, HOUR_MILLIS);
    claimJob("{q}/dead/");
    node.runWithCommits(Duration.ofSeconds(1));
    assertThat(listKeys(JobRow.getCommonPrefix(), false)).hasSize(1);
  }

  @Test
  void scansKeysOnBothSidesOfHiddenRows() {
    putJob(1, HOUR_MILLIS);
    node.runOperation(new Mutation.Put(toBytes("\0a"), EMPTY));
    assertThat(listKeys(EMPTY, false)).containsExactly("\0a", QUEUE + "0001");
    assertThat(listKeys(EMPTY, true)).containsExactly(QUEUE + "0001", "\0a");
  }

  @Test
  void keepsJobWhoseDeadLetterKeyIsTooLong() {
    String suffix = "x".repeat(Limits.MAX_KEY_BYTES - QUEUE.length());
    node.runOperation(new Mutation.Put(toBytes(QUEUE + suffix), EMPTY));
    claimJob("{q}/dead/");
    node.runWithCommits(Duration.ofSeconds(2));
    restartNode();
    assertThat(claimJob("{q}/failed/").hasCode(ErrorCode.INVALID_ARGUMENT)).isTrue();
    claimJob("{q}/dead/");
    assertThat(listKeys(EMPTY, false)).containsExactly("{q}/dead/" + suffix);
  }

  private Result claimJob(String deadLetterPrefix) {
    return node.runOperation(
        new Operation.ClaimNext(
            toBytes(QUEUE),
            1_000,
            "",
            0,
            ReleaseSecret.NONE,
            new Operation.ClaimNext.DeadLetter(1, toBytes(deadLetterPrefix))));
  }

  private void putJob(int index, long delayMillis) {
    Mutation put = new Mutation.Put(createKey(index), EMPTY);
    node.runOperation(
        delayMillis == 0
            ? put
            : new Operation.Transaction(
                List.of(), List.of(new Mutation.Delay(createKey(index), delayMillis), put)));
  }

  private List<String> listKeys(byte[] prefix, boolean reverse) {
    Result page =
        node.runOperation(new Operation.Scan(prefix, EMPTY, 100, EMPTY, reverse, List.of()));
    return ((Result.KeyPage) page).rows().stream().map(row -> toText(row.key())).toList();
  }

  private static byte[] createKey(int index) {
    return toBytes("%s%04d".formatted(QUEUE, index));
  }

  private void restartNode() {
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());
  }
}
