package io.tenure.client.internal.feed;

/**
 * How long a stream may be silent. It follows the node's recent delays, because readers that leave
 * a late node and subscribe again make it later still. It counts the engine's ticks.
 */
final class SilenceTimeout {
  static final int MIN_TICKS = FeedEngine.toTicks(600);
  static final int MAX_TICKS = FeedEngine.toTicks(30_000);

  /** A silence beyond this is longer than a heartbeat's interval explains. */
  private static final int LATE_TICKS = FeedEngine.toTicks(350);

  private static final int SILENCE_FACTOR = 3;

  /** The timeout halves after this long without a late frame. */
  private static final int DECAY_TICKS = FeedEngine.toTicks(5_000);

  private int timeoutTicks = MIN_TICKS;
  private int promptTicks;

  int getTicks() {
    return timeoutTicks;
  }

  /** Accounts for a silence that a frame or the timeout has ended. */
  void recordSilence(int silentTicks) {
    if (silentTicks >= LATE_TICKS) {
      timeoutTicks = Math.max(timeoutTicks, Math.min(SILENCE_FACTOR * silentTicks, MAX_TICKS));
      promptTicks = 0;
    }
  }

  /** Counts a tick of an established connection. */
  void countTick(int silentTicks) {
    if (silentTicks < LATE_TICKS && ++promptTicks >= DECAY_TICKS) {
      timeoutTicks = Math.max(MIN_TICKS, timeoutTicks / 2);
      promptTicks = 0;
    }
  }
}
