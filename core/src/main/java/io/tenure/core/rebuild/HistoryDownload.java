package io.tenure.core.rebuild;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.map.Member;
import java.util.function.LongSupplier;

/** Copies the retained records that precede the log from one source, newest first. */
final class HistoryDownload extends Download {
  private final Counters counters;
  private final LogStore store;
  private final HistoryCopier copier;
  private final LongSupplier checkedPrimaryEpoch;
  private final Member source;
  private final int partition;

  HistoryDownload(
      NodeContext node,
      Transfers transfers,
      LogStore store,
      HistoryCopier copier,
      LongSupplier checkedPrimaryEpoch,
      int partition,
      Member source) {
    super(node.loop(), transfers, source.nodeId());
    this.counters = node.counters();
    this.store = store;
    this.copier = copier;
    this.checkedPrimaryEpoch = checkedPrimaryEpoch;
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
        checkedPrimaryEpoch.getAsLong(),
        store.getFirstIndex(partition) - 1,
        isUrgent());
  }

  @Override
  void handleChunk(TransferChunk chunk) {
    if (chunk.history().isEmpty()) {
      end();
      copier.handleSourceExhausted(source);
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
            copier.handleChunkStored(source);
            if (store.getFirstIndex(partition) - 1
                == chunk.history().getFirst().getPreviousIndex()) {
              completeChunk();
            } else {
              // The next chunk would not adjoin the log.
              end();
              copier.restartDownload();
            }
          } else {
            end();
            copier.handleChunkRefused();
          }
        });
  }

  @Override
  void handleFailure() {
    copier.handleFailure();
  }
}
