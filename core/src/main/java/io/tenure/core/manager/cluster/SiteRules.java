package io.tenure.core.manager.cluster;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.manager.proto.SiteChange;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SourceState;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Sha256;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rules by which a change of the site's role changes its configurations (S1, S3, S5, S6, S10).
 */
public final class SiteRules {
  private final ClusterState state;

  public SiteRules(ClusterState state) {
    this.state = state;
  }

  public long findHighestLimitIndex() {
    return listConfigs().stream().mapToLong(config -> config.window().limitIndex()).max().orElse(0);
  }

  /** Returns what a standby copies from this site. */
  public SourceState createSourceState() {
    SourceState.Builder source =
        SourceState.newBuilder()
            .setConsumers(state.getConsumers().addTo(StateSnapshot.newBuilder()))
            .setForcedPromotionIndex(state.getSite().getForcedPromotionIndex());
    for (PartitionConfig config : listConfigs()) {
      source
          .addPartitionsBuilder()
          .setGenerationIndex(config.generationIndex())
          .setHoldersStopped(config.holdersStopped())
          .setWindow(StoredMap.encodeWindow(config.window()).toBuilder().clearLimitIndex());
    }
    long hash =
        ByteBuffer.wrap(Sha256.createDigest().digest(source.build().toByteArray())).getLong();
    return source.setHash(hash).setMapVersion(state.getVersion()).build();
  }

  void applyChange(SiteChange change) {
    SiteRecord previous = state.getSite();
    SiteRecord next = change.getRecord();
    if (next.getVersion() != previous.getVersion() + 1) {
      return;
    }
    if (SiteRecords.isStandby(next)) {
      for (PartitionConfig config : listConfigs()) {
        followSource(config, next.getTerm(), change);
      }
      if (change.hasSource()) {
        state.getConsumers().restoreFrom(change.getSource().getConsumers());
      }
    } else if (SiteRecords.isStandby(previous)) {
      if (!areCurrent(change.getPositionsList())) {
        return;
      }
      change
          .getPositionsList()
          .forEach(position -> promotePartition(position, next.getPromotionIndex()));
      state.setPromotionReports(next.getForced() ? change.getPositionsList() : List.of());
    } else if (next.getCeilingIndex() > 0 && findHighestLimitIndex() > next.getCeilingIndex()) {
      return;
    }
    state.setSite(next);
  }

  /** Makes the standby unpromotable until it has caught up again (S2). */
  void reopenClosure() {
    SiteRecord site = state.getSite();
    state.setSite(
        site.toBuilder()
            .setVersion(site.getVersion() + 1)
            .setClosureRound(SiteRecords.getReopenedRound(site))
            .build());
  }

  /** Returns {@code window} with the limit that this site's role allows (S3). */
  IndexWindow boundWindow(IndexWindow window) {
    SiteRecord site = state.getSite();
    if (SiteRecords.isStandby(site)) {
      return window.withLimit(ClusterSettings.MAX_BASE_INDEX);
    }
    return site.getCeilingIndex() > 0 && window.limitIndex() > site.getCeilingIndex()
        ? window.withLimit(site.getCeilingIndex())
        : window;
  }

  private boolean areCurrent(List<PartitionSiteReport> positions) {
    return positions.size() == state.getPartitionCount()
        && positions.stream()
            .allMatch(
                position ->
                    state.getConfig(position.getPartition()).primaryEpoch()
                        == position.getPrimaryEpoch());
  }

  /**
   * The recovery point makes R7 refuse the cursors that have passed the last copied record (S9).
   */
  private void promotePartition(PartitionSiteReport position, long promotionIndex) {
    PartitionConfig config = state.getConfig(position.getPartition());
    IndexWindow window =
        config
            .window()
            .withLimit(promotionIndex)
            .advancePast(
                new RecoveryPoint(
                    config.epoch() + 1, position.getLastPrimaryEpoch(), position.getLastIndex()),
                IndexWindow.getMinSize(config.generationIndex()));
    state.putConfig(
        new ConfigBuilder(config)
            .promoteMember(config.primary())
            .markHandedOver()
            .setWindow(window)
            .build());
  }

  private void followSource(PartitionConfig config, long term, SiteChange change) {
    IndexWindow window = config.window();
    long generationIndex = config.generationIndex();
    boolean holdersStopped = config.holdersStopped();
    if (change.hasSource()) {
      SourceState.Partition source = change.getSource().getPartitions(config.partition());
      window = StoredMap.decodeWindow(source.getWindow());
      generationIndex = source.getGenerationIndex();
      holdersStopped = source.getHoldersStopped();
    }
    window = window.withLimit(ClusterSettings.MAX_BASE_INDEX);
    if (SiteState.getTermOf(config.epoch()) < term
        || generationIndex != config.generationIndex()
        || !window.equals(config.window())) {
      state.putConfig(
          new ConfigBuilder(config)
              .startTerm(term)
              .promoteMember(config.primary())
              .markHandedOver()
              .setGeneration(
                  generationIndex,
                  holdersStopped,
                  generationIndex > state.getSettings().getBaseIndex())
              .setWindow(window)
              .build());
    }
  }

  private List<PartitionConfig> listConfigs() {
    return IntStream.range(0, state.isPlaced() ? state.getPartitionCount() : 0)
        .mapToObj(state::getConfig)
        .toList();
  }
}
