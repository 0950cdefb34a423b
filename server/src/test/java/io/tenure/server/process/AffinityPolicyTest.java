package io.tenure.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.server.process.AffinityPolicy.Usage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AffinityPolicyTest {
  private static final int THREAD_ID = 2;
  private static final BitSet TWO_CPUS = createCpus(2);
  private static final Usage BUSY_LOOP = createLoopUsage(0.7, 0.02);

  private final AffinityPolicy policy =
      new AffinityPolicy(new SplittableRandom(1), Integer.MAX_VALUE, /* pinsLoop= */ true);

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void givesABusyLoopOneCpuAndTheOtherThreadsTheRest(int cpuCount) {
    policy.updateUsage(createCpus(cpuCount), BUSY_LOOP, List.of());
    BitSet cpus = policy.getThreadCpus(THREAD_ID);
    assertThat(policy.getLoopCpus().cardinality()).isEqualTo(1);
    assertThat(cpus.intersects(policy.getLoopCpus())).isFalse();
    cpus.or(policy.getLoopCpus());
    assertThat(cpus).isEqualTo(createCpus(cpuCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 8, 64})
  void confinesNoThreadAfterAChangeToOtherCpuCounts(int cpuCount) {
    policy.updateUsage(TWO_CPUS, BUSY_LOOP, List.of());
    policy.updateUsage(createCpus(cpuCount), BUSY_LOOP, List.of());
    assertNoThreadIsConfined(createCpus(cpuCount));
  }

  @Test
  void selectsAnAllowedCpuAfterTheAllowedCpusChange() {
    policy.updateUsage(TWO_CPUS, BUSY_LOOP, List.of());
    BitSet otherCpus = BitSet.valueOf(new long[] {0b11});
    policy.updateUsage(otherCpus, BUSY_LOOP, List.of());
    assertThat(policy.getLoopCpus().nextSetBit(0)).isBetween(0, 1);
  }

  @Test
  void releasesTheCpuOfALightlyLoadedOrAbsentLoop() {
    policy.updateUsage(TWO_CPUS, BUSY_LOOP, List.of());
    policy.updateUsage(TWO_CPUS, createLoopUsage(0.1, 0), List.of());
    assertNoThreadIsConfined(TWO_CPUS);
    policy.updateUsage(TWO_CPUS, BUSY_LOOP, List.of());
    policy.updateUsage(TWO_CPUS, null, List.of());
    assertNoThreadIsConfined(TWO_CPUS);
  }

  @ParameterizedTest
  @EnumSource
  void letsAStarvingThreadShareTheCpuOfTheLoopForALimitedTime(ThreadPriority priority) {
    policy.updateUsage(
        TWO_CPUS, createLoopUsage(0.4, 0.02), List.of(new Usage(THREAD_ID, priority, 0.1, 0.9)));
    List<Usage> sharingThread = List.of(new Usage(THREAD_ID, priority, 0.4, 0.3));
    for (int count = 0; count < AffinityPolicy.SHARING_UPDATE_COUNT; count++) {
      assertThat(policy.getThreadCpus(THREAD_ID)).isEqualTo(TWO_CPUS);
      assertThat(policy.getThreadCpus(THREAD_ID + 1).cardinality()).isEqualTo(1);
      policy.updateUsage(TWO_CPUS, createLoopUsage(0.6, 0.3), sharingThread);
    }
    assertThat(policy.getThreadCpus(THREAD_ID).cardinality()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void stopsSharingTheCpuOfALoopThatBecomesBusy(ThreadPriority priority) {
    List<Usage> starvingThread = List.of(new Usage(THREAD_ID, priority, 0.1, 0.9));
    policy.updateUsage(TWO_CPUS, createLoopUsage(0.4, 0.02), starvingThread);
    assertThat(policy.getThreadCpus(THREAD_ID)).isEqualTo(TWO_CPUS);

    policy.updateUsage(TWO_CPUS, BUSY_LOOP, starvingThread);

    assertThat(policy.getThreadCpus(THREAD_ID).intersects(policy.getLoopCpus())).isFalse();
  }

  @Test
  void releasesALoopThatWaitsBehindAnotherProcessAndThenTriesEveryCpu() {
    Set<BitSet> loopCpus = new HashSet<>();
    for (int attempt = 0; attempt < 10; attempt++) {
      policy.updateUsage(TWO_CPUS, BUSY_LOOP, List.of());
      loopCpus.add(policy.getLoopCpus());
      for (int count = 0; count < AffinityPolicy.BACKOFF_UPDATE_COUNT; count++) {
        policy.updateUsage(TWO_CPUS, createLoopUsage(0.5, 0.5), List.of());
        assertNoThreadIsConfined(TWO_CPUS);
      }
    }
    assertThat(loopCpus).hasSize(2).allMatch(cpus -> cpus.cardinality() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void usesNoMoreCpusThanTheQuotaAndLeavesContendedOnes(int quotaCpuCount) {
    AffinityPolicy limited =
        new AffinityPolicy(new SplittableRandom(1), quotaCpuCount, /* pinsLoop= */ true);
    List<BitSet> selections = new ArrayList<>();
    for (Usage loop : List.of(BUSY_LOOP, createLoopUsage(0.05, 0), createLoopUsage(0.5, 0.5))) {
      limited.updateUsage(createCpus(64), loop, List.of());
      BitSet cpus = limited.getThreadCpus(THREAD_ID);
      cpus.or(limited.getLoopCpus());
      selections.add(cpus);
    }

    assertThat(selections).allMatch(cpus -> cpus.cardinality() == quotaCpuCount);
    assertThat(selections.get(1)).isEqualTo(selections.get(0)).isNotEqualTo(selections.get(2));
  }

  @Test
  void pinsNoLoopInAProcessOfSeveralNodes() {
    AffinityPolicy shared =
        new AffinityPolicy(new SplittableRandom(1), Integer.MAX_VALUE, /* pinsLoop= */ false);

    shared.updateUsage(createCpus(4), BUSY_LOOP, List.of());

    assertThat(shared.isConfining()).isFalse();
  }

  private void assertNoThreadIsConfined(BitSet allowedCpus) {
    assertThat(policy.getLoopCpus()).isEqualTo(allowedCpus);
    assertThat(policy.getThreadCpus(THREAD_ID)).isEqualTo(allowedCpus);
  }

  private static Usage createLoopUsage(double runFraction, double queueFraction) {
    return new Usage(1, ThreadPriority.NORMAL, runFraction, queueFraction);
  }

  private static BitSet createCpus(int cpuCount) {
    BitSet cpus = new BitSet();
    cpus.set(4, 4 + cpuCount);
    return cpus;
  }
}
