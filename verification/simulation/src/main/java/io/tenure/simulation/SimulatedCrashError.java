package io.tenure.simulation;

/**
 * Unwinds code whose process or machine crashed at a disk call. Only a test that calls a directory
 * outside any process has to catch it.
 */
public final class SimulatedCrashError extends Error {
  private static final long serialVersionUID = 1;

  SimulatedCrashError() {
    super("the caller crashed before this disk call", null, false, false);
  }
}
