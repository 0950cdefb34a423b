package io.tenure.core.admission;

import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Divides the event loop among work that can wait. Each iteration first handles its input, so peers
 * never queue here. Then each {@link WorkClass} with work gets one slice, in proportion to its
 * weight, in which its jobs take steps in turn.
 */
public final class LoopScheduler {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /**
   * The calls' slice is at least the time since the last round over this, so that reading and
   * refusing a flood cannot displace evaluation.
   */
  private static final int GAP_DIVISOR = 4;

  /** A longer time between two rounds is a pause of the process, and earns no longer slice. */
  private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The least cost of a step, which also ends a slice under a simulated clock. */
  private static final long MIN_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(4);

  private final EventLoop loop;
  private final List<RunQueue> runQueues =
      Arrays.stream(WorkClass.values()).map(RunQueue::new).toList();
  private final Runnable roundTask = this::runRound;
  private boolean roundScheduled;
  private long lastRoundEndNanos;

  public LoopScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Creates an idle job. The jobs of a class take equal turns, so create one per node and kind of
   * work, not one per partition.
   *
   * @param step does about 100 µs of work at most, and returns whether more is ready. A longer step
   *     is repaid from its class's next slices.
   */
  @SuppressWarnings("EnumOrdinal")
  public Job createJob(WorkClass workClass, BooleanSupplier step) {
    return new Job(runQueues.get(workClass.ordinal()), step);
  }

  /** Runs {@code task} once, as a step of {@code workClass}, in order of submission. */
  @SuppressWarnings("EnumOrdinal")
  public void execute(WorkClass workClass, Runnable task) {
    RunQueue runQueue = runQueues.get(workClass.ordinal());
    runQueue.tasks.add(task);
    runQueue.taskJob.wake();
  }

  private void runRound() {
    long gapNanos = Math.min(loop.getNanos() - lastRoundEndNanos, MAX_GAP_NANOS);
    long callNanos = Math.max(SLICE_NANOS, gapNanos / GAP_DIVISOR);
    for (RunQueue runQueue : runQueues) {
      // The time between rounds is spent on calls too: on their input, replication and responses.
      runQueue.runSlice(
          runQueue.workClass == WorkClass.CALLS
              ? callNanos
              : (callNanos + gapNanos) * runQueue.workClass.weight / WorkClass.CALLS.weight);
    }
    roundScheduled = false;
    for (RunQueue runQueue : runQueues) {
      roundScheduled |= !runQueue.readyJobs.isEmpty();
    }
    if (roundScheduled) {
      lastRoundEndNanos = loop.getNanos();
      loop.execute(roundTask);
    }
  }

  /** Work that proceeds in steps. */
  public final class Job {
    private final RunQueue runQueue;
    private final BooleanSupplier step;
    private boolean ready;

    private Job(RunQueue runQueue, BooleanSupplier step) {
      this.runQueue = runQueue;
      this.step = step;
    }

    /**
     * Has the current step count as at least {@code costNanos}, for work that it leaves to the end
     * of the iteration, such as writing to sockets.
     */
    public void setMinStepCost(long costNanos) {
      runQueue.minStepNanos = Math.max(MIN_STEP_NANOS, costNanos);
    }

    /** Has the job take steps until one returns false. None runs during this call. */
    public void wake() {
      if (!ready) {
        ready = true;
        runQueue.readyJobs.add(this);
        if (!roundScheduled) {
          roundScheduled = true;
          lastRoundEndNanos = loop.getNanos();
          loop.defer(roundTask);
        }
      }
    }
  }

  private final class RunQueue {
    final WorkClass workClass;
    final ArrayDeque<Job> readyJobs = new ArrayDeque<>();
    final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    final Job taskJob = new Job(this, this::runNextTask);

    /** Negative after a step that overran its slice. */
    long creditNanos;

    long minStepNanos;

    RunQueue(WorkClass workClass) {
      this.workClass = workClass;
    }

    void runSlice(long sliceNanos) {
      creditNanos = Math.clamp(creditNanos, -MAX_GAP_NANOS, 0) + sliceNanos;
      if (readyJobs.isEmpty()) {
        return;
      }
      long startNanos = loop.getNanos();
      while (creditNanos > 0 && !readyJobs.isEmpty()) {
        Job job = readyJobs.remove();
        job.ready = false;
        minStepNanos = MIN_STEP_NANOS;
        if (job.step.getAsBoolean()) {
          job.wake();
        }
        long endNanos = loop.getNanos();
        creditNanos -= Math.max(minStepNanos, endNanos - startNanos);
        startNanos = endNanos;
      }
    }

    private boolean runNextTask() {
      tasks.remove().run();
      return !tasks.isEmpty();
    }
  }
}
