package io.tenure.transport;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Keeps Netty from retaining the class loader of an application that has been undeployed. */
final class NettyGlobals {
  private NettyGlobals() {}

  /** Call it before Netty's first use, at which Netty would register with the flight recorder. */
  static void disableRecorderEvents() {
    System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
  }

  /**
   * Keeps {@code task} off the application's thread. Netty's thread-local map would retain the
   * class loader, and BoringSSL's destructor would crash the JVM if the thread outlived the
   * library.
   */
  static <T> T callOnHelperThread(Callable<T> task) throws IOException {
    CompletableFuture<T> result = new CompletableFuture<>();
    HelperThreads.getResolverExecutor()
        .execute(
            () -> {
              try {
                result.complete(task.call());
              } catch (Throwable failure) {
                result.completeExceptionally(failure);
              }
            });
    Throwable failure = result.handle((value, cause) -> cause).join();
    if (failure instanceof IOException exception) {
      throw exception;
    } else if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    return result.join();
  }
}
