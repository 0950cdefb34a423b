package io.tenure.core.state.requests;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.RecordBody;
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

  private record StoredSegment(long index, long lastTimeMicros) {}

  private final Long2ObjectHashMap<DeduplicationSession> sessions = new Long2ObjectHashMap<>();
  private final ArrayDeque<StoredSegment> segments = new ArrayDeque<>(0);
  private List<DeduplicationSession> dirtySessions = new ArrayList<>();
  private long estimatedBytes;

  /** No session has its last write before this time. */
  private long cutoffMicros;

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

  public void addCall(RecordBody.Call call, long index, long timeMicros) {
    DeduplicationSession session = sessions.get(call.clientId());
    if (session == null) {
      session = new DeduplicationSession(call.clientId());
      sessions.put(call.clientId(), session);
    } else {
      estimatedBytes -= session.estimateBytes();
    }
    session.trimResults(call.firstIncompleteSequence());
    session.addResult(call.sequence(), index, call.result());
    session.lastTimeMicros = timeMicros;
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
      sessions.remove(session.clientId);
      estimatedBytes -= session.estimateBytes();
    }
    if (!expiredSessions.isEmpty()) {
      dirtySessions.removeIf(isExpired);
      sessions.compact();
    }
  }

  public void drainChanges(Keyspace keyspace, long appliedIndex, StoreBatch batch) {
    boolean replacesAllSegments = dirtySessions.size() == sessions.size();
    while (!segments.isEmpty()
        && (replacesAllSegments || segments.element().lastTimeMicros() < cutoffMicros)) {
      batch.deleteRow(keyspace.createOrderedKey(Keyspace.REQUESTS, segments.remove().index()));
    }
    if (!dirtySessions.isEmpty()) {
      ByteWriter segment = new ByteWriter();
      long lastTimeMicros = 0;
      for (DeduplicationSession session : dirtySessions) {
        session.dirty = false;
        session.encode(segment);
        lastTimeMicros = Math.max(lastTimeMicros, session.lastTimeMicros);
      }
      segments.add(new StoredSegment(appliedIndex, lastTimeMicros));
      batch.putRow(
          keyspace.createOrderedKey(Keyspace.REQUESTS, appliedIndex), segment.toByteArray());
      dirtySessions = new ArrayList<>();
    }
  }

  /** Adds the next stored segment, whose sessions may have expired. */
  public void restoreSegment(long index, ByteReader reader) {
    long lastTimeMicros = 0;
    while (reader.getRemaining() > 0) {
      DeduplicationSession session = DeduplicationSession.decode(reader);
      DeduplicationSession previous = sessions.put(session.clientId, session);
      estimatedBytes += session.estimateBytes() - (previous == null ? 0 : previous.estimateBytes());
      lastTimeMicros = Math.max(lastTimeMicros, session.lastTimeMicros);
    }
    segments.add(new StoredSegment(index, lastTimeMicros));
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
