package io.tenure.history.check;

import io.tenure.history.History;
import io.tenure.history.HistoryEvent;
import io.tenure.history.HistoryEvent.FeedCaughtUp;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedCursorSaved;
import io.tenure.history.HistoryEvent.FeedDigest;
import io.tenure.history.HistoryEvent.FeedOpened;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.LockLost;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.PowerOutage;
import io.tenure.history.HistoryEvent.WritesEnded;
import io.tenure.protocol.Slots;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A history in memory, grouped by key, lock, lease, reader and partition. */
final class IndexedHistory {
  /** A time after every event. It and its negation leave room for arithmetic. */
  static final long NEVER = Long.MAX_VALUE / 2;

  final boolean startsEmpty;
  final long clockErrorNanos;
  final long readLeaseNanos;
  final Map<String, KeyHistory> keys = new LinkedHashMap<>();
  final Map<String, LockHistory> locks = new LinkedHashMap<>();
  final Map<String, List<HistoryEvent.GrantHeld>> heldGrants = new LinkedHashMap<>();
  final Map<Integer, ReaderHistory> readers = new TreeMap<>();
  final List<HistoryEvent.ValueCondition> valueConditions = new ArrayList<>();
  final List<HistoryEvent.Increment> increments = new ArrayList<>();
  final List<HistoryEvent.JobClaim> jobClaims = new ArrayList<>();
  final List<HistoryEvent.TransactionCall> transactionCalls = new ArrayList<>();
  private final List<PowerOutage> outages = new ArrayList<>();
  final List<HistoryEvent.NodeFreeze> freezes = new ArrayList<>();
  final List<HistoryEvent.PrimaryLag> primaryLags = new ArrayList<>();
  private final List<HistoryEvent.ClockLag> clockLags = new ArrayList<>();
  long originNanos = NEVER;
  private long writesEndNanos = -NEVER;
  private final Map<Long, LeaseHistory> leases = new HashMap<>();
  private final Map<Integer, Integer> partitionsBySlot = new HashMap<>();
  private final Map<Integer, PartitionTimeline> timelines = new HashMap<>();

  /** The readers whose changes were all caused by recorded calls. */
  private final List<ReaderHistory> referenceReaders;

  IndexedHistory(History history, Duration readLease) {
    readLeaseNanos = readLease.toNanos();
    startsEmpty = history.getHeader().startsEmpty();
    clockErrorNanos = history.getHeader().clockErrorNanos();
    history.forEachEvent(this::addEvent);
    referenceReaders =
        readers.values().stream()
            .filter(
                reader -> reader.hasChangeEvents() && (startsEmpty || !reader.startsAtEarliest()))
            .toList();
    for (ReaderHistory reader : referenceReaders) {
      reader.changes.forEach(this::addChange);
      reader.resumes.forEach(resume -> resume.discarded().forEach(this::addChange));
    }
    keys.values().forEach(key -> key.completeIndex(getTimeline(key.name)));
    locks.values().forEach(lock -> lock.completeIndex(getTimeline(lock.name)));
    timelines.values().forEach(PartitionTimeline::completeIndex);
  }

  /** Returns whether one time precedes another even if they are from different clocks. */
  boolean isBefore(long earlierNanos, long laterNanos) {
    return earlierNanos + clockErrorNanos < laterNanos;
  }

  /**
   * Returns whether the indexed changes must include every change of {@code name} made in the
   * interval.
   */
  boolean isCoveredByFeed(String name, long startNanos, long endNanos) {
    return referenceReaders.stream()
        .anyMatch(reader -> reader.isCovering(name, startNanos, endNanos));
  }

  /**
   * Returns the most by which a replica of the key or lock {@code name} can lack time at {@code
   * timeNanos}. Every freeze counts if no feed change names its partition.
   */
  long sumFrozenNanos(String name, long timeNanos) {
    int partition = getPartition(name);
    return freezes.stream()
        .filter(freeze -> partition < 0 || freeze.partitions().contains(partition))
        .mapToLong(
            freeze -> Math.max(0, Math.min(timeNanos, freeze.endNanos()) - freeze.startNanos()))
        .sum();
  }

  /**
   * Returns the most of the time from {@code startNanos} to {@code endNanos} that the primary of
   * the key or lock {@code name} lacks at {@code endNanos}, because of freezes in that interval.
   */
  long sumMissedNanos(String name, long startNanos, long endNanos) {
    int partition = getPartition(name);
    long lagNanos =
        clockLags.stream()
            .filter(lag -> partition < 0 || lag.partition() == partition)
            .filter(lag -> lag.startNanos() < endNanos && lag.endNanos() > startNanos)
            .mapToLong(lag -> endNanos <= lag.endNanos() ? lag.lagNanos() : lag.lostNanos())
            .sum();
    return Math.clamp(
        sumFrozenNanos(name, endNanos) - sumFrozenNanos(name, startNanos), 0, lagNanos);
  }

