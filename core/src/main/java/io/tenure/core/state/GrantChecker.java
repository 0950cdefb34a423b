package io.tenure.core.state;

import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.function.Consumer;

/** Asks the primary of another partition whether a grant is current (R18). */
public interface GrantChecker {
  /**
   * Sends {@code check} to {@code partition}. {@code callback} runs once, possibly during this
   * call, with one of these:
   *
   * <ul>
   *   <li>{@link Result.LockGranted}: the grant was current at an instant after this call.
   *   <li>{@link Result.Conflict}: it was not.
   *   <li>A retryable {@link Result.Failure}: there is no answer.
   * </ul>
   */
  void checkGrant(int partition, Operation.CheckToken check, Consumer<Result> callback);
}
