package io.tenure.client.internal.link;

import org.jspecify.annotations.Nullable;

/**
 * Tells whether a late renewal waits for its gateway, by probing that and the standby together. A
 * gateway that is seconds behind is never silent for long enough to be suspected.
 *
 * <p>A slow node delays neither probe, and a slow client or network delays both. Clients stop
 * moving to a standby as soon as that falls behind too. See journal/gateway-mass-failover.md.
 */
final class GatewayComparison {
  private static final int MIN_DELAY_TICKS = 5;
  private static final int MIN_DELAY_RATIO = 4;

  /** The minimum time between two comparisons, which bounds the probes of an overloaded cluster. */
  private static final int INTERVAL_TICKS = 10;

  private @Nullable EndpointLink standby;
  private long startTick = -INTERVAL_TICKS;
  private long lastTick;

  /** The ticks that the standby's probe has taken, or 0 while it is pending. */
  private long standbyDelayTicks;

  /**
   * Returns whether the client should leave {@code gateway}. Call it at each tick while a renewal
   * through that is late.
   */
  boolean isBehind(
      EndpointLink gateway, @Nullable EndpointLink candidate, long tick, long nowNanos) {
    if (tick == lastTick) {
      return false;
    }
    if (tick != lastTick + 1
        || candidate != standby
        || !gateway.isProbePending()
        || gateway.isReceivingSlowly()) {
      standby = null;
    }
    lastTick = tick;
    if (standby == null) {
      if (candidate != null && tick - startTick >= INTERVAL_TICKS) {
        standby = candidate;
        startTick = tick;
        standbyDelayTicks = 0;
        gateway.sendProbe(nowNanos);
        candidate.sendProbe(nowNanos);
      }
      return false;
    }
    long delayTicks = tick - startTick;
    if (standbyDelayTicks == 0 && !standby.isProbePending()) {
      standbyDelayTicks = delayTicks;
    }
    return standbyDelayTicks > 0
        && delayTicks >= Math.max(MIN_DELAY_TICKS, MIN_DELAY_RATIO * standbyDelayTicks);
  }
}
