package io.tenure.peers;

import io.tenure.bench.load.ProgressListener;
import io.tenure.bench.measure.TimelineRow;
import io.tenure.peers.cluster.ProcessGroup;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Samples counters at both ends of a run's measured time, and injects the run's fault. */
final class RunMonitor implements ProgressListener {
  private final ProcessGroup processes;
  private final int durationSeconds;
  private final @Nullable Fault fault;
  private final LongAdder notificationCount = new LongAdder();
  private long startCpuNanos;
  private long startNotificationCount;
  private double serverCores;
  private double notificationRate;

  /** A fault at the end of the warm-up. A pause lasts until every request of the run has ended. */
  record Fault(String processName, boolean isPause) {}

  RunMonitor(ProcessGroup processes, int durationSeconds, @Nullable Fault fault) {
    this.processes = processes;
    this.durationSeconds = durationSeconds;
    this.fault = fault;
  }

  void addNotifications(int count) {
    notificationCount.add(count);
  }

  /** Returns the mean number of busy server cores, or 0 for a run with a fault. */
  double getServerCores() {
    return serverCores;
  }

  double getNotificationRate() {
    return notificationRate;
  }

  @Override
  public void onSecond(TimelineRow row) {
    if (row.second() == -1) {
      startCpuNanos = processes.sumCpuNanos();
      startNotificationCount = notificationCount.sum();
      if (fault != null) {
        sendSignal(fault.processName(), fault.isPause() ? "STOP" : "KILL");
      }
    } else if (row.second() == durationSeconds - 1 && fault == null) {
      serverCores = (processes.sumCpuNanos() - startCpuNanos) / 1e9 / durationSeconds;
      notificationRate =
          (double) (notificationCount.sum() - startNotificationCount) / durationSeconds;
    }
  }

  @Override
  public void onProgress(String step, long doneCount, long totalCount) {
    if (fault != null
        && fault.isPause()
        && step.equals("finish requests")
        && doneCount == totalCount) {
      sendSignal(fault.processName(), "CONT");
    }
  }

  private void sendSignal(String processName, String signal) {
    try {
      processes.sendSignal(processName, signal);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot send SIG%s to %s".formatted(signal, processName), e);
    }
  }
}
