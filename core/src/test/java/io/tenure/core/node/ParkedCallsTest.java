package io.tenure.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParkedCallsTest {
  private static final long CALL_NANOS = 10_000;
  private static final int BLOCKED_CALL = -1;
  private static final int RENEWAL = -2;

  private final ManualLoop loop = new ManualLoop();
  private final List<Integer> dispatchedCalls = new ArrayList<>();
  private final List<Integer> refusedCalls = new ArrayList<>();
  private final ParkedCalls<Integer> parkedCalls =
      new ParkedCalls<>(loop, this::dispatchCall, refusedCalls::add, call -> call == RENEWAL);

  @Test
  void resumesOldestCallsOfEveryPartitionFirst() {
    IntStream.range(0, 10_000).forEach(call -> parkedCalls.parkCall(call % 2, call));
    parkedCalls.resumeCalls(0);
    parkedCalls.resumeCalls(1);
    loop.runIteration();
    assertThat(dispatchedCalls).contains(0, 1).hasSizeLessThan(300);

    parkedCalls.dispatchOrParkCall(0, 10_000);
    while (!loop.tasks.isEmpty()) {
      loop.runIteration();
    }
    assertThat(dispatchedCalls.stream().filter(call -> call % 2 == 0)).hasSize(5_001).isSorted();
    parkedCalls.dispatchOrParkCall(0, 10_002);
    assertThat(dispatchedCalls).endsWith(10_002);
  }

  @Test
  void dispatchesRenewalsAheadOfTheBacklog() {
    List.of(1, 2, RENEWAL).forEach(call -> parkedCalls.parkCall(0, call));
    parkedCalls.resumeCalls(0);
    parkedCalls.dispatchOrParkCall(0, RENEWAL);
    assertThat(dispatchedCalls).containsExactly(RENEWAL, RENEWAL);
  }

  @Test
  void dispatchesCallsBehindBlockedOneAndRefusesItLater() {
    List.of(1, BLOCKED_CALL, 2).forEach(call -> parkedCalls.parkCall(0, call));
    parkedCalls.resumeCalls(0);
    loop.runIteration();
    assertThat(dispatchedCalls).containsExactly(1, 2);
    parkedCalls.refuseExpiredCalls(loop.nowNanos + ParkedCalls.MAX_PARKED_NANOS);
    assertThat(refusedCalls).containsExactly(BLOCKED_CALL);
  }

  @Test
  void dispatchesAllCallsInsteadOfRefusingThemOnceResumingIsLate() {
    IntStream.range(0, 10_000).forEach(call -> parkedCalls.parkCall(0, call));
    parkedCalls.resumeCalls(0);
    loop.runIteration();
    loop.nowNanos += ParkedCalls.MAX_PARKED_NANOS;
    parkedCalls.refuseExpiredCalls(loop.nowNanos);
    loop.runIteration();
    assertThat(dispatchedCalls).hasSize(10_000).isSorted();
    assertThat(refusedCalls).isEmpty();
  }

  private boolean dispatchCall(int call) {
    loop.nowNanos += CALL_NANOS;
    return call != BLOCKED_CALL && dispatchedCalls.add(call);
  }
}
