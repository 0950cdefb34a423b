package io.tenure.core.rebuild;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.core.history.HistoryRequest;
import io.tenure.core.history.HistoryService;
import io.tenure.core.replication.Primary;
import io.tenure.core.replication.Replica;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.state.PartitionState;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.ReplicaSize;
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
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Download} under the node's rebuild rate, or a peer's {@link HistoryRequest}s.
 */
final class UploadSession implements ConnectionHandler {
  /**
   * Keeps every buffer of a chunk, even after it doubles, below the 256 KiB from which ZGC uses
   * pages of 32 MiB. A stream of larger buffers fills the old generation with such pages, and
   * stalls the event loop. See journal/scale.md.
   */
  private static final int CHUNK_BYTES = 120 << 10;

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
  private final DiskBucket disk;
  private final LoopScheduler scheduler;
  private final UploadQueue<UploadSession> uploads;
  private final IntFunction<Replica> replicas;
  private final Consumer<RowDownload.Request> rowFetcher;
  private final HistoryService history;
  private final Connection connection;
  private ScheduledTask idleTimer;
  private PartitionState.@Nullable SnapshotSource snapshot;
  private LogPosition position = LogPosition.ORIGIN;
  private ReplicaSize size = ReplicaSize.NONE;
  private ByteReader unsentRows = new ByteReader(new byte[0]);
  private long historyToIndex = Long.MAX_VALUE;
  private int chunkCount;

  /** The latest request. They differ only in their urgency. */
  private @Nullable TransferRequest request;

  private int unansweredCount;

  /** Set while the next read waits in the {@link UploadQueue}. */
  private @Nullable ScheduledTask queueTimer;

  private boolean complete;
  private boolean closed;

