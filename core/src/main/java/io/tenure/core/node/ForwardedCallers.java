package io.tenure.core.node;

import io.tenure.core.admission.Caller;
import io.tenure.core.admission.MemoryBudget;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The accounts of gateways' callers, for as long as they hold memory. A caller's session may last
 * for one call only, and new accounts for each would exempt it from its share.
 */
final class ForwardedCallers {
  /** Every caller is checked once in this many ticks. */
  private static final int TICKS_PER_SWEEP = 512;

  private record CallerKey(String principal, long callerId) {}

  private final MemoryBudget memory;
  private final SequencedMap<CallerKey, Caller> callers = new LinkedHashMap<>();

  ForwardedCallers(MemoryBudget memory) {
    this.memory = memory;
  }

  /** The result must be charged before the next tick, or it may be replaced. */
  Caller getOrCreateCaller(String principal, long callerId) {
    return callers.computeIfAbsent(
        new CallerKey(principal, callerId), _ -> memory.createCaller(principal, callerId));
  }

  void removeIfUnused(Caller caller) {
    if (isUnused(caller)) {
      callers.remove(new CallerKey(caller.principal(), caller.id()), caller);
    }
  }

  /** Removes the callers whose locks, leases and request ids have ended since their last call. */
  void handleTick() {
    for (int count = Math.ceilDiv(callers.size(), TICKS_PER_SWEEP); count > 0; count--) {
      Map.Entry<CallerKey, Caller> entry = Objects.requireNonNull(callers.pollFirstEntry());
      if (!isUnused(entry.getValue())) {
        callers.put(entry.getKey(), entry.getValue());
      }
    }
  }

  private static boolean isUnused(Caller caller) {
    return caller.buffers().getUsedBytes() == 0 && caller.retained().getUsedBytes() == 0;
  }
}
