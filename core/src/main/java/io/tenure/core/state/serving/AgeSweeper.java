package io.tenure.core.state.serving;

import io.tenure.core.state.PrimaryLog;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.store.AgeSample;
import java.util.ArrayList;
import java.util.List;

/**
 * Ends the leases and keys whose records are older than the clock shows (R11). A lease's deadline
 * is lowered in memory. The keys' deadlines are on disk, so each sample has a {@link KeySweeper}.
 */
final class AgeSweeper {
  private final StateResources resources;
  private final SpeculativeState state;
  private final LeaseSweeper leaseSweeper;
  private final MissedTimeSweeper missedTimeSweeper;
  private final PrimaryLog log;
  private final List<KeySweeper> keySweepers = new ArrayList<>(0);
  private List<ProvenTime> provenTimes = List.of();

  AgeSweeper(
      StateResources resources,
      SpeculativeState state,
      LeaseSweeper leaseSweeper,
      MissedTimeSweeper missedTimeSweeper,
      PrimaryLog log) {
    this.resources = resources;
    this.state = state;
    this.leaseSweeper = leaseSweeper;
    this.missedTimeSweeper = missedTimeSweeper;
    this.log = log;
  }

  void startSweeping() {
    log.addTimeJumpListener(this::applySamples);
    applySamples();
  }

  void stopSweeping() {
    keySweepers.forEach(KeySweeper::stopSweeping);
    keySweepers.clear();
  }

  private void applySamples() {
    List<AgeSample> samples = log.listAgeSamples();
    if (samples.isEmpty() && provenTimes.isEmpty()) {
      return;
    }
    missedTimeSweeper.stopSweeping();
    state.leases.setAgeSamples(samples);
    leaseSweeper.addDeadline(state.leases.getFirstDeadlineMicros());
    // The node's clock is read last, so that no lead is overstated.
    long offsetMicros = log.getTimeMicros() - resources.loop.getNanos() / 1000 - 1;
    provenTimes =
        samples.stream()
            .map(
                sample ->
                    new ProvenTime(
                        sample.index(), offsetMicros + sample.leadMicros(), sample.limitMicros()))
            .toList();
    state.setProvenTimes(provenTimes);
    stopSweeping();
    // A sample may cover puts that the index of deadlines does not have yet.
    state.runAfterCommit(this::startKeySweepers);
  }

  private void startKeySweepers() {
    stopSweeping();
    long limitMicros = state.committed.header.deadlineLimitMicros;
    for (ProvenTime time : provenTimes) {
      ProvenTime limited =
          new ProvenTime(
              time.lastIndex(),
              time.offsetMicros(),
              Math.min(limitMicros, time.deadlineLimitMicros()));
      keySweepers.add(new KeySweeper(resources, state, log, limited));
    }
  }
}
