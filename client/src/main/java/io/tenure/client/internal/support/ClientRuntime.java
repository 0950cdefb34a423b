package io.tenure.client.internal.support;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The threads, clock and network on which clients run.
 *
 * @param callbackExecutor completes users' futures; called on the event loop only
 * @param lossExecutor starts a loss callback without queueing it behind other user code;
 *     thread-safe
 * @param nanoTimeOffsets {@link System#nanoTime} less the loop's clock, which also counts suspend
 */
public record ClientRuntime(
    EventLoop loop,
    Network network,
    Executor callbackExecutor,
    Executor lossExecutor,
    LongSupplier nanoTimeOffsets) {
  public long nanoTimeOffset() {
    return nanoTimeOffsets.getAsLong();
  }
}
