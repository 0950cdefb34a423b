package io.tenure.core.manager.classifier;

import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.protocol.map.Member;
import java.util.Set;

/**
 * What the leader knows of one node at one time.
 *
 * @param measurements the node's own, or the default instance if it has sent none recently
 */
public record NodeObservation(
    Member member, String host, Set<Fact> facts, HealthMeasurements measurements) {
  /** A condition that holds for the node. */
  public enum Fact {
    UP,
    REMOVED,
    /** The map lists it as suppressed. */
    SUPPRESSED,
    /** It is down, and has replicas. */
    MISSED,
    /** It has recently gone down, or returned from that. */
    RECENTLY_FAILED,
    /** The leader has missed its heartbeat. */
    SILENT,
    /** Its event loop is late and makes progress, or it opens its first replicas. */
    BUSY,
    /** It reports that no primary could serve on it. */
    IMPAIRED,
    /** It reports a stalled primary whose members are all up. */
    STALLED
  }

  boolean hasFact(Fact fact) {
    return facts.contains(fact);
  }
}
