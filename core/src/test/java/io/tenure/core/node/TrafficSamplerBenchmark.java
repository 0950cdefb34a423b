package io.tenure.core.node;

import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TrafficReport.Kind;
import io.tenure.protocol.request.TrafficReport.Subject;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Prints the sampler's time per request and per report. Keys and callers are uniform, so that most
 * samples add an entry to a full sketch. See journal/traffic-sampling.md.
 */
final class TrafficSamplerBenchmark {
  private static final int PARTITION_COUNT = 4096;
  private static final int KEY_COUNT = 1 << 16;
  private static final int CALLER_COUNT = 12_000;
  private static final int REQUESTS_PER_ROUND = 10_000_000;
  private static final int ROUND_COUNT = 7;

  private TrafficSamplerBenchmark() {}

  public static void main(String[] arguments) {
    for (int keyBytes : new int[] {32, 1024}) {
      for (int requestsPerSecond : new int[] {100_000, 10_000, 1_000}) {
        measureSampler(keyBytes, requestsPerSecond);
      }
    }
  }

  private static void measureSampler(int keyBytes, int requestsPerSecond) {
    SplittableRandom random = new SplittableRandom();
    Operation[] gets = new Operation[KEY_COUNT];
    Arrays.setAll(
        gets,
        _ ->
            new Operation.Get(
                ("%0" + keyBytes + "x")
                    .formatted(random.nextLong())
                    .getBytes(StandardCharsets.UTF_8)));
    Subject[] callers = new Subject[CALLER_COUNT];
    Arrays.setAll(
        callers, i -> new Subject(Kind.CALLER, "worker", "10.1." + i / 256 + "." + i % 256));
    TrafficSampler sampler = new TrafficSampler(PARTITION_COUNT, 0);
    double[] requestNanos = new double[ROUND_COUNT];
    double[] reportMicros = new double[ROUND_COUNT];
    long clockNanos = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      for (int i = 0; i < REQUESTS_PER_ROUND; i++) {
        sampler.countRequest(i % PARTITION_COUNT, gets[i % KEY_COUNT], callers[i % CALLER_COUNT]);
        clockNanos += 1_000_000_000 / requestsPerSecond;
        sampler.handleTick(clockNanos);
      }
      long endNanos = System.nanoTime();
      var _ = sampler.createReport("node", 1, clockNanos);
      requestNanos[round] = (endNanos - startNanos) / (double) REQUESTS_PER_ROUND;
      reportMicros[round] = (System.nanoTime() - endNanos) / 1000.0;
    }
    Arrays.sort(requestNanos);
    Arrays.sort(reportMicros);
    System.out.printf(
        "keys of %d B, %d requests/s: %.1f ns per request (%.1f to %.1f), %.0f us per report%n",
        keyBytes,
        requestsPerSecond,
        requestNanos[ROUND_COUNT / 2],
        requestNanos[0],
        requestNanos[ROUND_COUNT - 1],
        reportMicros[ROUND_COUNT / 2]);
  }
}
