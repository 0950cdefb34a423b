package io.tenure.kafka;

import static io.tenure.testing.Polling.waitUntil;

import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.TenureClient;
import io.tenure.server.process.PortReservation;
import io.tenure.storage.disk.FileOperations;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.apache.kafka.connect.cli.ConnectDistributed;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The program behind {@code bench/kafka}. */
@Command(
    name = "bench/kafka",
    description =
        "Runs factory on three nodes, copies the feed to Kafka, and checks that every change"
            + " arrives once.",
    showDefaultValues = true)
public final class FactoryBenchmark implements Callable<Integer> {
  /** Outlasts the leases that the load leaves behind. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(12);

  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  @Option(names = "--help", usageHelp = true, description = "Print this text.")
  boolean help;

  @Option(names = "--checkout", hidden = true, required = true)
  Path checkout;

  @Option(names = "--rate", description = "Operations per second.")
  int rate = 25_000;

  @Option(names = "--duration", description = "Seconds of load, after 10 of warm-up.")
  int durationSeconds = 120;

  @Option(names = "--partitions", description = "Tenure's partition count.")
  int partitionCount = 4096;

  @Option(names = "--tasks", description = "The connector's task count.")
  int taskCount = 2;

  @Option(
      names = "--faults",
      description = "Kill tasks, a worker process and a node during the load.")
  boolean faults;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FactoryBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Path directory = Files.createTempDirectory("tenure-kafka");
    try (LocalCluster tenure =
            LocalCluster.open(
                directory.resolve("cluster"),
                ClusterLayout.createOnFreePorts(3, 1, partitionCount),
                Map.of(),
                List.of());
        ConnectFixture connect = new ConnectFixture(1);
        TopicAudit audit = new TopicAudit(connect.getCluster().kafka())) {
      tenure.start();
      connect.startConnector(tenure, taskCount);
      Path loadLog = directory.resolve("load.log");
      Process load = startLoad(tenure, loadLog);
      try {
        waitUntil(() -> !load.isAlive() || Files.readString(loadLog).contains("second     0:"));
        Thread reporter = Thread.ofPlatform().daemon().start(() -> reportProgress(audit, load));
        if (faults) {
          injectFaults(tenure, connect, directory, load);
        }
        reporter.join();
      } finally {
        load.destroy();
      }
      System.out.println(Files.readAllLines(loadLog).getLast());
      Thread.sleep(QUIET_PERIOD);
      try (TenureClient client = TenureClient.connect(tenure.createClientOptions())) {
        long changeCount = audit.assertExactlyOnce(client);
        System.out.printf(
            "%,d changes were delivered exactly once and in order; %,d records were aborted%n",
            changeCount, audit.countUncommittedRecords() - changeCount);
      }
      return load.waitFor();
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
      FileOperations.deleteTree(directory);
    }
  }

  private Process startLoad(LocalCluster tenure, Path log) throws IOException {
    return new ProcessBuilder(
            checkout.resolve("tenure").toString(),
            "bench",
            "--workload=factory",
            "--endpoints=" + tenure.getEndpoints(),
            "--scale=" + rate / 350_000.0,
            "--data-scale=0.0002",
            "--duration=" + durationSeconds + "s")
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private static void reportProgress(TopicAudit audit, Process load) {
    audit.takeLagMillis();
    try {
      for (int interval = 1; !load.waitFor(REPORT_INTERVAL); interval++) {
        Histogram lag = audit.takeLagMillis();
        System.out.printf(
            "%4d s: %,7d changes/s, lag p50 %,5d p99 %,5d ms%n",
            interval * REPORT_INTERVAL.toSeconds(),
            lag.getTotalCount() / REPORT_INTERVAL.toSeconds(),
            lag.getValueAtPercentile(50),
            lag.getValueAtPercentile(99));
      }
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  private void injectFaults(
      LocalCluster tenure, ConnectFixture connect, Path directory, Process load) throws Exception {
    LocalProcess node = tenure.getNodes().getFirst();
    startFault("a task fails", load);
    connect.killTask();
    startFault("a node gets SIGKILL", load);
    node.kill();
    startFault("a task is paused and replaced, and continues", load);
    connect.createZombieTask();
    startFault("the node returns, and a worker process with the packaged plugin joins", load);
    node.start();
    try (PortReservation ports = PortReservation.reservePorts(0)) {
      String address = ports.getAddress(0).toString();
      Process worker = startWorker(connect, directory, address);
      waitUntil(
          () ->
              connect.listTasks().stream()
                  .anyMatch(
                      task -> task.workerId().equals(address) && task.state().equals("RUNNING")));
      startFault("that worker gets SIGKILL", load);
      worker.destroyForcibly();
      waitUntil(
          () -> connect.listTasks().stream().noneMatch(task -> task.workerId().equals(address)));
    }
    startFault("the task count changes", load);
    connect.setTaskCount(taskCount + 1);
    startFault("a task fails", load);
    connect.killTask();
  }

  private static void startFault(String description, Process load) throws InterruptedException {
    if (load.waitFor(REPORT_INTERVAL)) {
      throw new IllegalStateException("the load ended before the last fault; raise --duration");
    }
    System.out.println("fault: " + description);
  }

  /** The worker's class path has none of Tenure's modules, so it must load them from the plugin. */
  private Process startWorker(ConnectFixture connect, Path directory, String address)
      throws IOException {
    Path module = checkout.resolve("integrations/kafka/target");
    Path plugins = Files.createDirectory(directory.resolve("plugins"));
    Files.createSymbolicLink(plugins.resolve("tenure"), module.resolve("lib"));
    Map<String, String> settings = new HashMap<>(ConnectFixture.WORKER_SETTINGS);
    settings.put("bootstrap.servers", connect.getCluster().kafka().bootstrapServers());
    settings.put("listeners", "http://" + address);
    settings.put("plugin.path", plugins.toString());
    Path settingsFile = directory.resolve("worker.properties");
    Files.write(settingsFile, settings.entrySet().stream().map(Object::toString).toList());
    List<String> classPath =
        new ArrayList<>(List.of(System.getProperty("java.class.path").split(File.pathSeparator)));
    classPath.removeIf(
        entry ->
            entry.contains("netty")
                || (Path.of(entry).startsWith(checkout) && !entry.endsWith("test-classes")));
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-Dlogback.configurationFile=" + System.getProperty("logback.configurationFile"),
            "-cp",
            String.join(File.pathSeparator, classPath),
            ConnectDistributed.class.getName(),
            settingsFile.toString())
        .inheritIO()
        .start();
  }
}
