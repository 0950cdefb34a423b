package io.tenure.core.log;

import io.tenure.core.store.AgeSample;
import io.tenure.core.store.ClockSample;
import io.tenure.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A replica's lower bounds on the ages of its records (R11). See journal/record-ages.md.
 *
 * <p>The <em>time</em> of a record is its timestamp plus its age. It holds for every earlier record
 * too, but for no later one, which may have followed a freeze. The {@link PartitionClock} shows the
 * time of the last record. A sample exists only for earlier records whose time is notably higher.
 */
public final class RecordAges {
  /** A smaller difference between two times gets no sample. */
  public static final long MIN_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Drift excuses a fall of the time only over this long, since an idle partition corrects it. */
  private static final long MAX_DRIFT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The time of the records up to {@code index} is the node's clock plus {@code offsetNanos}. */
  private record Sample(long index, long offsetNanos, long limitMicros) {}

  private final ReplicaLog log;
  private final PartitionClock clock;

  /** The indexes rise, and the offsets fall towards that of the clock. */
  private final List<Sample> samples = new ArrayList<>(0);

  private long startIndex;

  /** The highest offset, less drift, that the clock has had since the last sample was retained. */
  private long peakOffsetNanos = Long.MIN_VALUE / 2;

  private long peakNanos;

  RecordAges(ReplicaLog log, PartitionClock clock) {
    this.log = log;
    this.clock = clock;
  }

  /** Returns whether the log has the record from which its deadlines are judged by ages. */
  public boolean isStarted() {
    return startIndex != 0;
  }

  /** Returns the index of that record, or 0. */
  public long getStartIndex() {
    return startIndex;
  }

  /** Returns the samples, with leads that are relative to the clock. */
  public List<AgeSample> listSamples() {
    return listSamples(clock.getOffsetNanos());
  }

  /**
   * Takes another replica's time and samples where they are higher, and returns whether that
   * changed anything.
   *
   * @param matchedIndex the index up to which both logs are known to be equal
   * @param minClockGainNanos the least gain for which the clock is raised
   */
  public boolean acceptAges(
      long matchedIndex,
      long timeMicros,
      List<AgeSample> stated,
      long minClockGainNanos,
      long nowNanos) {
    long offsetNanos = timeMicros * 1000 - nowNanos;
    boolean changed =
        raiseAge(matchedIndex, offsetNanos, AgeSample.NO_LIMIT, minClockGainNanos, nowNanos);
    for (int i = stated.size() - 1; i >= 0; i--) {
      AgeSample sample = stated.get(i);
      changed |=
          raiseAge(
              Math.min(sample.index(), matchedIndex),
              offsetNanos + sample.leadMicros() * 1000,
              sample.limitMicros(),
              minClockGainNanos,
              nowNanos);
    }
    return (!samples.isEmpty() && removeExpiredSamples(nowNanos)) || changed;
  }

  /**
   * Sets the clock to the time of records that a follower is about to append. The earlier records
   * keep a notably higher time as a sample.
   */
  public void prepareAppend(long timeMicros, long nowNanos) {
    long offsetNanos = timeMicros * 1000 - nowNanos;
    long previousOffsetNanos = clock.getOffsetNanos();
    long intervalNanos = Math.min(nowNanos - peakNanos, MAX_DRIFT_INTERVAL_NANOS);
    peakOffsetNanos =
        Math.max(
            previousOffsetNanos,
            peakOffsetNanos - (intervalNanos - Limits.discountDrift(intervalNanos)));
    peakNanos = nowNanos;
    setClockOffset(offsetNanos, nowNanos);
    if (offsetNanos < previousOffsetNanos && peakOffsetNanos - offsetNanos > MIN_GAIN_NANOS) {
      peakOffsetNanos = offsetNanos;
      addSample(new Sample(log.getLastIndex(), previousOffsetNanos, AgeSample.NO_LIMIT));
      clock.saveSample(nowNanos);
    }
  }

  /**
   * Counts the ages from the record at {@code index}, whose timestamp is {@code timeMicros}. An
   * earlier time may contain jumps, so it is no age.
   */
  void startAges(long index, long timeMicros, long nowNanos) {
    startIndex = index;
    samples.clear();
    resetClock(timeMicros, nowNanos);
  }

  /** Adopts the start index of a log that was recovered or replaced. */
  void restoreStartIndex(long index) {
    startIndex = index;
  }

  void restoreSamples(ClockSample stored) {
    long offsetNanos = stored.timeMicros() * 1000 - stored.localNanos();
    for (AgeSample sample : stored.ageSamples()) {
      samples.add(
          new Sample(
              sample.index(), offsetNanos + sample.leadMicros() * 1000, sample.limitMicros()));
    }
  }

  /** Moves the samples of truncated records back to {@code lastIndex}. */
  void truncateSamples(long lastIndex, long nowNanos) {
    if (lastIndex < startIndex) {
      startIndex = 0;
      samples.clear();
    } else {
      setClockOffset(getOffsetNanos(lastIndex), nowNanos);
    }
    clock.saveSample(nowNanos);
  }

