package io.tenure.bench.measure;

import java.util.Locale;

/** A distribution of durations that a run measures. */
public enum Metric {
  GET(Category.OPERATION),
  PUT(Category.OPERATION),
  COMPARE_AND_SET(Category.OPERATION),
  DELETE(Category.OPERATION),
  LOCK_ACQUIRE(Category.OPERATION),
  FENCED_PUT(Category.OPERATION),
  /** A fenced put of a key outside the lock's partition. */
  FENCED_PUT_REMOTE(Category.OPERATION),
  LOCK_RELEASE(Category.OPERATION),
  LEASE_RENEW(Category.OPERATION),
  /** An acquire of a contended lock, including the time behind its holders. */
  LOCK_WAIT(Category.QUEUED_OPERATION),
  /** An acquire of an abandoned lock, including the time until its lease expires. */
  LOCK_TAKEOVER(Category.QUEUED_OPERATION),
  /** From a put's intended send time to its delivery to a healthy reader. */
  FEED_LAG(Category.DELAY),
  IMPAIRED_FEED_LAG(Category.DELAY),
  /** From an open-loop operation's intended send time to its actual one. */
  GENERATOR_LATENESS(Category.DELAY),
  /**
   * From a put's acknowledgement to its delivery to the key's only watcher; 0 if that comes first.
   */
  WATCH_LAG(Category.DELAY),
  SHARED_WATCH_LAG(Category.DELAY),
  /** A dispatcher's whole job, including the time behind the holders of its locks. */
  DISPATCH(Category.QUEUED_OPERATION);

  private enum Category {
    OPERATION,
    QUEUED_OPERATION,
    DELAY
  }

  private final Category category;

  Metric(Category category) {
    this.category = category;
  }

  /** Returns whether samples count towards operations per second. */
  public boolean isOperation() {
    return category != Category.DELAY;
  }

  /** Returns whether the store alone determines the latency, so that a slow sample is a stall. */
  public boolean isServiceLatency() {
    return category == Category.OPERATION;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
