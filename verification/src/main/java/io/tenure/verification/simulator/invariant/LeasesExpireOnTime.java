package io.tenure.verification.simulator.invariant;

import io.tenure.core.log.ReplicaLog;
import io.tenure.history.HistoryEvent.ClockLag;
import io.tenure.history.HistoryEvent.PowerOutage;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * P3 and R11, in true time: a lease never expires before the time that was left at its commit, and
 * the partition clock reaches its deadline within the skew bound, whatever failovers intervene.
 * Every record during the period tests the second part, so a long lease need not run to its end.
 *
 * <p>{@link DeadlinesFollowAges} takes over once a partition has started its ages.
 *
 * <p>Whether a primary is available to record the expiry is left to the liveness phase and the
 * history checker.
 */
public final class LeasesExpireOnTime extends Invariant {
  private static final long MAX_SKEW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long ROUNDING_NANOS = TimeUnit.MICROSECONDS.toNanos(10);

  /**
   * @param earliestEndNanos when the fastest clock uses up the time that was left at the commit
   * @param lostNanos {@link FrozenClocks#getLostNanos} at the start
   * @param unsharedNanos how much of an {@link EpochGain} the other members may have lacked
   * @param primaryEpoch that of the record that started the period
   * @param frozenNanos for how long that primary was frozen between its epoch's start and the
   *     commit
   */
  private record Period(
      long startNanos,
      long durationNanos,
      long deadlineMicros,
      long earliestEndNanos,
      long lostNanos,
      long unsharedNanos,
      long primaryEpoch,
      long frozenNanos) {
    /** The members' time replaces the primary's only in a promotion, or after its freeze. */
    long getAllowedUnsharedNanos(LogRecord record) {
      return record.getPrimaryEpoch() > primaryEpoch
          ? unsharedNanos
          : Math.min(unsharedNanos, frozenNanos);
    }
  }

  /**
   * The time that a new primary adopted after it had created its epoch-start record. Its members
   * get it only with a later record.
   *
   * @param sharedAtNanos when the first later record committed, or {@code Long.MAX_VALUE}
   * @param earlierFrozenNanos the frozen time of the primary's machine when the epoch started
   */
  private record EpochGain(
      long gainNanos, long sharedAtNanos, SimulatedNode primary, long earlierFrozenNanos) {}

  private final Map<Integer, EpochGain> epochGains = new HashMap<>();

  private final List<FrozenClocks> frozenClocks;

  private final Map<Integer, Map<Long, Period>> periodsByPartitionAndLease = new HashMap<>();

  /**
   * For each partition, the last power loss of a replica that R7 promoted, which cannot prove how
   * long its machine was off.
   */
  private final Map<Integer, Long> powerLossNanos = new HashMap<>();

  /** For each partition, the true time at which each in-sync member was first listed. */
  private final Map<Integer, Map<Member, Long>> joinTimes = new HashMap<>();

  /**
   * R7's promotions since the last epoch that started, with the join times before the first.
   *
   * @param listedNodeIds the nodes that every promotion since the first has listed
   * @param outage the time that the promoted replicas cannot prove, or null if there is none
   */
  private record Restart(
      Map<Member, Long> joinTimes,
      long powerLossNanos,
      Set<Integer> listedNodeIds,
      @Nullable PowerOutage outage) {}

  private final List<PowerOutage> outages = new ArrayList<>();

  private final Map<Integer, Restart> restarts = new HashMap<>();

  /** For each partition on record ages, when the first such record committed. */
  private final Map<Integer, Long> agesStartNanos = new HashMap<>();

  private @Nullable SimulatedNode committingNode;

  LeasesExpireOnTime(SimulatedCluster cluster) {
    super(cluster);
    frozenClocks =
        IntStream.range(0, cluster.getSpec().partitionCount)
            .mapToObj(partition -> new FrozenClocks(cluster, partition))
            .toList();
  }

  /** Returns the intervals in which freezes may have kept a primary's time behind. */
  public List<ClockLag> listClockLags() {
    List<ClockLag> lags = new ArrayList<>();
    for (ClockLag lag :
        frozenClocks.stream().flatMap(clocks -> clocks.listLags().stream()).toList()) {
      long endNanos = agesStartNanos.getOrDefault(lag.partition(), Long.MAX_VALUE);
      if (lag.endNanos() <= endNanos) {
        lags.add(lag);
      } else if (lag.startNanos() < endNanos) {
        // The ages start from the primary's time, so what it lacks then is lost.
        lags.add(
            new ClockLag(
                lag.partition(), lag.startNanos(), endNanos, lag.lagNanos(), lag.lagNanos()));
      }
    }
    return lags;
  }

  /** Returns the outages after which no intact member that kept power resumed. */
  public List<PowerOutage> listPowerOutages() {
    return List.copyOf(outages);
  }

  @Override
  public void onFrozen(SimulatedHost host) {
    if (host instanceof SimulatedNode node) {
      frozenClocks.forEach(clocks -> clocks.recordFreeze(node));
    }
  }

