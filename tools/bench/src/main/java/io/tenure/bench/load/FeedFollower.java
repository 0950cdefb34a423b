package io.tenure.bench.load;

import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.verify.StreamSummary;
import io.tenure.bench.verify.StreamVerifier;
import io.tenure.bench.workload.ReaderSpec;
import io.tenure.bench.workload.ValueFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One feed reader. It saves its verifier's state together with its cursor, as a service saves its
 * output.
 */
final class FeedFollower implements ChangeStream.Listener {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final LoadContext context;
  private final int readerId;
  private final ReaderSpec spec;
  private final StoreClient client;
  private final long[] lagNanos = new long[1024];
  private int lagCount;
  private long batchNanos;
  private long batchChangeCount;
  private StreamVerifier verifier;
  private StreamVerifier savedVerifier;
  private ChangeStream.Position savedPosition;
  private volatile ChangeStream.@Nullable Position end;
  private @Nullable StreamSummary summary;

  FeedFollower(
      LoadContext context,
      int readerId,
      ReaderSpec spec,
      StoreClient client,
      ChangeStream.Position startPosition) {
    this.context = context;
    this.readerId = readerId;
    this.spec = spec;
    this.client = client;
    this.savedPosition = startPosition;
    this.savedVerifier = new StreamVerifier(readerId, context.namespace, context.findings);
    this.verifier = savedVerifier;
  }

  void stopAt(ChangeStream.Position feedEnd) {
    end = feedEnd;
  }

  /** Returns an empty result if the reader did not reach the end. */
  Optional<StreamSummary> getSummary() {
    return Optional.ofNullable(summary);
  }

  void run() throws InterruptedException {
    if (spec.startDelay.isPositive()) {
      sleepUnlessStopping(context.startNanos + spec.startDelay.toNanos());
    }
    try {
      while (summary == null) {
        verifier = savedVerifier.copy();
        try (ChangeStream stream = client.openFeed(savedPosition)) {
          followUntilCrash(stream);
          ChangeStream.Position feedEnd = end;
          if (feedEnd != null) {
            stream.drain(feedEnd, this);
            summary = verifier.createSummary(stream.saveCursor());
          }
        }
      }
    } catch (IOException e) {
      context.findings.addIncompleteCheck(
          "feed reader %d stopped: %s".formatted(readerId, e.getMessage()));
    }
  }

  @Override
  public void onChange(
      int partition, long index, ChangeStream.Kind kind, String key, byte[] value) {
    batchChangeCount++;
    if (verifier.checkChange(partition, index, kind, key, value) && kind == ChangeStream.Kind.PUT) {
      if (lagCount == 0) {
        batchNanos = EpochClock.getNanos();
      }
      lagNanos[lagCount++] = ValueFormat.getAgeNanos(value, batchNanos);
      if (lagCount == lagNanos.length) {
        onBatchEnd();
      }
    }
  }

  @Override
  public void onBatchEnd() {
    if (lagCount > 0) {
      context.metrics.recordDelays(
          spec.isImpaired() ? Metric.IMPAIRED_FEED_LAG : Metric.FEED_LAG, lagNanos, lagCount);
      lagCount = 0;
    }
  }

  private void followUntilCrash(ChangeStream stream) throws IOException, InterruptedException {
    long nowNanos = EpochClock.getNanos();
    long crashNanos =
        spec.crashInterval.isPositive() ? nowNanos + spec.crashInterval.toNanos() : Long.MAX_VALUE;
    long saveNanos = nowNanos + spec.saveInterval.toNanos();
    long pauseNanos = context.startNanos + spec.pauseAt.toNanos();
    for (; end == null && nowNanos < crashNanos; nowNanos = EpochClock.getNanos()) {
      if (nowNanos >= saveNanos) {
        savedPosition = ChangeStream.Position.ofSavedCursor(stream.saveCursor());
        savedVerifier = spec.crashInterval.isPositive() ? verifier.copy() : verifier;
        saveNanos = nowNanos + spec.saveInterval.toNanos();
      }
      if (nowNanos >= pauseNanos) {
        sleepUnlessStopping(pauseNanos + spec.pauseFor.toNanos());
      }
      batchChangeCount = 0;
      stream.poll(POLL_TIMEOUT, this);
      if (spec.maxRate > 0) {
        sleepUnlessStopping(
            nowNanos + (long) (batchChangeCount / spec.maxRate * EpochClock.NANOS_PER_SECOND));
      }
    }
  }

  private void sleepUnlessStopping(long deadlineNanos) throws InterruptedException {
    while (end == null && EpochClock.getNanos() < deadlineNanos) {
      EpochClock.sleepUntil(
          Math.min(deadlineNanos, EpochClock.getNanos() + POLL_TIMEOUT.toNanos()));
    }
  }
}
