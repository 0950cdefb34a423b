package io.tenure.core.rebuild;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.map.Member;

/** Copies the retained records that precede the log from one source, newest first. */
final class HistoryDownload extends Download {
  private final Counters counters;
  private final LogStore store;
  private final HistoryRepair repair;
  private final Member source;
  private final int partition;

  HistoryDownload(
      NodeContext node,
      Transfers transfers,
      LogStore store,
      HistoryRepair repair,
      int partition,
      Member source) {
    super(node.loop(), transfers, source.nodeId());
    this.counters = node.counters();
    this.store = store;
    this.repair = repair;
    this.source = source;
    this.partition = partition;
  }

  Member getSource() {
    return source;
  }

  @Override
  TransferRequest createRequest() {
    return new TransferRequest(
        TransferRequest.Content.HISTORY,
        partition,
        repair.getCheckedPrimaryEpoch(),
        store.getFirstIndex(partition) - 1,
        isUrgent());
  }

  @Override
  void handleChunk(TransferChunk chunk) {
    if (chunk.history().isEmpty()) {
      end();
      repair.handleSourceExhausted(source);
      return;
    }
    store.prependHistory(
        partition,
        chunk.history(),
        stored -> {
          if (isEnded()) {
            return;
          }
          if (stored) {
            counters.increment(Counters.Event.HISTORY_CHUNKS_COPIED);
            repair.handleChunkStored(source);
            if (store.getFirstIndex(partition) - 1
                == chunk.history().getFirst().getPreviousIndex()) {
              completeChunk();
            } else {
              // The next chunk would not adjoin the log.
              end();
              repair.restartDownload();
            }
          } else {
            end();
            repair.handleChunkRefused();
          }
        });
  }

  @Override
  void handleFailure() {
    repair.handleFailure();
  }
}
