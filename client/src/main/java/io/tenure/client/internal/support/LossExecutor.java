package io.tenure.client.internal.support;

import java.util.concurrent.Executor;

/** Starts loss callbacks without queueing them behind other user code. Thread-safe. */
public interface LossExecutor extends Executor {
  /** Adds {@code delta} to the number of callbacks that may have to start at any moment. */
  default void addReservations(int delta) {}

  /** Returns how long it may take to start all reserved callbacks if each of them blocks. */
  default long getStartDelayNanos() {
    return 0;
  }
}
