package io.tenure.core.state.requests;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.PartitionHeader;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A partition's committed request ids (R10). The sessions that changed between two store batches
 * are stored together as one row, a segment, in which they override earlier segments.
 *
 * <p>Records expire sessions, alike on every replica. An expired session is no part of the
 * replicated state, but it stays for retries with an idempotency key while {@link LocalRetention}
 * requires it.
 */
public final class RequestTable {
  /** Exceeds the longest time for which an attempt can be accepted after its call began. */
  static final long RETENTION_MICROS = 3 * Limits.MAX_CALL_TIMEOUT_MILLIS * 1000;

  /** Sessions expire at multiples of this in partition time, so they need no order by age. */
  static final long EXPIRY_INTERVAL_MICROS = 10_000_000;

  /** Follows the index in a segment's key. Format version 1 has nothing there. */
  private static final byte SEGMENT_VERSION = 2;

  /** A segment ends at the first session beyond this, because a snapshot never divides a row. */
  private static final int MAX_SEGMENT_BYTES = 1 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record StoredSegment(byte[] storeKey, long lastTimeMicros) {}

  private final PartitionHeader header;
  private final int partition;

  private final MemoryAccount defaultAccount;
  private final LocalRetention localRetention;

  // A session is in one of these two.
  private final PackedSessions packedSessions;
  private final Long2ObjectHashMap<DeduplicationSession> sessions = new Long2ObjectHashMap<>();

  /** The last packed session that was read. */
  private DeduplicationSession unpackedSession;

  private final ArrayDeque<StoredSegment> segments = new ArrayDeque<>(0);
  private LongArrayList dirtyClientIds = new LongArrayList();
  private long estimatedBytes;

  /** A session whose last write is before this time has expired. */
  private long cutoffMicros;

  /** No session has its last write before this time. It is at most {@link #cutoffMicros}. */
  private long retainedMicros;

  /** {@code defaultAccount} is charged for the sessions whose caller is unknown. */
  public RequestTable(
      PartitionHeader header,
      int partition,
      long hashSeed,
      MemoryAccount defaultAccount,
      EventLoop loop) {
    this.localRetention = new LocalRetention(loop);
    this.header = header;
    this.partition = partition;
    this.defaultAccount = defaultAccount;
    this.packedSessions = new PackedSessions(hashSeed, defaultAccount);
    this.unpackedSession = new DeduplicationSession(partition, 0, defaultAccount);
  }

  static long getIntervalStartMicros(long timeMicros) {
    return timeMicros / EXPIRY_INTERVAL_MICROS * EXPIRY_INTERVAL_MICROS;
  }

  /** Returns whether a call with {@code origin} may have had a record whose id is discarded. */
  public boolean mayHaveDiscarded(CallOrigin origin) {
    return header.discardFloor.primaryEpoch() != 0 && origin.compareTo(header.discardFloor) <= 0;
  }

  /** Returns an object that is valid until this table's next lookup or change. */
  public @Nullable DeduplicationSession findSession(long clientId) {
    DeduplicationSession session = findRetainedSession(clientId);
    return session == null || isExpired(session) ? null : session;
  }

  private boolean isExpired(DeduplicationSession session) {
    return session.lastTimeMicros < cutoffMicros;
  }

  /** Like {@link #findSession}, but also returns an expired session that this replica retains. */
  public @Nullable DeduplicationSession findRetainedSession(long clientId) {
    DeduplicationSession session = sessions.isEmpty() ? null : sessions.get(clientId);
    return session != null || !packedSessions.readSession(clientId, unpackedSession)
        ? session
        : unpackedSession;
  }

  public int getDirtySessionCount() {
    return dirtyClientIds.size();
  }

  /** Returns the time from which a record expires all of the present sessions. */
  public long getLastExpiryMicros() {
    return getIntervalStartMicros(header.appliedTimeMicros)
        + EXPIRY_INTERVAL_MICROS
        + RETENTION_MICROS;
  }

  public long getEstimatedBytes() {
    return estimatedBytes;
  }

