package io.tenure.core.node;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import java.util.function.Consumer;

/** Passes an operator's declaration of lost history to the partition's primary (R23). */
final class HistoryLossRequests {
  private HistoryLossRequests() {}

  static void declareLoss(Replicas replicas, int partition, Consumer<AdminReply> callback) {
    ClusterMap map = replicas.getMap();
    if (partition < 0 || partition >= map.getPartitionCount()) {
      callback.accept(
          ManagerMessages.createErrorReply(
              ErrorCode.INVALID_ARGUMENT,
              "partition is %d; the limit is 0 to %d"
                  .formatted(partition, map.getPartitionCount() - 1)));
      return;
    }
    if (!map.getMode().hasLevel3()) {
      callback.accept(
          ManagerMessages.createErrorReply(
              ErrorCode.UNSUPPORTED_VERSION,
              ("declare-history-lost needs feature level 3, and the cluster has level %d; use"
                      + " `tenure node declare-lost`, or run `tenure upgrade finalize`")
                  .formatted(map.getMode().featureLevel())));
      return;
    }
    AdminReply refusal =
        ManagerMessages.createErrorReply(
            ErrorCode.UNAVAILABLE,
            ("partition %d has not raised its history floor: it is unavailable, or its replicas are"
                    + " still copying history; repeat the command later")
                .formatted(partition));
    PartitionConfig config = map.findConfig(partition);
    if (config == null) {
      callback.accept(refusal);
      return;
    }
    replicas
        .getHistory()
        .declareLoss(
            config,
            answer ->
                callback.accept(
                    answer
                        .map(
                            report ->
                                AdminReply.newBuilder()
                                    .setHistoryFloor(report.floorIndex())
                                    .build())
                        .orElse(refusal)));
  }
}
