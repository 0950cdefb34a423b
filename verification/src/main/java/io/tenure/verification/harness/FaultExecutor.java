package io.tenure.verification.harness;

import io.tenure.verification.harness.ProxyNetwork.Link;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects one fault, waits for its duration, and ends it. */
final class FaultExecutor {
  private static final double SURVIVAL_PROBABILITY = 0.3;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private final HarnessCluster cluster;
  private final RunReport report;
  private final FaultSpec fault;
  private final Duration duration;
  private final RandomGenerator random;
  private final List<ServerHost> servers = new ArrayList<>();

  private interface ServerAction {
    void applyTo(ServerHost server) throws IOException;
  }

  FaultExecutor(
      HarnessCluster cluster,
      RunReport report,
      FaultSpec fault,
      Duration duration,
      RandomGenerator random) {
    this.cluster = cluster;
    this.report = report;
    this.fault = fault;
    this.duration = duration;
    this.random = random;
  }

  void executeFault() throws IOException, InterruptedException {
    List<Host> targets = TargetSelector.selectHosts(cluster, fault.targets, List.of(), random);
    List<Host> peers = TargetSelector.selectHosts(cluster, fault.peers, targets, random);
    cluster.servers.stream().filter(targets::contains).forEach(servers::add);
    report.addFault(describeFault(targets, peers));
    List<Link> links = fault.getType().blocksLinks() ? listLinks(targets, peers) : List.of();
    cluster.network.blockLinks(links);
    switch (fault.getType()) {
      case PARTITION -> Thread.sleep(duration);
      case KILL -> runPhases(this::killServer, this::startServer);
      case TERMINATE -> {
        terminateServers();
        runPhases(this::killServer, this::startServer);
      }
      case PAUSE -> runPhases(server -> server.process.pause(), server -> server.process.resume());
      case SILENT_DEATH -> runPhases(ServerHost::killProcess, this::startServer);
      case POWER_LOSS -> {
        // No sync may complete while the other targets are being killed.
        applyToServers(server -> server.shim.setSyncDelay(Duration.ofDays(1)));
        runPhases(this::cutPower, this::startServer);
      }
      case SLOW_DISK ->
          runPhases(
              server -> server.shim.setSyncDelay(fault.syncDelay),
              server -> server.shim.setSyncDelay(Duration.ZERO));
      case FAILED_SYNC -> failSyncs();
      case FULL_DISK -> fillDisks();
      case WIPED_DISK ->
          runPhases(this::killServer, server -> restartServer(server, ServerHost::wipeDisk));
      case OLD_DISK ->
          runPhases(
              ServerHost::takeBackup, server -> restartServer(server, ServerHost::restoreBackup));
      case CORRUPT_DISK ->
          runPhases(server -> server.corruptDisk(random), server -> restartServer(server, _ -> {}));
    }
    cluster.network.unblockLinks(links);
  }

  private void runPhases(ServerAction start, ServerAction end)
      throws IOException, InterruptedException {
    applyToServers(start);
    Thread.sleep(duration);
    applyToServers(end);
  }

  private void applyToServers(ServerAction action) throws IOException {
    for (ServerHost server : servers) {
      action.applyTo(server);
    }
  }

  private void killServer(ServerHost server) {
    cluster.network.setProxied(server, false);
    server.killProcess();
  }

  private void startServer(ServerHost server) throws IOException {
    cluster.network.setProxied(server, true);
    server.startProcess();
  }

  private void restartServer(ServerHost server, ServerAction whileStopped) throws IOException {
    killServer(server);
    whileStopped.applyTo(server);
    startServer(server);
  }

  private void terminateServers() {
    for (ServerHost server : servers) {
      server.setExitExpected(true);
      var _ = server.process.terminate();
    }
    for (ServerHost server : servers) {
      if (!awaitExit(server)) {
        report.addFailure(
            "%s still ran %d s after SIGTERM".formatted(server, EXIT_TIMEOUT.toSeconds()));
      }
    }
  }

  private void cutPower(ServerHost server) throws IOException {
    server.killProcess();
    server.shim.setSyncDelay(Duration.ZERO);
    report.addPathCount(
        "unsynced_writes_dropped",
        server.shim.getUndoLog().dropUnsyncedChanges(random, SURVIVAL_PROBABILITY));
  }

  /** The kernel may discard the pages of a failed sync, so the unsynced writes are dropped too. */
  private void failSyncs() throws IOException, InterruptedException {
    Map<ServerHost, Integer> earlierFailureCounts = new HashMap<>();
    runPhases(
        server -> {
          earlierFailureCounts.put(server, server.shim.getFailedSyncCount());
          server.setExitExpected(true);
          server.shim.setSyncFailing(true);
        },
        server -> {
          if (server.shim.getFailedSyncCount() > earlierFailureCounts.getOrDefault(server, 0)
              && !(server.runsSeveralNodes() ? awaitNodeExits(server) : awaitExit(server))) {
            report.addFailure(server + " kept running after a failed sync (R16)");
          }
          cutPower(server);
          server.shim.setSyncFailing(false);
          startServer(server);
        });
  }

  /** Every server must outlast a full disk. */
  private void fillDisks() throws IOException, InterruptedException {
    runPhases(server -> server.shim.setDiskFull(true), server -> server.shim.setDiskFull(false));
  }

  /**
   * A node that shares its process ends with the same code, which the process logs. Each node syncs
   * its journal at least once a second, so all of them must end.
   */
  private static boolean awaitNodeExits(ServerHost server) throws IOException {
    long startNanos = System.nanoTime();
    while (!server.hasEveryNodeExited(/* exitCode= */ 3) && server.process.isAlive()) {
      if (System.nanoTime() - startNanos >= EXIT_TIMEOUT.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
    }
    return true;
  }

  private static boolean awaitExit(ServerHost server) {
    return server
        .process
        .getExitCode()
        .thenApply(_ -> true)
        .completeOnTimeout(false, EXIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  private List<Link> listLinks(List<Host> targets, List<Host> peers) {
    return targets.stream()
        .flatMap(target -> peers.stream().map(peer -> new Link(target, peer)))
        .flatMap(
            outbound ->
                switch (fault.direction) {
                  case BOTH -> Stream.of(outbound, outbound.reverse());
                  case INBOUND -> Stream.of(outbound.reverse());
                  case OUTBOUND -> Stream.of(outbound);
                })
        .toList();
  }

  private String describeFault(List<Host> targets, List<Host> peers) {
    String detail =
        switch (fault.getType()) {
          case PARTITION ->
              " %s %s"
                  .formatted(
                      fault.direction, peers.size() > fault.peers.size() ? fault.peers : peers);
          case SLOW_DISK -> " by %d ms".formatted(fault.syncDelay.toMillis());
          default -> "";
        };
    return String.format(
            Locale.ROOT,
            "%s %s%s for %.1f s",
            fault.getType(),
            targets.size() > fault.targets.size() ? fault.targets : targets,
            detail,
            duration.toMillis() / 1e3)
        .toLowerCase(Locale.ROOT);
  }
}
