package io.tenure.cli.backup;

import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.client.system.Backups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The median of the wall clocks of several primaries, which dates everything in a backup. Neither
 * one wrong server nor this machine's wall clock can move it. Thread-safe.
 */
final class ClusterClock {
  private static final int MAX_PRIMARY_COUNT = 5;

  /** How long the other primaries may answer after the first. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMillis(250);

  private record Sample(long millis, long requestNanos) {}

  private final Supplier<CompletableFuture<List<CompletableFuture<Long>>>> timeRequests;
  private final LongSupplier localMillis;

  /** Until the first answer, this machine's time. */
  private volatile Sample lastSample;

  ClusterClock(TenureClient client) {
    this(() -> Backups.requestPrimaryTimes(client, MAX_PRIMARY_COUNT), System::currentTimeMillis);
  }

  ClusterClock(
      Supplier<CompletableFuture<List<CompletableFuture<Long>>>> timeRequests,
      LongSupplier localMillis) {
    this.timeRequests = timeRequests;
    this.localMillis = localMillis;
    lastSample = new Sample(localMillis.getAsLong(), System.nanoTime());
  }

  /** Returns a time that the cluster had during the call. */
  CompletableFuture<Long> fetchMillisAsync() {
    long requestNanos = System.nanoTime();
    return timeRequests
        .get()
        .thenCompose(ClusterClock::collectTimes)
        .thenApply(
            times -> {
              long millis = selectMedian(times);
              lastSample = new Sample(millis, requestNanos);
              return millis;
            });
  }

  /** Blocks for {@link #fetchMillisAsync}. */
  long fetchMillis() {
    return Backups.awaitResult(fetchMillisAsync());
  }

  long getLastMillis() {
    return lastSample.millis;
  }

  /**
   * Extrapolates the last sample. The result is behind only if this machine was suspended since.
   */
  long estimateMillis() {
    Sample sample = lastSample;
    return sample.millis
        + 1
        + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sample.requestNanos);
  }

  private static CompletableFuture<List<Long>> collectTimes(
      List<CompletableFuture<Long>> requests) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
            .handle((_, _) -> end.complete(true));
    for (CompletableFuture<Long> request : requests) {
      var _ =
          request.thenRun(
              () -> {
                var _ =
                    end.completeOnTimeout(
                        true, STRAGGLER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
              });
    }
    return end.thenApply(
        _ -> {
          List<Long> times =
              requests.stream()
                  .filter(request -> request.state() == Future.State.SUCCESS)
                  .map(CompletableFuture::resultNow)
                  .toList();
          if (times.isEmpty()) {
            Throwable failure = requests.getFirst().exceptionNow();
            throw failure instanceof TenureException refusal
                    && !ClusterConnector.isTransient(refusal)
                ? refusal
                : new UnavailableException("no primary has told its time: " + failure.getMessage());
          }
          return times;
        });
  }

  /** Of two middle times, this machine's clock only selects the closer one. */
  private long selectMedian(List<Long> times) {
    List<Long> sorted = new ArrayList<>(times);
    sorted.sort(Long::compare);
    long lower = sorted.get((sorted.size() - 1) / 2);
    long upper = sorted.get(sorted.size() / 2);
    long nowMillis = localMillis.getAsLong();
    return Math.abs(upper - nowMillis) < Math.abs(lower - nowMillis) ? upper : lower;
  }
}
