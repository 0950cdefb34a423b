package io.tenure.core.rebuild;

import io.tenure.core.admission.DiskBucket;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.state.PartitionState;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.ScheduledTask;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves one {@link Download} under the node's rebuild rate. */
final class UploadSession implements ConnectionHandler {
  /**
   * Keeps every buffer of a chunk, even after it doubles, below the 256 KiB from which ZGC uses
   * pages of 32 MiB. A stream of larger buffers fills the old generation with such pages, and
   * stalls the event loop. See journal/scale.md.
   */
  private static final int CHUNK_BYTES = 120 << 10;

  /** Each chunk takes a round trip, and a blocked partition waits for all of them. */
  private static final int URGENT_CHUNK_BYTES = 1 << 20;

  private static final int MAX_FRAGMENT_BYTES = 2 << 20;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * Throttling never delays a chunk for longer than this, which is below the receiver's timeout.
   */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A snapshot of this many chunks, including the empty last one, never waits for others. */
  private static final int UNQUEUED_CHUNK_COUNT = 2;

  private final EventLoop loop;
  private final ClusterMap map;
  private final LogStore store;
  private final DiskBucket rebuildLimiter;
  private final UploadQueue<UploadSession> uploads;
  private final IntFunction<Replica> replicas;
  private final Connection connection;
  private ScheduledTask idleTimer;
  private PartitionState.@Nullable SnapshotSource snapshot;
  private LogPosition position = LogPosition.ORIGIN;
  private ByteReader unsentRows = new ByteReader(new byte[0]);
  private int requestCount;
  private @Nullable TransferRequest queuedRequest;
  private @Nullable ScheduledTask queueTimer;
  private boolean reading;
  private boolean closed;

  UploadSession(
      EventLoop loop,
      ClusterMap map,
      LogStore store,
      DiskBucket rebuildLimiter,
      UploadQueue<UploadSession> uploads,
      IntFunction<Replica> replicas,
      Connection connection) {
    this.loop = loop;
    this.map = map;
    this.store = store;
    this.rebuildLimiter = rebuildLimiter;
    this.uploads = uploads;
    this.replicas = replicas;
    this.connection = connection;
    this.idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, this::close);
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type != FrameTypes.TRANSFER_REQUEST || reading) {
      throw new MalformedDataException(
          "frame type %d is not expected on a transfer connection".formatted(type));
    }
    TransferRequest request = TransferRequest.decode(body);
    reading = true;
    idleTimer.cancel();
    idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, this::close);
    if (request.content() == TransferRequest.Content.SNAPSHOT
        && ++requestCount > UNQUEUED_CHUNK_COUNT) {
      uploads.addUpload(this, request.urgent());
      if (!uploads.listActiveUploads().contains(this)) {
        queuedRequest = request;
        queueTimer = scheduleRead(request, MAX_DELAY_NANOS);
        return;
      }
    }
    scheduleRead(request, getThrottleDelayNanos(request));
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    close();
  }

  private static int getChunkBytes(TransferRequest request) {
    return request.urgent() ? URGENT_CHUNK_BYTES : CHUNK_BYTES;
  }

  private long getThrottleDelayNanos(TransferRequest request) {
    return request.urgent()
        ? 0
        : Math.min(MAX_DELAY_NANOS, rebuildLimiter.getDelayNanos(loop.getNanos()));
  }

  private ScheduledTask scheduleRead(TransferRequest request, long delayNanos) {
    Replica replica = replicas.apply(request.partition());
    return loop.schedule(
        delayNanos,
        () -> {
          queuedRequest = null;
          if (closed || replica.getTransfer().isReplacing()) {
            close();
          } else if (request.content() == TransferRequest.Content.SNAPSHOT) {
            readSnapshot(replica, request);
          } else {
            readHistory(replica, request);
          }
        });
  }

  /** Answers the queued request now. The throttle delays the next one. */
  private void resumeUpload() {
    if (queuedRequest != null && queueTimer != null) {
      queueTimer.cancel();
      scheduleRead(queuedRequest, 0);
      queuedRequest = null;
    }
  }

  private void readSnapshot(Replica replica, TransferRequest request) {
    Primary primary = replica.getPrimary();
    if (primary == null
        || primary.getMembership().getConfig().primaryEpoch() != request.primaryEpoch()) {
      close();
      return;
    }
    if (snapshot == null) {
      position = replica.getLog().getState().getAppliedPosition();
      snapshot = replica.getLog().getState().openSnapshot();
    }
    if (unsentRows.getRemaining() > 0) {
      sendRows(unsentRows);
    } else {
      snapshot.readChunk(getChunkBytes(request), chunk -> sendRows(new ByteReader(chunk)));
    }
  }

  /** A single row of request ids can exceed a frame, so rows are sent in fragments. */
  private void sendRows(ByteReader rows) {
    unsentRows = rows;
    byte[] fragment = rows.readRaw(Math.min(rows.getRemaining(), MAX_FRAGMENT_BYTES));
    sendChunk(new TransferChunk(position, fragment, List.of(), rows.getRemaining() > 0));
  }

  private void readHistory(Replica replica, TransferRequest request) {
    // A source that has not learned of the last promotion may hold records that it lost (R7).
    PartitionConfig config = map.findConfig(request.partition());
    if (request.toIndex() > replica.getLog().getAppliedIndex()
        || config == null
        || config.primaryEpoch() < request.primaryEpoch()
        || replica.getTransfer().hasLostState()) {
      close();
      return;
    }
    store.readBackward(
        request.partition(),
        request.toIndex(),
        getChunkBytes(request),
        records ->
            sendChunk(new TransferChunk(position, new byte[0], records, /* continued= */ false)));
  }

  private void sendChunk(TransferChunk chunk) {
    reading = false;
    long nowNanos = loop.getNanos();
    rebuildLimiter.chargeBytes(chunk.snapshot().length, nowNanos);
    rebuildLimiter.chargeRecords(chunk.history(), nowNanos);
    connection.send(chunk);
  }

  private void close() {
    closed = true;
    idleTimer.cancel();
    connection.close();
    if (uploads.removeUpload(this)) {
      uploads.listActiveUploads().forEach(UploadSession::resumeUpload);
    }
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
