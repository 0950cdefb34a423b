package io.tenure.core.admission;

import java.util.ArrayDeque;

/**
 * Serves flows by deficit round robin. A flow that has not used its quantum in the current round
 * goes first, so a caller below its fair rate does not wait for a round of the greedy ones.
 */
public final class FairQueue {
  static final int QUANTUM_BYTES = 4 << 10;

  /** The cost after which a step returns to the {@link LoopScheduler}. */
  private static final int STEP_BYTES = 4 * QUANTUM_BYTES;

  private final LoopScheduler.Job job;
  private final ArrayDeque<Flow> sparseFlows = new ArrayDeque<>();
  private final ArrayDeque<Flow> backloggedFlows = new ArrayDeque<>();
  private long round;
  private int turnsLeftInRound;

  /** The work of one caller, which is served in its own order. */
  public abstract static class Flow {
    /** The flow cannot proceed. It leaves the queue until it is activated again. */
    protected static final int IDLE = 0;

    /** No flow can proceed. This one stays first until the queue's job is woken. */
    protected static final int PAUSED = -1;

    private long deficitBytes;
    private long lastRound = -1;
    private boolean active;

    /**
     * Serves one item and returns its cost in bytes, or returns {@link #IDLE} or {@link #PAUSED}.
     */
    protected abstract int serveNext();
  }

  public FairQueue(LoopScheduler scheduler, WorkClass workClass) {
    job = scheduler.createJob(workClass, this::runStep);
  }

  public LoopScheduler.Job getJob() {
    return job;
  }

  /** Has {@code flow} served until it is idle. Nothing is served during this call. */
  public void activateFlow(Flow flow) {
    if (!flow.active) {
      flow.active = true;
      flow.deficitBytes =
          Math.min(QUANTUM_BYTES, flow.deficitBytes + (round - flow.lastRound) * QUANTUM_BYTES);
      flow.lastRound = round;
      (flow.deficitBytes > 0 ? sparseFlows : backloggedFlows).add(flow);
      job.wake();
    }
  }

  private boolean runStep() {
    for (long stepBytes = 0; stepBytes < STEP_BYTES; stepBytes++) {
      boolean backlogged = sparseFlows.isEmpty();
      ArrayDeque<Flow> flows = backlogged ? backloggedFlows : sparseFlows;
      Flow flow = flows.peek();
      if (flow == null) {
        return false;
      }
      if (flow.deficitBytes <= 0) {
        flows.remove();
        backloggedFlows.add(flow);
        if (backlogged) {
          grantQuantum(flow);
        }
        continue;
      }
      int costBytes = flow.serveNext();
      if (costBytes == Flow.PAUSED) {
        return false;
      } else if (costBytes == Flow.IDLE) {
        flows.remove();
        flow.active = false;
      }
      flow.deficitBytes -= costBytes;
      stepBytes += costBytes;
      job.setMinStepCost(stepBytes); // Copying and sending take about 1 ns per byte.
    }
    return true;
  }

  private void grantQuantum(Flow flow) {
    if (--turnsLeftInRound <= 0) {
      round++;
      turnsLeftInRound = backloggedFlows.size();
    }
    flow.deficitBytes += QUANTUM_BYTES;
    flow.lastRound = round;
  }
}
