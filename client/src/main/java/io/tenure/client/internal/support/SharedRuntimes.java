package io.tenure.client.internal.support;

import io.tenure.client.Credentials;
import io.tenure.transport.NettyEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The daemon threads that all clients of a JVM share. An event loop starts when its first client
 * does.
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
  private static final Executor CALLBACK_THREADS =
      Executors.newCachedThreadPool(SharedRuntimes::createCallbackThread);

  private static final List<ClientRuntime> runtimes = new ArrayList<>();
  private static int nextIndex;

  private SharedRuntimes() {}

  public static Executor getCallbackExecutor() {
    return CALLBACK_THREADS;
  }

  /** Returns the runtimes in rotation. */
  public static synchronized ClientRuntime selectRuntime(@Nullable Credentials credentials) {
    int index = nextIndex;
    nextIndex = (index + 1) % LOOP_COUNT;
    if (index == runtimes.size()) {
      NettyEventLoop loop =
          NettyEventLoop.start(
              "tenure-client-" + index,
              CLOCK::getNanos,
              exception ->
                  LOG.error("Uncaught exception on client event loop {}", index, exception));
      runtimes.add(
          new ClientRuntime(
              loop,
              loop.getNetwork(),
              new CallbackQueue(loop, CALLBACK_THREADS),
              CALLBACK_THREADS,
              CLOCK::getOriginNanos));
    }
    ClientRuntime shared = runtimes.get(index);
    return new ClientRuntime(
        shared.loop(),
        TlsCredentials.createNetwork((NettyEventLoop) shared.loop(), credentials),
        shared.callbackExecutor(),
        shared.lossExecutor(),
        shared.nanoTimeOffsets());
  }

  private static Thread createCallbackThread(Runnable task) {
    Thread thread = new Thread(task, "tenure-callback");
    thread.setDaemon(true);
    return thread;
  }
}
