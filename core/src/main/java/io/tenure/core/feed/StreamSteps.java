package io.tenure.core.feed;

import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Starts and ends subscriptions in steps of the {@link LoopScheduler}, because a failover or a late
 * node moves tens of thousands at once. The sources of that work take turns.
 */
final class StreamSteps {
  private static final int ITEMS_PER_STEP = 16;

  private final LoopScheduler.Job job;
  private final ArrayDeque<BooleanSupplier> sources = new ArrayDeque<>();

  StreamSteps(LoopScheduler scheduler) {
    job = scheduler.createJob(WorkClass.LIVE_FEED, this::runStep);
  }

  /**
   * Calls {@code source}, which handles one item, until it returns false. Never during this call.
   */
  void addSource(BooleanSupplier source) {
    sources.add(source);
    job.wake();
  }

  private boolean runStep() {
    BooleanSupplier source = sources.remove();
    boolean hasMore = true;
    for (int count = 0; count < ITEMS_PER_STEP && hasMore; count++) {
      hasMore = source.getAsBoolean();
    }
    if (hasMore) {
      sources.add(source);
    }
    return !sources.isEmpty();
  }
}
