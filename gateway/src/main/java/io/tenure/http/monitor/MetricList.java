package io.tenure.http.monitor;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tenure.core.LatencyHistogram;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.health.HealthState;
import io.tenure.core.manager.health.NodeHealth;
import io.tenure.core.manager.health.Problem;
import io.tenure.core.manager.health.SiteHealth;
import io.tenure.core.manager.proto.ManagerStatus.CommitDelay;
import io.tenure.http.server.Json;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.SiteRole;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.IntStream;

/** Collects the samples of one scrape. Each name gets the prefix {@code tenure_}. */
final class MetricList {
  private static final String PREFIX = "tenure_";
  private static final Properties HELP_TEXTS = loadHelpTexts();
  private static final double[] BUCKET_BOUNDS =
      IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
          .mapToDouble(
              index ->
                  index == LatencyHistogram.BUCKET_COUNT - 1
                      ? Double.POSITIVE_INFINITY
                      : LatencyHistogram.getBoundNanos(index) / 1e9)
          .toArray();

  private final Map<String, HistogramSnapshot.Builder> histogramsByName = new HashMap<>();
  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
  private final Map<String, GaugeSnapshot.Builder> gaugesByName = new HashMap<>();

  /** Adds a sample, whose {@code labels} alternate between names and values. */
  void addGauge(String name, Number value, String... labels) {
    gaugesByName
        .computeIfAbsent(name, _ -> describeMetric(GaugeSnapshot.builder(), name))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(Labels.of(labels))
                .build());
  }

  void addCounter(String name, long count) {
    snapshots.metricSnapshot(
        describeMetric(CounterSnapshot.builder(), name)
            .dataPoint(CounterDataPointSnapshot.builder().value((double) count).build())
            .build());
  }

  void addFlag(String name, boolean value, String... labels) {
    addGauge(name, value ? 1 : 0, labels);
  }

  /** Adds the state of partitions and nodes. */
  void addMap(ClusterHealth health, HealthReport report) {
    for (HealthState state : HealthState.values()) {
      addGauge("partitions", report.countPartitions(state), "health", Json.formatConstant(state));
    }
    List<NodeHealth> nodes =
        health.computeNodeHealth().stream()
            .filter(entry -> entry.node().lifecycle() == NodeInfo.Lifecycle.ACTIVE)
            .toList();
    long upCount = nodes.stream().filter(entry -> entry.state().isRunning()).count();
    addGauge("nodes", upCount, "state", "up");
    addGauge("nodes", nodes.size() - upCount, "state", "down");
    addGauge("partitions_moving", health.countMoves());
    addGauge("feature_level", health.getMap().getMode().featureLevel());
    addGauge("map_version", health.getMap().getVersion());
  }

  /** Adds the verdict of {@code tenure status}. */
  void addProblems(HealthReport report) {
    addFlag("healthy", report.getState() == HealthState.HEALTHY);
    addFlag("safe_to_restart", report.isSafeToRestart());
    for (Problem.Kind kind : Problem.Kind.values()) {
      addGauge(
          "problems",
          report.problems().stream()
              .filter(problem -> problem.kind() == kind)
              .mapToInt(problem -> Math.max(1, problem.partitions().size()))
              .sum(),
          "kind",
          Json.formatConstant(kind));
    }
  }

  /** Adds what the manager leader knows of the two sites. */
  void addSite(SiteHealth site) {
    for (SiteRole role : SiteRole.values()) {
      addFlag(
          "site_role",
          role == SiteRecords.getRole(site.getRecord()),
          "role",
          Json.formatConstant(role));
    }
    addGauge("site_term", site.getRecord().getTerm());
    addFlag("standby_promotable", site.findPromotionRefusal() == null);
    Optional.ofNullable(site.findLagMillis())
        .ifPresent(millis -> addGauge("standby_lag_seconds", millis / 1e3));
    Optional.ofNullable(site.findCeilingDistance())
        .ifPresent(distance -> addGauge("site_ceiling_distance", distance));
  }

  /** Adds a counter for each event, and a histogram for each latency. */
  void addCounters(CounterValues counters) {
    counters.counts().forEach((event, count) -> addCounter(Json.formatConstant(event), count));
    counters
        .latencies()
        .forEach(
            (latency, histogram) ->
                addHistogram(
                    switch (latency) {
                      case JOURNAL_SYNC -> "journal_sync_duration_seconds";
                      case EVENT_LOOP_DELAY -> "event_loop_delay_seconds";
                    },
                    histogram));
    counters
        .callLatencies()
        .forEach(
            (type, histogram) ->
                addHistogram(
                    "request_duration_seconds", histogram, "operation", Json.formatConstant(type)));
    counters
        .delaysByPeerName()
        .forEach(
            (name, histogram) ->
                addHistogram("replication_delay_seconds", histogram, "peer", name));
  }

  /** Adds the delays that {@code tenure status} warns of, and 0 for every other active node. */
  void addCommitDelays(ClusterMap map, List<CommitDelay> delays) {
    for (NodeInfo node : map.getNodes()) {
      Optional<CommitDelay> longest =
          delays.stream().filter(delay -> delay.getNodeIdsList().contains(node.id())).findFirst();
      if (node.lifecycle() == NodeInfo.Lifecycle.ACTIVE) {
        addGauge(
            "commit_delay_seconds",
            longest.map(delay -> delay.getDelayNanos() / 1e9).orElse(0.0),
            "node",
            node.name(),
            "cause",
            longest.map(delay -> Json.formatConstant(delay.getCause())).orElse("none"));
      }
    }
  }

  private void addHistogram(String name, LatencyHistogram histogram, String... labels) {
    histogramsByName
        .computeIfAbsent(name, _ -> describeMetric(HistogramSnapshot.builder(), name))
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(BUCKET_BOUNDS, histogram.copyBucketCounts()))
                .sum(histogram.getTotalNanos() / 1e9)
                .labels(Labels.of(labels))
                .build());
  }

  MetricSnapshots toSnapshots() {
    gaugesByName.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    histogramsByName.values().forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
    return snapshots.build();
  }

  private static <T extends MetricSnapshot.Builder<T>> T describeMetric(T builder, String name) {
    return builder.name(PREFIX + name).help(HELP_TEXTS.getProperty(name));
  }

  private static Properties loadHelpTexts() {
    Properties texts = new Properties();
    try (InputStream input =
        MetricList.class.getResourceAsStream("/io/tenure/http/metrics.properties")) {
      texts.load(input);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return texts;
  }
}
