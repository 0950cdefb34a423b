package io.tenure.server.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.server.raft.SimulatedGroup.Manager;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GroupClientTest {
  private static List<Integer> connectAsNode(SimulatedGroup group) {
    var recorder = new SimulatedGroup.FrameTypeRecorder();
    group
        .startOperator()
        .getNetwork()
        .connect(group.getAddresses().getFirst(), recorder)
        .send(new Hello(Hello.ANY_CLUSTER, Role.NODE, Member.NONE));
    group.simulation.runFor(ofSeconds(1));
    return recorder.frameTypes;
  }

  private static UUID bootstrap(SimulatedGroup group, List<Address> addresses, long firstCommand) {
    return group.awaitResult(
        SimulatedGroup.createClient(group.startOperator())
            .bootstrap(addresses, _ -> SimulatedGroup.encodeCommand(firstCommand), ofSeconds(5)));
  }

  @Test
  void refusesNodesBeforeBootstrapAndASecondBootstrapAfterIt() {
    SimulatedGroup group = new SimulatedGroup(1, 3, 512);
    assertThat(connectAsNode(group)).containsExactly(FrameTypes.REFUSAL);
    UUID clusterId = bootstrap(group, group.getAddresses(), 7);
    assertThat(connectAsNode(group)).containsExactly(FrameTypes.WELCOME);
    assertThatThrownBy(() -> bootstrap(group, group.getAddresses(), 7))
        .hasCauseInstanceOf(AlreadyInitializedException.class)
        .hasMessageContaining(clusterId.toString());
    assertThat(group.history).containsExactly(7L);
  }

  @Test
  void formsOneClusterWhenRepeatedConcurrentlyAfterAPowerLossAtAnyTime() {
    for (int delayMillis = 0; delayMillis < 60; delayMillis++) {
      SimulatedGroup group = new SimulatedGroup(delayMillis, 3, 512);
      var _ = group.startBootstrap(group.startOperator());
      group.simulation.runFor(ofMillis(delayMillis));
      group.simulation.getMachines().forEach(SimulatedMachine::losePower);
      group.managers.forEach(Manager::start);
      Set<UUID> clusterIds = new HashSet<>();
      for (CompletableFuture<UUID> attempt :
          List.of(
              group.startBootstrap(group.startOperator()),
              group.startBootstrap(group.startOperator()))) {
        clusterIds.add(
            group.awaitResult(
                attempt.exceptionally(
                    failure -> ((AlreadyInitializedException) failure.getCause()).getClusterId())));
      }
      group.awaitConvergence();
      assertThat(clusterIds).hasSize(1);
      assertThat(group.history).containsOnlyOnce(SimulatedGroup.FIRST_COMMAND);
    }
  }

  @Test
  void namesTheCauseOfAFailedBootstrapAndStoresNothing() {
    SimulatedGroup group = new SimulatedGroup(1, 3, 512);
    List<Address> addresses = group.getAddresses();
    assertThatThrownBy(() -> bootstrap(group, addresses.subList(0, 2), 7))
        .hasMessageContaining("manager count is 2");
    assertThatThrownBy(
            () ->
                bootstrap(group, List.of(addresses.get(0), addresses.get(1), addresses.get(1)), 7))
        .hasMessageContaining("appears twice");
    group.managers.getLast().process.kill();
    assertThatThrownBy(() -> bootstrap(group, addresses, 7))
        .hasMessageContaining(addresses.getLast() + " did not answer");
    group.managers.forEach(manager -> assertThat(manager.getDirectory().listFiles()).isEmpty());
  }

  @Test
  void refusesToCompleteAnInterruptedBootstrapWithAnotherFirstCommand() {
    SimulatedGroup group = new SimulatedGroup(1, 3, 512);
    SimulatedProcess operator = group.startOperator();
    var _ = group.startBootstrap(operator);
    group.simulation.runUntil(
        () -> !group.managers.getFirst().getDirectory().listFiles().isEmpty(),
        SimulatedGroup.TIMEOUT);
    operator.kill();
    assertThatThrownBy(() -> bootstrap(group, group.getAddresses(), 7))
        .hasMessageContaining("other parameters");
  }

  @Test
  void completesAnInterruptedBootstrapWithItsEquivalentFirstCommand() {
    SimulatedGroup group = new SimulatedGroup(1, 3, 512);
    SimulatedProcess operator = group.startOperator();
    var _ = group.startBootstrap(operator);
    group.simulation.runUntil(
        () -> !group.managers.getFirst().getDirectory().listFiles().isEmpty(),
        SimulatedGroup.TIMEOUT);
    operator.kill();
    group.awaitResult(
        SimulatedGroup.createClient(group.startOperator())
            .bootstrap(
                group.getAddresses(),
                _ -> SimulatedGroup.encodeCommand(7),
                _ -> true,
                ofSeconds(5)));
    group.awaitConvergence();
    assertThat(group.history).containsOnlyOnce(SimulatedGroup.FIRST_COMMAND).doesNotContain(7L);
  }

  @ParameterizedTest
  @CsvSource({"1,true", "3,true", "3,false", "5,true", "5,false"})
  void replacesTheLeader(int managerCount, boolean running) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, managerCount, 20);
    group.commitCommands(50);
    Manager oldManager = group.awaitLeader();
    Manager newManager = group.startEmptyManager();
    if (!running) {
      oldManager.machine.losePower();
    }
    List<Address> addresses =
        group.awaitResult(group.startReplacement(oldManager.getAddress(), newManager.getAddress()));
    group.managers.set(group.managers.indexOf(oldManager), newManager);
    assertThat(addresses).isEqualTo(group.getAddresses());
    assertThat(
            group.awaitResult(
                group.startReplacement(oldManager.getAddress(), newManager.getAddress())))
        .isEqualTo(addresses);

    oldManager.process.kill();
    oldManager.start();
    group.simulation.runFor(ofSeconds(5));
    group.awaitConvergence();
    assertThatThrownBy(
            () ->
                group.awaitResult(
                    group.startReplacement(newManager.getAddress(), oldManager.getAddress())))
        .hasMessageContaining("restart it with an empty data directory");
  }

  @Test
  void namesTheCauseOfARefusedReplacement() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    List<Address> addresses = group.getAddresses();
    Address emptyAddress = group.startEmptyManager().getAddress();
    Address unknownAddress = new Address("unknown", 1);
    assertThatThrownBy(
            () -> group.awaitResult(group.startReplacement(unknownAddress, emptyAddress)))
        .hasMessageContaining("unknown:1 is not one of the managers");
    assertThatThrownBy(
            () -> group.awaitResult(group.startReplacement(addresses.get(0), addresses.get(1))))
        .hasMessageContaining("is already one of the managers");
    assertThatThrownBy(
            () -> group.awaitResult(group.startReplacement(addresses.get(0), unknownAddress)))
        .hasMessageContaining("unknown:1 did not answer");
    assertThat(group.awaitLeader().raft.getMemberAddresses()).isEqualTo(addresses);
  }

  @Test
  void skipsAnAddressThatRefusesTheRequest() throws IOException {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 1, 20);
    SimulatedProcess other = group.simulation.addMachine("other").startProcess("other");
    Address refusing = other.getMachine().getAddress(1);
    other
        .getNetwork()
        .listen(refusing, new Acceptor(other.getEventLoop(), new UUID(1, 1))::startHandshake);
    Address oldAddress = group.getAddresses().getFirst();
    Address newAddress = group.startEmptyManager().getAddress();

    assertThat(
            group.awaitResult(
                SimulatedGroup.createClient(group.startOperator())
                    .replaceManager(
                        List.of(refusing, oldAddress),
                        oldAddress,
                        newAddress,
                        SimulatedGroup.TIMEOUT)))
        .containsExactly(newAddress);
  }

  @Test
  void outvotesOneWrongWallClock() {
    SimulatedGroup group = new SimulatedGroup(1, 3, 512);
    SimulatedProcess operator = group.startOperator();
    Supplier<Duration> offset =
        () ->
            group.awaitResult(
                SimulatedGroup.createClient(operator)
                    .fetchClockOffset(group.getAddresses(), ofSeconds(5)));

    operator.getMachine().setWallOffset(ofMinutes(-10));
    assertThat(offset.get()).isCloseTo(ofMinutes(10), ofSeconds(1));

    operator.getMachine().setWallOffset(Duration.ZERO);
    group.managers.getFirst().machine.setWallOffset(ofMinutes(10));
    assertThat(offset.get()).isCloseTo(Duration.ZERO, ofSeconds(1));
  }
}
