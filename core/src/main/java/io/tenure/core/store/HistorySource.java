package io.tenure.core.store;

import io.tenure.protocol.log.LogRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Gets from other replicas the records that replace a damaged part of the archive. */
public interface HistorySource {
  /**
   * Fetches the committed records that cover {@code fromIndex} to {@code toIndex}.
   *
   * @param callback runs later on the loop. It gets the records in ascending order, an empty list
   *     if every other replica lacks them, or nothing if one of those could not be asked
   */
  void fetchRecords(
      int partition, long fromIndex, long toIndex, Consumer<Optional<List<LogRecord>>> callback);
}
