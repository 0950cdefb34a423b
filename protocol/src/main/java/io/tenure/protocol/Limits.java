package io.tenure.protocol;

/** The limits that clients and nodes enforce. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;
  public static final int MAX_VALUE_BYTES = 1 << 20;
  public static final int MAX_TRANSACTION_OPERATIONS = 128;
  public static final int MAX_TRANSACTION_BYTES = 4 << 20;

  /**
   * The values that a transaction with mutations returns. They are stored for its retries (R10).
   */
  public static final int MAX_STORED_READ_BYTES = 64 << 10;

  public static final long MAX_KEY_TTL_MILLIS = 3_650 * 86_400_000L;
  public static final int MAX_HOLDER_BYTES = 256;
  public static final long MIN_LEASE_MILLIS = 1_000;
  public static final long MAX_LEASE_MILLIS = 3_600_000;
  public static final int MAX_LEASE_ATTACHMENTS = 1024;
  public static final long MAX_CALL_TIMEOUT_MILLIS = 30_000;
  public static final int MAX_LOCK_WAITERS = 10_000;

  /** Also bounds the holders of a lock, which one page of a listing contains. */
  public static final int MAX_LOCK_CAPACITY = 10_000;

  /** All locks of a set may be in one partition, and then take one transaction. */
  public static final int MAX_LOCK_SET_SIZE = MAX_TRANSACTION_OPERATIONS;

  /**
   * How long a grant waits for a waiter that does not poll: longer than a reconnect or a failover.
   */
  public static final long WAITER_ABSENCE_MILLIS = 3_000;

  public static final int MAX_PARTITIONS = Slots.SLOT_COUNT;

  /** A monotonic clock gains or loses at most one part in this many (0.1%). */
  public static final long CLOCK_DRIFT_DIVISOR = 1_000;

  /** What a client allows for its clock, which an NTP daemon may slew by up to 10% (R21). */
  public static final long CLOCK_SLEW_PERCENT = 12;

  private Limits() {}

  /** Like {@link #discountDrift}, if one of the two clocks is a client's. */
  public static long discountSlew(long duration) {
    return duration - (duration * CLOCK_SLEW_PERCENT + 99) / 100;
  }

  /**
   * Returns a duration that has surely passed on every clock once {@code duration} has passed on
   * one.
   */
  public static long discountDrift(long duration) {
    return duration - (2 * duration + CLOCK_DRIFT_DIVISOR - 1) / CLOCK_DRIFT_DIVISOR;
  }

  /**
   * Throws an {@link IllegalArgumentException} that names {@code parameter} unless {@code value} is
   * within the limits.
   */
  public static void checkRange(String parameter, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s is %d; the limit is %d to %d".formatted(parameter, value, minimum, maximum));
    }
  }
}
