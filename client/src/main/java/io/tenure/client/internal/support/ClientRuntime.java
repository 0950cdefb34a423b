package io.tenure.client.internal.support;

import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads, clock and network on which clients run.
 *
 * @param callbackExecutor completes users' futures; called on the event loop only
 * @param nanoTimeOffsets {@link System#nanoTime} less the loop's clock, which also counts suspend
 * @param unslewedClock a clock that counts suspend and that NTP does not adjust, or null (R21)
 * @param scanMemory limits what scans and watches buffer
 * @param resultMemory limits the values that wait in {@code callbackExecutor}
 * @param submissions the calls that wait for {@code loop}
 */
public record ClientRuntime(
    EventLoop loop,
    Network network,
    Executor callbackExecutor,
    LossExecutor lossExecutor,
    LongSupplier nanoTimeOffsets,
    @Nullable LongSupplier unslewedClock,
    SharedMemoryLimit scanMemory,
    SharedMemoryLimit resultMemory,
    SubmissionQueue submissions) {
  private static final long DEFAULT_LIMIT_BYTES = 64 << 20;

  /** Creates a runtime with a new queue of submissions. */
  public ClientRuntime(
      EventLoop loop,
      Network network,
      Executor callbackExecutor,
      LossExecutor lossExecutor,
      LongSupplier nanoTimeOffsets,
      @Nullable LongSupplier unslewedClock,
      SharedMemoryLimit scanMemory,
      SharedMemoryLimit resultMemory) {
    this(
        loop,
        network,
        callbackExecutor,
        lossExecutor,
        nanoTimeOffsets,
        unslewedClock,
        scanMemory,
        resultMemory,
        new SubmissionQueue(loop));
  }

  /** Creates the runtime of a simulation. */
  public ClientRuntime(
      EventLoop loop,
      Network network,
      Executor callbackExecutor,
      Executor lossExecutor,
      LongSupplier nanoTimeOffsets) {
    this(
        loop,
        network,
        callbackExecutor,
        lossExecutor::execute,
        nanoTimeOffsets,
        null,
        new SharedMemoryLimit(DEFAULT_LIMIT_BYTES),
        new SharedMemoryLimit(DEFAULT_LIMIT_BYTES));
  }

  public ClientRuntime withNetwork(Network newNetwork) {
    return new ClientRuntime(
        loop,
        newNetwork,
        callbackExecutor,
        lossExecutor,
        nanoTimeOffsets,
        unslewedClock,
        scanMemory,
        resultMemory,
        submissions);
  }

  public long nanoTimeOffset() {
    return nanoTimeOffsets.getAsLong();
  }
}
