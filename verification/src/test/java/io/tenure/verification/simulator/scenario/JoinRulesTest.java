package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.verification.simulator.FrameRules;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R3 and R6: when a learner may join, and what it must keep until then. */
class JoinRulesTest extends JoinScenario {
  @Test
  void proposesLearnerOnlyAfterItSyncsEpochStartRecord() {
    FrameRules.Rule appendsToC = evictNodeC();
    rules.holdFrames(FrameRules.selectFrames(nodeB, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    rules.holdFrames(FrameRules.selectFrames(nodeC, nodeA, FrameTypes.ACKNOWLEDGEMENT));
    long index = startWrite(nodeB);
    holdLaterMaps(nodeA);
    holdAppends(nodeB, nodeA);
    holdAppends(nodeA, nodeC);
    nodeC.getDisk().setSyncStuck(true);
    promoteNode(nodeB);

    appendsToC.remove();
    awaitFrame(selectAcknowledgements(nodeC, getCommitIndex()));

    assertJoinCount(nodeB, 0);
    assertThat(nodeC.getLog(0).getDurableIndex()).isLessThan(index);
    assertThat(nodeA.isServing(0)).as("A can still commit the record that C lacks").isTrue();
    nodeC.getDisk().setSyncStuck(false);
    assertRecovery();
  }

  @Test
  void creditsNoAcknowledgementToLaterIncarnation() {
    evictNodeC();
    commitWrite();
    FrameRules.Rule appends = holdAppends(nodeA, nodeB);

    restartNode(nodeB, nodeB::wipeDisk);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(appends.hasMatched()).isTrue();
    assertThat(nodeB.getLog(0).getLastIndex()).isZero();
    assertJoinCount(nodeA, 0);
    assertRecovery();
  }

  @Test
  void replacesFailedMemberByLearnerWhileCommitsAreStalled() {
    FrameRules.Rule appendsToC = evictNodeC();
    nodeA.kill();
    cluster.runUntil(() -> nodeB.getLog(0).getDurableIndex() > getCommitIndex());
    long epochStartIndex = nodeB.getLog(0).getLastIndex();
    PartitionConfig blocked = getConfig();
    assertThat(blocked.inSync()).containsExactly(nodeA.getMember(), nodeB.getMember());
    FrameRules.Rule proposals = holdProposals();

    appendsToC.remove();
    assertUncommitted(epochStartIndex);
    assertThat(nodeC.getLog(0).getDurableIndex())
        .as("learner's durable index")
        .isEqualTo(epochStartIndex);
    proposals.remove();
    commitWrite();

    assertThat(getConfig().epoch()).isEqualTo(blocked.epoch() + 1);
    assertThat(getConfig().inSync()).containsExactly(nodeB.getMember(), nodeC.getMember());
    assertRecovery();
  }

  @Test
  void keepsAcknowledgedRecordsWhenOlderSnapshotArrives() {
    nodeC.kill();
    // A blocked primary sends a snapshot to a learner that lacks more than 50,000 records.
    while (getCommitIndex() < 51_000) {
      cluster.awaitResult(
          CompletableFuture.allOf(
              IntStream.range(0, 500)
                  .mapToObj(_ -> client.putAsync("filler", ""))
                  .toArray(CompletableFuture<?>[]::new)));
    }
    FrameRules.Rule lastChunk =
        rules.holdFrames(
            FrameRules.selectFrames(nodeA, nodeC, FrameTypes.TRANSFER_CHUNK)
                .and(
                    frame -> {
                      TransferChunk chunk = TransferChunk.decode(frame.body());
                      return chunk.snapshot().length == 0 && chunk.position().index() > 0;
                    }));
    nodeB.kill();
    startNodes(nodeC);
    cluster.runUntil(lastChunk::hasMatched);
    // B unblocks the partition, so that C catches up from the log and joins.
    startNodes(nodeB);
    cluster.awaitHealthy();
    long index = commitWrite();

    lastChunk.remove();
    awaitFrame(FrameRules.selectFrames(nodeA, nodeC, FrameTypes.TRANSFER_CHUNK));
    deliverMessages();

    assertThat(getCount(nodeC, Counters.Event.SNAPSHOTS_INSTALLED))
        .as("installed snapshots")
        .isZero();
    assertThat(nodeC.getLog(0).getDurableIndex()).isEqualTo(index);
    assertRecovery();
  }
}