  UploadSession(
      NodeContext node,
      ClusterMap map,
      LogStore store,
      UploadQueue<UploadSession> uploads,
      IntFunction<Replica> replicas,
      Consumer<RowDownload.Request> rowFetcher,
      HistoryService history,
      Connection connection) {
    this.history = history;
    this.loop = node.loop();
    this.map = map;
    this.store = store;
    this.disk = node.admission().disk();
    this.scheduler = node.admission().scheduler();
    this.uploads = uploads;
    this.replicas = replicas;
    this.rowFetcher = rowFetcher;
    this.connection = connection;
    this.idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, this::close);
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.HISTORY_REQUEST && request == null) {
      restartIdleTimer();
      history.answerRequest(HistoryRequest.decode(body), connection);
      return;
    }
    if (type != FrameTypes.TRANSFER_REQUEST || unansweredCount >= Download.MAX_WINDOW_CHUNKS) {
      throw new MalformedDataException(
          "frame type %d is not expected on a transfer connection".formatted(type));
    }
    TransferRequest next = TransferRequest.decode(body);
    if (request != null
        && (next.content() != request.content() || next.partition() != request.partition())) {
      throw new MalformedDataException("%s does not continue %s".formatted(next, request));
    }
    // An invalid partition fails the connection here.
    var _ = replicas.apply(next.partition());
    request = next;
    restartIdleTimer();
    if (unansweredCount++ == 0) {
      prepareNextChunk();
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    close();
  }

  private void restartIdleTimer() {
    idleTimer.cancel();
    idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, this::close);
  }

  private void prepareNextChunk() {
    TransferRequest current = Objects.requireNonNull(request);
    if (complete || closed) {
      return;
    }
    if (current.content() == TransferRequest.Content.SNAPSHOT
        && ++chunkCount > UNQUEUED_CHUNK_COUNT) {
      uploads.addUpload(this, current.urgent());
      if (!uploads.listActiveUploads().contains(this)) {
        queueTimer = loop.schedule(MAX_DELAY_NANOS, this::resumeUpload);
        return;
      }
    }
    long delayNanos = Math.min(MAX_DELAY_NANOS, disk.getDelayNanos(loop.getNanos()));
    if (current.urgent() || delayNanos == 0) {
      submitRead(current);
    } else {
      loop.schedule(delayNanos, () -> submitRead(current));
    }
  }

  /** Answers the queued request now. The throttle delays the next one. */
  private void resumeUpload() {
    if (queueTimer != null) {
      queueTimer.cancel();
      queueTimer = null;
      submitRead(Objects.requireNonNull(request));
    }
  }

  private void submitRead(TransferRequest current) {
    scheduler.execute(
        current.urgent() ? WorkClass.CALLS : WorkClass.BACKGROUND,
        () -> {
          Replica replica = replicas.apply(current.partition());
          if (closed || replica.getTransfer().isReplacing()) {
            close();
          } else if (current.content() == TransferRequest.Content.SNAPSHOT) {
            readSnapshot(replica, current);
          } else if (current.content() == TransferRequest.Content.ROW) {
            readRow(replica, current);
          } else {
            readHistory(replica, current);
          }
        });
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
      size = replica.getLog().getState().estimateSize();
      snapshot = replica.getLog().getState().openSnapshot();
      snapshot.setRowSource(
          (key, callback, onFailure) ->
              // A new snapshot has the changed row, which is stored elsewhere.
              rowFetcher.accept(
                  new RowDownload.Request(
                      createRowRequest(request, key), callback, this::close, onFailure)));
    }
    if (unsentRows.getRemaining() > 0) {
      sendRows(unsentRows);
    } else {
      snapshot.readChunk(CHUNK_BYTES, chunk -> sendRows(new ByteReader(chunk)));
    }
  }

  private TransferRequest createRowRequest(TransferRequest request, byte[] key) {
    return new TransferRequest(
        TransferRequest.Content.ROW,
        request.partition(),
        request.primaryEpoch(),
        position.index(),
        /* urgent= */ true,
        key);
  }

  private void readRow(Replica replica, TransferRequest request) {
    if (snapshot != null || replica.isDivergent() || replica.getTransfer().hasLostState()) {
      close();
      return;
    }
    position = replica.getLog().getState().getAppliedPosition();
    snapshot = replica.getLog().getState().openSnapshot();
    snapshot.readRow(
        request.key(),
        row -> sendChunk(new TransferChunk(position, row, List.of(), /* continued= */ false)),
        this::close);
  }

  /** A single row of request ids can exceed a frame, so rows are sent in fragments. */
  private void sendRows(ByteReader rows) {
    unsentRows = rows;
    byte[] fragment = rows.readRaw(Math.min(rows.getRemaining(), MAX_FRAGMENT_BYTES));
    sendChunk(new TransferChunk(position, fragment, List.of(), rows.getRemaining() > 0, size));
  }

  private void readHistory(Replica replica, TransferRequest request) {
    // A source that has not learned of the last promotion may hold records that it lost (R7).
    PartitionConfig config = map.findConfig(request.partition());
    long appliedIndex = replica.getLog().getAppliedIndex();
    if ((appliedIndex > 0 && request.toIndex() > appliedIndex)
        || config == null
        || config.primaryEpoch() < request.primaryEpoch()
        || replica.getTransfer().mayHaveLostRecord(request.toIndex())) {
      close();
      return;
    }
    store.readIntactBackward(
        request.partition(),
        Math.min(request.toIndex(), historyToIndex),
        CHUNK_BYTES,
        records -> {
          if (records.isEmpty()
              && map.getMode().site().isStandby()
              && replica.getPrimary() != null
              && replica.getTransfer().isRepairingHistory()) {
            // The records are on their way from the active site. After an empty chunk, the follower
            // would ask again only at growing intervals.
            close();
          } else {
            sendChunk(new TransferChunk(position, new byte[0], records, /* continued= */ false));
          }
        });
  }

  private void sendChunk(TransferChunk chunk) {
    disk.chargeBytes(chunk.getPayloadBytes(), loop.getNanos());
    connection.send(chunk);
    complete = chunk.isLast();
    if (!chunk.history().isEmpty()) {
      historyToIndex = chunk.history().getFirst().getPreviousIndex();
    }
    if (--unansweredCount > 0) {
      prepareNextChunk();
    }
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
