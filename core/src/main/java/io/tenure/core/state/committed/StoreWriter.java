package io.tenure.core.state.committed;

import io.tenure.core.NodeContext;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.core.state.rows.RowCache;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes applied changes to the store, in order, on one worker. Changes stay in memory as long as
 * the budget allows, so that repeated writes to a key and short lock holds coalesce.
 */
public final class StoreWriter {
  private static final int TARGET_BATCH_BYTES = 512 << 10;
  private static final int MAX_BACKGROUND_BATCHES = 2;

  /** A partition's changes form one batch, so this bounds the size of a batch. */
  private static final int MAX_PARTITION_DIRTY_BYTES = 8 << 20;

  /** Sessions are encoded on the event loop, which this bounds to a few ms. */
  private static final int MAX_PARTITION_DIRTY_SESSIONS = 8192;

  /** Leases and locks are only listed there. Below this, a checkpoint stores each lease once. */
  private static final int MAX_PARTITION_DIRTY_LEASE_ROWS = 32_768;

  /** A checkpoint advances in this many steps, so that small partitions share a batch. */
  private static final int CHECKPOINT_STEP_COUNT = 128;

  /** It covers the states whose dirty sequences are in this range. */
  private record Checkpoint(long firstDirtySequence, long lastDirtySequence, Runnable onDurable) {}

  private final StateStore store;
  private final RowCache cache;
  private final Worker writer;

  /** Runs on {@link #writer}. Its views must not include a later batch of their partitions. */
  private final CoalescingWorker viewOpener;

  /** Includes each partition for which {@link #viewOpener} has a task that is not submitted. */
  private final BitSet viewedPartitions = new BitSet();

  private final Worker flusher;
  private final long targetDirtyBytes;
  private final long backlogBytes;

  /**
   * The states with unwritten changes, oldest first, with the sequence at which each became dirty.
   */
  private final LinkedHashMap<CommittedState, Long> dirtyStates = new LinkedHashMap<>();

  private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
  private List<Runnable> flushCallbacks = new ArrayList<>();
  private long lastDirtySequence;
  private long dirtyBytes;
  private long submittedBytes;
  private int submittedBatchCount;
  private boolean flushing;
  private boolean flushUrgent;

  /** The states that became dirty up to this sequence are to be written now. */
  private long dueDirtySequence;

  StoreWriter(NodeContext context, Worker.Factory workers, StateStore store, RowCache cache) {

    this.store = store;
    this.cache = cache;
    this.writer = workers.createWorker("state-writer");
    this.viewOpener = new CoalescingWorker(context.loop(), writer);
    this.flusher = context.workers().createWorker("state-flusher");
    this.targetDirtyBytes = context.settings().rowCacheBytes / 2;
    this.backlogBytes = Math.max(context.settings().rowCacheBytes, 4L * TARGET_BATCH_BYTES);
    context.admission().commitWindow().addBacklogSource(this::computeBacklog);
  }

  /** Notes a change to {@code state} that added {@code addedBytes} to its dirty rows. */
  void markDirty(CommittedState state, long addedBytes) {
    if (!state.dirty) {
      state.dirty = true;
      dirtyStates.put(state, ++lastDirtySequence);
    }
    dirtyBytes += addedBytes;
    if (state.rows.getDirtyBytes() > MAX_PARTITION_DIRTY_BYTES
        || state.leases.getChangedBytes() > MAX_PARTITION_DIRTY_BYTES
        || state.leases.getChangedRowCount() > MAX_PARTITION_DIRTY_LEASE_ROWS
        || state.requests.getDirtySessionCount() > MAX_PARTITION_DIRTY_SESSIONS) {
      writeState(state);
    } else if (dirtyBytes > targetDirtyBytes) {
      writeOldestStates();
    }
    cache.evictRows();
  }

  public boolean isBacklogged() {
    return dirtyBytes + submittedBytes > backlogBytes;
  }

  /**
   * Rises from 0 to 1 over the last quarter before {@link #isBacklogged}, which slows the writers.
   */
  private double computeBacklog() {
    return Math.clamp(
        4.0 * (double) (dirtyBytes + submittedBytes) / (double) backlogBytes - 3, 0, 1);
  }

  /** Submits the unwritten changes of {@code state} now. */
  public void writeState(CommittedState state) {
    if (state.dirty) {
      StoreBatch batch = new StoreBatch();
      drainState(state, batch);
      // The views of other partitions open after this batch, together, and so share a snapshot.
      if (viewedPartitions.get(state.keyspace.partition())) {
        submitViews();
      }
      writeBatch(batch);
    }
  }

  /** Drops the unwritten changes of a state that is being replaced. */
  void discardState(CommittedState state) {
    if (state.dirty) {
      StoreBatch batch = new StoreBatch();
      drainState(state, batch);
      batch.runCallbacks();
    }
  }

