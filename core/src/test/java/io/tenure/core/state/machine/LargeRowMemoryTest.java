package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toBytes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry and deletion keep no value of the rows that they load. */
final class LargeRowMemoryTest {
  private static final int CACHE_BYTES = 1 << 20;
  private static final int KEY_COUNT = 120;
  private static final int VALUE_BYTES = 100_000;

  private final StateFixture node = new StateFixture(new Simulation(1), "node", CACHE_BYTES);
  private long peakCacheBytes;

  @BeforeEach
  void storeRows() {
    node.startServing(0);
    for (int i = 0; i < KEY_COUNT; i++) {
      node.runOperation(new Mutation.Put(createKey(i), createValue(i), 60_000, 0));
    }
    node.awaitCompletion(node.machines::checkpoint);
    node.crashAndRestart(StateFixture.CLUSTER_ID);
    node.startServing(node.state.getAppliedTimeMicros());
    node.log.appendListener =
        _ -> peakCacheBytes = Math.max(peakCacheBytes, node.machines.getCacheBytes());
  }

  @Test
  void keepsNoValueWhileExpiryIsUncommitted() {
    node.pauseProcess(ofSeconds(61));
    node.simulation.runFor(ofSeconds(1));

    assertThat(node.log.uncommittedRecords).isNotEmpty();
    assertThat(node.machines.getCacheBytes()).isLessThanOrEqualTo(CACHE_BYTES);
    node.runWithCommits(ofSeconds(1));
    assertThat(node.countEffects(EffectKind.KEY_EXPIRE)).isEqualTo(KEY_COUNT);
  }

  @ParameterizedTest(name = "blocksReads={0}")
  @ValueSource(booleans = {true, false})
  void loadsFewValuesAtOnceForTransaction(boolean blocksReads) {
    node.store.setBlocksReads(() -> blocksReads);

    Result result = node.runOperation(createDeletion(List.of()));

    assertThat(((Result.Written) result).deletedCount()).isEqualTo(KEY_COUNT);
    assertThat(peakCacheBytes).isLessThan(KEY_COUNT * VALUE_BYTES / 2);
  }

  /** The transaction fails, and its task still pins the key when the get arrives. */
  @Test
  void reloadsValueForGetBehindTaskThatDroppedIt() {
    node.runOperation(new Operation.Get(createKey(0)));
    node.startCall(createDeletion(List.of(new Condition.Absent(createKey(0)))));
    List<FakeCall> gets =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(i -> node.startCall(new Operation.Get(createKey(i))))
            .toList();

    for (int i = 0; i < KEY_COUNT; i++) {
      assertThat(((Result.Found) node.awaitResult(gets.get(i))).value()).isEqualTo(createValue(i));
    }
  }

  @Test
  void returnsCommittedValueWhileDeletionIsUncommitted() {
    node.startCall(createDeletion(List.of()));
    node.simulation.runFor(ofSeconds(1));

    for (int i = 0; i < KEY_COUNT; i++) {
      boolean blocksReads = i % 2 == 0;
      node.store.setBlocksReads(() -> blocksReads);
      FakeCall get = node.startCall(new Operation.Get(createKey(i)));
      node.simulation.runUntil(() -> get.result != null, StateFixture.TIMEOUT);
      assertThat(((Result.Found) get.result).value()).isEqualTo(createValue(i));
    }
  }

  private static Operation createDeletion(List<Condition> conditions) {
    return new Operation.Transaction(
        conditions,
        IntStream.range(0, KEY_COUNT)
            .<Mutation>mapToObj(i -> new Mutation.Delete(createKey(i)))
            .toList());
  }

  private static byte[] createKey(int number) {
    return toBytes("k" + number);
  }

  private static byte[] createValue(int number) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) number);
    return value;
  }
}
