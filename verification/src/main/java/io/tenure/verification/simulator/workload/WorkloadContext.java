package io.tenure.verification.simulator.workload;

import io.tenure.history.HistoryHeader;
import io.tenure.history.HistoryRecorder;
import io.tenure.history.MemoryHistory;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.invariant.ClaimsMatchLog;
import io.tenure.verification.simulator.invariant.CommittedModel;
import io.tenure.verification.simulator.invariant.CountersAreExact;
import io.tenure.verification.simulator.invariant.HoldersAreToldFirst;
import io.tenure.verification.simulator.invariant.HoldsAreExclusive;
import io.tenure.verification.simulator.invariant.JobAttemptsAreCounted;
import io.tenure.verification.simulator.invariant.LockGroupsEndTogether;
import io.tenure.verification.simulator.invariant.LockSetsAreWhole;
import io.tenure.verification.simulator.invariant.ReadsAreFresh;
import io.tenure.verification.simulator.invariant.TransactionsAreSerializable;
import io.tenure.verification.simulator.invariant.TransactionsReadOneState;
import io.tenure.verification.simulator.invariant.UpdatesAreNotLost;
import io.tenure.verification.simulator.invariant.WriteResultsMatchLog;
import io.tenure.verification.simulator.invariant.WritesCommitInOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What all clients of a workload share: the keys, the history and the invariants on results. */
final class WorkloadContext {
  final SimulatedCluster cluster;
  final WorkloadSpec spec;
  final RandomChoices choices;
  final CommittedModel model;
  final ReadsAreFresh reads;
  final TransactionsReadOneState transactions;
  final WriteResultsMatchLog writes;
  final HoldsAreExclusive holds;
  final HoldersAreToldFirst losses;
  final WritesCommitInOrder order;
  final UpdatesAreNotLost updates;
  final ClaimsMatchLog claims;
  final JobAttemptsAreCounted attempts;
  final CountersAreExact counters;
  final LockSetsAreWhole sets;
  final LockGroupsEndTogether groups;
  final KeyNamespace grouped;
  final TransactionsAreSerializable serialOrder;
  final MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);
  final HistoryRecorder recorder;
  final OutageRecorder outages;

  /** Gets only calls on single keys and locks. */
  final KeyNamespace plain;

  /** Also gets transactions, TTLs and shared leases. */
  final KeyNamespace mixed;

  /** Each lock guards one key, in the next partition. */
  final KeyNamespace guarded;

  /** Has shared locks, permits and lock sets, and no key. */
  final KeyNamespace shared;

  boolean stopping;

  /** The true time before which no writer starts a step. */
  long idleEndNanos;

  int lastHistoryId;
  int lastHolderId;

  ConsumerActor.@Nullable Group consumerGroup;

  WorkloadContext(SimulatedCluster cluster, WorkloadSpec spec) {
    this.cluster = cluster;
    this.spec = spec;
    choices = new RandomChoices(cluster.getSimulation().getRandom());
    model = cluster.getMonitor().addObserver(new CommittedModel());
    reads = new ReadsAreFresh(cluster, model);
    transactions = new TransactionsReadOneState(cluster, model);
    writes = cluster.getMonitor().addObserver(new WriteResultsMatchLog(cluster));
    holds = cluster.getMonitor().addObserver(new HoldsAreExclusive(cluster, model));
    losses = cluster.getMonitor().addObserver(new HoldersAreToldFirst(cluster));
    order = cluster.getMonitor().addObserver(new WritesCommitInOrder(cluster));
    updates = cluster.getMonitor().addObserver(new UpdatesAreNotLost(cluster, model));
    claims = cluster.getMonitor().addObserver(new ClaimsMatchLog(cluster, model));
    attempts = cluster.getMonitor().addObserver(new JobAttemptsAreCounted(cluster));
    counters = cluster.getMonitor().addObserver(new CountersAreExact(cluster));
    sets = new LockSetsAreWhole(cluster, model);
    groups = cluster.getMonitor().addObserver(new LockGroupsEndTogether(cluster, model));
    grouped =
        new KeyNamespace(cluster, choices, "grouped/", 1, isEnabled(Activity.LOCK_GROUPS) ? 8 : 0);
    serialOrder = cluster.getMonitor().addObserver(new TransactionsAreSerializable(cluster));
    shared =
        new KeyNamespace(cluster, choices, "shared/", 1, isEnabled(Activity.SHARED_LOCKS) ? 5 : 0);
    guarded = new KeyNamespace(cluster, choices, "guarded/", 1, 1);
    plain = new KeyNamespace(cluster, choices, "plain/", spec.keyCount(), spec.lockCount());
    mixed = new KeyNamespace(cluster, choices, "mixed/", spec.keyCount(), spec.lockCount());
    outages = cluster.getMonitor().addObserver(new OutageRecorder(cluster, history));
    cluster.getMonitor().addObserver(new PrimaryLagRecorder(cluster, history));
    // A history cannot describe claims, increments, or one write that several clients attempt.
    recorder =
        new HistoryRecorder(
            history,
            key ->
                !key.startsWith(IdempotentWriteActor.PREFIX)
                    && !key.startsWith(ClaimsMatchLog.HASH_TAG)
                    && !key.startsWith(TransactionsAreSerializable.PREFIX));
  }

  boolean isEnabled(Activity activity) {
    return spec.activities().contains(activity);
  }

  KeyNamespace drawNamespace() {
    return choices.drawBoolean(0.6) ? plain : mixed;
  }

  /** Returns a namespace for a watch or a mirror. */
  KeyNamespace drawObservedNamespace() {
    return isEnabled(Activity.SHARED_LOCKS) && choices.drawBoolean(0.5) ? shared : drawNamespace();
  }

  byte[] createValue() {
    return writes.createValue(
        choices.drawLogUniform(8, choices.drawBoolean(0.2) ? spec.maxValueBytes() : 64));
  }

  Duration drawLeasePeriod() {
    return choices.drawMillis(1_000, spec.maxLeaseMillis());
  }
}
