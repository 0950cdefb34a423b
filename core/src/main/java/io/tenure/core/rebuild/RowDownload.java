package io.tenure.core.rebuild;

import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.core.state.rows.Row;
import io.tenure.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies a row that a primary cannot read for a snapshot, from the first secondary that can. A row
 * is the same on every replica that has applied its last change.
 */
final class RowDownload extends Download {
  /**
   * A request for a row as of the snapshot at {@code message.toIndex()}.
   *
   * @param onChanged runs if a later record has replaced or deleted the row
   * @param onFailure runs if no source can supply it
   */
  record Request(
      TransferRequest message,
      Consumer<byte[]> onFetched,
      Runnable onChanged,
      Runnable onFailure) {}

  private final EventLoop loop;
  private final Transfers transfers;
  private final Request request;
  private final List<Integer> laterSourceIds;

  private RowDownload(
      EventLoop loop, Transfers transfers, Request request, List<Integer> sourceIds) {
    super(loop, transfers, sourceIds.getFirst());
    this.loop = loop;
    this.transfers = transfers;
    this.request = request;
    this.laterSourceIds = sourceIds.subList(1, sourceIds.size());
  }

  /** Asks {@code sourceIds} in turn. */
  static void startDownload(
      EventLoop loop, Transfers transfers, Request request, List<Integer> sourceIds) {
    if (sourceIds.isEmpty()) {
      loop.execute(request.onFailure());
    } else {
      transfers
          .getDownloads()
          .addDownload(new RowDownload(loop, transfers, request, sourceIds), /* urgent= */ true);
    }
  }

  @Override
  TransferRequest createRequest() {
    return request.message();
  }

  @Override
  void handleChunk(TransferChunk chunk) {
    end();
    long snapshotIndex = request.message().toIndex();
    byte[] row = chunk.snapshot();
    // A source that has applied a record of this primary has the same log up to there.
    if (chunk.position().primaryEpoch() != request.message().primaryEpoch()
        || chunk.position().index() < snapshotIndex) {
      handleFailure();
    } else if (row.length > 0 && Row.decode(row).changeIndex() <= snapshotIndex) {
      request.onFetched().accept(row);
    } else {
      request.onChanged().run();
    }
  }

  @Override
  void handleFailure() {
    startDownload(loop, transfers, request, laterSourceIds);
  }
}
