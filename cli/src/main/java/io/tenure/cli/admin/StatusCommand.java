package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.consumer.Consumers;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.health.HealthState;
import io.tenure.http.monitor.StatusJson;
import io.tenure.protocol.map.ClusterMode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = {
      "Show the health of partitions, nodes, managers and gateways.",
      "The exit code is 3 if a partition is unavailable."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private record Status(UUID clusterId, ClusterHealth health, HealthReport report) {}

  @Spec CommandSpec spec;
  @Mixin ClientArguments arguments;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description =
          "Wait this long until it is safe to restart a machine, and exit with 3 if it is not.")
  @Nullable Duration waitTimeout;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Status status = waitTimeout == null ? fetchStatus() : awaitSafeStatus(waitTimeout);
    ObjectNode json = StatusJson.toJson(status.clusterId, status.health, status.report);
    if (arguments.isJson()) {
      fetchConsumerWarnings(status).forEach(json.withArrayProperty("warnings")::add);
      out.println(json);
    } else {
      StatusText text = new StatusText(out);
      text.printStatus(json);
      // Last, because measuring many consumers takes seconds.
      fetchConsumerWarnings(status).forEach(text::printWarning);
    }
    boolean succeeded =
        waitTimeout == null
            ? status.report.getState() != HealthState.UNAVAILABLE
            : status.report.isSafeToRestart();
    return succeeded ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
  }

  private Status fetchStatus() throws InterruptedException {
    try (AdminClient client = AdminClient.connect(arguments)) {
      ClusterHealth health = client.fetchHealth();
      return new Status(client.getClusterId(), health, HealthReport.create(health));
    }
  }

  /** Returns the first safe status, or the last one. The endpoints may be restarting. */
  private Status awaitSafeStatus(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) < 0) {
      try {
        Status status = fetchStatus();
        if (status.report.isSafeToRestart()) {
          return status;
        }
      } catch (TenureException e) {
        if (e.getCode() != TenureException.Code.UNAVAILABLE) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return fetchStatus();
  }

  private List<String> fetchConsumerWarnings(Status status) {
    ClusterMode mode = status.health.getMap().getMode();
    if (mode.isRestoring() || mode.site().isPassive()) {
      return List.of();
    }
    if (status.report.getState() == HealthState.UNAVAILABLE) {
      return List.of("consumer lag is unknown while a partition is unavailable");
    }
    try (TenureClient client = arguments.connect()) {
      return new Consumers(client).listWarnings();
    } catch (TenureException e) {
      return List.of("consumer lag is unknown: " + e.getMessage());
    }
  }
}
