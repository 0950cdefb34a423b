package io.tenure.core.state;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.ReplicaSize;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.SiteHoldoff;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One replica's keys, leases, locks and request ids. */
public interface PartitionState {
  LogPosition getAppliedPosition();

  /** Returns the partition time of the last applied record. */
  long getAppliedTimeMicros();

  /** Returns the index of the applied record that started the ages (R11), or 0. */
  long getAgesIndex();

  /** Returns a time above the deadline of every lease and key. */
  long getDeadlineLimitMicros();

  /** Returns the highest history floor of the applied records, or 0 (R23). */
  long getHistoryFloor();

  /** Returns the id of the last applied record if that is a seal (S4), or 0. */
  long getSealId();

  SiteHoldoff getSiteHoldoff();

  /** Reads every lease, and returns the longest period, or 0. */
  long findMaxLeasePeriodMillis();

  /** Returns the last of the records without changes that follow {@code position}, if known. */
  @Nullable LogPosition findChangelessEnd(LogPosition position);

  /** Returns whether the record at {@code position} is known to be among the applied ones. */
  boolean includesPosition(LogPosition position);

  /**
   * Applies the next committed record, of any kind. On the primary it also answers the call that
   * produced the record.
   */
  void applyRecord(LogRecord record);

  /** Announces the next records to apply. It affects only the speed. */
  void prefetchRows(LogRecord[] records);

  /**
   * Starts to evaluate requests and to expire leases and keys. Every record of {@code log} has been
   * applied.
   */
  void startServing(PrimaryLog log);

  /** Evaluates a call that names this primary's epoch. Only called while serving. */
  void handleCall(ClientCall call);

  /**
   * Returns whether a check of {@code token} would succeed without waiting for any record, once the
   * primary's role is confirmed (R18). Only called while serving.
   */
  boolean hasCurrentGrant(byte[] lockName, long token);

  /**
   * Passes true once the present intents have committed resolutions (T6), possibly during this
   * call, and false if that takes too long or serving stops. Only called while serving.
   */
  void awaitIntents(Consumer<Boolean> callback);

  /**
   * Forgets uncommitted changes, cancels timers and returns the unanswered calls. The uncommitted
   * records may still be applied later.
   */
  List<ClientCall> stopServing();

  /** Sets what a snapshot read or a digest calls, instead of its callback, when it finds damage. */
  void setDamageListener(Consumer<DataDamagedException> listener);

  /** Estimates what a copy of the state would take. */
  ReplicaSize estimateSize();

  /** Estimates the disk space that the state and a staged snapshot take now. */
  long estimateStoredBytes();

  /** Captures the state at the applied position. */
  SnapshotSource openSnapshot();

  /**
   * Starts to stage a snapshot beside the current state, which stays in use. At most one is staged
   * at a time.
   */
  SnapshotSink beginInstall();

  /**
   * Computes a digest of the state at the applied position. Correct replicas get the same digest at
   * the same position.
   */
  void computeDigest(LongConsumer callback);

  /** Reads every stored row, and passes whether all are intact. It starts no repair. */
  void checkRows(Consumer<Boolean> callback);

  /**
   * Returns the node from whose snapshot this state descends. Returns {@code
   * PartitionConfig.NO_NODE} if there is none, or if a scrub has since found all replicas equal.
   */
  int getSourceNodeId();

  /** Replaces that node id. It becomes durable no later than any subsequent change. */
  void setSourceNodeId(int nodeId);

  /**
   * Moves the applied position to {@code position} after a forced recovery, ends all leases and
   * locks (R15), and deletes the rows that fail their checksum.
   *
   * @param lockHoldoffEndMicros the partition time before which no lock is granted
   */
  void rebase(LogPosition position, long timeMicros, long lockHoldoffEndMicros, Runnable onDurable);

  /**
   * Deletes everything atomically, leaving an empty state at the origin. Open snapshots stay
   * readable.
   */
  void clear(Runnable onDurable);

  /** Reads a captured state, one chunk at a time. */
  interface SnapshotSource {
    /**
     * Reads the next chunk, of about {@code maxBytes} at most unless one row is larger. An empty
     * chunk is the end.
     */
    void readChunk(int maxBytes, Consumer<byte[]> callback);

    /** Sets who supplies a row whose read fails. Without one, that failure ends the process. */
    void setRowSource(RowSource source);

    /**
     * Reads the stored row of {@code key}, which is empty if the key is absent. A failed read only
     * runs {@code onFailure}.
     */
    void readRow(byte[] key, Consumer<byte[]> callback, Runnable onFailure);

    /** Releases the capture. Allowed while a read is pending. */
    void close();
  }

  /** Gets the row that a key had at a snapshot's position from another replica. */
  interface RowSource {
    /** Later runs one of the callbacks, or closes the snapshot. */
    void fetchRow(byte[] key, Consumer<byte[]> callback, Runnable onFailure);
  }

  /** Receives the chunks of a {@link SnapshotSource}, in order and one at a time. */
  interface SnapshotSink {
    void writeChunk(byte[] chunk, Runnable onWritten);

    /** Replaces the state atomically. No record is applied until {@code onDurable} runs. */
    void commit(Runnable onDurable);

    /**
     * Discards the staged chunks. Allowed while a write is pending, but not after {@link #commit}.
     */
    void abort();
  }
}
