package io.tenure.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tenure.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
  private static final String VALID_FILE =
      """
      insecure: true
      nodes_per_host: 2
      settings: {retention: 48h, max_rebuilds_per_node: 2}
      hosts:
        - {name: a, address: 127.0.0.1, zone: east, manager: true}
        - {name: b, nodes: 3, node_port: 7500, memory: 8GiB}
        - {name: c, data_dir: /data}
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaultsAndOverridesInFileWithByteOrderMarkAndCrlf() throws IOException {
    ClusterFile file = readFile("\uFEFF" + VALID_FILE.replace("\n", "\r\n"));
    assertThat(file.countNodes()).isEqualTo(7);
    assertThat(file.listManagerAddresses()).containsExactly(Address.parse("127.0.0.1:7800"));
    assertThat(file.listNodeAddresses(file.getHost("B")))
        .isEqualTo(Address.parseList("b:7500,b:7501,b:7502"));
    assertThat(file.getHost("b").memory).isEqualTo(8L << 30);
    assertThat(file.getDataDirectory(file.getHost("c"))).isEqualTo(Path.of("/data"));
  }

  @Test
  void runsOnlyAGatewayOnAGatewayHost() throws IOException {
    ClusterFile file = readFile(VALID_FILE + "  - {name: floor, gateway: true}\n");
    HostProcesses processes = new HostProcesses(file, file.getHost("floor"), directory);

    assertThat(processes.createNodes()).isEmpty();
    assertThat(processes.createGateways())
        .map(LocalProcess::getAddress)
        .containsExactly(Address.parse("floor:7450"));
    assertThat(file.listNodeAddresses()).hasSize(7);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          zone:          | zome:                       | unknown key hosts[0].zome
          retention:     | retension:                  | unknown setting 'retension'
          48h            | soon                        | setting retention
          name: c        | name: A                     | host A appears twice
          name: c        | name: ../c                  | host name '../c'
          name: c        | name: c, address: 127.0.0.1 | two processes have the address 127.0.0.1:7400
          7500,          | 7500, gateway: true, gateway_port: 8001, | two processes have the address b:8001
          name: c        | name: c, manager: true      | 2 hosts have 'manager: true'
          zone: east     | nodes: 0                    | 2 hosts have nodes
          nodes: 3       | nodes: many                 | hosts[1].nodes is 'many'; expected an integer
          /data          | data                        | expected an absolute path
          8GiB           | 8 parsecs                   | hosts[1].memory
          insecure: true | insecure: false             | exactly one of security_dir
          insecure: true | insecure: maybe             | expected true or false
          """)
  void namesInvalidKey(String original, String replacement, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readFile(VALID_FILE.replace(original, replacement)))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void dividesMemoryAmongNodes() {
    assertThat(MemoryPlan.divideMemory(8L << 30, 2, false))
        .isEqualTo(new MemoryPlan(1536L << 20, (4L << 30) / 6));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MemoryPlan.divideMemory(2L << 30, 4, true))
        .withMessageContaining("352 MiB for each of 4 nodes");
  }

  @Test
  void warnsIfTheNodesLeaveHalfOfTheCpusIdle() throws IOException {
    ClusterFile file = readFile(VALID_FILE);
    HostCheck check = new HostCheck(file, file.getHost("a"), /* local= */ true);

    assertThat(check.findIdleCpuWarning(7)).isEmpty();
    assertThat(check.findIdleCpuWarning(32).orElseThrow()).contains("'nodes_per_host: 16'");
  }

  private ClusterFile readFile(String content) throws IOException {
    return ClusterFile.readFile(Files.writeString(directory.resolve("cluster.yaml"), content));
  }
}
