package io.tenure.server.process;

import io.tenure.core.manager.proto.ServerReport;
import io.tenure.server.security.ServerSecurity;
import io.tenure.storage.DiskErrors;
import io.tenure.storage.disk.NativeCalls;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a node, manager or gateway: one thread starts it, waits, and releases its
 * resources. Several can share a JVM; whether a failure halts the JVM is up to the caller.
 */
public abstract class ServerProcess implements AutoCloseable {
  static {
    NativeCalls.disableMessageTranslation();
  }

  private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);
  private static final Duration DISK_SPACE_RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Opens a resource on disk. */
  interface Opener<T> {
    T open() throws IOException;
  }

  private final CompletableFuture<@Nullable Void> stopRequest = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> resourceRelease = new CompletableFuture<>();

  private final @Nullable ServerSecurity security;
  private volatile boolean aborted;

  protected ServerProcess(@Nullable ServerSecurity security) {
    this.security = security;
  }

  /** Returns null without security. */
  public final @Nullable ServerSecurity findSecurity() {
    return security;
  }

  /**
   * Returns a future that completes once the server has stopped serving, or exceptionally as soon
   * as it fails. It does not wait for workers and compactions, which have a low priority and may be
   * blocked on the disk. {@link #close} does.
   */
  public final CompletableFuture<@Nullable Void> getTermination() {
    return termination.copy();
  }

  /** Suits polling, unlike {@link #getTermination}, whose futures stay reachable until the end. */
  public final boolean isTerminated() {
    return termination.isDone();
  }

  public final boolean isStopping() {
    return stopRequest.isDone();
  }

  /** Starts to stop in an orderly way. {@link #close} waits for the end. */
  public final void requestStop() {
    stopRequest.complete(null);
  }

  /** Starts to stop without handing primaries over. {@link #close} waits for the end. */
  public final void abort() {
    aborted = true;
    stopRequest.complete(null);
  }

  /** Returns {@code report} with the present state of the security files. */
  final ServerReport addSecurityStatus(ServerReport report) {
    return security == null ? report : report.toBuilder().setSecurity(security.getStatus()).build();
  }

  protected final boolean isAborted() {
    return aborted;
  }

  /** Stops in an orderly way, and waits until the port and the data directory are released. */
  @Override
  public final void close() {
    requestStop();
    resourceRelease.join();
  }

  /**
   * Serves until {@code stopRequest} completes.
   *
   * @param resources receives what must be closed, last first, once {@code runtime} has stopped
   */
  protected abstract void serveUntilStopped(
      ServerRuntime runtime, CompletableFuture<?> stopRequest, List<Closeable> resources)
      throws IOException;

  /** Returns whether to start again, on a new runtime, after {@code failure}. */
  boolean prepareRestart(Throwable failure) throws IOException {
    return false;
  }

  /** Like {@link DataDirectory#lockDirectory}, but waits while the disk is full. */
  public static DataDirectory lockWithDiskSpace(Path path) throws IOException {
    return openWithDiskSpace(() -> DataDirectory.lockDirectory(path));
  }

  /** Repeats {@code opener} for as long as it fails on a full disk. */
  static <T> T openWithDiskSpace(Opener<T> opener) throws IOException {
    while (true) {
      try {
        return opener.open();
      } catch (IOException failure) {
        if (!awaitDiskSpace(failure)) {
          throw failure;
        }
      }
    }
  }

  /** Delays the next attempt to start and returns true, if a full disk caused {@code failure}. */
  static boolean awaitDiskSpace(Throwable failure) throws InterruptedIOException {
    if (!DiskErrors.reportsFullDisk(failure)) {
      return false;
    }
    LOG.warn("The start-up waits for disk space: {}", failure.getMessage());
    try {
      Thread.sleep(DISK_SPACE_RETRY_INTERVAL);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the start-up waited for disk space");
    }
    return true;
  }

  protected final void startThread(String serverName, Closeable dataDirectory) {
    Thread.ofPlatform()
        .name(serverName)
        .daemon()
        .start(
            () -> {
              try (dataDirectory) {
                while (!stopRequest.isDone() && !termination.isDone()) {
                  runOnNewRuntime(serverName);
                }
              } catch (Throwable exception) {
                termination.completeExceptionally(exception);
              }
              termination.complete(null);
              resourceRelease.complete(null);
            });
  }

  private void runOnNewRuntime(String serverName) throws IOException {
    List<Closeable> resources = new ArrayList<>();
    ServerRuntime runtime = new ServerRuntime(serverName);
    try {
      serveUntilStopped(runtime, stopRequest, resources);
      runtime.stopLoop();
      termination.complete(null);
    } catch (IOException | RuntimeException exception) {
      Throwable failure =
          exception instanceof CompletionException
              ? Objects.requireNonNullElse(exception.getCause(), exception)
              : exception;
      if (!prepareRestart(failure)) {
        termination.completeExceptionally(failure);
      }
    } finally {
      runtime.close();
      for (Closeable resource : resources.reversed()) {
        resource.close();
      }
    }
  }
}
