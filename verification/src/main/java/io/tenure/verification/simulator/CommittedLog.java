package io.tenure.verification.simulator;

import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every record that any replica of one partition has treated as committed. It is the reference for
 * all checks.
 */
public final class CommittedLog {
  private final NavigableMap<Long, LogRecord> recordsByIndex = new TreeMap<>();
  private final Map<LogPosition, Long> creationNanosByPosition = new HashMap<>();
  private final Set<LogRecord> lostRecords = new HashSet<>();
  private final Map<Member, Long> joinEpochsByMember = new HashMap<>();
  private @Nullable LogRecord lastRecord;
  private long highestDiscardedIndex;

  /** The same, and the deferred deletions, on the nodes that were at feature level 2. */
  private long highestLevel2Index;

  private long floorIndex = 1;

  CommittedLog() {}

  void recordMembers(PartitionConfig config) {
    joinEpochsByMember.keySet().retainAll(config.inSync());
    config.inSync().forEach(member -> joinEpochsByMember.putIfAbsent(member, config.epoch()));
  }

  /** Returns the epoch since which the in-sync {@code member} has been in sync. */
  public long getJoinEpoch(Member member) {
    return Objects.requireNonNull(joinEpochsByMember.get(member));
  }

  public long getLastIndex() {
    return lastRecord == null ? 0 : lastRecord.getIndex();
  }

  public @Nullable LogRecord findLastRecord() {
    return lastRecord;
  }

  public @Nullable LogRecord findRecord(long index) {
    return recordsByIndex.get(index);
  }

  /** Returns the records at and above {@code fromIndex}, in order. */
  public Collection<LogRecord> getRecordsFrom(long fromIndex) {
    return Collections.unmodifiableCollection(recordsByIndex.tailMap(fromIndex).values());
  }

  /** Returns the true time at which the primary created {@code record}. */
  public long getCreationNanos(LogRecord record) {
    return Objects.requireNonNull(creationNanosByPosition.get(record.getPosition()));
  }

  /** Returns the highest expired index that some replica has reported as no longer retained. */
  public long getHighestDiscardedIndex() {
    return Math.min(highestDiscardedIndex, getHighestExpiredIndex());
  }

  /** Returns the highest index that the feed does not promise. */
  public long getHighestExpiredIndex() {
    return Math.max(highestLevel2Index, floorIndex - 1);
  }

  /** Returns the highest committed history floor, or the start of the generation (R23). */
  public long getFloorIndex() {
    return floorIndex;
  }

  /** Returns the last record with changes from {@code fromIndex} to before {@code toIndex}. */
  public @Nullable LogRecord findLastChangeRecord(long fromIndex, long toIndex) {
    return recordsByIndex
        .subMap(fromIndex, Math.max(fromIndex, toIndex))
        .reversed()
        .values()
        .stream()
        .filter(record -> record.getKind() == LogRecord.Kind.EFFECTS)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@link #acceptLossAfter} has given up a record. */
  public boolean hasLostRecords() {
    return !lostRecords.isEmpty();
  }

  /** Decodes the effects of a record of any kind. */
  public static List<Effect> decodeEffects(LogRecord record) {
    List<Effect> effects = new ArrayList<>();
    for (EffectReader reader = RecordBody.openEffects(record); reader.readNext(); ) {
      effects.add(reader.toEffect());
    }
    return effects;
  }

  /**
   * Gives up the records after {@code index}. Only a forced recovery, or a scenario that exceeds
   * the fault model, does that.
   */
  public void acceptLossAfter(long index) {
    lostRecords.addAll(getRecordsFrom(index + 1));
    recordsByIndex.tailMap(index + 1).clear();
    lastRecord = recordsByIndex.get(index);
  }

  boolean isLost(LogRecord record) {
    return !lostRecords.isEmpty() && lostRecords.contains(record);
  }

  void recordCreation(LogRecord record, long nowNanos) {
    creationNanosByPosition.putIfAbsent(record.getPosition(), nowNanos);
  }

  void recordFirstRetainedIndex(long firstIndex, boolean level3) {
    highestDiscardedIndex = Math.max(highestDiscardedIndex, firstIndex - 1);
    if (!level3) {
      recordEarliestIndex(firstIndex);
    }
  }

  void recordEarliestIndex(long earliestIndex) {
    highestLevel2Index = Math.max(highestLevel2Index, earliestIndex - 1);
  }

  void raiseFloor(long index) {
    floorIndex = Math.max(floorIndex, index);
  }

  void appendRecord(LogRecord record) {
    recordsByIndex.put(record.getIndex(), record);
    lastRecord = record;
    raiseFloor(record.findHistoryFloor());
  }
}
