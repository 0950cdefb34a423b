package io.tenure.client;

/** The inclusive range in which the result of an increment must be. */
public record Bounds(long min, long max) {
  /** Every 64-bit integer. */
  public static final Bounds NONE = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE);

  public static Bounds atLeast(long min) {
    return new Bounds(min, Long.MAX_VALUE);
  }

  public static Bounds atMost(long max) {
    return new Bounds(Long.MIN_VALUE, max);
  }
}
