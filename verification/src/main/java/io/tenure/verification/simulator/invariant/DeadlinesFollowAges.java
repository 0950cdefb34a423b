package io.tenure.verification.simulator.invariant;

import io.tenure.core.log.ReplicaLog;
import io.tenure.history.HistoryEvent.ClockLag;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * P3 and R11 for a partition on record ages, in true time. No lease or TTL ends before its whole
 * period since its record's creation. At every commit, the primary proves that time to within the
 * skew bound, less only what {@link AgeWitnesses} finds that no replica could tell it.
 */
public final class DeadlinesFollowAges extends Invariant {
  private static final long MAX_SKEW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long ROUNDING_NANOS = TimeUnit.MICROSECONDS.toNanos(10);

  /** An age arrives late by its message's delay, so a slower commit is no exchange. */
  private static final long MAX_EXCHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The history's checker limits this to the time frozen. */
  private static final long UNKNOWN_LAG_NANOS = TimeUnit.DAYS.toNanos(1);

  /**
   * A live deadline, which {@code record} set or, by starting the ages, took over.
   *
   * @param witnesses null before the start of the ages
   */
  private record Period(LogRecord record, long deadlineMicros, @Nullable AgeWitnesses witnesses) {}

  private static final class Partition {
    /** By key, or by lease id. */
    final Map<Object, Period> periods = new LinkedHashMap<>();

    long lastCommitNanos;
  }

  private final List<Partition> partitions;
  private final List<ClockLag> lags = new ArrayList<>();
  private long lastFreezeNanos = -1;
  private @Nullable SimulatedNode committingNode;

  DeadlinesFollowAges(SimulatedCluster cluster) {
    super(cluster);
    partitions =
        IntStream.range(0, cluster.getSpec().partitionCount)
            .mapToObj(_ -> new Partition())
            .toList();
  }

  /** Returns the intervals in which freezes may have kept the age of a live deadline too low. */
  public List<ClockLag> listClockLags() {
    IntStream.range(0, partitions.size())
        .forEach(partition -> recordLag(partition, Long.MAX_VALUE));
    return List.copyOf(lags);
  }

  @Override
  public void onFrozen(SimulatedHost host) {
    if (host instanceof SimulatedNode) {
      lastFreezeNanos = cluster.getNanos();
    }
  }

  @Override
  public void onLogReplaced(SimulatedNode node, int partition) {
    if (node.getLog(partition).getBaseIndex() == node.getLog(partition).getLastIndex()) {
      listWitnesses(partition).forEach(witnesses -> witnesses.removeNode(node));
    }
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    if (previous == null) {
      return;
    }
    if (config.generationIndex() > previous.generationIndex()) {
      recordLag(config.partition(), cluster.getNanos());
      partitions.get(config.partition()).periods.clear();
    } else if (config.primaryEpoch() == previous.primaryEpoch() && !hasFrozenNode()) {
      SimulatedNode primary = cluster.getNode(config.primary().nodeId());
      for (Member member : config.inSync()) {
        if (!previous.inSync().contains(member) && cluster.isRunning(member)) {
          listWitnesses(config.partition())
              .forEach(
                  witnesses ->
                      witnesses.recordJoin(
                          primary, cluster.getNode(member.nodeId()), lastFreezeNanos));
        }
      }
    }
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
    SimulatedNode node = Objects.requireNonNull(committingNode);
    ReplicaLog log = node.findLogWithAges(partition);
    boolean onAges = log != null && record.getIndex() >= log.getAges().getStartIndex();
    Map<Object, Period> periods = partitions.get(partition).periods;
    recordLag(partition, cluster.getNanos());
    if (record.getKind() == LogRecord.Kind.AGES_START) {
      periods.replaceAll(
          (_, period) ->
              new Period(record, period.deadlineMicros, createWitnesses(partition, record)));
      cluster.getCoverage().add("ages.migrated_deadlines", periods.size());
    } else if (onAges && isCommittedByPrimary(partition, record)) {
      periods.forEach((name, period) -> checkNotLate(partition, record, name, period));
      if (!Objects.requireNonNull(log).getAges().listSamples().isEmpty()) {
        cluster.getCoverage().increment("ages.commits_with_samples");
      }
    }
    for (Effect effect : effects) {
      applyEffect(partition, record, effect, onAges);
    }
  }

  private void applyEffect(int partition, LogRecord record, Effect effect, boolean onAges) {
    Map<Object, Period> periods = partitions.get(partition).periods;
    Object name =
        effect instanceof Effect.LeaseChange ? effect.leaseId() : CommittedModel.decodeKey(effect);
    EffectKind kind = effect.kind();
    long deadlineMicros = 0;
    if (kind == EffectKind.LEASE_EXPIRE || kind == EffectKind.KEY_EXPIRE) {
      checkNotEarly(partition, record, name, periods.get(name));
    } else if (effect instanceof Effect.Put put) {
      if (put.deadlineIndex() != 0) {
        // A deadline that was copied from another key is checked on that key.
        periods.computeIfPresent(
            name, (_, kept) -> kept.deadlineMicros == put.deadlineMicros() ? kept : null);
        return;
      }
      deadlineMicros = put.deadlineMicros();
    } else if (kind == EffectKind.LEASE_GRANT || kind == EffectKind.LEASE_RENEW) {
      deadlineMicros = ((Effect.LeaseChange) effect).deadlineMicros();
    } else if (kind != EffectKind.DELETE && kind != EffectKind.LEASE_RELEASE) {
      return;
    }
    if (deadlineMicros == 0) {
      periods.remove(name);
    } else {
      periods.put(
          name,
          new Period(record, deadlineMicros, onAges ? createWitnesses(partition, record) : null));
    }
  }

