package io.tenure.storage.log;

import io.tenure.core.store.LogStore;
import java.util.ArrayList;
import java.util.List;

/**
 * The pending calls of {@link LogStore#keepHistory}. Only the archive can hold records before a
 * gap, so a call waits until its log's records have left the journal. Used on the event loop.
 */
final class KeepRequests {
  private record Request(PartitionLog log, long toIndex, boolean storesTrim, Runnable onDurable) {
    boolean awaitsArchive() {
      return toIndex > 0 && log.journalRecords.getCount() > 0;
    }
  }

  private final Journal journal;
  private final DiskSpace space;
  private final List<Request> requests = new ArrayList<>();

  KeepRequests(Journal journal, DiskSpace space) {
    this.journal = journal;
    this.space = space;
  }

  void addRequest(PartitionLog log, long toIndex, boolean storesTrim, Runnable onDurable) {
    if (toIndex == 0 && log.keptIndex == 0) {
      journal.requestSync(onDurable);
      return;
    }
    Request request = new Request(log, toIndex, storesTrim, onDurable);
    requests.add(request);
    trimIfShortOfSpace();
    if (requests.contains(request) && request.awaitsArchive()) {
      journal.requestRotation();
    }
  }

  /** Raises the trim mark past {@code toIndex}, durably before any later reset. */
  void trimRecords(PartitionLog log, long toIndex) {
    log.raiseTrimIndex(toIndex + 1);
    journal.getBuffer().writeEnum(EntryType.TRIM);
    journal.getBuffer().writeVarInt(log.partition);
    journal.getBuffer().writeVarLong(toIndex + 1);
  }

  /** Retention would delete those records as soon as they were archived. */
  void trimIfShortOfSpace() {
    if (space.getAvailableBytes() >= 0) {
      return;
    }
    for (Request request : List.copyOf(requests)) {
      if (request.log.keptIndex == 0) {
        requests.remove(request);
        if (request.storesTrim) {
          trimRecords(request.log, request.toIndex);
        }
        journal.requestSync(request.onDurable);
      }
    }
  }

  /** Applies the calls that can complete, and returns what runs once a manifest has them. */
  List<Runnable> applyReadyRequests() {
    List<Request> ready = requests.stream().filter(request -> !request.awaitsArchive()).toList();
    requests.removeAll(ready);
    ready.forEach(request -> request.log.keptIndex = request.toIndex);
    return ready.stream().map(Request::onDurable).toList();
  }
}
