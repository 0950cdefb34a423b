package io.tenure.core.state.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlineQueueTest {
  private final MemoryAccount account = new MemoryBudget(1 << 30).getOwnCaller().retained();
  private final DeadlineQueue queue = new DeadlineQueue();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Lease> leases = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void findsTheFirstDueLeaseWithAnyPeriodsIndexesAndSamples(int periodCount) {
    for (int index = 1; index <= 20_000; index++) {
      if (random.nextInt(400) > leases.size()) {
        // An undone renewal or a snapshot adds leases out of order.
        int recordIndex = random.nextInt(10) == 0 ? random.nextInt(index) : index;
        addLease(recordIndex, recordIndex + 100L * random.nextInt(periodCount));
      } else {
        Lease lease =
            random.nextBoolean()
                ? queue.getFirstLease()
                : leases.get(random.nextInt(leases.size()));
        leases.remove(lease);
        queue.removeLease(lease);
      }
      if (random.nextInt(50) == 0) {
        queue.setAgeSamples(
            List.of(
                new AgeSample(index - 300, 200 + random.nextInt(1000), AgeSample.NO_LIMIT),
                new AgeSample(
                    index - random.nextInt(300), random.nextInt(200), AgeSample.NO_LIMIT)));
      }
      assertThat(queue.getFirstDueMicros())
          .isEqualTo(leases.stream().mapToLong(queue::getDueMicros).min().orElse(Long.MAX_VALUE));
    }
  }

  @Test
  void keepsOneRunForEachOfAFewPeriods() {
    for (int index = 1; index <= 20_000; index++) {
      if (leases.size() == 5000) {
        queue.removeLease(leases.remove(random.nextInt(leases.size())));
      }
      addLease(index, index + 100_000L * random.nextInt(3));
    }
    assertThat(queue.getRunCount()).isEqualTo(3);
  }

  private void addLease(long index, long deadlineMicros) {
    Lease lease =
        new Lease(
            new Effect.LeaseChange(
                EffectKind.LEASE_GRANT, index, deadlineMicros, 1000, false, "", 0, ""),
            0,
            "",
            "",
            0,
            account);
    lease.deadlineIndex = index;
    leases.add(lease);
    queue.addLease(lease);
  }
}
