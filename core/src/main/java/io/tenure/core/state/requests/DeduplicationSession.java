package io.tenure.core.state.requests;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.StoredResult;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The results of one client's committed writes to one partition, from its first incomplete
 * sequence.
 */
public final class DeduplicationSession {
  /** The heap size of a session, its map slot and its array header. */
  private static final int OVERHEAD_BYTES = 144;

  // The two most common results beside the default one are flags of their log index.
  static final int DELETED_KEY = 1;
  static final int GRANTED_LOCK = 2;
  static final int EXPLICIT_RESULT = 3;
  private static final int FORM_SHIFT = Long.SIZE - 2;

  private final int partition;
  long clientId;

  /** Charged while the session is in its table. */
  MemoryAccount account;

  public long firstIncompleteSequence;

  /** The start of the expiry interval of the last record. */
  long lastTimeMicros;

  /** The highest sequence of an ordered write with a record, or 0 (R22). */
  public long lastOrderedSequence;

  /** With {@link #lastClockMillis}, the primary and its clock at the last record (R10). */
  long lastPrimaryEpoch;

  long lastClockMillis;

  /** Whether this session changed since it was last added to a store batch. */
  boolean dirty;

  /**
   * Pairs of sequence and log index, with the form of the result in its highest bits. Those from
   * {@code start} to {@code end} are in use, in order of sequence.
   */
  private long[] pairs = new long[2];

  /** The result of each pair whose form is explicit. Allocated on first use. */
  private @Nullable Result @Nullable [] results;

  private int start;
  private int end;

  /** The sequence of the last pair. It spares a new request a read of {@link #pairs}. */
  private long lastSequence;

  /** The heap size of the refusals, counters and rows among the results in use. */
  private long detailBytes;

  DeduplicationSession(int partition, long clientId, MemoryAccount account) {
    this.partition = partition;
    this.clientId = clientId;
    this.account = account;
  }

  /** Makes this a new session of another client, and keeps its array. */
  void resetSession(long newClientId, MemoryAccount newAccount) {
    clientId = newClientId;
    account = newAccount;
    firstIncompleteSequence = 0;
    lastTimeMicros = 0;
    lastOrderedSequence = 0;
    lastPrimaryEpoch = 0;
    lastClockMillis = 0;
    dirty = false;
    results = null;
    start = 0;
    end = 0;
    detailBytes = 0;
  }

  int getResultCount() {
    return end - start;
  }

  long getFirstSequence() {
    return pairs[2 * start];
  }

  long getFirstIndex() {
    return getIndex(start);
  }

  /** Returns 0 for the default result. */
  int getFirstForm() {
    return getForm(start);
  }

  /**
   * Returns whether a record that completes the sequences below {@code firstIncomplete} takes more
   * memory.
   */
  public boolean growsWithResult(long firstIncomplete) {
    return 2 * (end - findSlot(firstIncomplete)) > pairs.length / 2;
  }

  /** Returns {@code result}, or for null the default result of the record at {@code index}. */
  static Result resolveResult(@Nullable Result result, long index) {
    return result != null ? result : new Result.Written(index, 0);
  }

  public @Nullable Result findResult(long sequence) {
    int slot = findSlot(sequence);
    return slot < end && pairs[2 * slot] == sequence
        ? resolveResult(getStoredResult(slot), getIndex(slot))
        : null;
  }

  void trimResults(long newFirstIncompleteSequence) {
    firstIncompleteSequence = Math.max(firstIncompleteSequence, newFirstIncompleteSequence);
    for (; start < end && pairs[2 * start] < firstIncompleteSequence; start++) {
      if (results != null && getForm(start) == EXPLICIT_RESULT) {
        // Without refusals, no old result needs to be read from memory.
        detailBytes -= detailBytes == 0 ? 0 : estimateDetailBytes(results[start]);
        results[start] = null;
      }
    }
  }

  void addResult(long sequence, long index, @Nullable Result result) {
    int form = selectForm(result, index);
    int slot = addPair(sequence, index, form);
    if (form == EXPLICIT_RESULT) {
      results = results == null ? new Result[pairs.length / 2] : results;
      results[slot] = result;
      detailBytes += estimateDetailBytes(result);
    }
  }

  /** Returns the slot of the new pair. */
  int addPair(long sequence, long index, int form) {
    reserveSlot();
    int slot = findSlot(sequence);
    if (slot == end) {
      lastSequence = sequence;
    } else {
      System.arraycopy(pairs, 2 * slot, pairs, 2 * slot + 2, 2 * (end - slot));
      if (results != null) {
        System.arraycopy(results, slot, results, slot + 1, end - slot);
        results[slot] = null;
      }
    }
    pairs[2 * slot] = sequence;
    pairs[2 * slot + 1] = (long) form << FORM_SHIFT | index;
    end++;
    return slot;
  }

