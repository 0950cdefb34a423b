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
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds the lifetime of this JVM to one node, manager or gateway. */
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
    if (System.getenv(LocalProcess.IGNORE_TERMINAL_SIGNALS) != null) {
      Libc.ignoreSignal(Libc.SIGINT);
      Libc.ignoreSignal(Libc.SIGHUP);
    }
    LOG.info("Running Tenure {}", Release.VERSION);
    AtomicReference<Optional<HttpServer>> http = new AtomicReference<>(Optional.empty());
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> stopOnSignal(server, Objects.requireNonNull(http.get())), "shutdown"));
    if (System.getenv(LocalProcess.EXIT_WITH_PARENT) != null) {
      Thread.ofPlatform().name("parent-monitor").daemon().start(ForegroundServer::haltOnParentExit);
    }
    http.set(httpStarter.get());
    try {
      server.getTermination().join();
      return ExitCodes.SUCCESS;
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof ConfigurationException cause) {
        throw cause;
      }
      if (exception.getCause() instanceof NodeRejectedException cause) {
        // A load balancer still routes to a removed node, whose API calls the other nodes.
        Objects.requireNonNull(http.get()).ifPresent(ForegroundServer::drainAfterRejection);
        throw new ConfigurationException(String.valueOf(cause.getMessage()));
      }
      LOG.error("Halting after an unrecoverable failure", exception.getCause());
      throw new CommandException(ExitCodes.UNAVAILABLE, String.valueOf(exception.getCause()));
    } finally {
      LogQueue.flushQueues();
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

  private static void stopOnSignal(ServerProcess server, Optional<HttpServer> http) {
    if (server.isTerminated()) {
      return;
    }
    LOG.info("Shutting down");
    Thread.ofPlatform().daemon().start(server::close);
    int exitCode = ExitCodes.SUCCESS;
    try {
      CompletableFuture.runAsync(() -> awaitStop(server, http), Thread::startVirtualThread)
          .orTimeout(SHUTDOWN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
    } catch (CompletionException exception) {
      LOG.error("Halting after an incomplete shutdown", exception.getCause());
      exitCode = ExitCodes.UNAVAILABLE;
    }
    haltProcess(exitCode);
  }

  private static void haltProcess(int exitCode) {
    LogQueue.flushQueues();
    Runtime.getRuntime().halt(exitCode);
  }

  private static void awaitStop(ServerProcess server, Optional<HttpServer> http) {
    try {
      if (http.isPresent()) {
        http.get().drain(server.getTermination());
      }
      server.getTermination().join();
      DataDirectory.deletePidFiles();
    } catch (InterruptedException | IOException exception) {
      throw new CompletionException(exception);
    }
  }
}
