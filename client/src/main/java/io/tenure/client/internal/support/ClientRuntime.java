package io.tenure.client.internal.support;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.util.concurrent.Executor;

/**
 * The threads, clock and network on which clients run.
 *
 * @param callbackExecutor completes users' futures; called on the event loop only
 * @param lossExecutor starts a loss callback without queueing it behind other user code;
 *     thread-safe
 * @param nanoTimeOffset the value of {@link System#nanoTime} when the loop's clock was zero
 */
public record ClientRuntime(
    EventLoop loop,
    Network network,
    Executor callbackExecutor,
    Executor lossExecutor,
    long nanoTimeOffset) {}
