package io.tenure.history;

import java.util.function.Consumer;

/** A recorded history. It may be larger than memory, and can be traversed any number of times. */
public interface History {
  HistoryHeader getHeader();

  /** Passes every event to {@code action}, each recorder's in the order of recording. */
  void forEachEvent(Consumer<HistoryEvent> action);
}
