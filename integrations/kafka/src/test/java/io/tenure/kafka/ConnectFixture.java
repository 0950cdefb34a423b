package io.tenure.kafka;

import static io.tenure.testing.Polling.waitUntil;

import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.security.SecurityDirectory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.connect.runtime.rest.entities.ConnectorStateInfo;
import org.apache.kafka.connect.runtime.rest.errors.ConnectRestException;
import org.apache.kafka.connect.util.clusters.EmbeddedConnectCluster;

/** Connect's embedded cluster with exactly-once sources, and one Tenure connector on it. */
final class ConnectFixture implements AutoCloseable {
  static final String TOPIC = "changes";
  static final int TOPIC_PARTITION_COUNT = 4;

  private static final String CONNECTOR = "tenure";

  /** A worker in another process joins the cluster with these. */
  static final Map<String, String> WORKER_SETTINGS =
      Map.ofEntries(
          Map.entry("group.id", "workers"),
          Map.entry("config.storage.topic", "configs"),
          Map.entry("offset.storage.topic", "offsets"),
          Map.entry("status.storage.topic", "statuses"),
          Map.entry("offset.storage.partitions", "2"),
          Map.entry("status.storage.partitions", "1"),
          Map.entry("exactly.once.source.support", "enabled"),
          Map.entry("key.converter", "org.apache.kafka.connect.storage.StringConverter"),
          Map.entry("value.converter", "org.apache.kafka.connect.json.JsonConverter"),
          Map.entry("value.converter.schemas.enable", "false"),
          Map.entry("plugin.discovery", "service_load"),
          Map.entry("scheduled.rebalance.max.delay.ms", "0"),
          Map.entry("task.shutdown.graceful.timeout.ms", "1000"));

  private final EmbeddedConnectCluster connect;
  private final Map<String, String> settings = new HashMap<>();

  ConnectFixture(int workerCount) {
    Properties brokerSettings = new Properties();
    brokerSettings.put("transaction.state.log.replication.factor", "1");
    brokerSettings.put("transaction.state.log.min.isr", "1");
    brokerSettings.put("transaction.state.log.num.partitions", "2");
    brokerSettings.put("offsets.topic.num.partitions", "2");
    connect =
        new EmbeddedConnectCluster.Builder()
            .numWorkers(workerCount)
            .workerProps(new HashMap<>(WORKER_SETTINGS))
            .brokerProps(brokerSettings)
            .build();
    connect.start();
    connect.kafka().createTopic(TOPIC, TOPIC_PARTITION_COUNT);
    connect.kafka().createTopic(TOPIC + "-heartbeat", 1);
  }

  EmbeddedConnectCluster getCluster() {
    return connect;
  }

  void startConnector(LocalCluster tenure, int taskCount) {
    SecurityDirectory security = tenure.findSecurityDirectory();
    if (security != null) {
      settings.put(SourceConfig.CA_FILE, security.getCaFile().toString());
      settings.put(
          SourceConfig.CERTIFICATE_FILE,
          security.getCertificateFile(SecurityDirectory.ADMIN).toString());
    }
    settings.put("connector.class", TenureSourceConnector.class.getName());
    settings.put("exactly.once.support", "required");
    settings.put("transforms", "faults");
    settings.put("transforms.faults.type", TaskFaults.class.getName());
    settings.put("producer.override.batch.size", "262144");
    settings.put(SourceConfig.ENDPOINTS, tenure.getEndpoints());
    settings.put(SourceConfig.START, "earliest");
    settings.put(SourceConfig.TOPIC, TOPIC);
    settings.put(SourceConfig.TOPIC_PARTITIONS, Integer.toString(TOPIC_PARTITION_COUNT));
    setTaskCount(taskCount);
  }

  void setTaskCount(int taskCount) {
    settings.put("tasks.max", Integer.toString(taskCount));
    waitUntil(() -> tryRequest(() -> connect.configureConnector(CONNECTOR, settings)));
    waitUntilRunning();
  }

  /** Fails a task inside its transaction, and restarts it. */
  void killTask() {
    waitUntil(TaskFaults.killTask()::isDone);
    waitUntil(() -> listTasks().stream().anyMatch(task -> task.state().equals("FAILED")));
    waitUntil(
        () -> tryRequest(() -> connect.restartConnectorAndTasks(CONNECTOR, true, true, false)));
    waitUntilRunning();
  }

  /** Pauses a task inside its transaction, starts its successor, and then lets it continue. */
  void createZombieTask() {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    try {
      waitUntil(TaskFaults.pauseTask(resumption)::isDone);
      for (ConnectorStateInfo.TaskState task : listTasks()) {
        waitUntil(() -> tryRequest(() -> connect.restartTask(CONNECTOR, task.id())));
      }
      waitUntilRunning();
    } finally {
      resumption.complete(true);
    }
  }

  void waitUntilRunning() {
    int taskCount = Integer.parseInt(settings.get("tasks.max"));
    waitUntil(
        () -> {
          List<ConnectorStateInfo.TaskState> tasks = listTasks();
          return tasks.size() == taskCount
              && tasks.stream().allMatch(task -> task.state().equals("RUNNING"));
        });
  }

  List<ConnectorStateInfo.TaskState> listTasks() {
    try {
      return connect.connectorStatus(CONNECTOR).tasks();
    } catch (ConnectRestException _) {
      return List.of();
    }
  }

  /** Workers refuse requests during a rebalance. */
  private static boolean tryRequest(Runnable request) {
    try {
      request.run();
      return true;
    } catch (ConnectRestException exception) {
      if (exception.statusCode() == 409) {
        return false;
      }
      throw exception;
    }
  }

  @Override
  public void close() {
    connect.stop();
  }
}
