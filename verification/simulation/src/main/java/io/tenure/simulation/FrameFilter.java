package io.tenure.simulation;

/** Decides what happens to each frame that has reached its receiver. */
@FunctionalInterface
public interface FrameFilter {
  /** The outcomes that TCP allows: a connection never skips or reorders a frame. */
  enum Action {
    DELIVER,
    /** Delays the frame, and the later ones of its connection, until the filter is set again. */
    HOLD,
    /** Loses the frame and resets its connection. */
    DROP
  }

  Action filterFrame(SimulatedFrame frame);
}
