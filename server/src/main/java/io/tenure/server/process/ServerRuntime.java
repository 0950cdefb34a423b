package io.tenure.server.process;

import io.tenure.runtime.HeartbeatThread;
import io.tenure.runtime.Network;
import io.tenure.runtime.Worker;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.NettyEventLoop;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event loop and worker threads of one server. The first uncaught exception on any of them
 * stops all of them: no further task starts and no further frame is sent.
 */
public final class ServerRuntime implements Worker.Factory, AutoCloseable {
  /** It mostly waits for the disk, so that a raised priority cannot starve other threads. */
  private static final String SYNC_WORKER = "journal-sync";

  /** The name prefixes of the workers that requests wait for. */
  private static final List<String> REQUEST_PATH_WORKERS = List.of(SYNC_WORKER, "state-reader");

  private final List<ExecutorService> workerExecutors = new CopyOnWriteArrayList<>();

  /** Only ever completes exceptionally. */
  private final CompletableFuture<Object> failure = new CompletableFuture<>();

  private final String serverName;
  private final NettyEventLoop loop;
  private volatile @Nullable NettyEventLoop heartbeatLoop;
  private volatile boolean stopped;

  ServerRuntime(String serverName) {
    this.serverName = serverName;
    loop = NettyEventLoop.start(serverName + "-loop", BootClock::getNanos, this::stopWithFailure);
    loop.execute(SchedulingAttributes::requestShortSlice);
    loop.execute(loop::enablePacing);
  }

  public NettyEventLoop getLoop() {
    return loop;
  }

  /** Creates the process's network, which is plaintext if {@code security} is null. */
  public Network createNetwork(@Nullable ServerSecurity security) {
    return security == null ? loop.getNetwork() : security.createNetwork(loop, this);
  }

  /** Starts the second event loop, which ends with the first. */
  HeartbeatThread startHeartbeatThread(@Nullable ServerSecurity security) {
    NettyEventLoop started =
        NettyEventLoop.start("heartbeat@" + serverName, BootClock::getNanos, this::stopWithFailure);
    heartbeatLoop = started;
    started.execute(SchedulingAttributes::requestShortSlice);
    started.execute(loop::getCpuNanos); // Loads its classes before the first overload.
    return new HeartbeatThread(
        started,
        security == null ? started.getNetwork() : security.createHeartbeatNetwork(started));
  }

  @Override
  public Worker createWorker(String name) {
    // Linux keeps 15 characters of a thread's name, from which ThreadPriority selects.
    ExecutorService executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name(name + "@" + serverName).daemon().factory());
    workerExecutors.add(executor);
    if (REQUEST_PATH_WORKERS.stream().anyMatch(name::startsWith)) {
      executor.execute(SchedulingAttributes::requestShortSlice);
    } else {
      // A thread that a pinned loop started later would inherit the loop's CPU.
      executor.execute(() -> {});
    }
    if (name.equals(SYNC_WORKER)) {
      executor.execute(SchedulingAttributes::requestRaisedPriority);
    }
    return new Worker() {
      @Override
      public <T> void submit(Callable<T> task, Consumer<T> callback) {
        executor.execute(() -> runWorkerTask(task, callback));
      }
    };
  }

  /**
   * Waits until one of {@code futures} completes.
   *
   * @throws CompletionException if that future or this runtime fails
   */
  public void awaitAny(CompletableFuture<?>... futures) {
    CompletableFuture.anyOf(failure, CompletableFuture.anyOf(futures)).join();
  }

  /**
   * Stops the loop, discards queued worker tasks and waits for the running ones. It interrupts
   * none, because an interrupt closes the {@code FileChannel} in use.
   */
  @Override
  public void close() {
    stopLoop();
    workerExecutors.forEach(ExecutorService::close);
  }

  /** Stops the loop, which closes its connections, and discards queued worker tasks. */
  void stopLoop() {
    stopped = true;
    loop.close();
    if (heartbeatLoop != null) {
      heartbeatLoop.close();
    }
  }

  private <T> void runWorkerTask(Callable<T> task, Consumer<T> callback) {
    if (stopped) {
      return;
    }
    try {
      T result = task.call();
      loop.execute(() -> callback.accept(result));
    } catch (Throwable exception) {
      stopWithFailure(exception);
    }
  }

  /** Synchronized, so that a rejection caused by the abort is not reported as the first failure. */
  private synchronized void stopWithFailure(Throwable exception) {
    stopped = true;
    loop.abort();
    if (heartbeatLoop != null) {
      heartbeatLoop.abort();
    }
    failure.completeExceptionally(exception);
  }
}
