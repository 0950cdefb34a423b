package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.map.Member;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For one committed record, how much of its age each replica may lack: the time before it got the
 * record, and the time frozen since. An exchange lowers that to the other replica's, whatever their
 * roles have been. A replica that loses power or its log has no bound until its next exchange.
 */
final class AgeWitnesses {
  /**
   * @param offsetNanos the lag less the time for which the machine has ever been frozen
   */
  private record Witness(Member member, long sinceNanos, long offsetNanos) {}

  private final SimulatedCluster cluster;
  private final long creationNanos;
  private final long commitLatencyNanos;
  private final Map<SimulatedNode, Witness> witnessesByNode = new HashMap<>();

  /** When a primary's bound last fell. Its earlier appends did not carry that. */
  private long lastGainNanos = -1;

  /** Creates the witnesses at the commit of the record. */
  AgeWitnesses(SimulatedCluster cluster, long creationNanos) {
    this.cluster = cluster;
    this.creationNanos = creationNanos;
    this.commitLatencyNanos = cluster.getNanos() - creationNanos;
  }

  /** Returns the most that {@code node} may lack now, or null without a bound. */
  @Nullable Long findLagNanos(SimulatedNode node) {
    Witness witness = witnessesByNode.get(node);
    return witness == null
            || node.getLastPowerLossNanos() >= witness.sinceNanos
            || node.hasLostData(witness.member)
        ? null
        : witness.offsetNanos + node.getMachine().getFrozenNanos();
  }

  void addReceiver(SimulatedNode node) {
    limitLag(node, commitLatencyNanos, creationNanos);
  }

  /** Lowers the bound of the running {@code primary}. */
  void limitLag(SimulatedNode primary, long lagNanos) {
    if (limitLag(primary, lagNanos, cluster.getNanos())
        && cluster.getNanos() > creationNanos + commitLatencyNanos) {
      lastGainNanos = cluster.getNanos();
    }
  }

  void removeNode(SimulatedNode node) {
    witnessesByNode.remove(node);
  }

  /** Notes that all {@code members} have promptly answered an append of {@code sendNanos}. */
  void recordExchange(SimulatedNode primary, List<SimulatedNode> members, long sendNanos) {
    Long sentLagNanos = lastGainNanos < sendNanos ? findLagNanos(primary) : null;
    for (SimulatedNode member : members) {
      Long lagNanos = findLagNanos(member);
      if (lagNanos != null) {
        limitLag(primary, lagNanos);
      }
      if (sentLagNanos != null) {
        limitLag(member, sentLagNanos, sendNanos);
      }
    }
  }

  /** The learner's answer may be of any age, so a join counts only if nothing has changed. */
  void recordJoin(SimulatedNode primary, SimulatedNode learner, long lastFreezeNanos) {
    Long lagNanos = findLagNanos(primary);
    if (lagNanos != null && Math.max(lastGainNanos, lastFreezeNanos) < creationNanos) {
      limitLag(learner, Math.max(lagNanos, commitLatencyNanos), cluster.getNanos());
    }
  }

  /** Returns whether the bound fell. */
  private boolean limitLag(SimulatedNode node, long lagNanos, long sinceNanos) {
    Long previousNanos = findLagNanos(node);
    if (previousNanos != null && previousNanos <= lagNanos) {
      return false;
    }
    witnessesByNode.put(
        node,
        new Witness(node.getMember(), sinceNanos, lagNanos - node.getMachine().getFrozenNanos()));
    return true;
  }
}