  @Override
  public void onAppended(SimulatedNode node, int partition, LogRecord record) {
    if (cluster.getCommittedLog(partition).getCreationNanos(record) == cluster.getNanos()) {
      frozenClocks.get(partition).recordCreation(node, record);
    }
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    if (previous != null && config.generationIndex() > previous.generationIndex()) {
      periodsByPartitionAndLease.remove(config.partition());
      agesStartNanos.remove(config.partition());
    }
    Map<Member, Long> times = joinTimes.computeIfAbsent(config.partition(), _ -> new HashMap<>());
    if (previous != null && !previous.inSync().contains(config.primary())) {
      long lossNanos =
          isPromotedOnOutdatedStore(previous, config)
              ? cluster.getNanos()
              : cluster.getPrimary(config.partition()).getLastPowerLossNanos();
      restarts.merge(
          config.partition(),
          new Restart(
              Map.copyOf(times),
              lossNanos,
              new HashSet<>(listNodeIds(config)),
              findOutage(config.partition(), lossNanos)),
          (first, next) ->
              new Restart(
                  first.joinTimes,
                  Math.max(first.powerLossNanos, next.powerLossNanos),
                  first.listedNodeIds,
                  next.outage == null ? first.outage : next.outage));
    }
    if (previous == null || config.primaryEpoch() > previous.primaryEpoch()) {
      frozenClocks.get(config.partition()).recordPromotion(config);
      Restart restart = restarts.get(config.partition());
      if (restart != null) {
        restart.listedNodeIds.retainAll(listNodeIds(config));
      }
    }
    if (previous != null) {
      frozenClocks.get(config.partition()).recordJoins(previous, config);
    }
    times.keySet().retainAll(config.inSync());
    // The managers may commit a join after its process has ended, even after a power loss.
    config
        .inSync()
        .forEach(
            member ->
                times.putIfAbsent(member, cluster.isRunning(member) ? cluster.getNanos() : 0));
  }

  /**
   * Excuses the power loss of the promoted replicas, unless one that kept power has resumed with
   * them. If a promotion did not list it, its time is replaced before it takes an inherited record
   * (R11).
   */
  private void recordResumption(int partition, Restart restart, boolean inheritsRecords) {
    List<Integer> nodeIds = listNodeIds(cluster.getConfig(partition));
    for (Map.Entry<Member, Long> old : restart.joinTimes.entrySet()) {
      SimulatedNode node = cluster.getNode(old.getKey().nodeId());
      if ((!inheritsRecords || restart.listedNodeIds.contains(node.getNodeId()))
          && nodeIds.contains(node.getNodeId())
          && !node.hasLostData(old.getKey())
          && node.getLastPowerLossNanos() < old.getValue()) {
        return;
      }
    }
    powerLossNanos.merge(partition, restart.powerLossNanos, Math::max);
    if (restart.outage != null) {
      outages.add(restart.outage);
    }
  }

  /** Returns the time since the last record, unless that was created after {@code lossNanos}. */
  private @Nullable PowerOutage findOutage(int partition, long lossNanos) {
    CommittedLog log = cluster.getCommittedLog(partition);
    LogRecord lastRecord = log.findLastRecord();
    return lastRecord == null || lossNanos < log.getCreationNanos(lastRecord)
        ? null
        : new PowerOutage(
            partition,
            cluster.getSpec().partitionCount,
            log.getCreationNanos(lastRecord),
            cluster.getNanos());
  }

  /** Such a store gives up its time, so it proves no more than one that has lost power (R11). */
  private boolean isPromotedOnOutdatedStore(PartitionConfig previous, PartitionConfig config) {
    Member listed = previous.findInSync(config.primary().nodeId());
    return listed != null && cluster.getNode(listed.nodeId()).hasLostData(listed);
  }

  private static List<Integer> listNodeIds(PartitionConfig config) {
    return config.inSync().stream().map(Member::nodeId).toList();
  }

