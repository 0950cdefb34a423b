package io.tenure.server.process;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CpuReservationTest {
  private final List<ExecutorService> executors = new ArrayList<>();
  private final List<LinuxThread> workers = new ArrayList<>();
  private final BitSet twoCpus = new BitSet();
  private final BitSet firstCpu = new BitSet();
  private final CpuReservation reservation = new CpuReservation();
  private @Nullable LinuxThread loop;

  @BeforeEach
  void startThreads() throws Exception {
    LinuxThread.getCurrentThread().getAffinity().stream().limit(2).forEach(twoCpus::set);
    assumeTrue(twoCpus.cardinality() == 2, "needs two CPUs");
    firstCpu.set(twoCpus.nextSetBit(0));
    for (int index = 0; index < 5; index++) {
      executors.add(Executors.newSingleThreadExecutor());
      workers.add(executors.getLast().submit(LinuxThread::getCurrentThread).get());
    }
    loop = workers.removeLast();
  }

  @AfterEach
  void stopThreads() {
    executors.forEach(ExecutorService::shutdownNow);
  }

  @Test
  void confinesOnlyTheOtherThreads() throws IOException {
    LinuxThread confinedLoop = workers.removeLast();
    confinedLoop.setAffinity(firstCpu);
    loop = confinedLoop;
    updateUntilWorkersHave(firstCpu);
    assertThat(confinedLoop.getAffinity()).isEqualTo(twoCpus);
    assertThat(LinuxThread.listThreads()).containsAll(workers);
  }

  @Test
  void liftsTheReservationWhileTheOtherThreadsQueue() {
    updateUntilWorkersHave(firstCpu);
    executors.forEach(executor -> executor.execute(CpuReservationTest::spinUntilInterrupted));
    updateUntilWorkersHave(twoCpus);
  }

  @Test
  void letsABusyOffloadThreadShareTheCpuOfAnIdleLoop() {
    updateUntilWorkersHave(firstCpu);
    executors
        .getFirst()
        .execute(
            () -> {
              Thread.currentThread().setName(NettyEventLoop.OFFLOAD_THREAD_NAME);
              spinUntilInterrupted();
            });
    waitUntil(
        () -> {
          reservation.updateAffinities(twoCpus, loop, workers);
          return workers.getFirst().getAffinity().equals(twoCpus)
              && workers.getLast().getAffinity().equals(firstCpu);
        });
  }

  @Test
  void liftsTheReservationWithoutALoop() {
    updateUntilWorkersHave(firstCpu);
    loop = null;
    updateUntilWorkersHave(twoCpus);
  }

  @Test
  void followsAChangeOfTheAllowedCpus() {
    updateUntilWorkersHave(firstCpu);
    BitSet secondCpu = new BitSet();
    secondCpu.set(twoCpus.length() - 1);
    reservation.updateAffinities(secondCpu, loop, workers);
    workers.forEach(worker -> assertThat(worker.getAffinity()).isEqualTo(secondCpu));
  }

  private void updateUntilWorkersHave(BitSet expectedCpus) {
    waitUntil(
        () -> {
          reservation.updateAffinities(twoCpus, loop, workers);
          return workers.stream().allMatch(worker -> worker.getAffinity().equals(expectedCpus));
        });
  }

  private static void spinUntilInterrupted() {
    while (!Thread.currentThread().isInterrupted()) {
      Thread.onSpinWait();
    }
  }
}
