package io.tenure.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @Test
  void dividesCompilerThreadsAmongNodesUnlessTheUserSetsThem(@TempDir Path directory)
      throws IOException {
    ClusterLayout layout = new ClusterLayout(400, 1, 4, 20_000);
    try (LocalCluster cluster =
        LocalCluster.open(directory, layout, Map.of(), List.of("-XX:CICompilerCount=7"))) {
      assertThat(cluster.getNodes().getFirst().getJvmCommand())
          .containsSubsequence("-XX:CICompilerCount=2", "-XX:CICompilerCount=7");
    }
  }
}
