package io.tenure.server.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.server.raft.SimulatedGroup.Manager;
import io.tenure.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The scenarios of R17. {@link SimulatedGroup} fails a test in which a committed command is lost.
 */
final class StartupRecoveryTest {
  enum DiskFault {
    NONE,
    WIPE,
    DAMAGE,
    ROLLBACK;

    void applyTo(Manager manager, SimulatedDisk.Image oldImage) {
      switch (this) {
        case NONE -> {}
        case WIPE -> manager.getDirectory().wipe();
        case DAMAGE -> manager.getDirectory().flipBit(RaftLogFile.NAME, 60);
        case ROLLBACK -> manager.machine.getDisk().restoreImage(oldImage);
      }
    }
  }

  /** With 110 commands, the store has a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {5, 110})
  void previewsItsLogUntilItHasAppliedIt(int commandCount) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 100);
    group.commitCommands(commandCount);
    group.awaitConvergence();
    List<Long> history = List.copyOf(group.history);
    group.managers.forEach(manager -> manager.process.kill());
    Manager first = group.managers.getFirst();
    first.start();
    group.simulation.runFor(Duration.ofSeconds(10));
    assertThat(first.state.previewedCommands).containsSequence(history.subList(1, history.size()));
    assertThat(first.state.commandCountAfterPreview).isEqualTo(-1);

    group.managers.subList(1, 3).forEach(Manager::start);
    group.simulation.runFor(Duration.ofSeconds(10));
    assertThat(first.state.commandCountAfterPreview).isEqualTo(history.size());
  }

  @Test
  void endsThePreviewOfALogThatTheLeaderTruncates() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 100);
    Manager oldLeader = group.awaitLeader();
    group.network.isolate(oldLeader.machine);
    for (int count = 0; count < 10; count++) {
      var _ = oldLeader.proposeCommand();
    }
    group.simulation.runFor(Duration.ofSeconds(10));
    oldLeader.process.kill();
    group.network.heal();
    oldLeader.start();
    group.simulation.runFor(Duration.ofSeconds(10));

    assertThat(oldLeader.state.previewedCommands).hasSizeGreaterThan(group.history.size());
    assertThat(oldLeader.state.commandCountAfterPreview).isEqualTo(group.history.size());
  }

  @ParameterizedTest
  @EnumSource
  void rejoinsUnderTheSameLeaderAndTakesANewIdOnlyAfterADiskFault(DiskFault fault) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 100);
    group.snapshotPaddingBytes = 2 << 20;
    group.commitCommands(110);
    Manager follower = group.getFollowers().getFirst();
    SimulatedDisk.Image oldImage = follower.machine.getDisk().copyImage();
    List<GroupMember> oldVoters = group.getVoters();
    int electionCount = group.electionCount;
    group.commitCommands(50);
    follower.process.kill();
    fault.applyTo(follower, oldImage);
    follower.start();
    group.awaitConvergence();
    assertThat(group.electionCount).isEqualTo(electionCount);
    assertThat(group.getVoters().stream().filter(voter -> !oldVoters.contains(voter)))
        .hasSize(fault == DiskFault.NONE ? 0 : 1);
  }

  @ParameterizedTest
  @EnumSource
  void waitsForTheOnlyIntactCopyAfterATotalPowerLoss(DiskFault fault) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    Manager intact = group.awaitLeader();
    Manager faulty = group.getFollowers().getFirst();
    Manager lagging = group.getFollowers().getLast();
    SimulatedDisk.Image oldImage = faulty.machine.getDisk().copyImage();
    lagging.machine.losePower();
    group.commitCommands(100);
    intact.machine.losePower();
    faulty.machine.losePower();
    fault.applyTo(faulty, oldImage);
    faulty.start();
    lagging.start();
    assertNoLeader(group, faulty, lagging);
    intact.start();
    if (fault == DiskFault.WIPE || fault == DiskFault.DAMAGE) {
      assertNoLeader(group, intact, faulty, lagging);
      assertThat(group.declareLost(lagging)).isFalse();
      assertThat(group.declareLost(faulty)).isTrue();
    }
    group.awaitConvergence();
  }

  @Test
  void waitsForTheOnlyIntactCopyBesideAnOldOne() {
    waitsForTheOnlyIntactCopyAfterATotalPowerLoss(DiskFault.ROLLBACK);
  }

  @Test
  void countsNoReportFromAReplacedManager() {
    checkReplacedManagerIsNotCounted(_ -> {});
  }

  @Test
  void countsNoReportFromAReplacedManagerAfterItsRestart() {
    checkReplacedManagerIsNotCounted(
        replaced -> {
          replaced.machine.losePower();
          replaced.start();
        });
  }

  @Test
  void countsNoReportFromAnEmptyManagerAtAReplacedAddress() {
    checkReplacedManagerIsNotCounted(
        replaced -> {
          replaced.process.kill();
          replaced.getDirectory().wipe();
          replaced.start();
        });
  }

  private static void checkReplacedManagerIsNotCounted(Consumer<Manager> restart) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    Manager faulty = group.awaitLeader();
    Manager lagging = group.getFollowers().getFirst();
    Manager replaced = group.getFollowers().getLast();
    SimulatedDisk.Image oldImage = faulty.machine.getDisk().copyImage();
    lagging.process.kill();
    group.simulation.runFor(ofSeconds(2));
    Manager intact = group.replaceManager(replaced);
    group.commitCommands(10);
    group.simulation.runFor(ofSeconds(2));
    assertThat(replaced.getDirectory().listFiles()).containsExactly(RaftLogFile.NAME);
    intact.process.pause();
    faulty.process.kill();
    restart.accept(replaced);
    DiskFault.ROLLBACK.applyTo(faulty, oldImage);
    faulty.start();
    lagging.start();
    assertNoLeader(group, faulty, lagging);
    intact.process.resume();
    group.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsColdAtOnceAfterAReplacement(boolean oldManagerRunning) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    Manager replaced = group.getFollowers().getFirst();
    if (!oldManagerRunning) {
      replaced.machine.losePower();
    }
    group.replaceManager(replaced);
    group.simulation.runFor(ofSeconds(1));
    group.managers.forEach(manager -> manager.machine.losePower());
    group.managers.forEach(Manager::start);
    group.simulation.runUntil(group::isFullyReplicated, ofSeconds(3));
    group.awaitConvergence();
  }

  @Test
  void keepsAReplacedVoterUntilItsSuccessorVotes() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    Manager leader = group.awaitLeader();
    Manager replaced = group.getFollowers().getFirst();
    Manager successor = group.startEmptyManager();
    group.network.partition(List.of(leader.machine), List.of(successor.machine));
    var replacement = group.startReplacement(replaced.getAddress(), successor.getAddress());
    group.simulation.runFor(ofSeconds(5));
    assertThat(leader.raft.getReplica().getCommittedVoters()).hasSize(3);
    group.network.heal();
    assertThat(group.awaitResult(replacement)).doesNotContain(replaced.getAddress());
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "3,false", "3,true"})
  void replacesAFailedSuccessorOfTheLeader(int managerCount, boolean byTheLeader) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, managerCount, 512);
    Manager leader = group.awaitLeader();
    Manager failed = group.startEmptyManager();
    group.network.partition(List.of(leader.machine), List.of(failed.machine));
    var replacement = group.startReplacement(leader.getAddress(), failed.getAddress());
    group.simulation.runUntil(replacement::isCompletedExceptionally, ofSeconds(60));
    failed.process.kill();
    assertThat(leader.isLeader()).isTrue();

    Manager successor = byTheLeader ? leader : group.startEmptyManager();
    assertThat(
            group.awaitResult(group.startReplacement(failed.getAddress(), successor.getAddress())))
        .contains(successor.getAddress())
        .doesNotContain(failed.getAddress());
    group.managers.set(group.managers.indexOf(leader), successor);
    group.awaitConvergence();
  }

  @Test
  void waitsForTheFifthReportAfterTwoRollbacks() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    Manager intact = group.awaitLeader();
    List<Manager> others = loseCommandsOnAllFollowers(group);
    intact.machine.losePower();
    others.forEach(Manager::start);
    assertNoLeader(group, others.toArray(Manager[]::new));
    intact.start();
    group.awaitConvergence();
  }

  @Test
  void keepsTheLastCopyOfEntriesThatTheOtherManagersLost() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    Manager intact = group.awaitLeader();
    List<Manager> others = loseCommandsOnAllFollowers(group);
    intact.process.pause();
    RaftProto.Position lastPosition = intact.readLastPosition();
    others.forEach(Manager::start);
    group.simulation.runFor(ofSeconds(1));
    assertThat(group.declareLost(intact)).isTrue();
    group.awaitLeader();
    for (Runnable resumption : List.<Runnable>of(intact.process::resume, intact::start)) {
      List<Throwable> failures = new ArrayList<>();
      group.simulation.setFailureHandler((_, failure) -> failures.add(failure));
      resumption.run();
      group.simulation.runUntil(() -> !failures.isEmpty(), SimulatedGroup.TIMEOUT);
      assertThat(failures.getFirst()).hasMessageContaining("lost committed entries (R17)");
      assertThat(intact.process.isAlive()).isFalse();
      assertThat(intact.readLastPosition().getTerm()).isEqualTo(lastPosition.getTerm());
      assertThat(intact.readLastPosition().getIndex())
          .isGreaterThanOrEqualTo(lastPosition.getIndex());
    }
  }

  /** The other history is longer, has a higher term, and has no member at the intact address. */
  @Test
  void haltsAtTheBarrierOfALongerHistoryThatReplacesIt() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    Manager intact = group.awaitLeader();
    List<Manager> others = loseCommandsOnAllFollowers(group);
    intact.machine.losePower();
    group.history.subList(group.history.size() - 10, group.history.size()).clear();
    others.forEach(Manager::start);
    group.simulation.runFor(ofSeconds(1));
    assertThat(group.declareLost(intact)).isTrue();
    group.commitCommands(30);
    group.replaceManager(intact);

