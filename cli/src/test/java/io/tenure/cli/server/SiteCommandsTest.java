package io.tenure.cli.server;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.TenureCommand;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.Slots;
import io.tenure.runtime.Address;
import io.tenure.testing.CommandResult;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the site commands against two clusters of real processes. */
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SiteCommandsTest {
  private static final LockOptions LEASE = LockOptions.ttl(Duration.ofSeconds(20));

  @TempDir Path directory;
  private final List<Process> startedProcesses = new ArrayList<>();

  /** A cluster under {@code tenure dev}. */
  private final class Site {
    final Path path;
    final ClusterLayout layout = ClusterLayout.createOnFreePorts(3, 1, 4);
    final String endpoints =
        layout.listNodeAddresses().stream().map(Address::toString).collect(Collectors.joining(","));
    final String gatewayEndpoint = layout.listGatewayAddresses(1).getFirst().toString();
    Process dev;

    Site(String name) throws IOException {
      path = directory.resolve(name);
    }

    Site start(String... options) throws IOException {
      List<String> command =
          JavaProcesses.createBuilder(
                  TenureCommand.class,
                  "dev",
                  "--data-dir=" + path,
                  "--managers=1",
                  "--partitions=4",
                  "--base-port=" + layout.basePort(),
                  "--set=max_lease_period=20s",
                  "--node-java-option=-Xmx512m")
              .command();
      command.addAll(List.of(options));
      dev = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
      startedProcesses.add(dev);
      assertThat(dev.inputReader().readLine()).startsWith("ready");
      return this;
    }

    void kill() throws InterruptedException {
      List<ProcessHandle> children = dev.children().toList();
      children.forEach(ProcessHandle::destroyForcibly);
      children.forEach(child -> child.onExit().join());
      dev.destroy();
      dev.waitFor();
    }
  }

  @AfterEach
  void stopProcesses() throws InterruptedException {
    startedProcesses.forEach(Process::destroy);
    for (Process process : startedProcesses) {
      process.waitFor();
    }
  }

  @Test
  void switchesSecurePairOverAndBackWithLockAndReader() throws Exception {
    Site east = new Site("east").start("--secure");
    SecurityDirectory security = LocalCluster.getSecurityDirectory(east.path);
    Site west =
        new Site("west")
            .start(
                "--standby-of=" + east.endpoints,
                "--security-dir=" + security.path(),
                "--gateways=1");
    Path adminFile = security.getCertificateFile(SecurityDirectory.ADMIN);
    String credentials =
        " --ca-file %s --certificate-file %s".formatted(security.getCaFile(), adminFile);
    String bothSites = east.endpoints + "," + west.endpoints;
    ClientOptions options =
        ClientOptions.endpoints(west.gatewayEndpoint)
            .credentials(Credentials.certificate(security.getCaFile(), adminFile));

    try (TenureClient client = TenureClient.connect(options);
        Lock lock = client.acquireLock("lock", LEASE);
        FeedReader reader = client.openFeed(FeedOptions.fromLatest().prefix("key"))) {
      long version = 0;
      for (Site next : List.of(west, east)) {
        runJsonCommand(
            "site switchover --seal-timeout 10s --timeout 30s" + credentials,
            next.equals(west) ? bothSites : west.gatewayEndpoint);

        assertThat(runJsonCommand("site status" + credentials, next.endpoints).get("role").asText())
            .isEqualTo("active");
        long nextVersion = client.transaction().fencedBy(lock).put("key", "value").commit();
        assertThat(nextVersion).isGreaterThan(version);
        version = nextVersion;
        assertThat(readVersions(reader)).containsExactly(version);
      }
      assertThat(lock.isHeld()).isTrue();
    }
  }

  @Test
  void promotesAfterLossOfActiveSiteAndFailsBack() throws Exception {
    Site east = new Site("east").start();
    Site west = new Site("west").start("--standby-of=" + east.endpoints);
    String bothSites = east.endpoints + "," + west.endpoints;
    long token = runJsonCommand("lock acquire lock --ttl 20s", bothSites).get("token").asLong();
    runJsonCommand("put kept value", bothSites);
    assertRefusal(
        "lock acquire other --ttl 21s", bothSites, ExitCodes.INVALID_INPUT, "max_lease_period");
    assertRefusal(
        "site switchover", west.endpoints, ExitCodes.CONDITION_FAILED, "against the active site");
    assertRefusal("site promote", west.endpoints, ExitCodes.INVALID_INPUT, "--accept-data-loss");
    assertThat(fetchPage(west.layout.listHttpAddresses().getFirst(), "/v1/keys/kept"))
        .contains("\"value\":\"value\"");
    assertThat(fetchPage(west.layout.listHttpAddresses().getFirst(), "/v1/status"))
        .contains("\"role\":\"standby\"");
    assertThat(
            fetchPage(
                HttpConfig.getDefaultAddress(west.layout.listManagerAddresses().getFirst()),
                "/metrics"))
        .contains(
            "tenure_site_role{role=\"standby\"} 1",
            "tenure_site_term 1",
            "tenure_site_ceiling_distance ",
            "tenure_standby_promotable 1",
            "tenure_standby_lag_seconds ");
    waitUntilCopied(west, runJsonCommand("get kept", bothSites).get("version").asLong());
    west.kill();
    runJsonCommand("put lost value", bothSites);
    east.kill();
    west.start();

    JsonNode promotion = runJsonCommand("site promote --accept-data-loss", bothSites);

    assertThat(promotion.get("lost_tail")).hasSize(4);
    assertThat(runJsonCommand("status", bothSites).findValuesAsText("kind"))
        .contains("grants_withheld");
    runJsonCommand("get kept", bothSites);
    assertRefusal("get lost", bothSites, ExitCodes.CONDITION_FAILED, "");
    assertRefusal("lock acquire lock", bothSites, ExitCodes.UNAVAILABLE, "confirm-stopped");
    runJsonCommand("site confirm-stopped --holders-stopped", bothSites);
    assertThat(runJsonCommand("lock acquire lock", bothSites).get("token").asLong())
        .isGreaterThan(token);

    east.start();
    assertRefusal("site detach", east.endpoints, ExitCodes.CONDITION_FAILED, "was promoted");
    assertThat(runJsonCommand("site attach", west.endpoints).get("promotable").asBoolean())
        .isTrue();
    waitUntil(
        () ->
            runJsonCommand("status", east.endpoints)
                .findValuesAsText("kind")
                .contains("lost_records"));
    runJsonCommand("site switchover --seal-timeout 10s --timeout 30s", bothSites);
    assertRefusal("get lost", east.endpoints, ExitCodes.CONDITION_FAILED, "");

    west.kill();
    assertThat(runJsonCommand("site detach", bothSites).get("attached").asBoolean()).isFalse();
    east.kill();
    east.start();
    runJsonCommand("get kept", bothSites);
  }

  private static void waitUntilCopied(Site standby, long version) {
    waitUntil(
        () ->
            runJsonCommand("site status", standby.endpoints)
                    .get("partitions")
                    .get(Slots.getPartition("kept".getBytes(StandardCharsets.UTF_8), 4))
                    .get("copied_index")
                    .asLong()
                >= version);
  }

  private static List<Long> readVersions(FeedReader reader) {
    List<Long> versions = new ArrayList<>();
    while (versions.isEmpty()) {
      reader
          .poll(Duration.ofMinutes(1))
          .orElseThrow()
          .changes()
          .forEach(change -> versions.add(change.index()));
    }
    return versions;
  }

  private static String fetchPage(Address address, String path)
      throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
              HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
              BodyHandlers.ofString())
          .body();
    }
  }

  private static void assertRefusal(
      String commandLine, String endpoints, int expectedExitCode, String expectedText) {
    assertThat(runCommand(commandLine, endpoints).requireExitCode(expectedExitCode).getAllOutput())
        .contains(expectedText);
  }

  private static JsonNode runJsonCommand(String commandLine, String endpoints) throws IOException {
    return new ObjectMapper()
        .readTree(
            runCommand(commandLine + " --json", endpoints)
                .requireExitCode(ExitCodes.SUCCESS)
                .output());
  }

  private static CommandResult runCommand(String commandLine, String endpoints) {
    return CommandResult.executeCommand(
        TenureCommand.createCommandLine(),
        (commandLine + " --endpoints " + endpoints).split(" ", -1));
  }
}
