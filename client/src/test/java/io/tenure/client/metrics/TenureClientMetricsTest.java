package io.tenure.client.metrics;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.client.Lock;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TenureClientMetricsTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final TenureClient client = cluster.createClient(ScriptedCluster.createOptions());
  private final MeterRegistry registry = new SimpleMeterRegistry();

  @BeforeEach
  void bindMetricsBeforeConnection() {
    new TenureClientMetrics(client, Tags.of("cluster", "plant")).bindTo(registry);
  }

  @Test
  void countsCallsByOperationAndOutcome() {
    cluster.script = attempt -> new Result.Written(1, 0);
    cluster.await(client.putAsync("a", "1"));
    cluster.await(client.putAsync("b", "1"));
    cluster.script = attempt -> new Result.NotFound(1);
    cluster.await(client.getAsync("a"));
    cluster.script =
        attempt -> new Result.Conflict(ErrorCode.CONDITION_FAILED, "exists", 0, 3, null);
    assertThat(cluster.awaitFailure(client.putAsync("a", "2", PutOptions.defaults().ifAbsent())))
        .isNotNull();

    assertThat(getTimer("write", "ok").count()).isEqualTo(2);
    assertThat(getTimer("get", "ok").count()).isEqualTo(1);
    assertThat(getTimer("write", "condition_failed").count()).isEqualTo(1);
    assertThat(registry.get("tenure.client.calls").timers()).hasSize(3);
  }

  @Test
  void timesAllAttemptsAsOneCall() {
    cluster.script = attempt -> new Result.Failure(ErrorCode.UNAVAILABLE, "no replicas");
    assertThat(cluster.awaitFailure(client.getAsync("a"))).isNotNull();

    assertThat(getTimer("get", "unavailable").count()).isEqualTo(1);
    assertThat(getTimer("get", "unavailable").totalTime(TimeUnit.SECONDS)).isBetween(5.0, 5.2);
    assertThat(getCount("retries")).isPositive().isEqualTo(cluster.attempts.size() - 1);
  }

  @Test
  void countsLostLockButNoReleasedOne() {
    cluster.script =
        attempt ->
            attempt.getOperation() instanceof Mutation.Acquire
                ? new Result.LockGranted(
                    7, LeaseIds.createLeaseId(0, cluster.attempts.size()), 10_000)
                : new Result.Written(9, 0);
    cluster.await(cluster.await(client.acquireLockAsync(cluster.getKey(0))).releaseAsync());
    Lock lock = cluster.await(client.acquireLockAsync(cluster.getKey(0)));
    assertThat(getCount("hold.losses")).isZero();

    cluster.script = attempt -> null;
    cluster.simulation.runFor(ofSeconds(20));
    assertThat(lock.isHeld()).isFalse();
    assertThat(getCount("hold.losses")).isEqualTo(1);
  }

  private Timer getTimer(String operation, String outcome) {
    return registry
        .get("tenure.client.calls")
        .tags("cluster", "plant", "operation", operation, "outcome", outcome)
        .timer();
  }

  private double getCount(String name) {
    return registry.get("tenure.client." + name).tag("cluster", "plant").functionCounter().count();
  }
}
