package io.tenure.protocol.request;

import io.tenure.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Relates the event loop's clock to one that NTP does not adjust. With it, the upper estimate from
 * a sample that is seconds old still lies within a read lease (R21).
 */
public record UnslewedTime(EventLoop loop, LongSupplier unslewedClock) {
  long getNanos() {
    return unslewedClock.getAsLong();
  }

  /** Returns a time that the unslewed clock had reached at {@code pastNanos} of the loop's. */
  long getLowerBound(long pastNanos) {
    long unslewedNanos = getNanos(); // First, so that a pause in between lowers the result.
    long elapsedNanos = loop.getNanos() - pastNanos;
    return unslewedNanos - elapsedNanos - NodeClock.getMaxErrorNanos(elapsedNanos);
  }
}
