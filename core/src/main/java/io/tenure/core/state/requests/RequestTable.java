package io.tenure.core.state.requests;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.PartitionHeader;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's committed request ids (R10). The sessions that changed between two store batches
 * are stored together as one row, a segment, in which they override earlier segments.
 */
public final class RequestTable {
  /** Exceeds the longest time for which an attempt can be accepted after its call began. */
  static final long RETENTION_MICROS = 3 * Limits.MAX_CALL_TIMEOUT_MILLIS * 1000;

  /** Sessions expire at multiples of this in partition time, so they need no order by age. */
  private static final long EXPIRY_INTERVAL_MICROS = 10_000_000;

  /** Follows the index in a segment's key. Format version 1 has nothing there. */
  private static final byte SEGMENT_VERSION = 2;

  @SuppressWarnings("ArrayRecordComponent")
  private record StoredSegment(byte[] storeKey, long lastTimeMicros) {}

  private final PartitionHeader header;

  private final Long2ObjectHashMap<DeduplicationSession> sessions = new Long2ObjectHashMap<>();
  private final ArrayDeque<StoredSegment> segments = new ArrayDeque<>(0);
  private List<DeduplicationSession> dirtySessions = new ArrayList<>();
  private long estimatedBytes;

  /** No session has its last write before this time. */
  private long cutoffMicros;

  public RequestTable(PartitionHeader header) {
    this.header = header;
  }

  /** Returns whether a call with {@code origin} may have had a record whose id is discarded. */
  public boolean mayHaveDiscarded(CallOrigin origin) {
    return header.discardFloor.primaryEpoch() != 0 && origin.compareTo(header.discardFloor) <= 0;
  }

  public @Nullable DeduplicationSession findSession(long clientId) {
    return sessions.get(clientId);
  }

  public long getEstimatedBytes() {
    return estimatedBytes;
  }

  /** Returns whether a record at {@code timeMicros} may expire a session. */
  public boolean isExpiryDue(long timeMicros) {
    return timeMicros >= cutoffMicros + EXPIRY_INTERVAL_MICROS + RETENTION_MICROS;
  }

  /** Adds the cause of the record at the applied position. */
  public void addCall(RecordBody.Call call) {
    DeduplicationSession session = sessions.get(call.clientId());
    if (session == null) {
      session = new DeduplicationSession(call.clientId());
      sessions.put(call.clientId(), session);
    } else {
      estimatedBytes -= session.estimateBytes();
    }
    session.trimResults(call.firstIncompleteSequence());
    session.addResult(call.sequence(), header.appliedIndex, call.result());
    session.lastTimeMicros = header.appliedTimeMicros;
    if (call.ordered()) {
      session.lastOrderedSequence = call.sequence();
    }
    if (call.clockMillis() != RecordBody.Call.NO_CLOCK) {
      session.lastPrimaryEpoch = header.appliedPrimaryEpoch;
      session.lastClockMillis = call.clockMillis();
    }
    estimatedBytes += session.estimateBytes();
    if (!session.dirty) {
      session.dirty = true;
      dirtySessions.add(session);
    }
  }

  public void expireSessions(long timeMicros) {
    if (!isExpiryDue(timeMicros)) {
      return;
    }
    cutoffMicros =
        (timeMicros - RETENTION_MICROS) / EXPIRY_INTERVAL_MICROS * EXPIRY_INTERVAL_MICROS;
    Predicate<DeduplicationSession> isExpired = session -> session.lastTimeMicros < cutoffMicros;
    List<DeduplicationSession> expiredSessions =
        sessions.values().stream().filter(isExpired).toList();
    for (DeduplicationSession session : expiredSessions) {
      CallOrigin lastRecord = new CallOrigin(session.lastPrimaryEpoch, session.lastClockMillis);
      if (lastRecord.compareTo(header.discardFloor) > 0) {
        header.discardFloor = lastRecord;
      }
      sessions.remove(session.clientId);
      estimatedBytes -= session.estimateBytes();
    }
    if (!expiredSessions.isEmpty()) {
      dirtySessions.removeIf(isExpired);
      sessions.compact();
    }
  }

  public void drainChanges(Keyspace keyspace, StoreBatch batch) {
    boolean replacesAllSegments = dirtySessions.size() == sessions.size();
    while (!segments.isEmpty()
        && (replacesAllSegments || segments.element().lastTimeMicros() < cutoffMicros)) {
      batch.deleteRow(segments.remove().storeKey());
    }
    if (!dirtySessions.isEmpty()) {
      ByteWriter segment = new ByteWriter();
      long lastTimeMicros = 0;
      for (DeduplicationSession session : dirtySessions) {
        session.dirty = false;
        session.encode(segment);
        lastTimeMicros = Math.max(lastTimeMicros, session.lastTimeMicros);
      }
      byte[] storeKey =
          keyspace.createOrderedKey(Keyspace.REQUESTS, header.appliedIndex, SEGMENT_VERSION);
      segments.add(new StoredSegment(storeKey, lastTimeMicros));
      batch.putRow(storeKey, segment.toByteArray());
      dirtySessions = new ArrayList<>();
    }
  }

  /** Adds the next stored segment, whose sessions may have expired. */
  public void restoreSegment(byte[] storeKey, ByteReader reader) {
    boolean isVersion1 = storeKey.length == Keyspace.SUFFIX_OFFSET + Long.BYTES;
    long lastTimeMicros = 0;
    while (reader.getRemaining() > 0) {
      DeduplicationSession session = DeduplicationSession.decode(reader, isVersion1);
      DeduplicationSession previous = sessions.put(session.clientId, session);
      estimatedBytes += session.estimateBytes() - (previous == null ? 0 : previous.estimateBytes());
      lastTimeMicros = Math.max(lastTimeMicros, session.lastTimeMicros);
    }
    segments.add(new StoredSegment(storeKey, lastTimeMicros));
  }

  /** Encodes all sessions, in a form that does not depend on when segments were stored. */
  public byte[] toByteArray() {
    ByteWriter writer = new ByteWriter();
    sessions.values().stream()
        .sorted(Comparator.comparingLong(session -> session.clientId))
        .forEach(session -> session.encode(writer));
    return writer.toByteArray();
  }
}