    List<Throwable> failures = new ArrayList<>();
    group.simulation.setFailureHandler((_, failure) -> failures.add(failure));
    intact.start();
    group.simulation.runUntil(() -> !failures.isEmpty(), SimulatedGroup.TIMEOUT);
    assertThat(failures.getFirst()).hasMessageContaining("lost committed entries (R17)");
  }

  /** Commits on the leader and two followers, rolls those two back, and returns all four, dead. */
  private static List<Manager> loseCommandsOnAllFollowers(SimulatedGroup group) {
    List<Manager> followers = group.getFollowers();
    followers.subList(2, 4).forEach(manager -> manager.process.kill());
    List<SimulatedDisk.Image> oldImages =
        followers.stream().map(manager -> manager.machine.getDisk().copyImage()).toList();
    group.commitCommands(10);
    for (int i = 0; i < 2; i++) {
      followers.get(i).process.kill();
      DiskFault.ROLLBACK.applyTo(followers.get(i), oldImages.get(i));
    }
    return followers;
  }

  @Test
  void commitsNothingOnHalfOfFourVoters() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    Manager leader = group.awaitLeader();
    List<Manager> followers = group.getFollowers();
    Manager wiped = followers.getFirst();
    wiped.process.kill();
    wiped.getDirectory().wipe();
    wiped.start();
    group.simulation.runUntil(
        () -> leader.raft.getReplica().getCommittedVoters().size() == 4, SimulatedGroup.TIMEOUT);
    wiped.process.kill();
    group.simulation.runFor(ofSeconds(1));
    followers.subList(1, 3).forEach(follower -> follower.process.pause());
    assertThat(group.awaitResult(leader.proposeCommand())).isFalse();
  }

  private static void assertNoLeader(SimulatedGroup group, Manager... managers) {
    assertThat(
            group.simulation.tryRunUntil(
                () -> Stream.of(managers).anyMatch(Manager::isLeader), ofSeconds(30)))
        .as("a manager without the committed entries leads")
        .isFalse();
  }

  @Test
  void refusesToElectARunningManagerBelowTheVoteFloor() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    Manager intact = group.awaitLeader();
    Manager faulty = group.getFollowers().getFirst();
    Manager lagging = group.getFollowers().getLast();
    group.network.partition(List.of(intact.machine), List.of(lagging.machine));
    group.commitCommands(5);
    SimulatedDisk.Image oldImage = faulty.machine.getDisk().copyImage();
    group.commitCommands(5);
    intact.process.kill();
    faulty.process.kill();
    DiskFault.ROLLBACK.applyTo(faulty, oldImage);
    intact.start();
    faulty.start();
    group.simulation.runUntil(() -> faulty.raft.getReplica() != null, SimulatedGroup.TIMEOUT);
    group.network.isolate(intact.machine);
    assertNoLeader(group, faulty, lagging);
    group.network.heal();
    group.awaitConvergence();
  }

  /** The third manager has the barrier, and with it all that the restarted one may have lost. */
  @Test
  void electsALeaderAfterAWipeBetweenABarrierAndItsAppend() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    Manager leader = group.awaitLeader();
    Manager restarted = group.getFollowers().getFirst();
    restarted.process.kill();
    group.commitCommands(10);
    restarted.start();
    wipeWhileCatchingUp(group, leader, restarted);

    group.commitCommands(1);
    leader.start();
    group.awaitConvergence();
  }

  /** Only the wiped manager had the entry at the vote floor. */
  @Test
  void acceptsADeclarationWhileItCatchesUpWithoutALeader() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 3, 512);
    Manager leader = group.awaitLeader();
    Manager restarted = group.getFollowers().getFirst();
    Manager lagging = group.getFollowers().getLast();
    group.network.isolate(lagging.machine);
    group.commitCommands(5);
    restarted.process.kill();
    assertThat(group.awaitResult(leader.proposeCommand())).isFalse();
    leader.process.kill();
    group.network.heal();
    group.network.partition(List.of(leader.machine), List.of(lagging.machine));
    leader.start();
    restarted.start();
    wipeWhileCatchingUp(group, leader, restarted);
    leader.start();
    assertNoLeader(group, restarted, lagging);

    assertThat(group.declareLost(leader)).isTrue();
    group.awaitConvergence();
  }

  private static void wipeWhileCatchingUp(SimulatedGroup group, Manager wiped, Manager restarted) {
    group.simulation.runUntil(() -> restarted.raft.getReplica() != null, SimulatedGroup.TIMEOUT);
    group.network.blockLink(wiped.machine, restarted.machine);
    wiped.machine.losePower();
    wiped.getDirectory().wipe();
    group.simulation.runFor(ofMillis(100));
    group.network.heal();
    assertThat(restarted.raft.isCurrent()).isFalse();
  }

  @Test
  void fencesAPausedLeaderThatHoldsAForgottenAcknowledgement() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    group.network.setRetransmissionTimeout(ofMillis(1));
    Manager leader = group.awaitLeader();
    List<Manager> followers = group.getFollowers();
    Manager faulty = followers.get(0);
    Manager witness = followers.get(3);
    SimulatedDisk.Image oldImage = faulty.machine.getDisk().copyImage();
    followers
        .subList(1, 4)
        .forEach(follower -> group.network.blockLink(leader.machine, follower.machine));
    CompletableFuture<Boolean> committed = leader.proposeCommand();
    group.simulation.runFor(ofMillis(10));
    leader.process.pause();
    List<Manager> restarted = followers.subList(0, 3);
    restarted.forEach(manager -> manager.process.kill());
    DiskFault.ROLLBACK.applyTo(faulty, oldImage);
    restarted.forEach(Manager::start);
    group.simulation.runFor(ofSeconds(2));
    assertThat(group.declareLost(leader)).isTrue();
    group.simulation.runUntil(
        () -> restarted.stream().allMatch(manager -> manager.raft.getReplica() != null),
        SimulatedGroup.TIMEOUT);

    // The leader counts itself and the forgotten acknowledgement, so that of the witness would
    // commit.
    group.network.heal();
    group.network.partition(
        List.of(leader.machine, witness.machine),
        restarted.stream().map(manager -> manager.machine).toList());
    leader.process.resume();
    assertThat(group.awaitResult(committed)).isFalse();
    group.network.heal();
    group.awaitConvergence();
  }

  @Test
  void refusesAVoteRequestFromBeforeTheRestartOfAnotherVoter() {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    group.network.setRetransmissionTimeout(ofMillis(1));
    List<Manager> followers = group.getFollowers();
    Manager candidate = followers.get(0);
    Manager firstVoter = followers.get(1);
    Manager secondVoter = followers.get(2);
    group.network.isolate(followers.get(3).machine);
    group.network.partition(List.of(firstVoter.machine), List.of(secondVoter.machine));
    group.awaitLeader().process.kill();
    long storeBytes = candidate.machine.getDisk().getUsedBytes();
    group.simulation.runUntil(
        () -> candidate.machine.getDisk().getUsedBytes() > storeBytes, SimulatedGroup.TIMEOUT);
    group.network.blockLink(candidate.machine, secondVoter.machine);
    group.simulation.runFor(ofMillis(10));
    candidate.process.pause();
    firstVoter.process.kill();
    firstVoter.start();
    group.network.unblockLink(firstVoter.machine, secondVoter.machine);
    group.network.unblockLink(secondVoter.machine, firstVoter.machine);
    group.simulation.runFor(ofMillis(200));
    group.network.unblockLink(candidate.machine, secondVoter.machine);
    group.simulation.runFor(ofMillis(10));
    candidate.process.resume();
    group.simulation.runFor(Duration.ofNanos(1));
    assertThat(candidate.raft.getLeaderAddress()).isNull();
  }

  @Test
  void recordsAVoteForTheLeaderThatCommittedTheBarrier() throws IOException {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, 5, 512);
    Manager absent = group.getFollowers().getFirst();
    absent.process.kill();
    group.awaitLeader().process.kill();
    Manager leader = group.awaitLeader();
    absent.start();
    group.simulation.runUntil(absent.raft::isCurrent, SimulatedGroup.TIMEOUT);
    absent.process.kill();
    var termState =
        DurableRaftStore.recover(new RaftLogFile(absent.getDirectory()))
            .toRestoredState()
            .getTermPersistentState();
    assertThat(termState.getVotedFor()).isEqualTo(leader.raft.getReplica().getLeader());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5, 7})
  void startsColdWithAMajorityOnceTheOthersAreDeclaredLost(int managerCount) {
    SimulatedGroup group = SimulatedGroup.createBootstrapped(1, managerCount, 20);
    group.commitCommands(50);
    group.managers.forEach(manager -> manager.machine.losePower());
    int majority = managerCount / 2 + 1;
    group.managers.subList(0, majority).forEach(Manager::start);
    for (Manager absent : group.managers.subList(majority, managerCount)) {
      assertNoLeader(group, group.managers.subList(0, majority).toArray(Manager[]::new));
      assertThat(group.declareLost(absent)).isTrue();
    }
    group.commitCommands(1);
    assertThat(group.awaitLeader().state.commands).isEqualTo(group.history).hasSizeGreaterThan(51);
  }
}
