package io.tenure.server.process;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadSchedulerTest {
  private final ServerRuntime runtime = new ServerRuntime("a-name-of-over-15-characters");
  private volatile boolean finished;

  @AfterEach
  void stopThreads() {
    finished = true;
    runtime.close();
  }

  @ParameterizedTest
  @CsvSource({
    "state-reader-0, 0",
    "ZWorkerYoung, 5",
    "feed-live, 5",
    "socket-offload, 5",
    "archive-write, 5",
    "state-digester, 5",
    "rocksdb:high, 13",
    "rocksdb:low, 19"
  })
  void lowersOnlyThePriorityOfBackgroundWorkers(String workerName, int expectedIncrement)
      throws IOException {
    LinuxThread reference = startWorker("reference");
    LinuxThread worker = startWorker(workerName);
    ThreadScheduler scheduler = new ThreadScheduler(reference, 2);
    scheduler.updateThreads(Set.of(), List.of(reference, worker));
    scheduler.updateThreads(Set.of(), List.of(reference, worker));
    assertThat(readNice(worker)).isEqualTo(Math.min(19, readNice(reference) + expectedIncrement));
  }

  @ParameterizedTest
  @CsvSource({
    "archive-write@node-0, true",
    "socket-offload, true",
    "feed-live@node-0, false",
    "node-0-loop, false"
  })
  void yieldsOnlyOnBackgroundThreadsThatHaveRunForTheirInterval(String name, boolean expectedDue) {
    CpuYielder yielder = new CpuYielder(name, 0);
    assertThat(yielder.isDue(CpuYielder.MAX_RUN_NANOS - 1)).isFalse();
    assertThat(yielder.isDue(CpuYielder.MAX_RUN_NANOS)).isEqualTo(expectedDue);
  }

  @Test
  void raisesThePriorityOfTheJournalAsFarAsTheProcessMay() throws Exception {
    LinuxThread reference = startWorker("reference");
    LinuxThread journal = startWorker("journal-sync");
    new ThreadScheduler(reference, 2).updateThreads(Set.of(), List.of(reference, journal));

    // nice(1) keeps the inherited value if the kernel refuses the change.
    Process probe =
        new ProcessBuilder("nice", "-n", "-" + SchedulingAttributes.RAISED_NICE_DECREMENT, "nice")
            .start();
    assertThat(readNice(journal)).isEqualTo(Integer.parseInt(probe.inputReader().readLine()));
  }

  @Test
  void separatesABusyLoopFromTheOtherThreadsUntilItEnds() throws IOException {
    BitSet twoCpus = new BitSet();
    LinuxThread.getCurrentThread().getAffinity().stream().limit(2).forEach(twoCpus::set);
    assumeTrue(twoCpus.cardinality() == 2, "needs two CPUs");
    LinuxThread reference = startWorker("reference");
    reference.setAffinity(twoCpus);
    LinuxThread worker = startWorker("journal-sync");
    LinuxThread loop = runtime.getLoop().submit(LinuxThread::getCurrentThread).join();
    runtime.getLoop().execute(this::spinUntilFinished);
    List<LinuxThread> threads = List.of(reference, worker, loop);

    ThreadScheduler scheduler = new ThreadScheduler(reference, 2);
    waitUntil(
        () -> {
          scheduler.updateThreads(Set.of(loop), threads);
          return loop.getAffinity().cardinality() == 1;
        });
    BitSet cpus = worker.getAffinity();
    cpus.xor(loop.getAffinity());
    assertThat(cpus).isEqualTo(twoCpus);

    scheduler.updateThreads(Set.of(), threads);
    assertThat(threads).allMatch(thread -> thread.getAffinity().equals(twoCpus));
  }

  @Test
  void takesAConfiguredProcessorCountForNoQuota() throws Exception {
    assumeTrue(LinuxThread.getCurrentThread().getAffinity().cardinality() > 1, "needs two CPUs");
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:ActiveProcessorCount=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                QuotaProbe.class.getName())
            .start();

    assertThat(java.inputReader().readLine()).isEqualTo(Integer.toString(Integer.MAX_VALUE));
    assertThat(java.waitFor()).isZero();
  }

  /** Prints the CPU quota of its JVM. */
  static final class QuotaProbe {
    private QuotaProbe() {}

    static void main() throws IOException {
      IO.println(ThreadScheduler.readQuotaCpuCount(LinuxThread.getCurrentThread()));
    }
  }

  private LinuxThread startWorker(String name) {
    CompletableFuture<LinuxThread> thread = new CompletableFuture<>();
    runtime.createWorker(name).submit(LinuxThread::getCurrentThread, thread::complete);
    return thread.join();
  }

  private void spinUntilFinished() {
    while (!finished) {
      Thread.onSpinWait();
    }
  }

  private static int readNice(LinuxThread thread) throws IOException {
    String stat = Files.readString(Path.of("/proc/self/task/" + thread.threadId() + "/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(") ") + 2).split(" ", -1)[16]);
  }
}
