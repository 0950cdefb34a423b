package io.tenure.cli.server;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.Restarter;
import io.tenure.http.HttpConfig;
import io.tenure.http.server.HttpServer;
import io.tenure.server.process.NodeProcess;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node of a {@link NodeGroup}. Each run ends with the exit code of a single node's process, but
 * only after it has released its directory, ports and threads.
 */
final class GroupNode implements Restarter.Server {
  private static final Logger LOG = LoggerFactory.getLogger(GroupNode.class);

  /** Logs a run's failure, and returns its exit code. */
  interface FailureReporter {
    int reportFailure(Exception failure) throws Exception;
  }

  /** {@code servingEnd} precedes {@code exitCode} by the time that workers and compactions take. */
  private record Run(
      CompletableFuture<Boolean> stopRequest,
      CompletableFuture<Boolean> servingEnd,
      CompletableFuture<Integer> exitCode) {}

  private final NodeLauncher launcher;
  private final FailureReporter failureReporter;
  private volatile @Nullable Run run;
  private volatile @Nullable NodeProcess process;
  private volatile String lastFailure = "";
  private volatile boolean stuck;

  GroupNode(NodeLauncher launcher, FailureReporter failureReporter) {
    this.launcher = launcher;
    this.failureReporter = failureReporter;
  }

  String getName() {
    return launcher.config().name();
  }

  @Nullable NodeProcess findProcess() {
    return process;
  }

  /** Returns whether a run has not ended in time, so that only the JVM's exit can end it. */
  boolean isStuck() {
    return stuck;
  }

  void awaitServingEnd() {
    Run current = run;
    if (current != null) {
      current.servingEnd.join();
    }
  }

  @Override
  public boolean isAlive() {
    Run current = run;
    return current != null && !current.exitCode.isDone();
  }

  @Override
  public CompletableFuture<Integer> start() {
    Run started =
        new Run(new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
    run = started;
    var _ =
        started.servingEnd.thenRunAsync(
            () -> {
              if (!started.exitCode.isDone()) {
                forceStop();
              }
            },
            CompletableFuture.delayedExecutor(
                Restarter.STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    Thread.ofPlatform().name("run@" + getName()).daemon().start(() -> completeRun(started));
    return started.exitCode;
  }

  @Override
  public void requestStop() {
    Run current = run;
    if (current != null) {
      current.stopRequest.complete(true);
    }
  }

  @Override
  public void forceStop() {
    stuck = true;
  }

  @Override
  public String describeRefusal() {
    return lastFailure;
  }

  private void completeRun(Run current) {
    int exitCode = ExitCodes.UNAVAILABLE;
    try {
      exitCode = runNode(current);
    } catch (Exception failure) {
      LOG.error("Cannot report the failure of {}", getName(), failure);
    } finally {
      process = null;
      current.servingEnd.complete(true);
      current.exitCode.complete(exitCode);
    }
  }

  private int runNode(Run current) throws Exception {
    try {
      serveUntilStopped(current);
      return ExitCodes.SUCCESS;
    } catch (IOException | RuntimeException failure) {
      lastFailure = String.valueOf(failure.getMessage());
      return failureReporter.reportFailure(failure);
    }
  }

  private void serveUntilStopped(Run current) throws IOException {
    Optional<HttpConfig> httpConfig = launcher.checkAddresses();
    try (NodeProcess started = launcher.startNode()) {
      process = started;
      Optional<HttpServer> http = launcher.serveHttp(httpConfig, started);
      try {
        CompletableFuture.anyOf(
                current.stopRequest, started.getTermination().exceptionally(_ -> null))
            .join();
        if (!started.isTerminated()) {
          ForegroundServer.stopServer(started, http);
        }
        ForegroundServer.awaitTermination(started, http);
      } finally {
        current.servingEnd.complete(true);
        http.ifPresent(HttpServer::close);
      }
    }
  }
}
