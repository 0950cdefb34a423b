package io.tenure.simulation;

import io.tenure.runtime.ByteReader;

/** A frame as a {@link FrameFilter} sees it. Its body is valid only during that call. */
public record SimulatedFrame(
    SimulatedMachine source, SimulatedMachine target, int type, ByteReader body) {
  /** Returns a new reader at the start of the body. */
  @Override
  public ByteReader body() {
    return new ByteReader(body.getArray(), body.getOffset(), body.getRemaining());
  }
}
