package io.tenure.client.internal.hold;

/** Tells measurement tools when a hold's current deadline was requested. */
public interface TimedHold {
  /**
   * Returns the first send of the last acknowledged grant or renewal, on the scale of {@code
   * Hold.deadlineNanos}.
   */
  long getLastSendNanos();
}
