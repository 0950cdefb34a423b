package io.tenure.core.rebuild;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.store.LogStore;

/**
 * Copies the retained records that precede a snapshot, newest first, so that old cursors stay valid
 * on a rebuilt replica.
 */
final class HistoryDownload extends Download {
  private final Counters counters;
  private final LogStore store;
  private final ReplicaRebuild rebuild;
  private final int partition;

  HistoryDownload(
      NodeContext node,
      Transfers transfers,
      LogStore store,
      ReplicaRebuild rebuild,
      int partition,
      int sourceNodeId) {
    super(node.loop(), transfers, sourceNodeId);
    this.counters = node.counters();
    this.store = store;
    this.rebuild = rebuild;
    this.partition = partition;
  }

  @Override
  TransferRequest createRequest() {
    return new TransferRequest(
        TransferRequest.Content.HISTORY,
        partition,
        rebuild.getCheckedPrimaryEpoch(),
        store.getFirstIndex(partition) - 1,
        isUrgent());
  }

  @Override
  void handleChunk(TransferChunk chunk) {
    if (chunk.history().isEmpty()) {
      end();
      rebuild.handleSourceExhausted(getSourceNodeId());
      return;
    }
    store.prependHistory(
        partition,
        chunk.history(),
        stored -> {
          if (stored) {
            counters.increment(Counters.Event.HISTORY_CHUNKS_COPIED);
            completeChunk();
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
