package io.tenure.verification;

import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.storage.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Runs nodes, by default three, and their managers as real processes for one test class. */
public class ClusterExtension implements BeforeAllCallback, AfterAllCallback {
  private final int nodeCount;
  private final int managerCount;
  private final int partitionCount;
  private final Map<String, String> settings;
  private final boolean secure;
  private Path directory;
  private LocalCluster cluster;

  public ClusterExtension(
      int managerCount, int partitionCount, Map<String, String> settings, boolean secure) {
    this(3, managerCount, partitionCount, settings, secure);
  }

  protected ClusterExtension(
      int nodeCount,
      int managerCount,
      int partitionCount,
      Map<String, String> settings,
      boolean secure) {
    this.nodeCount = nodeCount;
    this.managerCount = managerCount;
    this.partitionCount = partitionCount;
    this.settings = settings;
    this.secure = secure;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    startCluster();
  }

  /** With {@link #stopCluster}, for a cluster that is not registered as an extension. */
  public void startCluster() throws IOException {
    directory = Files.createTempDirectory("tenure-test-");
    ClusterLayout layout = ClusterLayout.createOnFreePorts(nodeCount, managerCount, partitionCount);
    cluster = LocalCluster.open(directory, layout, settings, List.of(), secure);
    configureCluster(cluster);
    cluster.start();
  }

  /** Runs before the processes start. */
  protected void configureCluster(LocalCluster newCluster) throws IOException {}

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    stopCluster();
  }

  public void stopCluster() throws IOException {
    cluster.close();
    FileOperations.deleteTree(directory);
  }

  public LocalCluster getCluster() {
    return cluster;
  }
}
