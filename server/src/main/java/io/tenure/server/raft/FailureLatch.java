package io.tenure.server.raft;

import org.jspecify.annotations.Nullable;

/**
 * Carries an exception of our code past MicroRaft, which would log it and continue, to the event
 * loop, where it ends the process.
 */
final class FailureLatch {
  private @Nullable Throwable failure;

  /** Runs {@code action}, unless an earlier one failed. */
  void runGuarded(Runnable action) {
    throwIfFailed();
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }

  void throwIfFailed() {
    if (failure instanceof IllegalStateException violation) {
      throw violation;
    } else if (failure != null) {
      throw new IllegalStateException("manager cannot continue after " + failure, failure);
    }
  }
}
