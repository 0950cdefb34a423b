package io.tenure.verification.audit;

import io.tenure.client.Change;
import java.util.Locale;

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
