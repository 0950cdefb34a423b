package io.tenure.core.node;

import io.tenure.core.NodeContext;
import io.tenure.core.state.StepSender;
import io.tenure.protocol.AttemptId;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Sends the steps of transactions, through another node while a primary does not answer directly.
 * It has connections of its own, so that a large prepare delays no grant check.
 */
final class StepRouter implements StepSender {
  /** No attempt has this number, so the step has no effect. */
  private static final TransactionStep PROBE = new TransactionStep.Abort(new AttemptId(0, 0, 0));

  private final NodeContext context;
  private final Member self;
  private final ClusterMap map;
  private final PrimaryReader reader;
  private final Map<Integer, Member> relaysByPrimaryId = new HashMap<>();

  /** The primaries with a relay, and a probe in flight that tests the direct link. */
  private final BitSet probedPrimaryIds = new BitSet();

  StepRouter(NodeContext context, Member self, Replicas replicas) {
    this.context = context;
    this.self = self;
    this.map = replicas.getMap();
    this.reader = new PrimaryReader(context, self, replicas);
  }

  @Override
  public void sendStep(int partition, TransactionStep step, Consumer<Result> callback) {
    context.loop().defer(() -> routeStep(partition, step, callback));
  }

  void handleTick(long nowNanos) {
    reader.handleTick(nowNanos);
  }

  private void routeStep(int partition, TransactionStep step, Consumer<Result> callback) {

    PartitionConfig config = map.findConfig(partition);
    if (config == null) {
      callback.accept(createRefusal(partition));
      return;
    }
    int primaryId = config.primary().nodeId();
    Member relay = relaysByPrimaryId.get(primaryId);
    reader.startRead(
        partition,
        step,
        relay,
        result -> {
          boolean timedOut = result.equals(PrimaryReader.TIMED_OUT);
          if (timedOut
              && primaryId != self.nodeId()
              && Objects.equals(relay, relaysByPrimaryId.get(primaryId))) {
            relaysByPrimaryId.compute(
                primaryId, (_, _) -> CheckRouter.findNextRelay(map, self, config, relay));
          }
          callback.accept(timedOut ? createRefusal(partition) : result);
        });
    if (relay != null && !probedPrimaryIds.get(primaryId)) {
      probedPrimaryIds.set(primaryId);
      reader.startRead(
          partition,
          PROBE,
          result -> {
            probedPrimaryIds.clear(primaryId);
            if (result instanceof Result.Written) {
              relaysByPrimaryId.remove(primaryId);
            }
          });
    }
  }

  private static Result createRefusal(int partition) {
    return new Result.Failure(
        ErrorCode.UNAVAILABLE, "partition " + partition + " of the transaction does not answer");
  }
}
