package io.tenure.verification.simulator.invariant;

import io.tenure.history.HistoryEvent;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;

/**
 * R22: the results of one client's pipelined writes, on keys that nobody else writes, are those of
 * running the writes one by one. That includes failed conditions and deletes of absent keys.
 */
public final class PipelinesMatchModel extends Invariant {
  /** Whether a key exists. */
  public enum Presence {
    ABSENT,
    PRESENT,
    UNKNOWN
  }

  private final Map<String, Presence> presencesByKey = new HashMap<>();

  public PipelinesMatchModel(SimulatedCluster cluster) {
    super(cluster);
  }

  /** Checks what the next write in the order sent has found. */
  public void checkObservation(String key, Presence observed) {
    Presence expected = presencesByKey.getOrDefault(key, Presence.ABSENT);
    checkCondition(
        expected == Presence.UNKNOWN || expected == observed,
        "a write found key %s %s, but the writes sent before it leave it %s",
        key,
        observed,
        expected);
    presencesByKey.put(key, observed);
  }

  /** Applies the next write in the order sent, which leaves {@code result} if it takes effect. */
  public void applyWrite(String key, Presence result, HistoryEvent.Outcome outcome) {
    if (outcome == HistoryEvent.Outcome.OK) {
      presencesByKey.put(key, result);
    } else if (outcome == HistoryEvent.Outcome.UNKNOWN
        && presencesByKey.getOrDefault(key, Presence.ABSENT) != result) {
      presencesByKey.put(key, Presence.UNKNOWN);
    }
  }
}
