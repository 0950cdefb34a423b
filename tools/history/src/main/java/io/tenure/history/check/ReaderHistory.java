package io.tenure.history.check;

import static io.tenure.history.check.IndexedHistory.NEVER;

import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedDigest;
import io.tenure.history.HistoryEvent.FeedOpened;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one feed reader received. */
final class ReaderHistory {
  final int id;

  /** The changes that the reader kept, in order of delivery. */
  final List<FeedChange> changes = new ArrayList<>();

  final List<Resume> resumes = new ArrayList<>();
  final Map<Integer, FeedDigest> digests = new HashMap<>();
  String prefix = "";
  long caughtUpNanos = -NEVER;
  private final long clockErrorNanos;
  private long openNanos = NEVER;
  private int savedCount;

  /** A restart from a cursor that covers {@code savedCount} of {@link #changes}. */
  record Resume(int savedCount, List<FeedChange> discarded) {}

  ReaderHistory(int id, long clockErrorNanos) {
    this.id = id;
    this.clockErrorNanos = clockErrorNanos;
  }

  void addOpen(FeedOpened opened) {
    List<FeedChange> unsaved = changes.subList(savedCount, changes.size());
    switch (opened.origin()) {
      case EARLIEST -> openNanos = -NEVER;
      case LATEST -> openNanos = opened.timeNanos();
      case SAVED_CURSOR -> resumes.add(new Resume(savedCount, List.copyOf(unsaved)));
    }
    unsaved.clear();
    prefix = opened.prefix();
  }

  void addCursorSave() {
    savedCount = changes.size();
  }

  boolean startsAtEarliest() {
    return openNanos == -NEVER;
  }

  boolean hasCaughtUp() {
    return caughtUpNanos != -NEVER;
  }

  /** Returns false if only the reader's digests were recorded. */
  boolean hasChangeEvents() {
    return !changes.isEmpty() || digests.isEmpty();
  }

  /**
   * Returns whether the reader must have received every change of {@code name} made in the
   * interval.
   */
  boolean isCovering(String name, long startNanos, long endNanos) {
    return openNanos + clockErrorNanos < startNanos && hasCaughtUpWith(name, endNanos);
  }

  /**
   * Returns whether the reader has every change of {@code name} from its start until {@code
   * endNanos}.
   */
  boolean hasCaughtUpWith(String name, long endNanos) {
    return endNanos + clockErrorNanos < caughtUpNanos && name.startsWith(prefix);
  }
}
