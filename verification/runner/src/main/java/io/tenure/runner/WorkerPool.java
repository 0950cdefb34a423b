package io.tenure.runner;

import static java.util.Comparator.comparingInt;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs classes longest first, each once its CPUs are free. At most one JVM per CPU exists. */
final class WorkerPool {
  private final int cpuCount;
  private final List<String> jvmOptions;
  private final Semaphore freeCpus;
  private final List<Worker> idleWorkers = new ArrayList<>();

  WorkerPool(int cpuCount, List<String> jvmOptions) {
    this.cpuCount = cpuCount;
    this.jvmOptions = jvmOptions;
    freeCpus = new Semaphore(cpuCount);
  }

  /** Returns one result for each of {@code classes}, and passes it to {@code listener} at once. */
  List<ClassResult> runClasses(List<TestClass> classes, Consumer<ClassResult> listener)
      throws IOException, InterruptedException, ExecutionException {
    List<Future<ClassResult>> futures = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (TestClass testClass :
          classes.stream().sorted(comparingInt(TestClass::recordedSeconds).reversed()).toList()) {
        int reservedCpuCount = Math.min(cpuCount, testClass.getReservedCpuCount());
        freeCpus.acquire(reservedCpuCount);
        futures.add(
            executor.submit(
                () -> {
                  try {
                    ClassResult result = runClass(testClass);
                    listener.accept(result);
                    return result;
                  } finally {
                    freeCpus.release(reservedCpuCount);
                  }
                }));
      }
    }
    while (!idleWorkers.isEmpty()) {
      idleWorkers.removeLast().stopProcess();
    }
    List<ClassResult> results = new ArrayList<>();
    for (Future<ClassResult> future : futures) {
      results.add(future.get());
    }
    return results;
  }

  private ClassResult runClass(TestClass testClass) throws IOException, InterruptedException {
    Worker worker = takeIdleWorker(testClass);
    try {
      if (worker == null) {
        worker = new Worker(testClass, jvmOptions);
      }
      ClassResult result = worker.runClass(testClass.name());
      // A failed class may leave threads or processes that would disturb the next one.
      if (result.failures().isEmpty()) {
        addIdleWorker(worker);
        worker = null;
      }
      return result;
    } catch (IOException | ClassNotFoundException exception) {
      String failure =
          "%s%nIts JVM gave no result (%s); see %s%n"
              .formatted(testClass.name(), exception, Worker.getLogFile(testClass.module()));
      return new ClassResult(testClass.name(), Duration.ZERO, 0, List.of(), List.of(failure));
    } finally {
      if (worker != null) {
        worker.stopProcess();
      }
    }
  }

  /** Returns a worker for {@code testClass}, or null after it has made room for a new one. */
  private synchronized @Nullable Worker takeIdleWorker(TestClass testClass)
      throws IOException, InterruptedException {
    for (Worker worker : idleWorkers.reversed()) {
      if (worker.canRun(testClass)) {
        idleWorkers.remove(worker);
        return worker;
      }
    }
    while (idleWorkers.size() > freeCpus.availablePermits()) {
      idleWorkers.removeFirst().stopProcess();
    }
    return null;
  }

  private synchronized void addIdleWorker(Worker worker) {
    idleWorkers.add(worker);
  }
}
