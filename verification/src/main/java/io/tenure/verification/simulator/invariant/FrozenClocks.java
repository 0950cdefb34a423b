package io.tenure.verification.simulator.invariant;

import io.tenure.history.HistoryEvent.ClockLag;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows which members of one partition may lack time because of a freeze (R11, R21). A member
 * regains it in its next exchange with one that lacks none. The time is lost only if no such member
 * is left.
 */
final class FrozenClocks {
  /**
   * A time arrives late by its message's delay, so a slower commit does not count as an exchange.
   */
  private static final long MAX_EXCHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final SimulatedCluster cluster;
  private final int partition;

  /** The records of a lagging primary, each with {@link #getMaxLagNanos} at its creation. */
  private final Map<LogPosition, Long> lagNanosByRecord = new HashMap<>();

  private final List<ClockLag> endedLags = new ArrayList<>();

  /** The members that lack no time, or null if that is all of them. */
  private @Nullable Set<Member> currentMembers;

  /**
   * The replicas' nodes that have frozen since {@link #currentMembers} was last null, each with its
   * frozen time before that.
   */
  private final Map<SimulatedNode, Long> settledFrozenNanos = new HashMap<>();

  /** The members that every promotion since the last commit has listed. */
  private @Nullable Set<Member> promotionMembers;

  private long startedPrimaryEpoch;
  private long lastFreezeNanos;
  private long lostNanos;

  // These describe the time since currentMembers was last null.
  private long firstFreezeNanos;
  private long earlierLostNanos;
  private boolean hasPrimaryLagged;

  FrozenClocks(SimulatedCluster cluster, int partition) {
    this.cluster = cluster;
    this.partition = partition;
  }

  /** Returns an upper bound of the time that the partition's clock has lost for good. */
  long getLostNanos() {
    return lostNanos;
  }

  /** Returns an upper bound of the time that the partition's clock lacked in {@code record}. */
  long getMaxLagNanos(LogRecord record) {
    return Math.max(lostNanos, lagNanosByRecord.getOrDefault(record.getPosition(), 0L));
  }

  /** Returns an upper bound of the time that {@code member} lacks now. */
  long getMaxLagNanos(Member member) {
    return isLagging(member) ? Math.max(lostNanos, earlierLostNanos + sumFrozenNanos()) : lostNanos;
  }

  /** Returns the intervals in which a primary may have lacked time. The last may be endless. */
  List<ClockLag> listLags() {
    List<ClockLag> lags = new ArrayList<>(endedLags);
    if (currentMembers != null && hasPrimaryLagged) {
      lags.add(createLag(Long.MAX_VALUE));
    }
    return lags;
  }

  private ClockLag createLag(long endNanos) {
    long lagNanos = sumFrozenNanos();
    return new ClockLag(
        partition,
        firstFreezeNanos,
        endNanos,
        lagNanos,
        Math.min(lagNanos, lostNanos - earlierLostNanos));
  }

  /** Returns whether the present time of {@code member} may be behind that of another. */
  private boolean isLagging(Member member) {
    return currentMembers != null && !currentMembers.contains(member);
  }

  void recordFreeze(SimulatedNode node) {
    if (cluster.getConfig(partition).assigned().stream()
        .map(cluster::getNode)
        .noneMatch(node::equals)) {
      return;
    }
    if (currentMembers == null) {
      currentMembers = new HashSet<>(cluster.getConfig(partition).inSync());
      settledFrozenNanos.clear();
      firstFreezeNanos = cluster.getNanos();
      earlierLostNanos = lostNanos;
      hasPrimaryLagged = false;
    }
    settledFrozenNanos.putIfAbsent(node, node.getMachine().getFrozenNanos());
    currentMembers.removeIf(member -> cluster.getNode(member.nodeId()).equals(node));
    lastFreezeNanos = cluster.getNanos();
    hasPrimaryLagged |= isLagging(cluster.getConfig(partition).primary());
  }

  void recordPromotion(PartitionConfig config) {
    if (promotionMembers == null) {
      promotionMembers = new HashSet<>(config.inSync());
    }
    promotionMembers.retainAll(config.inSync());
    hasPrimaryLagged |= isLagging(config.primary());
  }

  /** Once its primary's epoch has started, a replica joins with the primary's time (R11). */
  void recordJoins(PartitionConfig previous, PartitionConfig config) {
    if (currentMembers != null
        && startedPrimaryEpoch == config.primaryEpoch()
        && isLagging(config.primary())) {
      currentMembers.removeIf(
          member -> config.inSync().contains(member) && !previous.inSync().contains(member));
    }
  }

  void recordCreation(SimulatedNode primary, LogRecord record) {
    if (isLagging(primary.getMember())) {
      lagNanosByRecord.put(record.getPosition(), getMaxLagNanos(primary.getMember()));
      hasPrimaryLagged = true;
    }
  }

  /** Every in-sync member has received {@code record}, and the primary has their answers. */
  void recordCommit(LogRecord record, long creationNanos) {
    PartitionConfig config = cluster.getConfig(partition);
    if (currentMembers != null
        && promotionMembers != null
        && record.getPosition().primaryEpoch() != config.primaryEpoch()) {
      // R11 replaces the time of any other replica before it takes an inherited record.
      currentMembers.retainAll(promotionMembers);
    }
    if (currentMembers != null) {
      currentMembers.removeIf(member -> missesCommit(member, config, record));
    }
    promotionMembers = null;
    startedPrimaryEpoch = record.getPosition().primaryEpoch();
    if (currentMembers == null
        || creationNanos <= lastFreezeNanos
        || cluster.getNanos() - creationNanos > MAX_EXCHANGE_NANOS
        || record.getPosition().primaryEpoch() != config.primaryEpoch()
        || config.inSync().stream().anyMatch(this::isFrozen)) {
      return;
    }
    if (!lagNanosByRecord.containsKey(record.getPosition())) {
      if (hasPrimaryLagged) {
        endedLags.add(createLag(cluster.getNanos()));
      }
      currentMembers = null;
      return;
    }
    if (Collections.disjoint(currentMembers, config.inSync())) {
      lostNanos += sumFrozenNanos();
    }
    currentMembers.add(config.primary());
  }

  /**
   * An evicted replica that gets {@code record} only after its commit cannot tell a delayed append
   * from a frozen primary, so R11 replaces its time.
   */
  private boolean missesCommit(Member member, PartitionConfig config, LogRecord record) {
    return config.findInSync(member.nodeId()) == null
        && cluster.getNode(member.nodeId()).getLog(partition).getLastIndex() < record.getIndex();
  }

  private boolean isFrozen(Member member) {
    return cluster.getNode(member.nodeId()).getMachine().isFrozen();
  }

  private long sumFrozenNanos() {
    return settledFrozenNanos.entrySet().stream()
        .mapToLong(entry -> entry.getKey().getMachine().getFrozenNanos() - entry.getValue())
        .sum();
  }
}
