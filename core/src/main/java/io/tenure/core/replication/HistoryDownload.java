package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;

/**
 * Copies the retained records that precede a snapshot, newest first, so that old cursors stay valid
 * on a rebuilt replica.
 */
final class HistoryDownload extends Download {
  private final ReplicaRebuild rebuild;
  private final int partition;

  HistoryDownload(
      ReplicationContext context, ReplicaRebuild rebuild, int partition, int sourceNodeId) {
    super(context, sourceNodeId);
    this.rebuild = rebuild;
    this.partition = partition;
  }

  @Override
  TransferRequest createRequest() {
    return new TransferRequest(
        TransferRequest.Content.HISTORY,
        partition,
        rebuild.getCheckedPrimaryEpoch(),
        context.logs.getStore().getFirstIndex(partition) - 1,
        isUrgent());
  }

  @Override
  void handleChunk(TransferChunk chunk) {
    if (chunk.history().isEmpty()) {
      end();
      rebuild.handleSourceExhausted(getSourceNodeId());
      return;
    }
    context
        .logs
        .getStore()
        .prependHistory(
            partition,
            chunk.history(),
            stored -> {
              if (stored) {
                context.counters.increment(Counters.Event.HISTORY_CHUNKS_COPIED);
                requestChunk();
              } else if (!isEnded()) {
                end();
                rebuild.handleHistoryComplete();
              }
            });
  }

  @Override
  void handleFailure() {
    rebuild.handleHistoryFailure(this);
  }
}
