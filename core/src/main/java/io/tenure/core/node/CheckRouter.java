package io.tenure.core.node;

import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends grant checks to the lock's primary, through another node while that primary does not answer
 * directly. The two may share no partition, so no failure detector watches their link.
 */
final class CheckRouter {
  private final Member self;
  private final ClusterMap map;
  private final PrimaryReader reader;
  private final Map<Integer, Member> relaysByPrimaryId = new HashMap<>();

  /** The primaries with a relay, and a direct check in flight that tests the link. */
  private final BitSet probedPrimaryIds = new BitSet();

  CheckRouter(Member self, ClusterMap map, PrimaryReader reader) {
    this.self = self;
    this.map = map;
    this.reader = reader;
  }

  static boolean isAnswer(Result result) {
    return result instanceof Result.LockGranted || result instanceof Result.Conflict;
  }

  /** Sends {@code operation} to the partition of {@code config}. {@code callback} runs once. */
  void sendCheck(
      PartitionConfig config, Operation.CheckToken operation, Consumer<Result> callback) {
    int primaryId = config.primary().nodeId();
    Member relay = relaysByPrimaryId.get(primaryId);
    FirstResult first = new FirstResult(callback);
    reader.startRead(
        config.partition(),
        operation,
        relay,
        result -> {
          if (!first.delivered
              && !isAnswer(result)
              && Objects.equals(relay, relaysByPrimaryId.get(primaryId))) {
            relaysByPrimaryId.compute(primaryId, (_, _) -> findNextRelay(map, self, config, relay));
          }
          first.deliverResult(result);
        });
    if (relay != null && !probedPrimaryIds.get(primaryId)) {
      probedPrimaryIds.set(primaryId);
      reader.startRead(
          config.partition(),
          operation,
          result -> {
            probedPrimaryIds.clear(primaryId);
            if (isAnswer(result)) {
              relaysByPrimaryId.remove(primaryId);
              first.deliverResult(result);
            }
          });
    }
  }

  /** The lock's secondaries come first, because they are known to be connected to its primary. */
  static @Nullable Member findNextRelay(
      ClusterMap map, Member self, PartitionConfig config, @Nullable Member failedRelay) {
    List<Member> candidates =
        Stream.concat(config.inSync().stream(), map.getNodes().stream().map(NodeInfo::toMember))
            .filter(member -> map.isRunning(member) && !member.equals(self))
            .filter(member -> member.nodeId() != config.primary().nodeId())
            .distinct()
            .toList();
    int nextIndex = candidates.indexOf(failedRelay) + 1;
    return nextIndex < candidates.size() ? candidates.get(nextIndex) : null;
  }

  /** Passes on the first result of a check that was sent on two routes. */
  private static final class FirstResult {
    private final Consumer<Result> callback;
    private boolean delivered;

    FirstResult(Consumer<Result> callback) {
      this.callback = callback;
    }

    void deliverResult(Result result) {
      if (!delivered) {
        delivered = true;
        callback.accept(result);
      }
    }
  }
}