  /** Returns whether a record at {@code timeMicros} may expire a session. */
  public boolean isExpiryDue(long timeMicros) {
    return timeMicros >= cutoffMicros + EXPIRY_INTERVAL_MICROS + RETENTION_MICROS;
  }

  /**
   * Adds the cause of the record at the applied position, and charges its session to {@code
   * account}.
   */
  public void addCall(RecordBody.Call call, MemoryAccount account) {
    DeduplicationSession session = findRetainedSession(call.clientId());
    MemoryAccount previousAccount = session == null ? account : session.account;
    long previousBytes = session == null ? 0 : estimateBytes(session);
    if (session == null || isExpired(session)) {
      session = Objects.requireNonNullElse(session, unpackedSession);
      session.resetSession(call.clientId(), account);
    }
    session.account = account;
    session.trimResults(call.firstIncompleteSequence());
    session.addResult(call.sequence(), header.appliedIndex, call.result());
    session.lastTimeMicros = getIntervalStartMicros(header.appliedTimeMicros);
    localRetention.recordSession(session.lastTimeMicros);
    if (call.ordered()) {
      session.lastOrderedSequence = call.sequence();
    }
    if (call.clockMillis() != RecordBody.Call.NO_CLOCK) {
      session.lastPrimaryEpoch = header.appliedPrimaryEpoch;
      session.lastClockMillis = call.clockMillis();
    }
    if (!session.dirty) {
      session.dirty = true;
      dirtyClientIds.addLong(session.clientId);
    }
    long byteCount = saveSession(session);
    if (byteCount != previousBytes || !account.equals(previousAccount)) {
      // Charging first keeps a caller with one session among the pool's active accounts.

      chargeBytes(account, byteCount);
      chargeBytes(previousAccount, -previousBytes);
    }
  }

  public void expireSessions(long timeMicros) {
    if (isExpiryDue(timeMicros)) {
      cutoffMicros = getIntervalStartMicros(timeMicros - RETENTION_MICROS);
      removeExpiredSessions();
      if (retainedMicros < cutoffMicros) {
        visitSessions(this::raiseDiscardFloor);
      }
    }
  }

  /** Releases the memory of a table that is no longer used. */
  public void discardSessions() {
    localRetention.clear();
    cutoffMicros = Long.MAX_VALUE;
    removeExpiredSessions();
  }

  /** Also packs the sessions that fit again. */
  private void removeExpiredSessions() {
    retainedMicros = localRetention.limitCutoff(cutoffMicros, this::removeExpiredSessions);
    packedSessions.removeOlderSessions(retainedMicros, unpackedSession, this::discardSession);
    if (sessions.isEmpty()) {
      return;
    }
    for (var iterator = sessions.values().iterator(); iterator.hasNext(); ) {
      DeduplicationSession session = iterator.next();
      if (session.lastTimeMicros < retainedMicros) {
        discardSession(session);
        iterator.remove();
      } else if (packedSessions.writeSession(session)) {
        chargeBytes(session.account, PackedSessions.SESSION_BYTES - session.estimateBytes());
        iterator.remove();
      }
    }
    if (sessions.size() < sessions.capacity() / 8) {
      sessions.compact();
    }
  }

  private void discardSession(DeduplicationSession session) {
    raiseDiscardFloor(session);
    chargeBytes(session.account, -estimateBytes(session));
  }

  private void raiseDiscardFloor(DeduplicationSession session) {
    CallOrigin lastRecord = new CallOrigin(session.lastPrimaryEpoch, session.lastClockMillis);
    if (isExpired(session) && lastRecord.compareTo(header.discardFloor) > 0) {
      header.discardFloor = lastRecord;
    }
  }

  private void visitSessions(Consumer<DeduplicationSession> visitor) {
    sessions.values().forEach(visitor);
    packedSessions.visitSessions(unpackedSession, visitor);
  }

