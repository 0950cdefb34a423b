package io.tenure.core.state;

import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.util.function.Consumer;

/**
 * Carries the steps of transactions across partitions to other primaries, or to the sender's own.
 */
public interface StepSender {
  /**
   * Sends {@code step} to the primary of {@code partition}, where it may arrive more than once.
   * Neither it nor {@code callback} runs during this call. The callback runs once, with {@code
   * UNAVAILABLE} if there is no answer.
   */
  void sendStep(int partition, TransactionStep step, Consumer<Result> callback);
}
