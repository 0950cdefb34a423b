package io.tenure.history;

/** Receives events from any thread. */
@FunctionalInterface
public interface HistorySink {
  void append(HistoryEvent event);
}
