package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R7: a poll that reaches a restarted partition replaces its grant's token. */
class LateGrantReplyTest extends ScriptedPartition {
  private static final LockOptions WAITING =
      LockOptions.ttl(Duration.ofHours(1)).waitUpTo(Duration.ofHours(1));

  @Test
  void ignoresOldPrimarysGrantOnceThePollWasRepeated() {
    SimulatedClient waiter = cluster.connectClient();
    Lock lock = cluster.awaitResult(client.acquireLockAsync("lock", WAITING));
    CompletableFuture<Lock> wait = waiter.getApi().acquireLockAsync("lock", WAITING);
    deliverMessages();
    FrameRules.Rule oldReply =
        rules.holdFrames(FrameRules.selectFrames(nodeA, waiter, FrameTypes.RESPONSE));
    cluster.awaitResult(lock.releaseAsync());
    cluster.runUntil(oldReply::hasMatched);
    FrameRules.Rule newReply =
        rules.holdFrames(
            frame ->
                frame.type() == FrameTypes.RESPONSE
                    && !frame.source().equals(nodeA.getMachine())
                    && Response.decode(frame.body()).result() instanceof Result.LockGranted);
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::kill);
    nodeA.wipeDisk();
    startNodes(nodeA, nodeB, nodeC);
    declareLost(nodeA);
    cluster.runUntil(newReply::hasMatched);

    oldReply.remove();
    deliverMessages();
    newReply.remove();

    long token = cluster.awaitResult(wait).fencingToken();
    assertThat(cluster.awaitResult(client.checkTokenAsync("lock", token))).isTrue();
  }
}
