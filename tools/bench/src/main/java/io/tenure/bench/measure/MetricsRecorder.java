package io.tenure.bench.measure;

import io.tenure.bench.driver.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Assigns samples to the second in which they complete. Threads record into separate stripes, so
 * they rarely contend.
 */
public final class MetricsRecorder {
  private static final int STRIPE_COUNT = 127;

  private final long originNanos;
  private final Stripe[] stripes = new Stripe[STRIPE_COUNT];
  private final Map<Reply.Status, String> firstErrors = new ConcurrentHashMap<>();

  /** {@code originNanos} is the start of second 0. */
  public MetricsRecorder(long originNanos) {
    this.originNanos = originNanos;
    Arrays.setAll(stripes, _ -> new Stripe());
  }

  /** Records a call that completes now. */
  public void recordReply(Metric metric, long intendedNanos, Reply reply) {
    if (reply.isFailure() && !firstErrors.containsKey(reply.status())) {
      firstErrors.putIfAbsent(reply.status(), metric.getLabel() + ": " + reply.error());
    }
    Stripe stripe = getStripe();
    synchronized (stripe) {
      long nowNanos = EpochClock.getNanos();
      long latencyNanos = nowNanos - intendedNanos;
      Latencies latencies = stripe.getLatencies(getSecond(nowNanos), metric);
      if (reply.isFailure()) {
        latencies.addFailure();
      } else {
        latencies.addLatency(latencyNanos);
        if (!reply.isOk()) {
          latencies.addRejection();
        }
      }
      if (latencyNanos >= Stall.THRESHOLD_NANOS
          && metric.isServiceLatency()
          && nowNanos >= originNanos) {
        new Stall(intendedNanos, nowNanos, latencyNanos, 1).appendTo(stripe.stalls);
      }
    }
  }

  /** Records the first {@code count} elements of {@code delayNanos}. */
  public void recordDelays(Metric metric, long[] delayNanos, int count) {
    Stripe stripe = getStripe();
    synchronized (stripe) {
      Latencies latencies = stripe.getLatencies(getSecond(EpochClock.getNanos()), metric);
      for (int i = 0; i < count; i++) {
        latencies.addLatency(delayNanos[i]);
      }
    }
  }

  public int getSecond(long timeNanos) {
    return (int) Math.floorDiv(timeNanos - originNanos, EpochClock.NANOS_PER_SECOND);
  }

  /** Removes and returns the samples of {@code second}. */
  public TimelineRow takeRow(int second) {
    Map<Metric, Latencies> sums = new EnumMap<>(Metric.class);
    for (Stripe stripe : stripes) {
      stripe
          .takeSecond(second)
          .forEach(
              (metric, samples) ->
                  sums.computeIfAbsent(metric, _ -> new Latencies()).addAll(samples));
    }
    return TimelineRow.encode(second, sums);
  }

  public List<Stall> listStalls() {
    List<Stall> stalls = new ArrayList<>();
    for (Stripe stripe : stripes) {
      synchronized (stripe) {
        stalls.addAll(stripe.stalls);
      }
    }
    return Stall.mergeStalls(stalls);
  }

  /** Returns the first error message of each failure status. */
  public List<String> listFirstErrors() {
    return firstErrors.values().stream().sorted().toList();
  }

  private Stripe getStripe() {
    return stripes[(int) (Thread.currentThread().threadId() % STRIPE_COUNT)];
  }

  private static final class Stripe {
    final List<Stall> stalls = new ArrayList<>();
    private final Map<Integer, Map<Metric, Latencies>> samplesBySecond = new HashMap<>();
    private int currentSecond = Integer.MIN_VALUE;
    private Map<Metric, Latencies> currentSamples = new EnumMap<>(Metric.class);

    Latencies getLatencies(int second, Metric metric) {
      if (second != currentSecond) {
        currentSecond = second;
        currentSamples = new EnumMap<>(Metric.class);
        samplesBySecond.put(second, currentSamples);
      }
      return currentSamples.computeIfAbsent(metric, _ -> new Latencies());
    }

    synchronized Map<Metric, Latencies> takeSecond(int second) {
      if (second == currentSecond) {
        currentSecond = Integer.MIN_VALUE;
      }
      return Objects.requireNonNullElse(samplesBySecond.remove(second), Map.of());
    }
  }
}
