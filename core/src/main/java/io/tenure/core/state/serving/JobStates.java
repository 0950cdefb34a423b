package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.JobRow;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Reads and changes the attempt counts and delays of jobs, whose rows must be loaded. Each {@link
 * JobRow} names the write of the job that it belongs to, so any other write voids it without
 * reading it.
 */
final class JobStates {
  private static final int VALUE_BYTES = 2 * Long.BYTES;

  private final SpeculativeState state;
  private final PrimaryLog log;
  private final int partition;

  JobStates(SpeculativeState state, PrimaryLog log) {
    this.state = state;
    this.log = log;
    this.partition = state.committed.keyspace.partition();
  }

  /** Returns the keys of {@code job} and of its state. */
  static List<Key> listKeys(Key job) {
    return List.of(job, createKey(JobRow.ATTEMPTS, job), createKey(JobRow.DELAY, job));
  }

  /** Returns the access of a claim of {@code job}. */
  static KeyAccess createAccess(Key job) {
    return new KeyAccess(listKeys(job), List.of(), /* valueCount= */ 1);
  }

  /** Identifies the write of {@code row} by its change id, which a restore keeps. */
  static long getWriteId(int partition, Row row) {
    return Origins.isOrigin(row.leaseId())
        ? row.leaseId()
        : createWriteId(partition, row.getVersion());
  }

  private static long createWriteId(int partition, long index) {
    long origin = Origins.createOrigin(partition, index);
    return Origins.isOrigin(origin) ? origin : index;
  }

  /** Returns the number in {@code jobRow}, or 0 unless it belongs to the write {@code writeId}. */
  static long decodeNumber(Row jobRow, long writeId) {
    if (jobRow.valueLength() != VALUE_BYTES) {
      return 0;
    }
    ByteBuffer value = ByteBuffer.wrap(jobRow.array(), jobRow.valueOffset(), VALUE_BYTES);
    return value.getLong() == writeId ? value.getLong() : 0;
  }

  boolean isDelayed(Key job) {
    return readNumber(JobRow.DELAY, job) != 0;
  }

  long getAttemptCount(Key job) {
    return readNumber(JobRow.ATTEMPTS, job);
  }

  /** Returns the attempt of a repeated claim. A write during the claim has reset the count. */
  long getCurrentAttempt(Key job) {
    return Math.max(getAttemptCount(job), log.hasLevel3() ? 1 : 0);
  }

  /** Adds an attempt to the record of a claim, and returns its number, or 0 below level 3. */
  long countAttempt(Key job) {
    if (!log.hasLevel3()) {
      return 0;
    }
    Row row = state.getLatestRow(job);
    long attempt = getAttemptCount(job) + 1;
    byte[] value = encodeValue(getWriteId(partition, row), attempt);
    state.addEffect(
        new Effect.Put(
            JobRow.ATTEMPTS.createKey(job.bytes),
            value,
            LeaseIds.NONE,
            row.deadlineMicros(),
            state.getKeptDeadlineIndex(row)));
    return attempt;
  }

  /** Adds the delay to a record, after that record's write of {@code job}, if any. */
  void delayJob(Key job, long delayMillis, long deadlineMicros) {
    Effect write = state.findKeyEffect(job);
    Row row = state.getLatestRow(job);
    if (write == null ? !row.isPresent() : write.kind() != EffectKind.PUT) {
      return;
    }
    if (delayMillis == 0) {
      deleteKey(createKey(JobRow.DELAY, job));
      return;
    }
    long writeId =
        write == null ? getWriteId(partition, row) : createWriteId(partition, state.getNextIndex());
    state.addEffect(
        new Effect.Put(
            JobRow.DELAY.createKey(job.bytes),
            encodeValue(writeId, delayMillis),
            LeaseIds.NONE,
            deadlineMicros));
  }

  /** Adds the deletion of the attempt count, which need not be loaded or exist, to a record. */
  void deleteAttempts(Key job) {
    if (log.hasLevel3()) {
      deleteKey(createKey(JobRow.ATTEMPTS, job));
    }
  }

  /** Appends the record that moves {@code job} to {@code target}, without its TTL or lease. */
  void moveJob(Key job, byte[] target, String principal) {
    state.addEffect(new Effect.Put(target, state.getLatestRow(job).copyValue(), LeaseIds.NONE, 0));
    deleteKey(job);
    deleteAttempts(job);
    state.appendPrimaryRecord(principal);
  }

  /** Loads {@code jobRowKeys}, and deletes those whose job is absent in one record. */
  void deleteOrphans(List<Key> jobRowKeys) {
    List<Key> keys =
        jobRowKeys.stream().flatMap(key -> List.of(key, toJobKey(key)).stream()).toList();
    state.committed.loads.addTask(
        new KeyAccess(keys, List.of(), /* valueCount= */ 0),
        () -> {
          state.readClock();
          jobRowKeys.stream()
              .filter(
                  key ->
                      state.getLatestRow(key).isPresent()
                          && !state.getLatestRow(toJobKey(key)).isPresent())
              .forEach(this::deleteKey);
          if (state.hasEffects()) {
            state.appendExpiryRecord(0);
          }
        });
  }

  private long readNumber(JobRow kind, Key job) {
    return decodeNumber(
        state.getLatestRow(createKey(kind, job)), getWriteId(partition, state.getLatestRow(job)));
  }

  private static byte[] encodeValue(long writeId, long number) {
    return ByteBuffer.allocate(VALUE_BYTES).putLong(writeId).putLong(number).array();
  }

  private void deleteKey(Key key) {
    state.addEffect(new Effect.KeyRemoval(EffectKind.DELETE, key.bytes, LeaseIds.NONE));
  }

  private static Key createKey(JobRow kind, Key job) {
    return new Key(kind.createKey(job.bytes));
  }

  private static Key toJobKey(Key jobRowKey) {
    return new Key(JobRow.toJobKey(jobRowKey.bytes));
  }
}
