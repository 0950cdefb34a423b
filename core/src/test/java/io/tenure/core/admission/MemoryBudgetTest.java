package io.tenure.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long POOL_BYTES = 100 << 20;
  private static final int CHUNK_BYTES = 4 << 10;

  private final MemoryBudget budget = new MemoryBudget(3 * POOL_BYTES);

  @Test
  void refusesOnlyTheCallerThatFilledThePool() {
    MemoryAccount greedy = fillAccount(createAccount("app"));
    assertThat(greedy.getUsedBytes()).isEqualTo(POOL_BYTES * 3 / 4);
    assertThat(createAccount("app").tryCharge(4 << 20)).isTrue();
    assertThat(greedy.canCharge(1)).isFalse();
    assertThat(greedy.canChargeReserve(1)).isTrue();

    Result.Failure refusal = greedy.createRefusal("a request");
    assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(refusal.limitName()).isEqualTo("buffer_memory");
    assertThat(refusal.retryDelayMillis()).isPositive();
    assertThat(refusal.message()).contains(Long.toString(greedy.getUsedBytes()));
  }

  @Test
  void servesASmallCallerBesideTheLargestUrgentLearner() {
    MemoryPool pool = new MemoryPool("retained_memory", Runtime.getRuntime().maxMemory() / 16 * 5);
    MemoryAccount replicas = pool.createAccount("");

    pool.runWithOverdraft(() -> pool.addBytes(replicas, MemoryPool.MAX_URGENT_LEARNER_BYTES));

    assertThat(pool.createAccount("app").canCharge(CHUNK_BYTES)).isTrue();
  }

  @Test
  void leavesRoomForASmallCallerAfterManyGreedyOnes() {
    for (int count = 0; count < 500; count++) {
      fillAccount(createAccount("app"));
    }
    assertThat(budget.getBuffers().getUsedBytes()).isLessThan(POOL_BYTES * 9 / 10);
    assertThat(createAccount("app").canCharge(CHUNK_BYTES / 4)).isTrue();
  }

  @Test
  void sharesEquallyAmongPrincipalsWhateverTheirNumberOfCallers() {
    List<MemoryAccount> accounts = new ArrayList<>();
    IntStream.range(0, 100).forEach(_ -> accounts.add(createAccount("crowd")));
    MemoryAccount single = createAccount("single");
    accounts.add(single);
    // Each caller releases a part and takes what it can, as requests complete and arrive.
    for (int round = 0; round < 200; round++) {
      for (MemoryAccount account : accounts) {
        account.release(account.getUsedBytes() / 10);
        fillAccount(account);
      }
    }
    assertThat(single.getUsedBytes()).isBetween(POOL_BYTES / 4, POOL_BYTES / 2);
  }

  @Test
  void keepsBuffersAvailableWhileRetainedMemoryIsExhausted() {
    budget.getOwnCaller().retained().charge(2 * POOL_BYTES);
    Caller caller = budget.createCaller("app", 1);
    assertThat(caller.retained().canChargeReserve(1)).isFalse();
    assertThat(caller.buffers().canCharge(1 << 20)).isTrue();
  }

  @Test
  void rejectsReleasingMoreThanWasCharged() {
    assertThatIllegalStateException().isThrownBy(() -> createAccount("app").release(1));
  }

  private MemoryAccount createAccount(String principal) {
    return budget.createCaller(principal, 1).buffers();
  }

  private static MemoryAccount fillAccount(MemoryAccount account) {
    while (account.canCharge(CHUNK_BYTES)) {
      account.charge(CHUNK_BYTES);
    }
    return account;
  }
}