  private AgeWitnesses createWitnesses(int partition, LogRecord record) {
    long creationNanos = getCreationNanos(partition, record);
    AgeWitnesses witnesses = new AgeWitnesses(cluster, creationNanos);
    if (isCommittedByPrimary(partition, record)) {
      listMembers(partition).forEach(witnesses::addReceiver);
      if (lastFreezeNanos < creationNanos) {
        witnesses.limitLag(Objects.requireNonNull(committingNode), 0);
      }
    }
    return witnesses;
  }

  private void checkNotEarly(
      int partition, LogRecord record, Object name, @Nullable Period period) {
    if (period != null && period.witnesses != null) {
      long elapsedNanos =
          getCreationNanos(partition, record) - getCreationNanos(partition, period.record);
      long periodNanos = 1000 * (period.deadlineMicros - period.record.getTimeMicros());
      checkCondition(
          elapsedNanos * (1 + MAX_CLOCK_DRIFT) + ROUNDING_NANOS >= periodNanos,
          "partition %d: %s expires %s after %d of %d ns",
          partition,
          record,
          name,
          elapsedNanos,
          periodNanos);
    }
  }

  private void checkNotLate(int partition, LogRecord record, Object name, Period period) {
    AgeWitnesses witnesses = period.witnesses;
    if (witnesses == null) {
      return;
    }
    SimulatedNode primary = Objects.requireNonNull(committingNode);
    long creationNanos = getCreationNanos(partition, record);
    if (cluster.getNanos() - creationNanos <= MAX_EXCHANGE_NANOS
        && lastFreezeNanos < creationNanos
        && listMembers(partition).stream().noneMatch(member -> member.getMachine().isFrozen())) {
      witnesses.recordExchange(primary, listMembers(partition), creationNanos);
    }
    long timeMicros = primary.getRecordTimeMicros(partition, period.record.getIndex());
    long elapsedNanos = cluster.getNanos() - getCreationNanos(partition, period.record);
    long lagNanos = elapsedNanos - 1000 * (timeMicros - period.record.getTimeMicros());
    Long allowedNanos = witnesses.findLagNanos(primary);
    if (allowedNanos == null) {
      witnesses.limitLag(primary, Math.max(0, lagNanos));
    } else if (timeMicros < period.deadlineMicros) {
      checkCondition(
          lagNanos <= allowedNanos + MAX_SKEW_NANOS + elapsedNanos * 2 * MAX_CLOCK_DRIFT,
          "partition %d: at the commit of %s, %s lacks %d ms of the %d ms since %s set the deadline"
              + " of %s; %d ms are unprovable",
          partition,
          record,
          primary,
          lagNanos / 1_000_000,
          elapsedNanos / 1_000_000,
          period.record,
          name,
          allowedNanos / 1_000_000);
    }
  }

  /** Covers the time since the last commit with the highest lag that any member may have. */
  private void recordLag(int partition, long endNanos) {
    long startNanos = partitions.get(partition).lastCommitNanos;
    partitions.get(partition).lastCommitNanos = cluster.getNanos();
    if (lastFreezeNanos < 0 || endNanos == startNanos) {
      return;
    }
    long lagNanos = 0;
    for (AgeWitnesses witnesses : listWitnesses(partition)) {
      for (SimulatedNode member : listMembers(partition)) {
        lagNanos =
            Math.max(
                lagNanos,
                Objects.requireNonNullElse(witnesses.findLagNanos(member), UNKNOWN_LAG_NANOS));
      }
    }
    if (lagNanos > 0) {
      lags.add(new ClockLag(partition, startNanos, endNanos, lagNanos, /* lostNanos= */ 0));
    }
  }

  private boolean isCommittedByPrimary(int partition, LogRecord record) {
    PartitionConfig config = cluster.getConfig(partition);
    return record.getPrimaryEpoch() == config.primaryEpoch()
        && Objects.requireNonNull(committingNode).getMember().equals(config.primary());
  }

  private boolean hasFrozenNode() {
    return cluster.getNodes().stream().anyMatch(node -> node.getMachine().isFrozen());
  }

  private List<SimulatedNode> listMembers(int partition) {
    return cluster.getConfig(partition).inSync().stream()
        .filter(member -> !member.isPlaceholder())
        .map(member -> cluster.getNode(member.nodeId()))
        .toList();
  }

  private List<AgeWitnesses> listWitnesses(int partition) {
    return partitions.get(partition).periods.values().stream()
        .map(Period::witnesses)
        .filter(Objects::nonNull)
        .toList();
  }

  private long getCreationNanos(int partition, LogRecord record) {
    return cluster.getCommittedLog(partition).getCreationNanos(record);
  }
}
