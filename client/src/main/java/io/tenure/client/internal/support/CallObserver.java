package io.tenure.client.internal.support;

import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;

/** Gets each call's final result on the event loop. */
public interface CallObserver {
  /** {@code durationNanos} includes all attempts. */
  void onCallEnd(Operation operation, Result result, long durationNanos);
}
