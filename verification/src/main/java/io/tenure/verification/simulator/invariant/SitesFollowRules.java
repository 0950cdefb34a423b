package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import io.tenure.verification.simulator.SitePair;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rules of a pair of sites that the logs show: S1 to S7. */
public final class SitesFollowRules extends Invariant {
  private final SitePair pair;

  /** Every record that either site has committed as the active one, also a lost one, by index. */
  private final List<NavigableMap<Long, LogRecord>> recordsByPartition = new ArrayList<>();

  /** The highest index that any replica of each site has committed or installed. */
  private final Map<SimulatedCluster, long[]> commitIndexesBySite = new HashMap<>();

  private final Map<Long, SiteState> promotionsByTerm = new HashMap<>();

  /** The last forced promotion, and when its site last withheld grants. */
  private long forcedIndex;

  private long withheldNanos;
  private long holdoffMillis;

  public SitesFollowRules(SitePair pair) {
    super(pair.getCluster());
    this.pair = pair;
    for (int partition = 0; partition < cluster.getSpec().partitionCount; partition++) {
      recordsByPartition.add(new TreeMap<>());
    }
    pair.getSites()
        .forEach(site -> commitIndexesBySite.put(site, new long[recordsByPartition.size()]));
  }

  public NavigableMap<Long, LogRecord> getRecords(int partition) {
    return Collections.unmodifiableNavigableMap(recordsByPartition.get(partition));
  }

  private long[] getCommitIndexes(SimulatedNode node) {
    return Objects.requireNonNull(commitIndexesBySite.get(pair.getSiteOf(node)));
  }

  @Override
  public void onAppended(SimulatedNode node, int partition, LogRecord record) {
    SiteState site = Objects.requireNonNull(node.findReplicas()).getMap().getMode().site();
    PartitionConfig config = node.findKnownConfig(partition);
    if (!site.isStandby()
        || config == null
        || config.primary().nodeId() != node.getNodeId()
        || SitePair.getState(pair.getSiteOf(node)).term() != site.term()) {
      return;
    }
    if (!SitePair.getState(pair.getSiteOf(node)).isStandby()) {
      return; // The node's map is old, and it may follow a promoted primary.
    }
    checkCondition(
        record.equals(recordsByPartition.get(partition).get(record.getIndex())),
        "S1: the standby's %s appends %s of partition %d, which the active site has not committed",
        node,
        record,
        partition);
    for (RecordId dependency : listDependencies(record)) {
      checkCondition(
          getCommitIndexes(node)[dependency.partition()] >= dependency.index(),
          "S2: %s appends %s of partition %d before the standby has committed %s",
          node,
          record,
          partition,
          dependency);
    }
  }

  @Override
  public void onSiteCommitted(
      SimulatedNode node, int partition, long index, @Nullable LogRecord record) {
    getCommitIndexes(node)[partition] = Math.max(getCommitIndexes(node)[partition], index);
    if (record == null) {
      return;
    }
    LogRecord earlier = recordsByPartition.get(partition).putIfAbsent(index, record);
    checkCondition(
        earlier == null || earlier.equals(record) || hasForcedRecovery(partition),
        "S3: %s commits %s of partition %d, whose index belongs to %s",
        node,
        record,
        partition,
        earlier);
    SiteState successor = promotionsByTerm.get(SiteState.getTermOf(record.getPrimaryEpoch()) + 1);
    if (earlier == null && successor != null) {
      checkCondition(
          successor.forced(),
          "S4: %s commits %s of partition %d after its site's switchover",
          node,
          record,
          partition);
      checkCondition(
          index <= successor.promotionIndex(),
          "S3: %s commits %s above the ceiling %d",
          node,
          record,
          successor.promotionIndex());
    }
  }

  @Override
  public void onPromoted(ClusterMap map, List<List<LogRecord>> lostRecords) {
    SiteState site = map.getMode().site();
    promotionsByTerm.put(site.term(), site);
    cluster.getCoverage().increment(site.forced() ? "site.forced_promotions" : "site.switchovers");
    if (site.forced()) {
      forcedIndex = site.promotionIndex();
      lostRecords.forEach(
          records -> cluster.getCoverage().add("site.lost_records", records.size()));
    }
    for (int partition = 0; partition < lostRecords.size(); partition++) {
      checkCondition(
          site.forced() || lostRecords.get(partition).isEmpty(),
          "S5: the switchover loses %s of partition %d",
          lostRecords.get(partition),
          partition);
      for (LogRecord record : cluster.getCommittedLog(partition).getRecordsFrom(0)) {
        for (RecordId dependency : listDependencies(record)) {
          checkCondition(
              dependency.index() <= cluster.getCommittedLog(dependency.partition()).getLastIndex()
                  || hasForcedRecovery(dependency.partition()),
              "S2: the promotion keeps %s of partition %d without %s",
              record,
              partition,
              dependency);
        }
      }
    }
  }

  @Override
  public void onMapApplied(SimulatedManager manager, ClusterMap map) {
    // This map has not become the cluster's yet.
    SiteState previous = SitePair.getState(pair.getActive());
    if (previous.grantsWithheld()) {
      withheldNanos = cluster.getNanos();
    }
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    SiteState site = SitePair.getState(pair.getActive());
    holdoffMillis = site.forced() ? site.holdoffMillis() : holdoffMillis;
    if (forcedIndex == 0 || record.getIndex() < forcedIndex) {
      return;
    }
    for (Effect effect : effects) {
      if (effect.kind() == EffectKind.LEASE_RENEW || effect.kind() == EffectKind.LOCK_GRANT) {
        checkCondition(
            LeaseIds.getIndex(effect.leaseId()) > forcedIndex,
            "S6: %s of partition %d has %s for a lease from before the forced promotion",
            record,
            partition,
            effect.kind());
      }
      if (effect.kind() == EffectKind.LOCK_GRANT && Keys.findConsumerName(effect.key()) == null) {
        double elapsedMillis = (cluster.getNanos() - withheldNanos) * (1 + MAX_CLOCK_DRIFT) / 1e6;
        checkCondition(
            !site.grantsWithheld() && elapsedMillis >= holdoffMillis,
            "S7: %s of partition %d grants a lock %.0f ms into a holdoff of %d ms; grantsWithheld"
                + " is %b",
            record,
            partition,
            elapsedMillis,
            holdoffMillis,
            site.grantsWithheld());
      }
    }
  }

  private boolean hasForcedRecovery(int partition) {
    return pair.getSites().stream()
        .map(site -> site.getMap().findConfig(partition))
        .anyMatch(config -> config != null && config.forciblyRecovered());
  }

  private static List<RecordId> listDependencies(LogRecord record) {
    TransactionEntry entry = TransactionEntry.readEntry(record.openBody());
    List<RecordId> dependencies = new ArrayList<>();
    if (entry instanceof TransactionEntry.Decision decision) {
      dependencies.addAll(decision.intents());
    } else if (entry instanceof TransactionEntry.Commit commit) {
      dependencies.add(commit.decision());
    } else if (entry instanceof TransactionEntry.Discard discard) {
      discard.deliveries().forEach(delivery -> dependencies.addAll(delivery.acknowledgements()));
    }
    return dependencies;
  }
}
