package io.tenure.server.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.server.raft.SimulatedGroup.Manager;
import io.tenure.simulation.LoopStall;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Elections and failures of a running group. All times are virtual. */
final class RaftFailoverTest {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftFailoverTest.class);

  /**
   * Returns the sorted times from {@code fault} at the leader to the next commit, for 100 seeds.
   */
  private static long[] measureFailoverMillis(String faultName, Consumer<Manager> fault) {
    long[] millis =
        LongStream.range(0, 100)
            .map(
                seed -> {
                  SimulatedGroup group =
                      SimulatedGroup.createBootstrapped(seed, seed % 2 == 0 ? 3 : 5, 512);
                  group.simulation.runFor(ofMillis(500 + seed));
                  long startNanos = group.simulation.getNanos();
                  fault.accept(group.awaitLeader());
                  group.commitCommands(1);
                  return (group.simulation.getNanos() - startNanos) / 1_000_000;
                })
            .sorted()
            .toArray();
    LOGGER.info(
        "Failover after {}: median {} ms, p90 {} ms, maximum {} ms",
        faultName,
        millis[50],
        millis[90],
        millis[99]);
    return millis;
  }

  @Test
  void failsOverAfterTheLeaderTimeoutWhenTheLeaderIsSilent() {
    long[] millis = measureFailoverMillis("power loss", leader -> leader.machine.losePower());
    assertThat(millis[90]).isBetween(350L, 500L);
    assertThat(millis[99]).isLessThan(1000);
  }

  @Test
  void failsOverBeforeTheLeaderTimeoutWhenConnectionsAreRefused() {
    long[] millis = measureFailoverMillis("kill", leader -> leader.process.kill());
    assertThat(millis[90]).isLessThan(100);
    assertThat(millis[99]).isLessThan(500);
  }

  @Test
  void keepsTheLeaderWhenAllManagersStallTogether() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    int electionCount = group.electionCount;
    for (int i = 0; i < 50; i++) {
      for (Manager manager : group.managers) {
        manager.process.pause();
        group.simulation.schedule(
            ofMillis(3000 + group.simulation.getRandom().nextLong(200)), manager.process::resume);
      }
      group.simulation.runFor(ofSeconds(4));
    }
    group.awaitConvergence();
    assertThat(group.electionCount).isEqualTo(electionCount);
  }

  @Test
  void keepsTheLeaderWhileItsEventLoopOrThoseOfItsFollowersAreBusy() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    group.simulation.runFor(ofSeconds(1));
    int electionCount = group.electionCount;
    for (List<Manager> busyManagers : List.of(List.of(group.awaitLeader()), group.getFollowers())) {
      busyManagers.forEach(manager -> manager.process.setLoopStall(LoopStall.COMPUTING));
      group.simulation.runFor(ofMillis(1200));
      busyManagers.forEach(manager -> manager.process.setLoopStall(LoopStall.NONE));
      group.simulation.runFor(ofSeconds(1));
      group.commitCommands(1);
      assertThat(group.electionCount).isEqualTo(electionCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"BLOCKED, 1500", "COMPUTING, 2500"})
  void replacesALeaderWhoseEventLoopHangs(LoopStall stall, int timeoutMillis) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    group.simulation.runFor(ofSeconds(1));
    List<Manager> followers = group.getFollowers();
    group.awaitLeader().process.setLoopStall(stall);
    group.simulation.runUntil(
        () -> followers.stream().anyMatch(Manager::isLeader), ofMillis(timeoutMillis));
  }

  @Test
  void electsALeaderOnSlowDisks() {
    for (int seed = 0; seed < 20; seed++) {
      SimulatedGroup group = SimulatedGroup.createBootstrapped(seed, 3, 512);
      group.managers.forEach(
          manager -> manager.machine.getDisk().setSyncLatency(ofMillis(100), ofMillis(1000)));
      group.awaitLeader().process.kill();
      int commandCount = group.history.size();
      group.commitCommands(10);
      assertThat(group.history).hasSizeGreaterThanOrEqualTo(commandCount + 10);
    }
  }

  @Test
  void commitsOnlyOnThreeOfFourVoters() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    Manager leader = group.awaitLeader();
    List<Manager> followers = group.getFollowers();
    followers.getFirst().process.kill();
    followers.getFirst().getDirectory().wipe();
    followers.getFirst().start();
    group.simulation.runUntil(
        () -> leader.raft.getReplica().getCommittedVoters().size() == 4, SimulatedGroup.TIMEOUT);
    followers.getFirst().process.kill();
    group.simulation.runFor(ofSeconds(2));
    followers.get(1).process.pause();
    assertThat(group.awaitResult(leader.proposeCommand())).isTrue();
    followers.get(2).process.pause();
    assertThat(group.awaitResult(leader.proposeCommand())).isFalse();
  }

  @Test
  void endsTheProcessWhenASyncFails() {
    for (boolean atLeader : new boolean[] {true, false}) {
      SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
      Manager manager = atLeader ? group.awaitLeader() : group.getFollowers().getFirst();
      manager.machine.getDisk().setSyncFailing(true);
      assertThatThrownBy(() -> group.commitCommands(2)).hasRootCauseInstanceOf(IOException.class);
      assertThat(manager.process.isAlive()).isFalse();
    }
  }

  @Test
  void endsTheProcessWhenTheStateMachineThrows() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    group.history.add(Long.MIN_VALUE);
    assertThatThrownBy(() -> group.commitCommands(1))
        .hasMessageContaining("conflicts with committed command");
  }
}
