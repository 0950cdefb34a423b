package io.tenure.http.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SyncProbeTest {
  private static final int NODE_COUNT = 4;
  private static final int NO_NODE = PartitionConfig.NO_NODE;

  private final List<SyncProbe> probes =
      IntStream.range(0, NODE_COUNT).mapToObj(_ -> new SyncProbe()).toList();

  @Test
  void failsEveryStartedNodeUntilItHasJoinedAndHasTheHistory() {
    assertThat(
            listFailingNodes(
                createMap(
                    NO_NODE,
                    createConfig(0, List.of(0, 1), 0, 1, 2),
                    createConfig(1, List.of(0, 1), 0, 1, 3))))
        .containsExactly(2, 3);

    ClusterMap joined = createMap(NO_NODE, createConfig(0, List.of(0, 1, 2), 0, 1, 2));
    assertThat(probes.get(2).findError(joined, 2, _ -> true)).contains("feed history");
    assertThat(listFailingNodes(joined)).isEmpty();
  }

  @Test
  void failsOneNodeDuringARebuildAndNoneDuringAMove() {
    assertThat(listFailingNodes(createMap(NO_NODE, createConfig(0, List.of(0, 1, 2), 0, 1, 3, 2))))
        .isEmpty();

    assertThat(
            listFailingNodes(
                createMap(
                    NO_NODE,
                    createConfig(0, List.of(0, 1), 0, 1, 3),
                    createConfig(1, List.of(0, 3), 0, 3, 2))))
        .containsExactly(2);
  }

  @Test
  void keepsNodesReadyWhilePartitionsWaitForAnAbsentNode() {
    assertThat(
            listFailingNodes(
                createMap(
                    0,
                    createConfig(0, List.of(0, 1), 0, 1, 2),
                    createConfig(1, List.of(0, 1), 0, 1, 3))))
        .containsExactly(2);
  }

  private List<Integer> listFailingNodes(ClusterMap map) {
    return IntStream.range(0, NODE_COUNT)
        .filter(id -> probes.get(id).findError(map, id, _ -> false) != null)
        .boxed()
        .toList();
  }

  private static PartitionConfig createConfig(
      int partition, List<Integer> inSyncIds, Integer... assignedIds) {
    List<Member> inSync = inSyncIds.stream().map(id -> new Member(id, 1)).toList();
    return new PartitionConfig(
        partition, 1, 1, inSync.getFirst(), inSync, List.of(assignedIds), NO_NODE, false, 0, false);
  }

  private static ClusterMap createMap(int downNodeId, PartitionConfig... configs) {
    List<NodeInfo> nodes =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                id ->
                    new NodeInfo(
                        id,
                        "node-" + id,
                        new Address("localhost", id),
                        "host-" + id,
                        "",
                        1,
                        id != downNodeId,
                        NodeInfo.Lifecycle.ACTIVE,
                        false))
            .toList();
    return NodeSnapshot.createMap(new MapUpdate(0, 1, configs.length, nodes, List.of(configs)));
  }
}
