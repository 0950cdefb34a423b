package io.tenure.http.monitor;

import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.HttpServer;
import io.tenure.http.server.Json;
import io.tenure.http.server.Route;
import io.tenure.runtime.Release;
import io.tenure.server.process.NodeProcess;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.NettyEventLoop;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The health, readiness and metrics of a node, manager or gateway. It does no work between
 * requests.
 */
public abstract class ProcessMonitor implements HttpServer.Listener {
  private static final Duration LOOP_TIMEOUT = Duration.ofSeconds(5);

  private record TimerKey(String method, String path, int status) {}

  private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
  private final @Nullable ServerSecurity security;
  private final @Nullable Path dataDirectory;
  private @Nullable PrometheusMeterRegistry registry;
  private @Nullable JvmGcMetrics collectorMetrics;

  ProcessMonitor(@Nullable ServerSecurity security, @Nullable Path dataDirectory) {
    this.security = security;
    this.dataDirectory = dataDirectory;
  }

  public final List<Route> listRoutes() {
    return List.of(
        createProbe("/healthz", this::checkHealth),
        createProbe("/readyz", this::checkReadiness),
        Route.create(
                "GET",
                "/metrics",
                exchange ->
                    exchange.sendBytes(
                        "text/plain; version=0.0.4; charset=utf-8",
                        scrapeMetrics().getBytes(StandardCharsets.UTF_8),
                        Map.of()))
            .withAccess(Route.Access.METRICS));
  }

  @Override
  public final void onResponse(String method, String routePath, int status, long durationNanos) {
    timers
        .computeIfAbsent(
            new TimerKey(method, routePath, status),
            key ->
                Timer.builder("tenure.http.requests")
                    .description("The time from an HTTP request to its response.")
                    .tag("method", key.method)
                    .tag("route", key.path)
                    .tag("status", Integer.toString(key.status))
                    .register(getRegistry()))
        .record(Duration.ofNanos(durationNanos));
  }

  /** Removes the JVM's listeners, which would keep a stopped server's memory reachable. */
  public final synchronized void closeMetrics() {
    if (collectorMetrics != null) {
      collectorMetrics.close();
    }
  }

  /** Returns null while the process starts. */
  abstract @Nullable NettyEventLoop findLoop();

  @Override
  public abstract @Nullable String findReadinessError();

  abstract void addMetrics(MetricList metrics);

  String scrapeMetrics() {
    return getRegistry().scrape();
  }

  /** Blocks for the result of {@code task}, which must only copy state. */
  static <T> T callOnLoop(NettyEventLoop loop, Callable<T> task) {
    try {
      return loop.submit(task).get(LOOP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | InterruptedException | TimeoutException exception) {
      throw new ApiException(
          ApiError.UNAVAILABLE,
          "the event loop did not answer within %d s".formatted(LOOP_TIMEOUT.toSeconds()));
    }
  }

  static Route createProbe(String path, Runnable check) {
    return Route.create(
            "GET",
            path,
            exchange -> {
              check.run();
              exchange.sendJson(Json.createObject().put("status", "ok"));
            })
        .withAccess(Route.Access.OPEN);
  }

  private void checkHealth() {
    NettyEventLoop loop = findLoop();
    if (loop != null) {
      callOnLoop(loop, () -> true);
    }
  }

  final void checkReadiness() {
    String error = findReadinessError();
    if (error != null) {
      throw new ApiException(ApiError.UNAVAILABLE, error);
    }
  }

  private synchronized PrometheusMeterRegistry getRegistry() {
    if (registry == null) {
      registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      collectorMetrics = new JvmGcMetrics();
      for (var binder :
          List.of(
              new JvmMemoryMetrics(),
              collectorMetrics,
              new ProcessorMetrics(),
              new FileDescriptorMetrics(),
              new UptimeMetrics())) {
        binder.bindTo(registry);
      }
      registry.getPrometheusRegistry().register((MultiCollector) this::collectMetrics);
    }
    return registry;
  }

  private MetricSnapshots collectMetrics() {
    MetricList metrics = new MetricList();
    metrics.addFlag("release", true, "version", Release.VERSION);
    metrics.addFlag("ready", findReadinessError() == null);
    if (dataDirectory != null) {
      File fullest = NodeProcess.findFullestDirectory(dataDirectory);
      metrics.addGauge("disk_free_bytes", fullest.getUsableSpace());
      metrics.addGauge("disk_size_bytes", fullest.getTotalSpace());
    }
    metrics.addGauge(
        "certificate_expiry_timestamp_seconds",
        security == null
            ? Double.POSITIVE_INFINITY
            : (double) security.getTlsContexts().getCertificateExpiry().getEpochSecond());
    metrics.addFlag(
        "security_files_valid", security == null || security.getStatus().getError().isEmpty());
    metrics.addGauge(
        "access_file_hash",
        security == null ? 0 : Long.parseLong(security.getStatus().getAccessFileHash(), 16));
    addMetrics(metrics);
    return metrics.toSnapshots();
  }
}