  @Override
  public void onReplicaCommitted(SimulatedNode node, int partition, LogRecord record) {
    committingNode = node;
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    if (isFromEarlierGeneration(partition, record)) {
      return;
    }
    long creationNanos = cluster.getCommittedLog(partition).getCreationNanos(record);
    ReplicaLog log = Objects.requireNonNull(committingNode).findLogWithAges(partition);
    boolean onAges = log != null && record.getIndex() > log.getAges().getStartIndex();
    if (onAges || record.getKind() == LogRecord.Kind.AGES_START) {
      agesStartNanos.putIfAbsent(partition, cluster.getNanos());
    }
    Restart restart = restarts.remove(partition);
    if (restart != null) {
      recordResumption(
          partition,
          restart,
          !onAges
              && record.getPosition().primaryEpoch()
                  != cluster.getConfig(partition).primaryEpoch());
    }
    FrozenClocks clocks = frozenClocks.get(partition);
    clocks.recordCommit(record, creationNanos);
    EpochGain gain = updateEpochGain(partition, record, creationNanos);
    Map<Long, Period> periods =
        periodsByPartitionAndLease.computeIfAbsent(partition, _ -> new LinkedHashMap<>());
    if (!onAges) {
      periods.forEach(
          (leaseId, period) -> checkNotLate(partition, record, creationNanos, leaseId, period));
    }
    for (Effect effect : effects) {
      if (!(effect instanceof Effect.LeaseChange change)) {
        continue;
      }
      Period period = periods.get(change.leaseId());
      if (change.kind() == EffectKind.LEASE_EXPIRE && period != null) {
        long elapsedNanos = creationNanos - period.startNanos;
        checkCondition(
            creationNanos + ROUNDING_NANOS >= period.earliestEndNanos,
            "partition %d: %s expires lease %d after %d of %d ns",
            partition,
            record,
            change.leaseId(),
            elapsedNanos,
            period.durationNanos);
      }
      if (change.kind() == EffectKind.LEASE_EXPIRE || change.kind() == EffectKind.LEASE_RELEASE) {
        periods.remove(change.leaseId());
      } else if (period == null || change.deadlineMicros() != period.deadlineMicros) {
        long durationMicros = change.deadlineMicros() - record.getTimeMicros();
        checkCondition(
            durationMicros == change.periodMillis() * 1000
                && (period == null || change.deadlineMicros() > period.deadlineMicros),
            "partition %d: %s at timeMicros %d does not restart the period with %s",
            partition,
            record,
            record.getTimeMicros(),
            change);
        periods.put(
            change.leaseId(),
            new Period(
                creationNanos,
                durationMicros * 1000,
                change.deadlineMicros(),
                creationNanos + (onAges ? 0 : computeMinLifetimeNanos(partition, change)),
                clocks.getLostNanos(),
                creationNanos < gain.sharedAtNanos
                    ? Math.clamp(gain.gainNanos, 0, cluster.getNanos() - creationNanos)
                    : 0,
                record.getPrimaryEpoch(),
                gain.primary.getMachine().getFrozenNanos() - gain.earlierFrozenNanos));
      }
    }
  }

  private EpochGain updateEpochGain(int partition, LogRecord record, long creationNanos) {
    SimulatedNode primary = Objects.requireNonNull(committingNode);
    long frozenNanos = primary.getMachine().getFrozenNanos();
    EpochGain gain = epochGains.getOrDefault(partition, new EpochGain(0, 0, primary, frozenNanos));
    if (record.getKind() == LogRecord.Kind.EPOCH_START) {
      long advanceNanos = 1000 * (getCommitTimeMicros(partition) - record.getTimeMicros());
      gain =
          new EpochGain(
              advanceNanos - (cluster.getNanos() - creationNanos),
              Long.MAX_VALUE,
              primary,
              frozenNanos);
    } else {
      gain =
          new EpochGain(
              gain.gainNanos,
              Math.min(gain.sharedAtNanos, cluster.getNanos()),
              gain.primary,
              gain.earlierFrozenNanos);
    }
    epochGains.put(partition, gain);
    return gain;
  }

  /**
   * A reply states at most the time that the primary has left when the record commits (R11), and
   * the client counts it from before the record's creation (R13).
   */
  private long computeMinLifetimeNanos(int partition, Effect.LeaseChange change) {
    long leftMicros = change.deadlineMicros() - getCommitTimeMicros(partition);
    return (long) (1000.0 * leftMicros / (1 + MAX_CLOCK_DRIFT));
  }

  private long getCommitTimeMicros(int partition) {
    return Objects.requireNonNull(Objects.requireNonNull(committingNode).findReplicas())
        .getTimeMicros(partition);
  }

  private void checkNotLate(
      int partition, LogRecord record, long creationNanos, long leaseId, Period period) {
    FrozenClocks clocks = frozenClocks.get(partition);
    // A new primary has the other members' time only once its epoch-start record commits.
    boolean atCommit = record.getKind() == LogRecord.Kind.EPOCH_START;
    long elapsedNanos = (atCommit ? cluster.getNanos() : creationNanos) - period.startNanos;
    long leftNanos =
        (period.deadlineMicros
                - (atCommit ? getCommitTimeMicros(partition) : record.getTimeMicros()))
            * 1000;
    long lagNanos =
        atCommit
            ? clocks.getMaxLagNanos(Objects.requireNonNull(committingNode).getMember())
            : clocks.getMaxLagNanos(record);
    if (leftNanos > 0
        && elapsedNanos + leftNanos - (lagNanos - period.lostNanos)
            > period.durationNanos * (1 + 2 * MAX_CLOCK_DRIFT)
                + MAX_SKEW_NANOS
                + period.getAllowedUnsharedNanos(record)) {
      checkCondition(
          powerLossNanos.getOrDefault(partition, -1L) > period.startNanos,
          "partition %d: lease %d with a period of %d ms has %d ms left at %s, %d ms after its"
              + " renewal",
          partition,
          leaseId,
          period.durationNanos / 1_000_000,
          leftNanos / 1_000_000,
          record,
          elapsedNanos / 1_000_000);
    }
  }
}
