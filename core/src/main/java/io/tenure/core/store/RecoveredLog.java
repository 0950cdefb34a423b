package io.tenure.core.store;

import io.tenure.protocol.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A partition's log as found at start-up. All of it is durable.
 *
 * @param base the position before the first retained record
 * @param commitIndex a lower bound on the commit index, from {@code base.index()} to {@code
 *     lastIndex}
 * @param clockSample the last one saved; if that was in another boot, its {@code localNanos} is the
 *     time of this recovery
 */
public record RecoveredLog(
    int partition,
    LogPosition base,
    long lastIndex,
    long commitIndex,
    @Nullable ClockSample clockSample) {}
