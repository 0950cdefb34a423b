package io.tenure.verification.harness;

import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.client.TenureException;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.runtime.Units;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** A local cluster whose processes run under the fault shim. */
final class HarnessCluster implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final String ADMIN_TIMEOUT_OPTION = "--timeout=3s";
  private static final Duration TOKEN_VALIDITY = Duration.ofDays(30);

  final List<ServerHost> servers = new ArrayList<>();
  final Host clients;
  final ProxyNetwork network = new ProxyNetwork();
  private final List<String> connectionOptions = new ArrayList<>();
  private final LocalCluster cluster;
  private final FaultSchedule schedule;

  HarnessCluster(
      Path outputDirectory, ClusterLayout layout, FaultSchedule schedule, RunReport report)
      throws IOException, InterruptedException {
    this.schedule = schedule;
    Path library = FaultShim.compileLibrary(outputDirectory.resolve("shim"));
    Path clientState = library.resolveSibling("clients");
    clients = new Host("clients", new FaultShim(library, clientState, clientState.resolve("data")));
    cluster =
        LocalCluster.open(
            outputDirectory.resolve("cluster"),
            layout,
            schedule.settings,
            List.of(),
            schedule.audit);
    if (schedule.nodesPerProcess > 1) {
      cluster.groupNodes(schedule.nodesPerProcess);
    }
    cluster.addGateways(schedule.gateways);
    SecurityDirectory security = cluster.findSecurityDirectory();
    if (security != null) {
      String token =
          security.createToken(
              SecurityDirectory.ADMIN, List.of(), Instant.now().plus(TOKEN_VALIDITY));
      Path tokenFile = Files.writeString(outputDirectory.resolve("admin.token"), token);
      connectionOptions.add("--ca-file=" + security.getCaFile());
      connectionOptions.add("--access-token-file=" + tokenFile);
    }

    for (LocalProcess process : cluster.getProcesses()) {
      servers.add(
          new ServerHost(process, getKind(process), schedule.nodesPerProcess, library, report));
      process.putEnvironment(servers.getLast().shim.getEnvironment());
    }
  }

  void startProcesses() throws IOException {
    if (schedule.needsProxies()) {
      for (ServerHost destination : servers) {
        int portCount = destination.runsSeveralNodes() ? schedule.nodesPerProcess : 1;
        for (int offset = 0; offset < portCount; offset++) {
          Address address = destination.process.getAddress().addPortOffset(offset);
          for (Host source : listHosts()) {
            network.addProxy(source, destination, address.port());
          }
          network.addProxy(clients, destination, HttpConfig.getDefaultAddress(address).port());
        }
      }
    }
    cluster.start();
    servers.forEach(ServerHost::watchExit);
  }

  List<Host> listHosts() {
    return Stream.concat(servers.stream(), Stream.of(clients)).toList();
  }

  /** Returns {@code arguments} with the options that connect a command to this cluster. */
  List<String> addConnectionOptions(List<String> arguments) {
    return addOptions(arguments, cluster.getEndpoints());
  }

  /** Like {@link #addConnectionOptions}, through the gateways if the schedule has any. */
  List<String> addLoadOptions(List<String> arguments) {
    return addOptions(
        arguments, schedule.gateways == 0 ? cluster.getEndpoints() : cluster.getGatewayEndpoints());
  }

  private List<String> addOptions(List<String> arguments, String endpoints) {
    return Stream.of(arguments, connectionOptions, List.of("--endpoints=" + endpoints))
        .flatMap(List::stream)
        .toList();
  }

  private ServerHost.Kind getKind(LocalProcess process) {
    if (cluster.getGateways().contains(process)) {
      return ServerHost.Kind.GATEWAY;
    }
    return cluster.getManagers().contains(process) ? ServerHost.Kind.MANAGER : ServerHost.Kind.NODE;
  }

  ClusterHealth awaitManagerLeader() throws IOException, InterruptedException {
    return awaitHealth(false);
  }

  /** Waits until every partition has three in-sync replicas and every manager is current. */
  void awaitFullHealth() throws IOException, InterruptedException {
    awaitHealth(true);
  }

  @Override
  public void close() throws IOException {
    servers.forEach(server -> server.setExitExpected(true));
    try (network) {
      cluster.close();
    }
  }

  private ClusterHealth awaitHealth(boolean needsFullHealth)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    ClientArguments adminArguments = new ClientArguments();
    new CommandLine(adminArguments)
        .registerConverter(Duration.class, Units::parseDuration)
        .parseArgs(addConnectionOptions(List.of(ADMIN_TIMEOUT_OPTION)).toArray(String[]::new));
    String problem;
    do {
      try (AdminClient admin = AdminClient.connect(adminArguments)) {
        ClusterHealth health = admin.fetchHealth();
        problem =
            health.findManagerStatus() == null
                ? "no manager leads"
                : needsFullHealth ? findProblem(health) : null;
        if (problem == null) {
          return health;
        }
        declareAwaitedStoresLost(admin, health);
      } catch (TenureException | CommandException e) {
        problem = e.getMessage();
      }
      Thread.sleep(POLL_INTERVAL);
    } while (System.nanoTime() - startNanos < schedule.recoveryTimeout.toNanos());
    throw new IOException(
        "the cluster did not recover within recovery_timeout of %d s: %s"
            .formatted(schedule.recoveryTimeout.toSeconds(), problem));
  }

  /**
   * Follows the runbook after a restart of all replicas. Only a node that has moved its stores
   * aside is declared.
   */
  private static void declareAwaitedStoresLost(AdminClient admin, ClusterHealth health)
      throws InterruptedException {
    ManagerStatus status = health.findManagerStatus();
    if (status == null) {
      return;
    }
    ClusterMap map = health.getMap();
    for (MemberId absent : status.getAbsentStoreMembersList()) {
      ServerReport report =
          status.getReportsByServerOrDefault(
              map.getNode(absent.getNodeId()).name(), ServerReport.getDefaultInstance());
      if (report.getDamagedCopiesCount() > 0
          && map.createUpdate(0).configs().stream()
              .map(PartitionConfig::inSync)
              .filter(members -> members.contains(ManagerMessages.toMember(absent)))
              .anyMatch(
                  members ->
                      members.stream()
                          .noneMatch(
                              member -> map.getNode(member.nodeId()).toMember().equals(member)))) {
        admin.sendRequest(
            AdminRequest.newBuilder().setDeclareStoresLost(map.getNode(absent.getNodeId()).name()));
      }
    }
  }

  private @Nullable String findProblem(ClusterHealth health) throws IOException {
    // The map does not show a restart until the node registers, and never shows a manager's
    // progress.
    for (ServerHost server : servers) {
      if (!server.process.isAlive() || !server.hasLoggedSinceStart(server.kind.startMessage)) {
        return server + " has not rejoined";
      }
    }
    // A damaged copy that a fault has left behind is a problem, but no obstacle to the next fault.
    HealthReport report = HealthReport.create(health);
    return report.isSafeToRestart() ? null : report.getState() + " " + report.problems();
  }
}
