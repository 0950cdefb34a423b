package io.tenure.core.state.serving;

import io.tenure.core.state.rows.Row;
import java.util.List;

/**
 * The time that the partition clock would show had it not missed a freeze (R11). It holds only for
 * the TTLs of the records up to {@code lastIndex}, because later ones may have been set after the
 * freeze.
 *
 * @param offsetMicros the difference from the node's clock, which no jump of partition time changes
 * @param deadlineLimitMicros exceeds the deadlines of those TTLs that have committed
 */
record ProvenTime(long lastIndex, long offsetMicros, long deadlineLimitMicros) {
  /**
   * The proven times at one moment. It is immutable, so that a scan thread can use it.
   *
   * @param nodeOffsetMicros the node's clock less the partition clock, rounded down
   */
  record Leads(List<ProvenTime> provenTimes, long nodeOffsetMicros) {
    static final Leads NONE = new Leads(List.of(), 0);

    /** Returns by how much the time for the TTL of {@code row} is ahead of partition time. */
    long getLeadMicros(Row row) {
      long leadMicros = 0;
      for (int i = 0; i < provenTimes.size(); i++) {
        if (row.getDeadlineIndex() <= provenTimes.get(i).lastIndex) {
          leadMicros = Math.max(leadMicros, getLeadMicros(provenTimes.get(i)));
        }
      }
      return leadMicros;
    }

    long getLeadMicros(ProvenTime provenTime) {
      return provenTime.offsetMicros + nodeOffsetMicros;
    }
  }
}
