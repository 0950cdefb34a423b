package io.tenure.core.rebuild;

import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A learner's transfer from a peer, on a connection of its own so that it never delays appends. It
 * keeps a window of chunks requested, and stores them one at a time.
 */
abstract class Download implements ConnectionHandler {
  static final int MAX_WINDOW_CHUNKS = 8;

  /** Covers a round trip of 16 ms at the default rate, and bounds a download's memory. */
  private static final int WINDOW_BYTES = 1 << 20;

  private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long FAILURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Transfers transfers;
  private final int sourceNodeId;

  /** The first one is being stored. */
  private final Queue<TransferChunk> receivedChunks = new ArrayDeque<>();

  private @Nullable Connection connection;
  private @Nullable ScheduledTask failureTimer;
  private int windowChunks = 1;
  private int unansweredCount;
  private boolean urgent;
  private boolean throttled = true;
  private boolean ended;

  Download(EventLoop loop, Transfers transfers, int sourceNodeId) {
    this.loop = loop;
    this.transfers = transfers;
    this.sourceNodeId = sourceNodeId;
  }

  abstract TransferRequest createRequest();

  /** Stores {@code chunk}, and then calls {@link #completeChunk} or {@link #end}. */
  abstract void handleChunk(TransferChunk chunk);

  abstract void handleFailure();

  final boolean isUrgent() {
    return urgent;
  }

  final void setUrgent(boolean newUrgent) {
    urgent = newUrgent;
  }

  /** Returns whether {@code rebuild_bytes_per_second} limits this download at both ends. */
  final boolean isThrottled() {
    return throttled && !urgent;
  }

  final void removeThrottle() {
    throttled = false;
  }

  final boolean isEnded() {
    return ended;
  }

  final boolean isStoringChunk() {
    return !receivedChunks.isEmpty();
  }

  /** Runs {@code task} once there is room for {@code chunk}, or null before the first one. */
  void awaitSpace(@Nullable TransferChunk chunk, Runnable task) {
    task.run();
  }

  final void start() {
    awaitSpace(/* chunk= */ null, this::connectToSource);
  }

  private void connectToSource() {
    connection = transfers.connectToSource(sourceNodeId, this);
    if (connection == null) {
      scheduleFailure(FAILURE_DELAY_NANOS);
    } else {
      fillWindow();
    }
  }

  final void completeChunk() {
    if (ended) {
      return;
    }
    receivedChunks.remove();
    fillWindow();
    if (!receivedChunks.isEmpty()) {
      storeNextChunk();
    }
  }

  private void storeNextChunk() {
    TransferChunk chunk = receivedChunks.element();
    awaitSpace(chunk, () -> scheduleWrite(chunk));
  }

  private void scheduleWrite(TransferChunk chunk) {
    transfers.scheduleWrite(
        chunk.getPayloadBytes(),
        !isThrottled(),
        () -> {
          if (!ended) {
            handleChunk(chunk);
          }
        });
  }

  private void fillWindow() {
    while (connection != null && unansweredCount + receivedChunks.size() < windowChunks) {
      connection.send(createRequest());
      if (unansweredCount++ == 0) {
        scheduleFailure(CHUNK_TIMEOUT_NANOS);
      }
    }
  }

  final void end() {
    ended = true;
    receivedChunks.clear();
    cancelFailureTimer();
    if (connection != null) {
      connection.close();
      connection = null;
    }
    transfers.getDownloads().removeDownload(this);
  }

  @Override
  public final void onFrame(int type, ByteReader body) {
    if (type != FrameTypes.TRANSFER_CHUNK) {
      return;
    }
    if (unansweredCount == 0) {
      throw new MalformedDataException("a transfer chunk arrived without a request");
    }
    windowChunks =
        Math.clamp(WINDOW_BYTES / Math.max(1, body.getRemaining()), 1, MAX_WINDOW_CHUNKS);
    TransferChunk chunk = TransferChunk.decode(body);
    if (--unansweredCount > 0 && !chunk.isLast()) {
      scheduleFailure(CHUNK_TIMEOUT_NANOS);
    } else {
      cancelFailureTimer();
    }
    receivedChunks.add(chunk);
    if (receivedChunks.size() == 1) {
      storeNextChunk();
    }
  }

  @Override
  public final void onClose(CloseReason reason, String detail) {
    connection = null;
    scheduleFailure(FAILURE_DELAY_NANOS);
  }

  private void scheduleFailure(long delayNanos) {
    cancelFailureTimer();
    failureTimer =
        loop.schedule(
            delayNanos,
            () -> {
              end();
              handleFailure();
            });
  }

  private void cancelFailureTimer() {
    if (failureTimer != null) {
      failureTimer.cancel();
    }
  }
}
