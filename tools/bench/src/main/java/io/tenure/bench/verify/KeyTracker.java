package io.tenure.bench.verify;

import io.tenure.bench.driver.Reply;
import io.tenure.bench.verify.Findings.Check;
import io.tenure.bench.workload.ValueFormat;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Checks that no call observes a state older than one observed before the call was sent. Memory is
 * bounded: it tracks the hottest ranks and an evenly spaced sample of the rest. Thread-safe.
 */
public final class KeyTracker {
  private static final int HOT_RANK_COUNT = 1 << 19;
  private static final int MUTEX_COUNT = 1024;

  /** The write id of a deleted key. */
  private static final long DELETED = 0;

  private static final int VERSION = 0;
  private static final int WRITE_ID = 1;
  private static final int DELETES_STARTED = 2;
  private static final int DELETES_ENDED = 3;
  private static final int FIELD_COUNT = 4;

  private final Findings findings;
  private final boolean seesAllDeletes;
  private final int coldRankStride;
  private final long[] fields;
  private final boolean[] written;
  private final Object[] mutexes = new Object[MUTEX_COUNT];

  /** The newest state of a key that was observed before a call was sent. */
  public record Observation(long version, long writeId, long deletesEnded) {
    private static final Observation NONE = new Observation(0, DELETED, 0);
  }

  /**
   * {@code seesAllDeletes} is false if another process may delete the keys, which makes absence
   * always plausible.
   */
  public KeyTracker(int keyCount, boolean seesAllDeletes, Findings findings) {
    this.findings = findings;
    this.seesAllDeletes = seesAllDeletes;
    this.coldRankStride = Math.max(1, Math.ceilDiv(keyCount - HOT_RANK_COUNT, HOT_RANK_COUNT));
    this.written = new boolean[Math.min(keyCount, 2 * HOT_RANK_COUNT)];
    this.fields = new long[written.length * FIELD_COUNT];
    Arrays.setAll(mutexes, _ -> new Object());
  }

  /** Call this before sending a get or a put. */
  public Observation getObservation(int rank) {
    int slot = findSlot(rank);
    if (slot < 0) {
      return Observation.NONE;
    }
    int offset = slot * FIELD_COUNT;
    synchronized (getMutex(slot)) {
      return new Observation(
          fields[offset + VERSION], fields[offset + WRITE_ID], fields[offset + DELETES_ENDED]);
    }
  }

  /** Checks a successful get, and reports an outdated answer as {@code check}. */
  public void checkRead(int rank, String key, Observation before, Reply reply, Check check) {
    byte[] value = reply.value();
    if (value == null) {
      if (before.writeId() != DELETED
          && seesAllDeletes
          && addToField(rank, DELETES_STARTED, 0) == before.deletesEnded()) {
        findings.addViolation(
            check,
            "key %s is absent, but version %d was acknowledged and never deleted"
                .formatted(key, before.version()));
      }
    } else if (!ValueFormat.isIntact(key, value)) {
      findings.addViolation(
          Check.CORRUPT_VALUE,
          "key %s at version %d has a wrong checksum".formatted(key, reply.version()));
    } else if (reply.version() < before.version()) {
      findings.addViolation(
          check,
          "key %s returned version %d after version %d was acknowledged"
              .formatted(key, reply.version(), before.version()));
    } else if (before.version() > 0
        && reply.version() == before.version()
        && ValueFormat.getWriteId(value) != before.writeId()) {
      findings.addViolation(
          check, "key %s has two different values at version %d".formatted(key, reply.version()));
    } else if (reply.version() > before.version()) {
      recordVersion(rank, reply.version(), ValueFormat.getWriteId(value), false);
    }
  }

  /**
   * Checks an acknowledged put. {@code expectedVersion} is positive if the put required that
   * version.
   */
  public void checkPut(
      int rank, String key, Observation before, long expectedVersion, long version, long writeId) {
    if (version > 0 && version <= before.version()) {
      findings.addViolation(
          Check.LOST_WRITE,
          "a put of key %s got version %d after version %d was acknowledged"
              .formatted(key, version, before.version()));
    } else if (expectedVersion > 0 && expectedVersion < before.version()) {
      findings.addViolation(
          Check.STALE_READ,
          "a compare-and-set of key %s matched version %d after version %d was acknowledged"
              .formatted(key, expectedVersion, before.version()));
    }
    recordVersion(rank, version, writeId, true);
  }

  public void recordDeleteStart(int rank) {
    addToField(rank, DELETES_STARTED, 1);
  }

  /** A delete with an unknown outcome never ends, because it may take effect at any later time. */
  public void recordDeleteEnd(int rank, Reply reply) {
    if (reply.status() != Reply.Status.UNKNOWN) {
      recordVersion(rank, reply.version(), DELETED, reply.isOk());
      addToField(rank, DELETES_ENDED, 1);
    }
  }

  /**
   * Returns the tracked ranks that have an acknowledged write. Call this after all writes have
   * ended.
   */
  public int[] listWrittenRanks() {
    return IntStream.range(0, written.length)
        .filter(slot -> written[slot])
        .map(
            slot ->
                slot < HOT_RANK_COUNT
                    ? slot
                    : HOT_RANK_COUNT + (slot - HOT_RANK_COUNT) * coldRankStride)
        .toArray();
  }

  private void recordVersion(int rank, long version, long writeId, boolean isWrite) {
    int slot = findSlot(rank);
    if (slot < 0) {
      return;
    }
    int offset = slot * FIELD_COUNT;
    synchronized (getMutex(slot)) {
      written[slot] |= isWrite;
      if (version > fields[offset + VERSION]) {
        fields[offset + VERSION] = version;
        fields[offset + WRITE_ID] = writeId;
      }
    }
  }

  private long addToField(int rank, int field, int increment) {
    int slot = findSlot(rank);
    if (slot < 0) {
      return 0;
    }
    synchronized (getMutex(slot)) {
      fields[slot * FIELD_COUNT + field] += increment;
      return fields[slot * FIELD_COUNT + field];
    }
  }

  /** Returns -1 for a rank that is not tracked. */
  private int findSlot(int rank) {
    if (rank < HOT_RANK_COUNT) {
      return rank;
    }
    int coldIndex = rank - HOT_RANK_COUNT;
    return coldIndex % coldRankStride == 0 ? HOT_RANK_COUNT + coldIndex / coldRankStride : -1;
  }

  private Object getMutex(int slot) {
    return mutexes[slot % MUTEX_COUNT];
  }
}
