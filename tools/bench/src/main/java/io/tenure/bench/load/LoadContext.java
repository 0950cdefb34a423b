package io.tenure.bench.load;

import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.MetricsRecorder;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.WriteLedger;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.bench.workload.Workload;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the parts of a running load share. Closing it interrupts their threads. */
public final class LoadContext implements AutoCloseable {
  final Workload workload;
  final Shard shard;
  final RunNamespace namespace;
  final List<StoreClient> clients;
  final Findings findings;
  final WriteLedger ledger = new WriteLedger();
  final MetricsRecorder metrics;

  /** The start of the warm-up. */
  final long startNanos;

  /** The end of the warm-up. */
  final long originNanos;

  final long endNanos;

  private final AtomicLong nextWriteId;
  private final ExecutorService platformThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("bench-", 0).factory());
  private final ExecutorService virtualThreads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile @Nullable Throwable failure;

  /** Code that runs on a thread of its own. */
  @FunctionalInterface
  interface Task {
    void run() throws InterruptedException;
  }

  public LoadContext(
      Workload workload,
      Shard shard,
      RunNamespace namespace,
      List<StoreClient> clients,
      Findings findings,
      long startNanos) {
    this.workload = workload;
    this.shard = shard;
    this.namespace = namespace;
    this.clients = clients;
    this.findings = findings;
    this.startNanos = startNanos;
    this.originNanos = startNanos + workload.warmup.toNanos();
    this.endNanos = originNanos + workload.duration.toNanos();
    this.metrics = new MetricsRecorder(originNanos);
    this.nextWriteId = new AtomicLong(namespace.getFirstWriteId(shard.index()));
  }

  public MetricsRecorder getMetrics() {
    return metrics;
  }

  public WriteLedger getLedger() {
    return ledger;
  }

  public long getOriginNanos() {
    return originNanos;
  }

  /**
   * Rethrows an exception of a task or a callback, which is a defect of the generator or the
   * driver.
   */
  public void throwIfFailed() {
    if (failure != null) {
      throw new IllegalStateException("the load generator failed: " + failure, failure);
    }
  }

  public void awaitTasks(List<Future<?>> tasks) throws InterruptedException {
    for (Future<?> task : tasks) {
      try {
        task.get();
      } catch (ExecutionException e) {
        recordFailure(e);
      }
      throwIfFailed();
    }
  }

  long allocateWriteId() {
    return nextWriteId.getAndIncrement();
  }

  StoreClient selectClient(RandomGenerator random) {
    return clients.get(random.nextInt(clients.size()));
  }

  Future<?> startPlatformThread(Task task) {
    return platformThreads.submit(() -> runTask(task));
  }

  Future<?> startVirtualThread(Task task) {
    return virtualThreads.submit(() -> runTask(task));
  }

  void recordFailure(@Nullable Throwable cause) {
    if (cause != null && failure == null) {
      failure = cause;
    }
  }

  @Override
  public void close() {
    platformThreads.shutdownNow();
    virtualThreads.shutdownNow();
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (InterruptedException | RuntimeException | Error e) {
      recordFailure(e);
    }
  }
}
