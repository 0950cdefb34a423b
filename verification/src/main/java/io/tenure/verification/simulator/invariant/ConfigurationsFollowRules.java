package io.tenure.verification.simulator.invariant;

import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.SiteState;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedManager;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * R2 to R4: epochs rise, at least two members are in sync, only an in-sync node is promoted, and
 * only the primary of an epoch creates its records.
 */
final class ConfigurationsFollowRules extends Invariant {
  private record EpochId(int partition, long primaryEpoch) {}

  private final Map<EpochId, Member> primariesByEpoch = new HashMap<>();
  private final Map<EpochId, Long> lastIndexesByEpoch = new HashMap<>();

  ConfigurationsFollowRules(SimulatedCluster cluster) {
    super(cluster);
  }

  @Override
  public void onMapApplied(SimulatedManager manager, ClusterMap map) {
    // The cluster's map is still the one before this command.
    ClusterMap previousMap = cluster.getMap();
    // A failback, a copied recovery or a site's promotion gives each primary a new epoch, also one
    // that has ended.
    boolean standby = previousMap.getMode().site().isStandby() || map.getMode().site().isStandby();
    for (PartitionConfig config : map.createUpdate(previousMap.getVersion()).configs()) {
      PartitionConfig previous = previousMap.findConfig(config.partition());
      checkCondition(
          previous == null
              || previous.primaryEpoch() == config.primaryEpoch()
              || (standby && previous.primary().equals(config.primary()))
              || config.primary().incarnation()
                  >= previousMap.getNode(config.primary().nodeId()).incarnation(),
          "%s promotes a superseded incarnation",
          config);
    }
  }

  @Override
  public void onConfigChanged(@Nullable PartitionConfig previous, PartitionConfig config) {
    long assignedCount =
        config.inSync().stream()
            .map(Member::nodeId)
            .filter(config.assigned()::contains)
            .distinct()
            .count();
    checkCondition(
        assignedCount >= 2
            && assignedCount == config.inSync().size()
            && config.inSync().contains(config.primary()),
        "%s lacks a primary and a secondary on distinct assigned nodes",
        config);
    Member epochPrimary =
        primariesByEpoch.computeIfAbsent(
            new EpochId(config.partition(), config.primaryEpoch()), _ -> config.primary());
    checkCondition(
        epochPrimary.equals(config.primary()),
        "%s reuses the primary epoch of %s",
        config,
        epochPrimary);
    if (previous == null) {
      return;
    }
    checkCondition(
        config.epoch() > previous.epoch(), "%s does not raise the epoch of %s", config, previous);
    if (config.primaryEpoch() != previous.primaryEpoch()) {
      checkCondition(
          config.primaryEpoch() > previous.epoch() && config.primaryEpoch() <= config.epoch(),
          "the primary epoch of %s does not follow %s",
          config,
          previous);
      // One command can admit a member and then promote it. CommitsAreDurable covers that case.
      checkCondition(
          config.primaryEpoch() > previous.epoch() + 1
              || config.generationIndex() > previous.generationIndex()
              || previous.findInSync(config.primary().nodeId()) != null,
          "%s promotes a node that is not in sync in %s",
          config,
          previous);
    }
  }

  @Override
  public void onAppended(SimulatedNode node, int partition, LogRecord record) {
    if (SiteState.getTermOf(record.getPrimaryEpoch()) != cluster.getMap().getMode().site().term()) {
      return; // It is a copy, which SitesFollowRules checks.
    }
    EpochId epoch = new EpochId(partition, record.getPrimaryEpoch());
    if (record.getIndex() > lastIndexesByEpoch.getOrDefault(epoch, 0L)) {
      lastIndexesByEpoch.put(epoch, record.getIndex());
      checkCondition(
          node.getMember().equals(primariesByEpoch.get(epoch)),
          "partition %d: %s created %s, but is not that epoch's primary",
          partition,
          node,
          record);
    }
  }
}