  private int selectForm(@Nullable Result result, long index) {
    if (result == null) {
      return 0;
    }
    if (result instanceof Result.LockGranted grant) {
      return grant.token() == index
              && grant.leaseId() == LeaseIds.createLeaseId(partition, index)
              && grant.remainingMillis() == 0
          ? GRANTED_LOCK
          : EXPLICIT_RESULT;
    }
    return result.equals(new Result.Written(index, 1)) ? DELETED_KEY : EXPLICIT_RESULT;
  }

  long estimateBytes() {
    return OVERHEAD_BYTES
        + 8L * pairs.length
        + (results == null ? 0 : 18L * pairs.length)
        + detailBytes;
  }

  /**
   * Returns the size of the details that remain once the results below {@code sequence} are gone.
   */
  public long countDetailBytes(long sequence) {
    long byteCount = detailBytes;
    for (int slot = start; byteCount > 0 && slot < end && pairs[2 * slot] < sequence; slot++) {
      byteCount -= estimateDetailBytes(getStoredResult(slot));
    }
    return byteCount;
  }

  private static long estimateDetailBytes(@Nullable Result result) {
    if (result instanceof Result.Conflict conflict) {
      LockStatus lock = conflict.lock();
      return 128
          + 2L * conflict.message().length()
          + (lock == null ? 0 : 128 + lock.name().length + 2L * lock.holder().length());
    }
    if (result instanceof Result.Written written
        && !(written.counters().isEmpty() && written.readRows().isEmpty())) {
      return 64 + 32L * written.counters().size() + written.estimateReadBytes();
    }
    return result instanceof Result.Failure failure ? 128 + 2L * failure.message().length() : 0;
  }

  void encode(ByteWriter writer) {
    writer.writeLong(clientId);
    writer.writeVarLong(firstIncompleteSequence);
    writer.writeVarLong(lastTimeMicros);
    writer.writeVarLong(lastOrderedSequence);
    writer.writeVarLong(lastPrimaryEpoch);
    writer.writeVarLong(lastClockMillis);
    writer.writeVarInt(end - start);
    for (int slot = start; slot < end; slot++) {
      writer.writeVarLong(pairs[2 * slot]);
      writer.writeVarLong(getIndex(slot));
      StoredResult.encodeOptional(getStoredResult(slot), writer);
    }
  }

  static DeduplicationSession decode(
      ByteReader reader, boolean isVersion1, int partition, MemoryAccount account) {
    DeduplicationSession session = new DeduplicationSession(partition, reader.readLong(), account);
    session.firstIncompleteSequence = reader.readVarLong();
    session.lastTimeMicros = RequestTable.getIntervalStartMicros(reader.readVarLong());
    if (!isVersion1) {
      session.lastOrderedSequence = reader.readVarLong();
      session.lastPrimaryEpoch = reader.readVarLong();
      session.lastClockMillis = reader.readVarLong();
    }
    for (int count = reader.readVarInt(); count > 0; count--) {
      session.addResult(
          reader.readVarLong(), reader.readVarLong(), StoredResult.decodeOptional(reader));
    }
    return session;
  }

  private long getIndex(int slot) {
    return pairs[2 * slot + 1] & ((1L << FORM_SHIFT) - 1);
  }

  private int getForm(int slot) {
    return (int) (pairs[2 * slot + 1] >>> FORM_SHIFT);
  }

  /** Returns null for the default result. */
  private @Nullable Result getStoredResult(int slot) {
    long index = getIndex(slot);
    return switch (getForm(slot)) {
      case DELETED_KEY -> new Result.Written(index, 1);
      case GRANTED_LOCK ->
          new Result.LockGranted(index, LeaseIds.createLeaseId(partition, index), 0);
      case EXPLICIT_RESULT -> Objects.requireNonNull(results)[slot];
      default -> null;
    };
  }

  /** Returns the first slot whose sequence is at least {@code sequence}, or {@code end}. */
  private int findSlot(long sequence) {
    // Most lookups are for a new request, or for a first incomplete sequence that has not moved.
    if (start == end || lastSequence < sequence) {
      return end;
    }
    if (pairs[2 * start] >= sequence) {
      return start;
    }
    int low = start;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (pairs[2 * middle] < sequence) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Frees the slot at {@code end}, and shrinks arrays that are mostly unused. */
  private void reserveSlot() {
    int count = end - start;
    int capacity = pairs.length / 2;
    boolean oversized = capacity > 16 * (count + 4);
    if (end < capacity && !oversized) {
      return;
    }
    if (oversized || 2 * count > capacity) {
      int newEnd = start + Math.max(1, 2 * count);
      pairs = Arrays.copyOfRange(pairs, 2 * start, 2 * newEnd);
      results = results == null ? null : Arrays.copyOfRange(results, start, newEnd);
    } else {
      System.arraycopy(pairs, 2 * start, pairs, 0, 2 * count);
      if (results != null) {
        System.arraycopy(results, start, results, 0, count);
        Arrays.fill(results, count, end, null);
      }
    }
    start = 0;
    end = count;
  }
}
