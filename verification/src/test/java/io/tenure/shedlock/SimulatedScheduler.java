package io.tenure.shedlock;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import io.tenure.verification.simulator.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import net.javacrumbs.shedlock.core.LockProvider;

/**
 * A thread that makes the real provider's blocking calls on a simulated client. It and the
 * simulation take turns, so a run stays deterministic.
 */
public final class SimulatedScheduler {
  private final SimulatedClient host;
  private final EventLoop loop;
  private final LockProvider provider;
  private final Semaphore threadTurn = new Semaphore(0);
  private final Semaphore simulationTurn = new Semaphore(0);
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private CompletableFuture<Void> wakeUp = new CompletableFuture<>();
  private boolean interruptPending;
  private int lastId;

  public SimulatedScheduler(SimulatedClient host) {
    this.host = host;
    this.loop = host.getProcess().getEventLoop();
    this.provider = new TenureLockProvider(host.getApi(), "shedlock/", new SimulatedRuntime());
  }

  public LockProvider getProvider() {
    return provider;
  }

  /** Starts the thread, and returns the outcome of {@code body}. */
  public CompletableFuture<Void> startThread(Runnable body) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              threadTurn.acquireUninterruptibly();
              try {
                body.run();
                termination.complete(null);
              } catch (Throwable failure) {
                termination.completeExceptionally(failure);
              }
              simulationTurn.release();
            });
    loop.execute(this::runThread);
    return termination;
  }

  /** Interrupts the thread's current wait in the provider, or else its next one. */
  public void interruptThread() {
    interruptPending = true;
    wakeUp.complete(null);
  }

  /** Blocks the thread for {@code duration}. An interrupt meanwhile sets its flag. */
  public void sleepFor(Duration duration) {
    CompletableFuture<Void> timer = new CompletableFuture<>();
    loop.schedule(duration.toNanos(), () -> timer.complete(null));
    blockThread(timer);
    if (interruptPending) {
      interruptPending = false;
      Thread.currentThread().interrupt();
    }
  }

  private void runThread() {
    threadTurn.release();
    simulationTurn.acquireUninterruptibly();
  }

  private void blockThread(CompletableFuture<?> signal) {
    var _ = signal.whenComplete((_, _) -> loop.execute(this::runThread));
    simulationTurn.release();
    threadTurn.acquireUninterruptibly();
  }

  private final class SimulatedRuntime implements LockRuntime {
    @Override
    public long getNanos() {
      return loop.getNanos();
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
      loop.schedule(delayNanos, task);
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> future, long timeoutNanos)
        throws InterruptedException {
      if (!future.isDone() && !interruptPending && !Thread.currentThread().isInterrupted()) {
        CompletableFuture<Void> signal = new CompletableFuture<>();
        wakeUp = signal;
        ScheduledTask timeout = loop.schedule(timeoutNanos, () -> signal.complete(null));
        var _ = future.whenComplete((_, _) -> signal.complete(null));
        blockThread(signal);
        timeout.cancel();
      }
      if (!future.isDone() && (Thread.interrupted() || interruptPending)) {
        interruptPending = false;
        throw new InterruptedException();
      }
    }

    @Override
    public String createId() {
      return host.getName() + "-" + ++lastId;
    }
  }
}
