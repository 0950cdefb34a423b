package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.FeedNotice;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Result;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The search for a replica that serves one partition. It asks each replica once per round, and
 * backs off between rounds.
 */
final class ReplicaSearch {
  private static final int MAX_DELAY_TICKS = FeedEngine.toTicks(1_000);

  private final Set<Integer> candidateNodeIds = new LinkedHashSet<>();
  private final Set<Integer> triedNodeIds = new HashSet<>();
  private final Set<Integer> lackingNodeIds = new HashSet<>();
  private @Nullable PartitionConfig newestConfig;
  private Level2HistoryVote vote = new Level2HistoryVote();
  private long floorIndex;
  private int roundCount;
  private int remainingDelayTicks;
  private int historyMissingTicks;
  private int refusedTicks;
  private int delayedTicks;

  /** The call that reads the commit index while no stream reaches the primary. */
  @Nullable CompletableFuture<Result> indexCall;

  /** Adds candidates to this round, in order of preference. */
  void addCandidates(List<Integer> nodeIds) {
    candidateNodeIds.addAll(nodeIds);
  }

  /** Returns a node that this round has not tried, or -1. */
  int takeCandidate() {
    for (int nodeId : candidateNodeIds) {
      if (triedNodeIds.add(nodeId)) {
        return nodeId;
      }
    }
    return -1;
  }

  void markHistoryMissing(int nodeId, FeedNotice notice) {
    triedNodeIds.add(nodeId);
    lackingNodeIds.add(nodeId);
    vote.addNotice(notice);
    if (notice.hasGapState(FeedNotice.GapState.BELOW_FLOOR)) {
      floorIndex = Math.max(floorIndex, notice.value() + 1);
    }
    PartitionConfig config = notice.config();
    if (config != null && (newestConfig == null || config.epoch() >= newestConfig.epoch())) {
      newestConfig = config;
      addCandidates(config.assigned());
    }
  }

  boolean isHistoryMissingOnInSyncSet() {
    return newestConfig != null
        && newestConfig.inSync().stream()
            .allMatch(member -> lackingNodeIds.contains(member.nodeId()));
  }

  /** Returns the highest floor that a replica has reported above the request, or 0 (R23). */
  long getFloorIndex() {
    return floorIndex;
  }

  Level2HistoryVote getVote() {
    return vote;
  }

  /** Returns the candidates that may have the history. */
  List<Integer> getUnresolvedNodeIds() {
    return candidateNodeIds.stream().filter(nodeId -> !lackingNodeIds.contains(nodeId)).toList();
  }

  /** Returns for how long consecutive rounds have found the history missing. */
  int getHistoryMissingTicks() {
    return historyMissingTicks;
  }

  /** Returns for how long consecutive rounds have met a node's limit. */
  int getRefusedTicks() {
    return refusedTicks;
  }

  /** Returns the sum of the delays between the rounds so far. */
  int getDelayedTicks() {
    return delayedTicks;
  }

  void endRound(boolean historyMissing, boolean refused) {
    candidateNodeIds.clear();
    triedNodeIds.clear();
    lackingNodeIds.clear();
    vote = new Level2HistoryVote();
    floorIndex = 0;
    roundCount++;
    remainingDelayTicks = Math.min(1 + roundCount / 3, MAX_DELAY_TICKS);
    delayedTicks += remainingDelayTicks;
    historyMissingTicks = historyMissing ? historyMissingTicks + remainingDelayTicks : 0;
    refusedTicks = refused ? refusedTicks + remainingDelayTicks : 0;
  }

  void setDelayTicks(int delayTicks) {
    remainingDelayTicks = delayTicks;
  }

  /** Counts one tick of the delay between rounds, and returns whether the delay is over. */
  boolean countDownDelay() {
    return --remainingDelayTicks <= 0;
  }
}
