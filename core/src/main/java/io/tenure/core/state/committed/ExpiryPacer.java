package io.tenure.core.state.committed;

import io.tenure.core.NodeContext;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.WorkClass;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Lets a node's primaries expire a backlog of leases or keys in turns. The loop's slices bound only
 * the primary's own work, so a window bounds the uncommitted effects, behind which every replica
 * would apply renewals. See journal/mass-expiry.md.
 */
public final class ExpiryPacer {
  /** The effects that a turn may append. One lease can have more. */
  public static final int TURN_EFFECTS = 256;

  private static final int WINDOW_EFFECTS = 4 * TURN_EFFECTS;

  /** A partition that does not commit gives up its part of the window after this time. */
  private static final long TURN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A part of the window. */
  public final class Turn {
    private final ScheduledTask timeout = loop.schedule(TURN_TIMEOUT_NANOS, this::endTurn);
    private int effectCount;
    private boolean ended;

    /** Replaces the turn's size, which starts at {@link #TURN_EFFECTS}. */
    public void setEffectCount(int newCount) {
      if (!ended) {
        usedEffectCount += newCount - effectCount;
        effectCount = newCount;
        wakeIfReady();
      }
    }

    /** Notes that the turn's records have committed. */
    public void endTurn() {
      setEffectCount(0);
      ended = true;
      timeout.cancel();
    }
  }

  private final EventLoop loop;
  private final LoopScheduler.Job job;
  private final ArrayDeque<Consumer<Turn>> tasks = new ArrayDeque<>();
  private int usedEffectCount;

  ExpiryPacer(NodeContext context, WorkClass workClass) {
    this.loop = context.loop();
    this.job = context.admission().scheduler().createJob(workClass, this::startNextTurn);
  }

  /** Runs {@code task} after those requested earlier, and never during this call. */
  public void requestTurn(Consumer<Turn> task) {
    tasks.add(task);
    wakeIfReady();
  }

  private boolean isReady() {
    return !tasks.isEmpty() && usedEffectCount < WINDOW_EFFECTS;
  }

  private void wakeIfReady() {
    if (isReady()) {
      job.wake();
    }
  }

  private boolean startNextTurn() {
    if (isReady()) {
      Turn turn = new Turn();
      turn.setEffectCount(TURN_EFFECTS);
      tasks.remove().accept(turn);
    }
    return isReady();
  }
}
