package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.ExpiryPacer;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.leases.Lease;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Expires the leases and keys whose periods have provably passed, although the partition clock
 * missed a freeze (R11). The clock itself cannot jump, because later deadlines were set by it. See
 * journal/lease_ends_late_although_replica_kept_time.md.
 */
final class MissedTimeSweeper implements PrimaryLog.MissedTimeListener {
  /** A repeated proof starts another sweep only if it gains this much. */
  private static final long MIN_GAIN_MICROS = 100_000;

  private final StateResources resources;
  private final PrimaryLog log;
  private final EventLoop loop;
  private final ExpiryPacer pacer;
  private final SpeculativeState state;
  private final LeaseLifecycle lifecycle;
  private final List<Sweep> sweeps = new ArrayList<>(0);
  private final Map<ProvenTime, KeySweeper> keySweepers = new LinkedHashMap<>();
  private final Map<Long, Long> offsetMicrosByIndex = new HashMap<>();

  MissedTimeSweeper(
      StateResources resources, SpeculativeState state, LeaseLifecycle lifecycle, PrimaryLog log) {
    this.resources = resources;
    this.log = log;
    this.loop = resources.loop;
    this.pacer = resources.leaseExpiry;
    this.state = state;
    this.lifecycle = lifecycle;
  }

  @Override
  public void onTimeMissed(long sampleMicros, long sampleIndex, long provenMicros) {
    Sweep sweep = new Sweep(sampleMicros, provenMicros);
    sweeps.add(sweep);
    sweep.scheduleTurn();
    onTtlTimeProven(sampleIndex, provenMicros);
  }

  @Override
  public void onTtlTimeProven(long lastIndex, long provenMicros) {
    long offsetMicros = provenMicros - loop.getNanos() / 1000 - 1;
    Long knownMicros = offsetMicrosByIndex.get(lastIndex);
    if (knownMicros == null || offsetMicros - knownMicros >= MIN_GAIN_MICROS) {
      offsetMicrosByIndex.put(lastIndex, offsetMicros);
      startKeySweeper(
          new ProvenTime(lastIndex, offsetMicros, state.committed.header.deadlineLimitMicros));
    }
  }

  private void startKeySweeper(ProvenTime provenTime) {
    keySweepers.values().stream().filter(KeySweeper::isObsolete).forEach(KeySweeper::stopSweeping);
    keySweepers.values().removeIf(KeySweeper::isObsolete);
    if (provenTime.deadlineLimitMicros() > log.getTimeMicros()) {
      List<ProvenTime> provenTimes = new ArrayList<>(keySweepers.keySet());
      provenTimes.add(provenTime);
      state.setProvenTimes(provenTimes);
      keySweepers.put(provenTime, new KeySweeper(resources, state, log, provenTime));
    }
  }

  /**
   * Returns the time from which a reader is shown the time left of {@code lease}. It includes the
   * missed time that has been proven.
   */
  long getShownTimeMicros(Lease lease) {
    long nowMicros = Math.min(state.getTimeMicros(), lease.deadlineMicros);
    OptionalLong remainingNanos =
        sweeps.stream()
            .filter(sweep -> sweep.isCovered(lease))
            .mapToLong(sweep -> sweep.getRemainingNanos(lease))
            .min();
    if (remainingNanos.isEmpty()) {

      return nowMicros;
    }
    long remainingMicros = TimeUnit.NANOSECONDS.toMicros(Math.max(0, remainingNanos.getAsLong()));
    return Math.max(nowMicros, lease.deadlineMicros - remainingMicros);
  }

  void stopSweeping() {
    sweeps.forEach(Sweep::cancel);
    sweeps.clear();
    keySweepers.values().forEach(KeySweeper::stopSweeping);
  }

  /** The leases that one proof covers, in order of deadline. */
  private final class Sweep {
    private final long sampleMicros;
    private final long provenMicros;
    private final long startNanos = loop.getNanos();
    private final ArrayDeque<Lease> leases = new ArrayDeque<>();
    private @Nullable ScheduledTask timer;

    Sweep(long sampleMicros, long provenMicros) {
      this.sampleMicros = sampleMicros;
      this.provenMicros = provenMicros;
      state.leases.listLeases().stream()
          .filter(this::isCovered)
          .sorted(Comparator.comparingLong(lease -> lease.deadlineMicros))
          .forEach(leases::add);
    }

    /** A renewal since the sample may have followed the freeze. */
    private boolean isCovered(Lease lease) {
      long renewalMicros =
          lease.deadlineMicros - TimeUnit.MILLISECONDS.toMicros(lease.periodMillis);
      return renewalMicros < sampleMicros && lease.equals(state.leases.findLease(lease.id));
    }

    /** Drops the leases that have ended or were renewed, and returns the next one, if any. */
    private @Nullable Lease findNextLease() {
      while (!leases.isEmpty() && !isCovered(leases.element())) {
        leases.remove();
      }
      return leases.peek();
    }

    /** It uses the node's clock, because the partition clock may yet regain the missed time. */
    private long getRemainingNanos(Lease lease) {
      return TimeUnit.MICROSECONDS.toNanos(lease.deadlineMicros - provenMicros)
          - (loop.getNanos() - startNanos);
    }

    void scheduleTurn() {
      Lease next = findNextLease();
      if (next == null) {
        sweeps.remove(this);
      } else {
        timer =
            loop.schedule(
                Math.max(0, getRemainingNanos(next)), () -> pacer.requestTurn(this::runTurn));
      }
    }

    private void runTurn(ExpiryPacer.Turn turn) {
      long previousCount = state.getAddedEffectCount();
      for (Lease lease = findNextLease();
          lease != null
              && getRemainingNanos(lease) <= 0
              && state.getAddedEffectCount() - previousCount < ExpiryPacer.TURN_EFFECTS;
          lease = findNextLease()) {
        state.readClock();
        lifecycle.expireLease(lease);
      }
      turn.setEffectCount((int) (state.getAddedEffectCount() - previousCount));
      state.runAfterCommit(turn::endTurn);
      scheduleTurn();
    }

    void cancel() {
      leases.clear();
      if (timer != null) {
        timer.cancel();
      }
    }
  }
}
