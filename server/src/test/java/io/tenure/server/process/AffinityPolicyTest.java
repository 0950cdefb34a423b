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
  private static final int LOOP_ID = 1;
  private static final int THREAD_ID = 2;
  private static final BitSet TWO_CPUS = createCpus(2);
  private static final Usage BUSY_LOOP = createLoopUsage(0.7, 0.02);

  private final AffinityPolicy policy =
      new AffinityPolicy(new SplittableRandom(1), Integer.MAX_VALUE, 1, cpu -> cpu);

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void givesABusyLoopOneCpuAndTheOtherThreadsTheRest(int cpuCount) {
    policy.updateUsage(createCpus(cpuCount), List.of(BUSY_LOOP), List.of());
    BitSet cpus = policy.getThreadCpus(THREAD_ID);
    assertThat(policy.getLoopCpus(LOOP_ID).cardinality()).isEqualTo(1);
    assertThat(cpus.intersects(policy.getLoopCpus(LOOP_ID))).isFalse();
    cpus.or(policy.getLoopCpus(LOOP_ID));
    assertThat(cpus).isEqualTo(createCpus(cpuCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 8, 64})
  void confinesNoThreadAfterAChangeToOtherCpuCounts(int cpuCount) {
    policy.updateUsage(TWO_CPUS, List.of(BUSY_LOOP), List.of());
    policy.updateUsage(createCpus(cpuCount), List.of(BUSY_LOOP), List.of());
    assertNoThreadIsConfined(createCpus(cpuCount));
  }

  @Test
  void selectsAnAllowedCpuAfterTheAllowedCpusChange() {
    policy.updateUsage(TWO_CPUS, List.of(BUSY_LOOP), List.of());
    BitSet otherCpus = BitSet.valueOf(new long[] {0b11});
    policy.updateUsage(otherCpus, List.of(BUSY_LOOP), List.of());
    assertThat(policy.getLoopCpus(LOOP_ID).nextSetBit(0)).isBetween(0, 1);
  }

  @Test
  void releasesTheCpuOfALightlyLoadedOrAbsentLoop() {
    policy.updateUsage(TWO_CPUS, List.of(BUSY_LOOP), List.of());
    policy.updateUsage(TWO_CPUS, List.of(createLoopUsage(0.1, 0)), List.of());
    assertNoThreadIsConfined(TWO_CPUS);
    policy.updateUsage(TWO_CPUS, List.of(BUSY_LOOP), List.of());
    policy.updateUsage(TWO_CPUS, List.of(), List.of());
    assertNoThreadIsConfined(TWO_CPUS);
  }

  @ParameterizedTest
  @EnumSource
  void letsAStarvingThreadShareTheCpuOfTheLoopForALimitedTime(ThreadPriority priority) {
    policy.updateUsage(
        TWO_CPUS,
        List.of(createLoopUsage(0.4, 0.02)),
        List.of(new Usage(THREAD_ID, priority, 0.1, 0.9)));
    List<Usage> sharingThread = List.of(new Usage(THREAD_ID, priority, 0.4, 0.3));
    for (int count = 0; count < AffinityPolicy.SHARING_UPDATE_COUNT; count++) {
      assertThat(policy.getThreadCpus(THREAD_ID)).isEqualTo(TWO_CPUS);
      assertThat(policy.getThreadCpus(THREAD_ID + 1).cardinality()).isEqualTo(1);
      policy.updateUsage(TWO_CPUS, List.of(createLoopUsage(0.6, 0.3)), sharingThread);
    }
    assertThat(policy.getThreadCpus(THREAD_ID).cardinality()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void stopsSharingTheCpuOfALoopThatBecomesBusy(ThreadPriority priority) {
    List<Usage> starvingThread = List.of(new Usage(THREAD_ID, priority, 0.1, 0.9));
    policy.updateUsage(TWO_CPUS, List.of(createLoopUsage(0.4, 0.02)), starvingThread);
    assertThat(policy.getThreadCpus(THREAD_ID)).isEqualTo(TWO_CPUS);

    policy.updateUsage(TWO_CPUS, List.of(BUSY_LOOP), starvingThread);

    assertThat(policy.getThreadCpus(THREAD_ID).intersects(policy.getLoopCpus(LOOP_ID))).isFalse();
  }

  @Test
  void releasesALoopThatWaitsBehindAnotherProcessAndThenTriesEveryCpu() {
    Set<BitSet> loopCpus = new HashSet<>();
    for (int attempt = 0; attempt < 10; attempt++) {
      policy.updateUsage(TWO_CPUS, List.of(BUSY_LOOP), List.of());
      loopCpus.add(policy.getLoopCpus(LOOP_ID));
      for (int count = 0; count < AffinityPolicy.BACKOFF_UPDATE_COUNT; count++) {
        policy.updateUsage(TWO_CPUS, List.of(createLoopUsage(0.5, 0.5)), List.of());
        assertNoThreadIsConfined(TWO_CPUS);
      }
    }
    assertThat(loopCpus).hasSize(2).allMatch(cpus -> cpus.cardinality() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void usesNoMoreCpusThanTheQuotaAndLeavesContendedOnes(int quotaCpuCount) {
    AffinityPolicy limited =
        new AffinityPolicy(new SplittableRandom(1), quotaCpuCount, 1, cpu -> cpu);
    List<BitSet> selections = new ArrayList<>();
    for (Usage loop : List.of(BUSY_LOOP, createLoopUsage(0.05, 0), createLoopUsage(0.5, 0.5))) {
      limited.updateUsage(createCpus(64), List.of(loop), List.of());
      BitSet cpus = limited.getThreadCpus(THREAD_ID);
      cpus.or(limited.getLoopCpus(LOOP_ID));
      selections.add(cpus);
    }

    assertThat(selections).allMatch(cpus -> cpus.cardinality() == quotaCpuCount);
    assertThat(selections.get(1)).isEqualTo(selections.get(0)).isNotEqualTo(selections.get(2));
  }

  @Test
  void givesEachBusyLoopItsOwnCoreAndSharesOnlyThoseOfLighterLoops() {
    AffinityPolicy shared =
        new AffinityPolicy(new SplittableRandom(1), Integer.MAX_VALUE, 4, cpu -> cpu / 2);
    List<Usage> loops =
        List.of(
            new Usage(10, ThreadPriority.NORMAL, 0.7, 0),
            new Usage(11, ThreadPriority.NORMAL, 0.7, 0),
            new Usage(12, ThreadPriority.NORMAL, 0.7, 0),
            new Usage(13, ThreadPriority.NORMAL, 0.4, 0));

    shared.updateUsage(
        createCpus(8), loops, List.of(new Usage(THREAD_ID, ThreadPriority.BACKGROUND, 0.1, 0.9)));

    assertThat(
            loops.stream()
                .flatMapToInt(loop -> shared.getLoopCpus(loop.threadId()).stream())
                .map(cpu -> cpu / 2))
        .containsExactlyInAnyOrder(2, 3, 4, 5);
    BitSet expectedCpus = shared.getThreadCpus(THREAD_ID + 1);
    assertThat(expectedCpus.cardinality()).isEqualTo(4);
    expectedCpus.or(shared.getLoopCpus(13));
    assertThat(shared.getThreadCpus(THREAD_ID)).isEqualTo(expectedCpus);
  }

  private void assertNoThreadIsConfined(BitSet allowedCpus) {
    assertThat(policy.getLoopCpus(LOOP_ID)).isEqualTo(allowedCpus);
    assertThat(policy.getThreadCpus(THREAD_ID)).isEqualTo(allowedCpus);
  }

  private static Usage createLoopUsage(double runFraction, double queueFraction) {
    return new Usage(LOOP_ID, ThreadPriority.NORMAL, runFraction, queueFraction);
  }

  private static BitSet createCpus(int cpuCount) {
    BitSet cpus = new BitSet();
    cpus.set(4, 4 + cpuCount);
    return cpus;
  }
}