  /** Returns the outages of the partition of a key or lock, even if no feed change names it. */
  List<PowerOutage> listOutages(String name) {
    byte[] key = name.getBytes(StandardCharsets.UTF_8);
    return outages.stream()
        .filter(outage -> Slots.getPartition(key, outage.partitionCount()) == outage.partition())
        .toList();
  }

  /** Returns a read of {@code key} that started after all writes had ended. */
  @Nullable KeyCall findFinalRead(KeyHistory key) {
    return writesEndNanos == -NEVER
        ? null
        : SortedLists.getTail(key.calls, KeyCall::startNanos, writesEndNanos).stream()
            .filter(call -> call.type() == KeyCall.Type.GET && call.outcome() == Outcome.OK)
            .reduce((_, last) -> last)
            .orElse(null);
  }

  /**
   * Returns the partition of a key or lock. A slot that no feed change names gets a negative number
   * of its own.
   */
  int getPartition(String name) {
    int slot = computeSlot(name);
    return partitionsBySlot.getOrDefault(slot, -1 - slot);
  }

  PartitionTimeline getTimeline(String name) {
    return getTimeline(getPartition(name));
  }

  PartitionTimeline getTimeline(int partition) {
    return timelines.computeIfAbsent(partition, _ -> new PartitionTimeline());
  }

  Map<Integer, PartitionTimeline> getTimelines() {
    return timelines;
  }

  LeaseHistory getLease(long leaseId) {
    return leases.computeIfAbsent(leaseId, _ -> new LeaseHistory());
  }

  private void addEvent(HistoryEvent event) {
    switch (event) {
      case KeyCall call -> {
        originNanos = Math.min(originNanos, call.startNanos());
        keys.computeIfAbsent(call.key(), KeyHistory::new).calls.add(call);
      }
      case LockCall call -> {
        originNanos = Math.min(originNanos, call.startNanos());
        LeaseHistory lease = getLease(call.leaseId());
        lease.addCall(call);
        if (!call.lock().isEmpty()) {
          locks.computeIfAbsent(call.lock(), LockHistory::new).addCall(call, lease);
        }
      }
      case LockLost loss -> {
        if (!loss.lock().isEmpty()) {
          locks.computeIfAbsent(loss.lock(), LockHistory::new).getGrant(loss.token()).lossNanos =
              loss.timeNanos();
        }
      }
      case FeedOpened opened -> {
        originNanos =
            Math.min(
                originNanos,
                opened.origin() == FeedOpened.Origin.SAVED_CURSOR ? NEVER : opened.timeNanos());
        getReader(opened.readerId()).addOpen(opened);
      }
      case FeedChange change -> getReader(change.readerId()).changes.add(change);
      case FeedCursorSaved saved -> getReader(saved.readerId()).addCursorSave();
      case FeedCaughtUp caughtUp ->
          getReader(caughtUp.readerId()).caughtUpNanos = caughtUp.asOfNanos();
      case FeedDigest digest ->
          getReader(digest.readerId()).digests.put(digest.partition(), digest);
      case WritesEnded ended -> writesEndNanos = Math.max(writesEndNanos, ended.timeNanos());
      case HistoryEvent.ValueCondition condition -> valueConditions.add(condition);
      case HistoryEvent.Increment increment -> increments.add(increment);
      case HistoryEvent.TransactionCall call -> {
        originNanos = Math.min(originNanos, call.startNanos());
        transactionCalls.add(call);
      }
      case HistoryEvent.JobClaim claim -> jobClaims.add(claim);
      case PowerOutage outage -> outages.add(outage);
      case HistoryEvent.NodeFreeze freeze -> freezes.add(freeze);
      case HistoryEvent.PrimaryLag lag -> primaryLags.add(lag);
      case HistoryEvent.GrantHeld held ->
          heldGrants.computeIfAbsent(held.lock(), _ -> new ArrayList<>()).add(held);
      case HistoryEvent.ClockLag lag -> clockLags.add(lag);
    }
  }

  private void addChange(FeedChange change) {
    getTimeline(change.partition())
        .addRecord(change.index(), change.key(), -NEVER, change.timeNanos(), change);
    if (!change.key().isEmpty()) {
      partitionsBySlot.put(computeSlot(change.key()), change.partition());
    }
    switch (change.kind()) {
      case PUT, DELETE, KEY_EXPIRE ->
          keys.computeIfAbsent(change.key(), KeyHistory::new).changes.add(change);
      case LOCK_GRANT, LOCK_RELEASE, LOCK_EXPIRE ->
          locks
              .computeIfAbsent(change.key(), LockHistory::new)
              .getGrant(change.token())
              .addChange(change);
      case LEASE_PERIOD -> getLease(change.leaseId()).addPeriodChange(change);
      case LEASE_REVOKE -> getLease(change.leaseId()).revoked = true;
      case OTHER -> {}
    }
  }

  private ReaderHistory getReader(int readerId) {
    return readers.computeIfAbsent(readerId, id -> new ReaderHistory(id, clockErrorNanos));
  }

  private static int computeSlot(String name) {
    return Slots.getSlot(name.getBytes(StandardCharsets.UTF_8));
  }
}
