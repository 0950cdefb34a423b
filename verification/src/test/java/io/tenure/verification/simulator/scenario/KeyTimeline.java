package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.ClusterObserver;
import io.tenure.verification.simulator.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records in true time when the TTL of each key started, and when its expiry committed. */
final class KeyTimeline implements ClusterObserver {
  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Map<String, Long> expiryNanos = new HashMap<>();
  private final Map<String, Long> startNanos = new HashMap<>();
  private final Map<String, Duration> ttls = new HashMap<>();

  KeyTimeline(SimulatedCluster cluster, TenureClient client) {
    this.cluster = cluster;
    this.client = client;
  }

  void putKey(String key, Duration ttl) {
    startNanos.put(key, cluster.getNanos());
    ttls.put(key, ttl);
    cluster.awaitResult(client.putAsync(key, "0", PutOptions.defaults().ttl(ttl)));
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      if (effect.kind() == EffectKind.KEY_EXPIRE) {
        expiryNanos.put(new String(effect.key(), StandardCharsets.UTF_8), cluster.getNanos());
      }
    }
  }

  void assertAllExpireOnTime() {
    cluster.runUntil(() -> expiryNanos.size() == ttls.size());
    ttls.forEach(
        (key, ttl) ->
            assertThat(Duration.ofNanos(expiryNanos.get(key) - startNanos.get(key)))
                .as("lifetime of %s", key)
                .isBetween(
                    ttl.minus(ttl.dividedBy(1000)), ttl.plus(ttl.dividedBy(500)).plusMillis(500)));
  }
}
