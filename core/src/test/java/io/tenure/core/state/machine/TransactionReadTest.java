package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static io.tenure.core.state.machine.StateFixture.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.PartitionState;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gets, value conditions and bounds of transactions, with rows that are not cached. */
class TransactionReadTest {
  private static final byte[] KEY = toBytes("key");
  private static final byte[] OTHER_KEY = toBytes("other");
  private static final String LARGE_VALUE = "x".repeat(Limits.MAX_STORED_READ_BYTES);

  private final StateFixture node = new StateFixture(new Simulation(1), "node", 64 << 10);

  @BeforeEach
  void startServing() {
    node.startServing(0);
  }

  @Test
  void returnsOriginalValuesToRetryAfterRestart() {
    putValue(KEY, LARGE_VALUE);
    restartNode();
    Operation swap =
        new Operation.Transaction(
            List.of(new Condition.ValueEquals(KEY, toBytes(LARGE_VALUE))),
            List.of(new Mutation.Put(KEY, toBytes("new"))),
            List.of(KEY, OTHER_KEY, KEY));
    assertThat(listValues(node.runCall(new FakeCall(7, 1, 1, 1, swap))))
        .containsExactly(LARGE_VALUE);
    restartNode();
    assertThat(listValues(node.runCall(new FakeCall(7, 1, 1, 2, swap))))
        .containsExactly(LARGE_VALUE);
  }

  @Test
  void answersReadOfUncommittedRowAfterItsCommit() {
    putValue(KEY, "old");
    putValue(OTHER_KEY, "old");
    node.startCall(new Mutation.Put(KEY, toBytes("new")));
    FakeCall read = node.startCall(createRead(List.of(KEY, OTHER_KEY)));
    node.simulation.runFor(Duration.ofMillis(100));
    assertThat(read.result).isNull();
    assertThat(listValues(node.awaitResult(read))).containsExactly("new", "old");
    assertThat(node.getAppliedIndex()).isEqualTo(3);
  }

  @Test
  void refusesValueConditionOnOtherValueOfSameLength() {
    putValue(KEY, LARGE_VALUE);
    restartNode();
    Result result =
        node.runOperation(
            new Operation.Transaction(
                List.of(new Condition.ValueEquals(KEY, toBytes(LARGE_VALUE.substring(1) + "y"))),
                List.of(new Mutation.Delete(KEY))));
    assertThat(result.hasCode(ErrorCode.CONDITION_FAILED)).isTrue();
    assertThat(((Result.Conflict) result).message()).hasSizeLessThan(100);
  }

  @Test
  void refusesReadOfMoreThanFourMebibytes() {
    List<byte[]> keys = IntStream.range(0, 12).mapToObj(index -> toBytes("key" + index)).toList();
    keys.forEach(key -> putValue(key, "x".repeat(Limits.MAX_VALUE_BYTES)));
    restartNode();
    assertThat(node.runOperation(createRead(keys)).hasCode(ErrorCode.INVALID_ARGUMENT)).isTrue();
    assertThat(listValues(node.runOperation(createRead(keys.subList(0, 4))))).hasSize(4);
  }

  @Test
  void boundsStoredValuesOfOneClient() {
    putValue(KEY, LARGE_VALUE);
    List<Result> results = new ArrayList<>();
    for (int sequence = 1; sequence <= 70; sequence++) {
      results.add(node.runCall(new FakeCall(7, sequence, 1, 1, createReadingPut())));
    }
    assertThat(results).filteredOn(result -> result.hasCode(ErrorCode.OVERLOADED)).hasSize(6);
    assertThat(listValues(node.runCall(new FakeCall(7, 71, 71, 1, createReadingPut())))).hasSize(1);
  }

  @Test
  void keepsSnapshotChunksSmallWithValuesOfManyClients() {
    putValue(KEY, LARGE_VALUE);
    for (int clientId = 1; clientId <= 100; clientId++) {
      node.runCall(new FakeCall(clientId, 1, 1, 1, createReadingPut()));
    }
    PartitionState.SnapshotSource source = node.state.openSnapshot();
    List<Integer> chunkSizes = new ArrayList<>();
    do {
      chunkSizes.add(
          node.<byte[]>awaitValue(callback -> source.readChunk(1 << 20, callback)).length);
    } while (chunkSizes.getLast() > 0);
    assertThat(chunkSizes).hasSizeGreaterThan(6).allMatch(size -> size < 2 << 20);
    putValue(KEY, "new");
    restartNode();
    assertThat(listValues(node.runCall(new FakeCall(100, 1, 1, 2, createReadingPut()))))
        .containsExactly(LARGE_VALUE);
  }

  private static Operation createRead(List<byte[]> keys) {
    return new Operation.Transaction(List.of(), List.of(), keys);
  }

  private static Operation createReadingPut() {
    return new Operation.Transaction(
        List.of(), List.of(new Mutation.Put(OTHER_KEY, KEY)), List.of(KEY));
  }

  private static List<String> listValues(Result result) {
    assertThat(result).isInstanceOf(Result.Written.class);
    return ((Result.Written) result).readRows().stream().map(row -> toText(row.value())).toList();
  }

  private void putValue(byte[] key, String value) {
    node.runOperation(new Mutation.Put(key, toBytes(value)));
  }

  private void restartNode() {
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());
  }
}
