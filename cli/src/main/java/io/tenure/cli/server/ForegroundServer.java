package io.tenure.cli.server;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.Libc;
import io.tenure.cli.local.LocalProcess;
import io.tenure.core.manager.link.NodeRejectedException;
import io.tenure.http.server.HttpServer;
import io.tenure.runtime.Release;
import io.tenure.server.process.ConfigurationException;
import io.tenure.server.process.DataDirectory;
import io.tenure.server.process.ServerProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds the lifetime of this JVM to its nodes, manager or gateway. */
final class ForegroundServer {
  private static final Logger LOG = LoggerFactory.getLogger(ForegroundServer.class);

  /** Bounds a shutdown that is blocked on the disk. Halting is safe at any instant. */
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(15);

  private ForegroundServer() {}

  /**
   * Blocks until SIGTERM or SIGINT has stopped {@code server}. If it fails instead, throws its
   * failure, and the JVM exits without waiting for its threads.
   */
  static int runUntilTerminated(ServerProcess server, Supplier<Optional<HttpServer>> httpStarter) {
    AtomicReference<Optional<HttpServer>> http = new AtomicReference<>(Optional.empty());
    handleSignals(
        server::isTerminated, () -> stopServer(server, Objects.requireNonNull(http.get())));
    http.set(httpStarter.get());
    try {
      awaitTermination(server, Objects.requireNonNull(http.get()));
      return ExitCodes.SUCCESS;
    } finally {
      LogQueue.flushQueues();
    }
  }

  /**
   * Has SIGTERM and SIGINT halt this JVM after {@code stopAction}, which blocks until nothing
   * serves.
   */
  static void handleSignals(BooleanSupplier isTerminated, Runnable stopAction) {
    if (System.getenv(LocalProcess.IGNORE_TERMINAL_SIGNALS) != null) {
      Libc.ignoreSignal(Libc.SIGINT);
      Libc.ignoreSignal(Libc.SIGHUP);
    }
    LOG.info("Running Tenure {}", Release.VERSION);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!isTerminated.getAsBoolean()) {
                    stopAndHalt(stopAction, ExitCodes.SUCCESS);
                  }
                },
                "shutdown"));
    if (System.getenv(LocalProcess.EXIT_WITH_PARENT) != null) {
      Thread.ofPlatform().name("parent-monitor").daemon().start(ForegroundServer::haltOnParentExit);
    }
  }

  /** Blocks until {@code server} has stopped, and throws its failure as a command's. */
  static void awaitTermination(ServerProcess server, Optional<HttpServer> http) {
    try {
      server.getTermination().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof ConfigurationException cause) {
        throw cause;
      }
      if (exception.getCause() instanceof NodeRejectedException cause) {
        // A load balancer still routes to a removed node, whose API calls the other nodes.
        http.ifPresent(ForegroundServer::drainAfterRejection);
        throw new ConfigurationException(String.valueOf(cause.getMessage()));
      }
      LOG.error("Stopping after an unrecoverable failure", exception.getCause());
      throw new CommandException(ExitCodes.UNAVAILABLE, String.valueOf(exception.getCause()));
    }
  }

  private static void drainAfterRejection(HttpServer http) {
    try {
      http.drain(CompletableFuture.completedFuture(true));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static void haltOnParentExit() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
      LOG.warn("Halting, because the parent process has exited");
    } catch (IOException exception) {
      LOG.error("Halting, because the pipe from the parent process failed", exception);
    }
    haltProcess(ExitCodes.UNAVAILABLE);
  }

  /** Halts with {@code exitCode} after {@code stopAction}, or with 3 if that fails or times out. */
  static void stopAndHalt(Runnable stopAction, int exitCode) {
    LOG.info("Shutting down");
    try {
      CompletableFuture.runAsync(stopAction, Thread::startVirtualThread)
          .thenRunAsync(ForegroundServer::deletePidFiles, Thread::startVirtualThread)
          .orTimeout(SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
      haltProcess(exitCode);
    } catch (CompletionException exception) {
      LOG.error("Halting after an incomplete shutdown", exception.getCause());
      haltProcess(ExitCodes.UNAVAILABLE);
    }
  }

  private static void haltProcess(int exitCode) {
    LogQueue.flushQueues();
    Runtime.getRuntime().halt(exitCode);
  }

  /** Stops {@code server} in an orderly way, and blocks until it and {@code http} serve no more. */
  static void stopServer(ServerProcess server, Optional<HttpServer> http) {
    server.requestStop();
    try {
      if (http.isPresent()) {
        http.get().drain(server.getTermination());
      }
      server.getTermination().join();
    } catch (InterruptedException exception) {
      throw new CompletionException(exception);
    }
  }

  private static void deletePidFiles() {
    try {
      DataDirectory.deletePidFiles();
    } catch (IOException exception) {
      throw new CompletionException(exception);
    }
  }
}
