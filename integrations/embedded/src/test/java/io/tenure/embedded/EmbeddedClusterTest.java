package io.tenure.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tenure.client.TenureClient;
import io.tenure.protocol.Limits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
final class EmbeddedClusterTest {
  private ExtensionContext context;
  @RegisterExtension final BeforeEachCallback contextCapture = current -> context = current;

  @Test
  void keepsDataThroughNodeRestartsAndDeletesItOnClose() throws Exception {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new SplittableRandom(1).nextBytes(value);
    Path directory;
    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        TenureClient client = cluster.connectClient()) {
      directory = cluster.getDirectory();
      client.put("key", value);
      cluster.stopNode(0);
      client.put("other", "value");
      cluster.startNode(0);
      cluster.stopNode(1);
      cluster.startNode(1); // Its port and directory are free at once.
      assertThat(client.get("key").orElseThrow().value()).isEqualTo(value);
    }
    assertThat(directory).doesNotExist();
  }

  @Test
  void fatalErrorFailsTheTest() throws Exception {
    TenureExtension extension = new TenureExtension();
    extension.beforeEach(context);
    EmbeddedCluster cluster = extension.getCluster();
    cluster.stopNode(1);
    Path lockFile = cluster.getDirectory().resolve("node-1/state/LOCK");
    Files.delete(lockFile);
    Files.createDirectory(lockFile);
    cluster.startNode(1);

    await()
        .forever()
        .untilAsserted(
            () -> assertThatThrownBy(cluster::checkServers).hasMessageContaining("node-1"));
    assertThatThrownBy(() -> extension.afterEach(context))
        .hasMessageContainingAll("node-1 of the embedded cluster has failed", "LOCK");
    assertThat(cluster.getDirectory()).doesNotExist();
  }

  @Test
  void rejectsUnknownSetting() {
    assertThatThrownBy(() -> EmbeddedCluster.start(1, Map.of("retension", "1h")))
        .hasMessageContaining("retension");
  }
}
