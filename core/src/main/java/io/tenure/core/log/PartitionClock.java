package io.tenure.core.log;

import io.tenure.core.store.ClockSample;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's partition time (R11). It advances with the node's clock, and stands at 0 until it is
 * first set. Readings are rounded down and samples are late, so raising never makes the members'
 * times advance faster than their fastest clock.
 */
public final class PartitionClock {
  /** A restart forgets raises of up to this much in total. */
  private static final long SAVE_THRESHOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A replica joins only if a restart would lose at most this much of its saved time. */
  private static final long MAX_UNSYNCED_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An age is saved this much too low, so that the jitter of appends seldom needs a new sample. */
  private static final long SAVE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long NO_OFFSET = Long.MIN_VALUE;

  private final Consumer<ClockSample> sampleStore;
  private final Consumer<Runnable> syncRequester;
  private @Nullable Runnable syncListener;
  private boolean syncRequested;
  private boolean running;
  private long offsetNanos;
  private long savedOffsetNanos;

  /** The lowest offset that a restart could restore. */
  private long syncedOffsetNanos = NO_OFFSET;

  /** What {@link #syncedOffsetNanos} becomes when the requested sync ends. */
  private long syncingOffsetNanos = NO_OFFSET;

  PartitionClock(Consumer<ClockSample> sampleStore, Consumer<Runnable> syncRequester) {
    this.syncRequester = syncRequester;
    this.sampleStore = sampleStore;
  }

  public long getTimeMicros(long nowNanos) {
    return running ? (nowNanos + offsetNanos) / 1000 : 0;
  }

  /** Returns the saved sample's time less its node clock. */
  long getSavedOffsetNanos() {
    return savedOffsetNanos;
  }

  /** Raises the time to {@code timeMicros} if that is later, and returns the gain in µs. */
  public long raiseTime(long timeMicros, long nowNanos) {
    long gainMicros = timeMicros - getTimeMicros(nowNanos);
    if (gainMicros > 0 || !running) {
      replaceTime(timeMicros, nowNanos);
    }
    return Math.max(0, gainMicros);
  }

  /**
   * Sets the time, and returns whether that lowered the saved sample. A lower sample is durable
   * before any record that the caller appends afterwards.
   */
  boolean replaceTime(long timeMicros, long nowNanos) {
    offsetNanos = timeMicros * 1000 - nowNanos;
    long unsavedNanos = offsetNanos - savedOffsetNanos;
    boolean lowered = running && unsavedNanos < 0;
    if (!running || lowered || unsavedNanos > SAVE_THRESHOLD_NANOS) {
      saveOffset(offsetNanos, nowNanos);
    }
    running = true;
    syncNotableGain();
    return lowered;
  }

  /** Returns the time less the node's clock. */
  long getOffsetNanos() {
    return offsetNanos;
  }

  /**
   * Sets the time of the log's last record. The saved sample holds for every stored record, so a
   * lower one is durable before any record that the caller appends afterwards.
   */
  void setOffset(long newOffsetNanos, long nowNanos) {
    offsetNanos = newOffsetNanos;
    long unsavedNanos = offsetNanos - savedOffsetNanos;
    if (!running || unsavedNanos < 0 || unsavedNanos > SAVE_THRESHOLD_NANOS) {
      running = true;
      saveSample(nowNanos);
    }
  }

  /** Saves the time with the next sync, together with the samples of {@link RecordAges}. */
  void saveSample(long nowNanos) {
    saveOffset(offsetNanos - SAVE_MARGIN_NANOS, nowNanos);
    syncNotableGain();
  }

  /** Like {@link #saveSample}, after a gain that {@link #checkSynced} must wait for. */
  void syncSample(long nowNanos) {
    syncedOffsetNanos = NO_OFFSET;
    syncingOffsetNanos = NO_OFFSET;
    saveSample(nowNanos);
  }

  private void saveOffset(long newOffsetNanos, long nowNanos) {
    savedOffsetNanos = newOffsetNanos;
    syncedOffsetNanos = Math.min(syncedOffsetNanos, newOffsetNanos);
    syncingOffsetNanos = Math.min(syncingOffsetNanos, newOffsetNanos);
    sampleStore.accept(new ClockSample(Math.floorDiv(nowNanos + newOffsetNanos, 1000), nowNanos));
  }

  /**
   * Returns whether a restart would keep the time. Otherwise {@code listener} replaces any earlier
   * one, and runs after the next sync.
   */
  public boolean checkSynced(Runnable listener) {
    if (hasUnsyncedGain()) {
      syncListener = listener;
    }
    return !hasUnsyncedGain();
  }

  private boolean hasUnsyncedGain() {
    return running && savedOffsetNanos > syncedOffsetNanos + MAX_UNSYNCED_GAIN_NANOS;
  }

  private void syncNotableGain() {
    if (!syncRequested && hasUnsyncedGain()) {
      syncRequested = true;
      syncingOffsetNanos = savedOffsetNanos;
      syncRequester.accept(this::handleSync);
    }
  }

  private void handleSync() {
    syncRequested = false;
    syncedOffsetNanos = syncingOffsetNanos;
    syncNotableGain();
    Runnable listener = syncListener;
    syncListener = null;
    if (listener != null) {
      listener.run();
    }
  }

  /** Continues from the sample that an earlier process saved. */
  void restoreSample(ClockSample sample) {
    offsetNanos = sample.timeMicros() * 1000 - sample.localNanos();
    savedOffsetNanos = offsetNanos;
    syncedOffsetNanos = offsetNanos;
    running = true;
  }

  /** Forgets the time, as the store does when the replica is deleted. */
  void clear() {
    running = false;
    syncedOffsetNanos = NO_OFFSET;
    syncingOffsetNanos = NO_OFFSET;
  }
}
