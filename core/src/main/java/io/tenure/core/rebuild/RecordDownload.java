package io.tenure.core.rebuild;

import io.tenure.core.replication.message.TransferChunk;
import io.tenure.core.replication.message.TransferRequest;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Copies a short range of records into memory, from the first source that has all of it. */
final class RecordDownload extends Download {
  /** The arguments of {@link io.tenure.core.store.HistorySource#fetchRecords}. */
  record Request(
      int partition, long fromIndex, long toIndex, Consumer<Optional<List<LogRecord>>> callback) {}

  private final EventLoop loop;
  private final Transfers transfers;
  private final Request request;
  private final List<Integer> laterSourceIds;
  private final boolean earlierSourcesAnswered;
  private final List<LogRecord> records = new ArrayList<>();

  private RecordDownload(
      EventLoop loop,
      Transfers transfers,
      Request request,
      List<Integer> sourceIds,
      boolean earlierSourcesAnswered) {
    super(loop, transfers, sourceIds.getFirst());
    this.loop = loop;
    this.transfers = transfers;
    this.request = request;
    this.laterSourceIds = sourceIds.subList(1, sourceIds.size());
    this.earlierSourcesAnswered = earlierSourcesAnswered;
  }

  /**
   * Asks {@code sourceIds} in turn.
   *
   * @param othersAnswered whether every other replica has answered that it lacks the records
   */
  static void startDownload(
      EventLoop loop,
      Transfers transfers,
      Request request,
      List<Integer> sourceIds,
      boolean othersAnswered) {
    if (sourceIds.isEmpty()) {
      loop.execute(
          () ->
              request
                  .callback()
                  .accept(othersAnswered ? Optional.of(List.of()) : Optional.empty()));
    } else {
      transfers
          .getDownloads()
          .addDownload(
              new RecordDownload(loop, transfers, request, sourceIds, othersAnswered),
              /* urgent= */ true);
    }
  }

  /** It names no primary epoch, because the store checks the epoch of each record. */
  @Override
  TransferRequest createRequest() {
    return new TransferRequest(
        TransferRequest.Content.HISTORY, request.partition(), 0, request.toIndex(), isUrgent());
  }

  @Override
  void handleChunk(TransferChunk chunk) {
    if (chunk.history().isEmpty()) {
      end();
      startDownload(loop, transfers, request, laterSourceIds, earlierSourcesAnswered);
      return;
    }
    records.addAll(
        0,
        chunk.history().stream()
            .filter(record -> record.getIndex() >= request.fromIndex())
            .toList());
    if (chunk.history().getFirst().getPreviousIndex() < request.fromIndex()) {
      end();
      request.callback().accept(Optional.of(records));
    } else {
      completeChunk();
    }
  }

  @Override
  void handleFailure() {
    startDownload(loop, transfers, request, laterSourceIds, /* othersAnswered= */ false);
  }
}