  /** Opens a view in which {@code state} is exactly at its current applied position. */
  public void openView(CommittedState state, Consumer<StateStore.View> callback) {
    writeState(state);
    openWrittenView(state.keyspace, callback);
  }

  /** Opens a view of the batches submitted so far. */
  void openWrittenView(Keyspace keyspace, Consumer<StateStore.View> callback) {
    viewedPartitions.set(keyspace.partition());
    viewOpener.submit(
        () ->
            store.openView(
                keyspace.getSectionStart(0), keyspace.getSectionStart(Keyspace.SECTION_COUNT)),
        callback);
  }

  /** Submits {@code change} as a batch of its own. */
  public void submitChange(Consumer<StateStore.Batch> change, Runnable onWritten) {
    StoreBatch batch = new StoreBatch();
    batch.addChange(change);
    batch.addCallback(onWritten);
    submitBatch(batch);
  }

  /** See {@link io.tenure.core.state.StateService#startCheckpoint}. */
  public void startCheckpoint(Runnable onDurable) {
    long firstSequence =
        dirtyStates.isEmpty() ? lastDirtySequence : dirtyStates.firstEntry().getValue() - 1;
    checkpoints.add(new Checkpoint(firstSequence, lastDirtySequence, onDurable));
    writeOldestStates();
  }

  /** See {@link io.tenure.core.state.StateService#advanceCheckpoint}. */
  public void advanceCheckpoint(double fraction) {
    Checkpoint checkpoint = checkpoints.peekLast();
    if (checkpoint != null) {
      long stepCount = (long) (Math.min(fraction, 1) * CHECKPOINT_STEP_COUNT);
      long sequenceCount = checkpoint.lastDirtySequence() - checkpoint.firstDirtySequence();
      dueDirtySequence =
          Math.max(
              dueDirtySequence,
              checkpoint.firstDirtySequence() + sequenceCount * stepCount / CHECKPOINT_STEP_COUNT);
      writeOldestStates();
    }
  }

  /** Flushes the batches submitted so far. */
  public void flushStore(Runnable onDurable) {
    flushCallbacks.add(onDurable);
    flushUrgent = true;
    startFlush();
  }

  private void startFlush() {
    if (flushing || flushCallbacks.isEmpty()) {
      return;
    }
    flushing = true;
    boolean urgent = flushUrgent;
    flushUrgent = false;
    List<Runnable> callbacks = flushCallbacks;
    flushCallbacks = new ArrayList<>();
    Runnable onFlushed =
        () -> {
          callbacks.forEach(Runnable::run);
          flushing = false;
          startFlush();
        };
    // The empty task orders the flush after the submitted batches, without blocking later ones.
    writer.run(() -> {}, () -> flusher.run(urgent ? store::flush : store::flushPaced, onFlushed));
  }

  private void writeOldestStates() {
    while (submittedBatchCount < MAX_BACKGROUND_BATCHES
        && (dirtyBytes > targetDirtyBytes || hasDirtyStateUpTo(dueDirtySequence))) {
      long lastSequence = dirtyBytes > targetDirtyBytes ? lastDirtySequence : dueDirtySequence;
      StoreBatch batch = new StoreBatch();
      while (batch.getByteCount() < TARGET_BATCH_BYTES && hasDirtyStateUpTo(lastSequence)) {
        drainState(dirtyStates.firstEntry().getKey(), batch);
      }
      submitBatch(batch);
    }
    while (!checkpoints.isEmpty()
        && !hasDirtyStateUpTo(checkpoints.element().lastDirtySequence())) {
      flushCallbacks.add(checkpoints.remove().onDurable());
    }
    startFlush();
  }

  private boolean hasDirtyStateUpTo(long sequence) {
    return !dirtyStates.isEmpty() && dirtyStates.firstEntry().getValue() <= sequence;
  }

  private void drainState(CommittedState state, StoreBatch batch) {
    state.dirty = false;
    dirtyStates.remove(state);
    dirtyBytes -= state.rows.getDirtyBytes();
    state.drainChanges(batch);
  }

  private void submitViews() {
    viewOpener.flushTasks();
    viewedPartitions.clear();
  }

  private void submitBatch(StoreBatch batch) {
    submitViews();
    writeBatch(batch);
  }

  private void writeBatch(StoreBatch batch) {
    submittedBatchCount++;
    submittedBytes += batch.getByteCount();
    writer.run(
        () -> store.writeBatch(batch::applyChanges),
        () -> {
          submittedBatchCount--;
          submittedBytes -= batch.getByteCount();
          batch.runCallbacks();
          cache.evictRows();
          writeOldestStates();
        });
  }
}
