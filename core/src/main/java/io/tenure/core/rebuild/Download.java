package io.tenure.core.rebuild;

import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A learner's transfer from a peer, one chunk at a time, on a connection of its own so that it
 * never delays appends.
 */
abstract class Download implements ConnectionHandler {
  private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long FAILURE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Transfers transfers;
  private final int sourceNodeId;
  private @Nullable Connection connection;
  private @Nullable ScheduledTask failureTimer;
  private long nextRequestNanos;
  private boolean urgent;
  private boolean ended;

  Download(EventLoop loop, Transfers transfers, int sourceNodeId) {
    this.loop = loop;
    this.transfers = transfers;
    this.sourceNodeId = sourceNodeId;
  }

  abstract TransferRequest createRequest();

  /** Stores {@code chunk}, and then calls {@link #requestChunk} or {@link #end}. */
  abstract void handleChunk(TransferChunk chunk);

  abstract void handleFailure();

  final int getSourceNodeId() {
    return sourceNodeId;
  }

  final boolean isUrgent() {
    return urgent;
  }

  final void markUrgent() {
    urgent = true;
  }

  final boolean isEnded() {
    return ended;
  }

  final void start() {
    connection = transfers.connectToSource(sourceNodeId, this);
    if (connection == null) {
      scheduleFailure(FAILURE_DELAY_NANOS);
    } else {

      requestChunk();
    }
  }

  final void requestChunk() {
    long delayNanos = nextRequestNanos - loop.getNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::sendRequest);
    } else {
      sendRequest();
    }
  }

  private void sendRequest() {
    if (connection != null) {
      connection.send(createRequest());
      scheduleFailure(CHUNK_TIMEOUT_NANOS);
    }
  }

  final void end() {
    ended = true;
    cancelFailureTimer();
    if (connection != null) {
      connection.close();
      connection = null;
    }
    transfers.getDownloads().removeDownload(this);
  }

  @Override
  public final void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.TRANSFER_CHUNK) {
      if (!urgent) {
        nextRequestNanos = transfers.reserveNextRequest(body.getRemaining());
      }
      TransferChunk chunk = TransferChunk.decode(body);
      cancelFailureTimer();
      handleChunk(chunk);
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
