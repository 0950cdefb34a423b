package io.tenure.protocol.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteLogTest {
  private static final int PARTITION_COUNT = 200;
  private static final int NODE_COUNT = 300;

  private final ClusterMap map = new ClusterMap(PARTITION_COUNT);
  private final RouteLog log = new RouteLog(map);
  private final Random random = new Random(1);

  @Test
  void hasTheRoutesOfTheMapsUpdateFromEveryVersion() {
    for (int version = 1; version <= 80; version++) {
      List<PartitionConfig> configs =
          random
              .ints(random.nextInt(version % 10 == 0 ? PARTITION_COUNT : 5), 0, PARTITION_COUNT)
              .mapToObj(this::createConfig)
              .toList();
      NodeInfo node =
          new NodeInfo(
              version % 7,
              "node",
              new Address("host", 1),
              "",
              "",
              version,
              true,
              NodeInfo.Lifecycle.ACTIVE);
      map.applyUpdate(new MapUpdate(version - 1, version, PARTITION_COUNT, List.of(node), configs));
      if (random.nextBoolean()) { // The log also catches up over several versions.
        IntStream.rangeClosed(0, version).forEach(this::checkUpdate);
      }
    }
  }

  @Test
  void listsInSyncSecondariesBeforeAssignedOnes() {
    List<Member> inSync = List.of(new Member(9, 1), new Member(5, 1));
    PartitionConfig config =
        new PartitionConfig(
            3,
            8,
            7,
            inSync.get(1),
            inSync,
            List.of(5, 2, 9, 4),
            PartitionConfig.NO_NODE,
            false,
            0,
            false);
    map.applyUpdate(new MapUpdate(0, 1, PARTITION_COUNT, List.of(), List.of(config)));

    assertThat(listRoutes(log.createUpdate(0))).containsExactly("3 7 5 9 2 0");
  }

  private void checkUpdate(int knownVersion) {
    RouteUpdate expected = RouteUpdate.create(map.createUpdate(knownVersion));
    RouteUpdate actual = log.createUpdate(knownVersion);

    assertThat(actual).usingRecursiveComparison().ignoringFields("routes").isEqualTo(expected);
    assertThat(listRoutes(actual)).isEqualTo(listRoutes(expected));
  }

  private PartitionConfig createConfig(int partition) {
    List<Integer> nodeIds = random.ints(0, NODE_COUNT).distinct().limit(3).boxed().toList();
    List<Member> inSync = nodeIds.stream().map(nodeId -> new Member(nodeId, 1)).toList();
    long epoch = 1 + map.getVersion() * map.getVersion();
    return new PartitionConfig(
        partition,
        epoch,
        epoch,
        inSync.get(0),
        inSync,
        nodeIds,
        PartitionConfig.NO_NODE,
        false,
        0,
        false);
  }

  private static List<String> listRoutes(RouteUpdate update) {
    List<String> routes = new ArrayList<>();
    update.visitRoutes(
        (partition, epoch, primary, first, second, recoveryIndex) ->
            routes.add(
                "%d %d %d %d %d %d"
                    .formatted(partition, epoch, primary, first, second, recoveryIndex)));
    return routes.stream().sorted().toList();
  }
}
