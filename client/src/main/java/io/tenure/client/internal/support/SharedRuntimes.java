package io.tenure.client.internal.support;

import io.tenure.client.ClientOptions;
import io.tenure.transport.HelperThreads;
import io.tenure.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loops that all clients of a JVM share. Each has a daemon thread only while a client has
 * work for it.
 */
public final class SharedRuntimes {
  private static final Logger LOG = LoggerFactory.getLogger(SharedRuntimes.class);
  private static final SuspendAwareClock CLOCK = new SuspendAwareClock();
  private static final int LOOP_COUNT =
      Math.max(
          1,
          Integer.getInteger(
              "tenure.client.eventLoops",
              Math.min(8, Runtime.getRuntime().availableProcessors() / 2)));
  private static final Executor CALLBACK_THREADS = HelperThreads.getCallbackExecutor();
  private static final LossThreads LOSS_THREADS =
      new LossThreads(CALLBACK_THREADS, LossThreads.createVirtualExecutor());

  private static final SharedMemoryLimit SCAN_MEMORY =
      new SharedMemoryLimit(Runtime.getRuntime().maxMemory() / 8);
  private static final SharedMemoryLimit RESULT_MEMORY =
      new SharedMemoryLimit(Runtime.getRuntime().maxMemory() / 8);
  private static final LoopGroup DEFAULT_LOOPS = new LoopGroup("tenure-client-", false);

  /** Separate, so that a blocking inline callback cannot delay another kind of client. */
  private static final LoopGroup INLINE_LOOPS = new LoopGroup("tenure-inline-", true);

  private SharedRuntimes() {}

  public static Executor getCallbackExecutor() {
    return CALLBACK_THREADS;
  }

  /** Returns whether this thread is an event loop, which inline callbacks must not block. */
  static boolean isOnEventLoop() {
    return NettyEventLoop.isInOnDemandLoop();
  }

  /** Waits for the end of the runtime's thread if a closed client was the last to use it. */
  public static void awaitIdleStop(ClientRuntime runtime) {
    try {
      if (runtime.loop() instanceof NettyEventLoop loop) {
        loop.joinThreadIfIdle();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the runtimes in rotation. */
  public static ClientRuntime selectRuntime(ClientOptions options) {
    ClientRuntime shared =
        (options.hasInlineCallbacks() ? INLINE_LOOPS : DEFAULT_LOOPS).selectRuntime();
    return shared.withNetwork(
        TlsCredentials.createNetwork((NettyEventLoop) shared.loop(), options.getCredentials()));
  }

  private static final class LoopGroup {
    private final String threadNamePrefix;
    private final boolean inline;
    private final List<ClientRuntime> runtimes = new ArrayList<>();
    private int nextIndex;

    LoopGroup(String threadNamePrefix, boolean inline) {
      this.threadNamePrefix = threadNamePrefix;
      this.inline = inline;
    }

    synchronized ClientRuntime selectRuntime() {
      int index = nextIndex;
      nextIndex = (index + 1) % LOOP_COUNT;
      if (index == runtimes.size()) {
        runtimes.add(createRuntime(threadNamePrefix + index));
      }
      return runtimes.get(index);
    }

    private ClientRuntime createRuntime(String threadName) {
      NettyEventLoop loop =
          NettyEventLoop.createOnDemand(
              threadName,
              CLOCK::getNanos,
              exception -> LOG.error("Uncaught exception on event loop {}", threadName, exception));
      return new ClientRuntime(
          loop,
          loop.getNetwork(),
          inline ? loop::defer : new CallbackQueue(loop, CALLBACK_THREADS),
          LOSS_THREADS,
          CLOCK::getOriginNanos,
          createUnslewedClock(),
          SCAN_MEMORY,
          RESULT_MEMORY);
    }

    /** Adds the time suspended, by which the origin falls. */
    private static @Nullable LongSupplier createUnslewedClock() {
      UnslewedClock clock = UnslewedClock.createClock();
      return clock == null ? null : () -> clock.getNanos() - CLOCK.getOriginNanos();
    }
  }
}