  /**
   * Keeps only the ages of the records up to {@code commonIndex}, because a snapshot replaces the
   * others. The clock restarts at 0, which holds for any record.
   */
  void prepareInstall(long commonIndex, long nowNanos) {
    long offsetNanos = getOffsetNanos(commonIndex);
    samples.removeIf(sample -> sample.index >= commonIndex);
    if (commonIndex >= startIndex) {
      addSample(new Sample(commonIndex, offsetNanos, AgeSample.NO_LIMIT));
    } else {
      samples.clear();
    }
    resetClock(0, nowNanos);
  }

  /** Continues after a replaced state, whose last record has the timestamp {@code timeMicros}. */
  void continueAfterState(long newStartIndex, long timeMicros, long nowNanos) {
    if (newStartIndex != startIndex) {
      samples.clear();
    }
    startIndex = newStartIndex;
    resetClock(timeMicros, nowNanos);
  }

  void clearSamples() {
    samples.clear();
  }

  /** Adds the samples to what the clock is about to store. */
  ClockSample completeSample(ClockSample stored) {
    return samples.isEmpty()
        ? stored
        : new ClockSample(
            stored.timeMicros(),
            stored.localNanos(),
            listSamples(stored.timeMicros() * 1000 - stored.localNanos()));
  }

  private List<AgeSample> listSamples(long clockOffsetNanos) {
    return samples.isEmpty()
        ? List.of()
        : samples.stream()
            .filter(sample -> sample.offsetNanos > clockOffsetNanos)
            .map(
                sample ->
                    new AgeSample(
                        sample.index,
                        (sample.offsetNanos - clockOffsetNanos) / 1000,
                        sample.limitMicros))
            .toList();
  }

  private long getOffsetNanos(long index) {
    for (int i = 0; i < samples.size(); i++) {
      if (index <= samples.get(i).index) {
        return Math.max(samples.get(i).offsetNanos, clock.getOffsetNanos());
      }
    }
    return clock.getOffsetNanos();
  }

  private boolean raiseAge(
      long index, long offsetNanos, long limitMicros, long minClockGainNanos, long nowNanos) {
    if (index < startIndex) {
      return false;
    }
    long gainNanos = offsetNanos - getOffsetNanos(index);
    if (index >= log.getLastIndex()) {
      if (gainNanos <= minClockGainNanos) {
        return false;
      }
      setClockOffset(offsetNanos, nowNanos);
      return true;
    }
    if (gainNanos <= MIN_GAIN_NANOS) {
      return false;
    }
    Sample sample = computeLimit(new Sample(index, offsetNanos, limitMicros));
    if (hasExpired(sample, nowNanos)) {
      return false;
    }
    addSample(sample);
    clock.syncSample(nowNanos);
    return true;
  }

  /** Beyond the maximum count, the sample that adds the least to its successor is dropped. */
  private void addSample(Sample added) {
    samples.removeIf(
        sample -> sample.index <= added.index && sample.offsetNanos <= added.offsetNanos);
    int insertionIndex = 0;
    while (insertionIndex < samples.size() && samples.get(insertionIndex).index < added.index) {
      insertionIndex++;
    }
    samples.add(insertionIndex, added);
    if (samples.size() > AgeSample.MAX_COUNT) {
      int leastIndex = 0;
      for (int i = 1; i < samples.size(); i++) {
        leastIndex = computeStepNanos(i) < computeStepNanos(leastIndex) ? i : leastIndex;
      }
      samples.remove(leastIndex);
    }
  }

  private long computeStepNanos(int sampleIndex) {
    Sample sample = samples.get(sampleIndex);
    return sample.offsetNanos - getOffsetNanos(sample.index + 1);
  }

  /** Drops the samples whose deadlines the clock itself has passed. */
  private boolean removeExpiredSamples(long nowNanos) {
    samples.replaceAll(this::computeLimit);
    return samples.removeIf(sample -> hasExpired(sample, nowNanos));
  }

  private Sample computeLimit(Sample sample) {
    return sample.limitMicros == AgeSample.NO_LIMIT && sample.index <= log.getAppliedIndex()
        ? new Sample(sample.index, sample.offsetNanos, log.getState().getDeadlineLimitMicros())
        : sample;
  }

  private boolean hasExpired(Sample sample, long nowNanos) {
    return sample.limitMicros <= clock.getTimeMicros(nowNanos);
  }

  private void resetClock(long timeMicros, long nowNanos) {
    peakOffsetNanos = timeMicros * 1000 - nowNanos;
    setClockOffset(peakOffsetNanos, nowNanos);
    clock.saveSample(nowNanos);
  }

  private void setClockOffset(long offsetNanos, long nowNanos) {
    while (!samples.isEmpty() && samples.getLast().offsetNanos <= offsetNanos) {
      samples.removeLast();
    }
    clock.setOffset(offsetNanos, nowNanos);
  }
}
