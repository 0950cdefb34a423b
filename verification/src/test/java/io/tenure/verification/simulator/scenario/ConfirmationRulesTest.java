package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.ClockRange;
import io.tenure.verification.simulator.FrameRules;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R8: which frames confirm a read. */
class ConfirmationRulesTest extends ScriptedPartition {
  private static final long REFUSED = -1;

  @Test
  void acceptsNoPongForPingFromBeforeRead() {
    commitWrite();
    FrameRules.Rule pongs =
        rules.holdFrames(
            frame -> frame.type() == FrameTypes.PONG && frame.target().equals(nodeA.getMachine()));
    CompletableFuture<Long> earlierRead = readCommitIndex();
    deliverMessages();
    deposeNodeA();
    rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.ACKNOWLEDGEMENT
                && frame.target().equals(nodeA.getMachine()));

    CompletableFuture<Long> read = readCommitIndex();
    deliverMessages();
    pongs.remove();
    cluster.awaitResult(earlierRead);

    assertReadIsRefused(read);
  }

  @Test
  void revokesAheadOfLaterPong() {
    commitWrite();
    deposeNodeA();

    assertThat(cluster.awaitResult(readCommitIndex())).isEqualTo(REFUSED);
  }

  @Test
  void needsAcknowledgementOnNewConnection() {
    commitWrite();
    FrameRules.Rule revocations =
        rules.dropFrames(
            frame ->
                frame.type() == FrameTypes.ACKNOWLEDGEMENT
                    && Acknowledgement.decode(frame.body()).round() == 0);
    deposeNodeA();
    deliverMessages();
    rules.holdFrames(frame -> frame.type() == FrameTypes.ACKNOWLEDGEMENT);

    assertThat(revocations.hasMatched()).isTrue();
    assertReadIsRefused(readCommitIndex());
  }

  @Test
  void needsEveryMember() {
    commitWrite();
    cluster.partitionNetwork(List.of(nodeA), List.of(nodeC));

    CompletableFuture<Long> read = readCommitIndex();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(read).isNotDone();
  }

  /** B and C commit a write, of which neither a map nor an append tells A. */
  private void deposeNodeA() {
    holdLaterMaps(nodeA);
    rules.holdFrames(selectAppends(nodeA, _ -> true));
    long index = getCommitIndex();
    markNodesDown(nodeA);
    cluster.runUntil(() -> getCommitIndex() > index);
  }

  private void assertReadIsRefused(CompletableFuture<Long> read) {
    deliverMessages();
    rules.removeRules();
    assertThat(cluster.awaitResult(read)).isEqualTo(REFUSED);
  }

  private CompletableFuture<Long> readCommitIndex() {
    CompletableFuture<Long> index = new CompletableFuture<>();
    nodeA
        .getProcess()
        .getEventLoop()
        .execute(() -> nodeA.findReplicas().readCommitIndex(0, ClockRange.NONE, index::complete));
    return index;
  }
}
