package io.tenure.core.feed;

import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.runtime.Message;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sends queued watch frames in the live feed's share of the event loop. The watchers of a popular
 * name take turns with all others, who would otherwise wait for thousands of socket writes.
 */
final class WatchSender {
  /** A change for more watches than this goes to the second queue. */
  private static final int MAX_SMALL_GROUP_SIZE = 16;

  private final ArrayDeque<Watch> smallGroupWatches = new ArrayDeque<>();
  private final ArrayDeque<Watch> largeGroupWatches = new ArrayDeque<>();
  private final LoopScheduler.Job job;

  WatchSender(LoopScheduler scheduler) {
    job = scheduler.createJob(WorkClass.LIVE_FEED, this::sendNextFrames);
  }

  void addFrame(Watch watch, Message frame, int groupSize) {
    if (watch.outbox.isEmpty()) {
      (groupSize > MAX_SMALL_GROUP_SIZE ? largeGroupWatches : smallGroupWatches).add(watch);
      job.wake();
    }
    watch.outbox.add(frame);
  }

  private boolean sendNextFrames() {
    sendFrames(smallGroupWatches.poll());
    sendFrames(largeGroupWatches.poll());
    return !smallGroupWatches.isEmpty() || !largeGroupWatches.isEmpty();
  }

  private static void sendFrames(@Nullable Watch watch) {
    while (watch != null && !watch.outbox.isEmpty()) {
      watch.session.sendQueuedFrame(watch.outbox.remove());
    }
  }
}
