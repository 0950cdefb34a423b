package io.tenure.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A history held in memory, for simulations and tests. */
public final class MemoryHistory implements History, HistorySink {
  private final HistoryHeader header;
  private final List<HistoryEvent> events = new ArrayList<>();

  public MemoryHistory(HistoryHeader header) {
    this.header = header;
  }

  @Override
  public synchronized void append(HistoryEvent event) {
    events.add(event);
  }

  @Override
  public HistoryHeader getHeader() {
    return header;
  }

  public synchronized List<HistoryEvent> getEvents() {
    return List.copyOf(events);
  }

  @Override
  public void forEachEvent(Consumer<HistoryEvent> action) {
    getEvents().forEach(action);
  }
}
