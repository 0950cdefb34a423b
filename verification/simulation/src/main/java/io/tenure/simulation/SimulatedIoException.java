package io.tenure.simulation;

import java.io.IOException;

/** The error of an injected disk fault: a failed sync or a full disk. */
public final class SimulatedIoException extends IOException {
  private static final long serialVersionUID = 1;

  SimulatedIoException(String message) {
    super(message);
  }
}
