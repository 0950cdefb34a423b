package io.tenure.core.state;

import io.tenure.core.store.AgeSample;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What replication offers to the state of a serving primary. */
public interface PrimaryLog {
  /**
   * By how much the stored time of a member may be ahead of the clock (R11). It covers the drift
   * during a slow sync, which would otherwise prevent every join.
   */
  long MAX_STORED_LEAD_MICROS = 10_000;

  int getPartitionCount();

  /** Returns whether the formats of feature level 3 may be written. */
  boolean hasLevel3();

  /**
   * Returns the base index (R7). A record up to it may conflict with an acknowledged record of a
   * lost history, and every record of this primary is above it.
   */
  long getBaseIndex();

  /**
   * Reads the partition clock (R11). It advances with the event loop's clock, and jumps when a
   * member reports a later time. That happens before the member's acknowledgement commits anything.
   */
  long getTimeMicros();

  /**
   * Returns the index of the record from which deadlines are judged by ages, or 0 without one.
   * After it, the clock shows the time of the last record.
   */
  long getAgesIndex();

  /** Returns by how much earlier records are older than the clock shows. */
  List<AgeSample> listAgeSamples();

  /**
   * Runs {@code listener} after each change of those samples or notable jump of the clock, until
   * serving stops.
   */
  void addTimeJumpListener(Runnable listener);

  /** Sets the receiver of proofs that the clock has missed time, until serving stops. */
  void setMissedTimeListener(MissedTimeListener listener);

  /** Receives the time that a learner's node clock proves to have passed (R11). */
  interface MissedTimeListener {
    /**
     * Reports that the clock would show at least {@code provenMicros} now, had it kept running
     * since it showed {@code sampleMicros}. That says nothing about a deadline set since then. The
     * records up to {@code sampleIndex} had been appended by then.
     */
    void onTimeMissed(long sampleMicros, long sampleIndex, long provenMicros);

    /**
     * Reports the same for the TTLs of the records up to {@code lastIndex}, possibly many times.
     */
    void onTtlTimeProven(long lastIndex, long provenMicros);
  }

  /**
   * Returns the index of the last record, committed or not. The next record gets the following
   * index.
   */
  long getLastIndex();

  /**
   * Starts the next record and returns the writer for its cause. {@code timeMicros} is a reading of
   * the clock made since the previous record. {@code principal} is that of the call, or empty.
   */
  ByteWriter beginRecord(long timeMicros, String principal);

  /** Appends and replicates the record begun last. It is never applied during this call. */
  LogRecord appendRecord();

  /**
   * Returns {@code OVERLOADED} or {@code DISK_FULL} if bulk writes must be refused now. The first
   * refuses all but renewals and releases; the second only puts.
   */
  @Nullable ErrorCode checkAdmission();

  /** Returns the retained bytes above which a caller may add no more, for the followers' sake. */
  long getFollowerShareBytes(long otherCallersBytes);

  /**
   * Returns whether a reply that observed the log up to {@code observedIndex} may be sent now (R8,
   * R9), which takes read leases that cover the caller's {@code clockRange} (R21).
   */
  boolean canReply(long observedIndex, ClockRange clockRange);

  /**
   * Runs {@code reply} once what was observed until now may be revealed. It never runs if serving
   * stops first. With {@link ClockRange#NONE} no clock is trusted: every required member must
   * answer a message that is sent after this call.
   */
  void awaitReply(long observedIndex, ClockRange clockRange, Runnable reply);

  /** Returns whether a TTL may be counted from the current time, which takes read leases (R11). */
  boolean tryConfirmTime(ClockRange clockRange);

  /** Runs {@code action} once a TTL may be counted from the time, unless serving stops first. */
  void awaitConfirmedTime(ClockRange clockRange, Runnable action);
}
