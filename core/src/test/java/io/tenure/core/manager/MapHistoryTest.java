package io.tenure.core.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The check of a node's map version and leader id against the managers' history (R17). */
final class MapHistoryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation = new Simulation(1);
  private final ModelManagerGroup group =
      new ModelManagerGroup(simulation, new ClusterSettings(12, 3));
  private final List<ModelNode> nodes =
      Stream.of("a", "b", "c").map(name -> new ModelNode(simulation.addMachine(name))).toList();
  private final List<Throwable> failures = new ArrayList<>();

  MapHistoryTest() {
    simulation.setFailureHandler((_, failure) -> failures.add(failure));
    nodes.forEach(this::startNode);
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void haltsWhenANewHistoryHasReachedTheVersionOfARestartedNode() {
    ModelNode witness = loseEntriesThatOneNodeSaw();
    witness.process.kill();
    witness.startProcess(group.getAddresses());
    assertManagerHaltsBeforeItSendsAMap(witness);
  }

  @Test
  void haltsWhenANewHistoryHasReachedTheVersionOfARunningNode() {
    ModelNode witness = loseEntriesThatOneNodeSaw();
    witness.process.resume();
    assertManagerHaltsBeforeItSendsAMap(witness);
  }

  @Test
  void acceptsAVersionOfAnEarlierLeaderAfterASnapshot() {
    ModelNode absent = nodes.getFirst();
    absent.process.kill();
    for (int leaderIndex : List.of(1, 2)) {
      group.leader.process.kill();
      group.electLeader(leaderIndex);
      restartNode(nodes.getLast());
    }
    group.leader.service.installSnapshot(group.leader.service.takeSnapshot());
    startNode(absent);
    assertThat(failures).isEmpty();
  }

  /** Returns that node, paused, once the next leader has written a higher version. */
  private ModelNode loseEntriesThatOneNodeSaw() {
    ModelNode witness = nodes.getFirst();
    List<ModelNode> others = nodes.subList(1, 3);
    others.forEach(node -> node.process.kill());
    int keptEntryCount = group.log.size();
    restartNode(witness);
    simulation.runFor(Duration.ofSeconds(1));
    witness.process.pause();
    group.leader.process.kill();
    group.log.subList(keptEntryCount, group.log.size()).clear();
    group.electLeader(1);
    do {
      others.forEach(this::restartNode);
    } while (group.leader.service.findMap().getVersion() <= witness.map.getVersion());
    assertThat(failures).isEmpty();
    return witness;
  }

  private void assertManagerHaltsBeforeItSendsAMap(ModelNode witness) {
    long version = witness.savedMapVersion;
    simulation.runFor(TIMEOUT);
    assertThat(group.leader.process.isAlive()).isFalse();
    assertThat(failures.getFirst())
        .hasMessageContaining(
            "lost committed entries (R17): node 'a' has seen map version " + version);
    assertThat(witness.savedMapVersion).isEqualTo(version);
  }

  private void restartNode(ModelNode node) {
    node.process.kill();
    startNode(node);
  }

  private void startNode(ModelNode node) {
    node.startProcess(group.getAddresses());
    simulation.runUntil(() -> node.self != null, TIMEOUT);
  }
}
