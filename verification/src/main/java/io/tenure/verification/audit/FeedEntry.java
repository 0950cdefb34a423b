package io.tenure.verification.audit;

import io.tenure.client.Change;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A change or a snapshot row, in the form that both interfaces share. */
record FeedEntry(
    String id,
    int partition,
    long index,
    String kind,
    String key,
    String value,
    long token,
    long lease,
    boolean isExpiry) {
  static FeedEntry fromChange(Change change) {
    return new FeedEntry(
        change.id(),
        change.partition(),
        change.index(),
        change.kind().name().toLowerCase(Locale.ROOT),
        change.key(),
        change.valueAsString(),
        change.token(),
        change.lease(),
        change.isExpiry());
  }

  /** Applies {@code entries} to an empty store, and returns its keys and locks in order. */
  static List<Event.Row> computeRows(List<FeedEntry> entries) {
    Map<String, Event.Row> rows = new TreeMap<>();
    for (FeedEntry entry : entries) {
      if (entry.computeVersion() != 0) {
        rows.put(entry.key, new Event.Row(entry.key, entry.computeVersion(), entry.value));
      } else if (entry.changesState()) {
        rows.remove(entry.key);
      }
    }
    return List.copyOf(rows.values());
  }

  boolean changesState() {
    return !kind.startsWith("waiter_");
  }

  /** Returns the key's version or the lock's token after this change, or 0 if it has none. */
  long computeVersion() {
    return switch (kind) {
      case "put" -> index;
      case "lock_grant" -> token;
      default -> 0;
    };
  }
}
