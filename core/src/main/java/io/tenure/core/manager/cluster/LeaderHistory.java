package io.tenure.core.manager.cluster;

import io.tenure.core.manager.proto.LeaderRecord;
import io.tenure.protocol.map.SiteState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Which manager leader wrote each map version (R17). A leader's id is random and it writes one
 * sequence of entries, so two histories with the same version and leader id are equal up to there.
 * Versions that release 0.1.0 wrote have leader id 0.
 */
public final class LeaderHistory {
  static final int MAX_RECORDS = 10_000;

  /** One record for each leader that wrote a version, oldest first. */
  private final List<LeaderRecord> records = new ArrayList<>();

  /** Returns the id of the leader that wrote the last version. */
  public long getLastLeaderId() {
    return records.isEmpty() ? 0 : records.getLast().getLeaderId();
  }

  /**
   * Returns whether {@code leaderId} wrote {@code version}, which must exist. A version whose
   * record was discarded cannot be checked, and is accepted.
   */
  public boolean isWrittenBy(long version, long leaderId) {
    for (LeaderRecord record : records.reversed()) {
      if (record.getFirstMapVersion() <= version) {
        return record.getLeaderId() == leaderId;
      }
    }
    return leaderId == 0 || records.size() == MAX_RECORDS;
  }

  /**
   * Returns whether release 0.1.0, whose leaders had no id, is known to have changed the map. The
   * bootstrap command has none either, and may write version 1.
   */
  boolean startsWithoutLeaderIds() {
    return !records.isEmpty()
        && records.size() < MAX_RECORDS
        && records.getFirst().getFirstMapVersion() > 2
        && SiteState.getTermOf(records.getFirst().getFirstMapVersion()) == 0;
  }

  public List<LeaderRecord> getRecords() {
    return Collections.unmodifiableList(records);
  }

  /** Records that {@code leaderId} wrote the next version. Id 0 continues the last leader. */
  void recordVersion(long version, long leaderId) {
    if (leaderId != 0 && leaderId != getLastLeaderId()) {
      records.add(
          LeaderRecord.newBuilder().setFirstMapVersion(version).setLeaderId(leaderId).build());
      if (records.size() > MAX_RECORDS) {
        records.removeFirst();
      }
    }
  }

  void restoreRecords(List<LeaderRecord> storedRecords) {
    records.addAll(storedRecords);
  }
}