  /** Keeps the changes to a result of {@link #findSession}, and returns its new size. */
  @SuppressWarnings("ReferenceEquality") // Sessions have identity.
  private long saveSession(DeduplicationSession session) {
    if (session == unpackedSession && !packedSessions.writeSession(session)) {
      packedSessions.removeSession(session.clientId);
      sessions.put(session.clientId, session);
      unpackedSession = new DeduplicationSession(partition, 0, defaultAccount);
    }
    return estimateBytes(session);
  }

  @SuppressWarnings("ReferenceEquality") // Sessions have identity.
  private long estimateBytes(DeduplicationSession session) {
    return session == unpackedSession ? PackedSessions.SESSION_BYTES : session.estimateBytes();
  }

  private void chargeBytes(MemoryAccount account, long byteCount) {
    estimatedBytes += byteCount;
    account.charge(byteCount);
  }

  public void drainChanges(Keyspace keyspace, StoreBatch batch) {
    List<ByteWriter> parts = new ArrayList<>();
    int sessionCount = 0;
    long lastTimeMicros = 0;
    for (int i = 0; i < dirtyClientIds.size(); i++) {
      DeduplicationSession session = findRetainedSession(dirtyClientIds.getLong(i));
      // A session may have expired since its change, and its client may then be listed twice.
      if (session != null && session.dirty) {
        session.dirty = false;
        if (parts.isEmpty() || parts.getLast().getSize() >= MAX_SEGMENT_BYTES) {
          parts.add(new ByteWriter());
        }
        session.encode(parts.getLast());
        sessionCount++;
        lastTimeMicros = Math.max(lastTimeMicros, session.lastTimeMicros);
        saveSession(session);
      }
    }
    dirtyClientIds = new LongArrayList();
    boolean replacesAllSegments = sessionCount == sessions.size() + packedSessions.getSize();
    while (!segments.isEmpty()
        && (replacesAllSegments || segments.element().lastTimeMicros() < retainedMicros)) {
      batch.deleteRow(segments.remove().storeKey());
    }
    for (int part = 0; part < parts.size(); part++) {
      byte[] suffix =
          part == 0
              ? new byte[] {SEGMENT_VERSION}
              : ByteBuffer.allocate(1 + Integer.BYTES).put(SEGMENT_VERSION).putInt(part).array();
      byte[] storeKey = keyspace.createOrderedKey(Keyspace.REQUESTS, header.appliedIndex, suffix);
      segments.add(new StoredSegment(storeKey, lastTimeMicros));
      batch.putRow(storeKey, parts.get(part).toByteArray());
    }
  }

  /** Adds the next stored segment, whose sessions may have expired. */
  public void restoreSegment(byte[] storeKey, ByteReader reader) {
    boolean isVersion1 = storeKey.length == Keyspace.SUFFIX_OFFSET + Long.BYTES;
    long lastTimeMicros = 0;
    while (reader.getRemaining() > 0) {
      DeduplicationSession session =
          DeduplicationSession.decode(reader, isVersion1, partition, defaultAccount);
      DeduplicationSession previous = findRetainedSession(session.clientId);
      long previousBytes = previous == null ? 0 : estimateBytes(previous);
      sessions.remove(session.clientId);
      localRetention.recordSession(session.lastTimeMicros);
      unpackedSession = session;
      chargeBytes(defaultAccount, saveSession(session) - previousBytes);
      lastTimeMicros = Math.max(lastTimeMicros, session.lastTimeMicros);
    }
    segments.add(new StoredSegment(storeKey, lastTimeMicros));
  }

  /**
   * Encodes the unexpired sessions, in a form that does not depend on when segments were stored.
   */
  public byte[] toByteArray() {
    LongStream.Builder clientIds = LongStream.builder();
    visitSessions(
        session -> {
          if (!isExpired(session)) {
            clientIds.add(session.clientId);
          }
        });
    ByteWriter writer = new ByteWriter();
    clientIds
        .build()
        .sorted()
        .forEach(clientId -> Objects.requireNonNull(findSession(clientId)).encode(writer));
    return writer.toByteArray();
  }
}
