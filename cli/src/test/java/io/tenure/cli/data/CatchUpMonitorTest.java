package io.tenure.cli.data;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Change;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.embedded.EmbeddedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class CatchUpMonitorTest {
  @Test
  void countsOnlyChangesUpToTheTargetAsProgress() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        TenureClient client = cluster.connectClient()) {
      AtomicBoolean unavailable = new AtomicBoolean(true);
      client.put("key", "before");
      CatchUpMonitor monitor;
      try (FeedReader latest = client.openFeed(FeedOptions.fromLatest())) {
        monitor = new CatchUpMonitor(latest.cursor(), Duration.ofHours(1), _ -> unavailable.get());
      }
      client.put("key", "after");
      List<Change> changes = new ArrayList<>();
      try (FeedReader reader = client.openFeed(FeedOptions.fromEarliest().untilCaughtUp())) {
        reader.forEach(batch -> changes.addAll(batch.changes()));
      }
      long startNanos = System.nanoTime() - Duration.ofHours(2).toNanos();

      monitor.recordPoll(changes.subList(0, 1), startNanos);
      unavailable.set(false);
      monitor.recordPoll(changes.subList(1, 2), startNanos);
      monitor.recordPoll(changes.subList(0, 1), startNanos);
      unavailable.set(true);

      assertThatThrownBy(() -> monitor.recordPoll(changes.subList(1, 2), startNanos))
          .hasMessageContaining("no progress");
    }
  }
}
