package io.tenure.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.manager.ConsensusStateMachine;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.simulation.SimulatedDirectory;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedNetwork;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Managers under the simulator. Every applied command is checked against one global history, so a
 * lost or reordered commit fails the run at once.
 */
final class SimulatedGroup {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final long FIRST_COMMAND = -1;
  private static final int PORT = 12_000;

  final Simulation simulation;
  final SimulatedNetwork network;
  final List<Manager> managers = new ArrayList<>();
  final List<Long> history = new ArrayList<>();
  final ManagerSettings settings;
  int snapshotPaddingBytes;
  int electionCount;
  private final int snapshotInterval;
  private final SimulatedMachine operatorMachine;
  private long nextCommand;

  SimulatedGroup(long seed, int managerCount, int snapshotInterval) {
    this(seed, managerCount, snapshotInterval, new ManagerSettings());
  }

  private SimulatedGroup(
      long seed, int managerCount, int snapshotInterval, ManagerSettings settings) {
    this.settings = settings;
    this.simulation = new Simulation(seed);
    this.network = simulation.getNetwork();
    this.snapshotInterval = snapshotInterval;
    simulation.setMaxClockDrift(0.001);
    operatorMachine = simulation.addMachine("operator");
    for (int i = 0; i < managerCount; i++) {
      managers.add(startEmptyManager());
    }
  }

  static SimulatedGroup createBootstrapped(long seed, int managerCount, int snapshotInterval) {
    return createBootstrapped(seed, managerCount, snapshotInterval, new ManagerSettings());
  }

  static SimulatedGroup createBootstrapped(
      long seed, int managerCount, int snapshotInterval, ManagerSettings settings) {
    SimulatedGroup group = new SimulatedGroup(seed, managerCount, snapshotInterval, settings);
    group.awaitResult(group.startBootstrap(group.startOperator()));
    group.awaitConvergence();
    return group;
  }

  static byte[] encodeCommand(long command) {
    return ByteBuffer.allocate(Long.BYTES).putLong(command).array();
  }

  static GroupClient createClient(SimulatedProcess operator) {
    return new GroupClient(operator.getEventLoop(), operator.getNetwork());
  }

  Manager startEmptyManager() {
    Manager manager =
        new Manager(simulation.addMachine("manager-" + simulation.getMachines().size()));
    manager.start();
    return manager;
  }

  SimulatedProcess startOperator() {
    return operatorMachine.startProcess("operator");
  }

  CompletableFuture<UUID> startBootstrap(SimulatedProcess operator) {
    return createClient(operator)
        .bootstrap(getAddresses(), _ -> encodeCommand(FIRST_COMMAND), TIMEOUT);
  }

  CompletableFuture<List<Address>> startReplacement(Address oldAddress, Address newAddress) {
    return createClient(startOperator())
        .replaceManager(getAddresses(), oldAddress, newAddress, TIMEOUT);
  }

  /** Declares the store of {@code manager} lost. The result is false if that was refused. */
  boolean declareLost(Manager manager) {
    return awaitResult(
        createClient(startOperator())
            .declareLost(getAddresses(), manager.getAddress(), Duration.ofSeconds(1))
            .handle((_, failure) -> failure == null));
  }

  /** Replaces {@code oldManager} by a new one, which it returns. */
  Manager replaceManager(Manager oldManager) {
    Manager newManager = startEmptyManager();
    awaitResult(startReplacement(oldManager.getAddress(), newManager.getAddress()));
    managers.set(managers.indexOf(oldManager), newManager);
    return newManager;
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    simulation.runUntil(future::isDone, TIMEOUT.multipliedBy(2));
    return future.join();
  }

  List<Address> getAddresses() {
    return managers.stream().map(Manager::getAddress).toList();
  }

  Manager awaitLeader() {
    simulation.runUntil(() -> managers.stream().filter(Manager::isLeader).count() == 1, TIMEOUT);
    return managers.stream().filter(Manager::isLeader).findFirst().orElseThrow();
  }

  List<Manager> getFollowers() {
    Manager leader = awaitLeader();
    return managers.stream().filter(manager -> !manager.equals(leader)).toList();
  }

  /** Commits {@code count} commands one after another, repeating those that fail. */
  void commitCommands(int count) {
    for (int committedCount = 0; committedCount < count; ) {
      committedCount += awaitResult(awaitLeader().proposeCommand()) ? 1 : 0;
    }
  }

  /** Returns whether every manager is current, and a voter in the view of all. */
  boolean isFullyReplicated() {
    return managers.stream()
            .allMatch(manager -> manager.process.isAlive() && manager.raft.isCurrent())
        && managers.stream()
                .map(manager -> manager.raft.getReplica().getCommittedVoters())
                .distinct()
                .count()
            == 1
        && getVoters().size() == managers.size()
        && getVoters().stream().map(GroupMember::address).toList().containsAll(getAddresses());
  }

  List<GroupMember> getVoters() {
    return managers.getFirst().raft.getReplica().getCommittedVoters();
  }

  /**
   * Waits until every manager votes, commits a command, and waits until every manager has applied
   * the whole history.
   */
  void awaitConvergence() {
    simulation.runUntil(this::isFullyReplicated, TIMEOUT);
    commitCommands(1);
    simulation.runUntil(
        () ->
            managers.stream().allMatch(manager -> manager.state.commands.size() == history.size())
                && isFullyReplicated(),
        TIMEOUT);
    managers.forEach(manager -> assertThat(manager.state.commands).isEqualTo(history));
  }

  /** A machine and its latest manager process. */
  final class Manager {
    final SimulatedMachine machine;
    final FaultyDirectory faults = new FaultyDirectory();
    SimulatedProcess process;
    RaftManager raft;
    CheckedState state;

    Manager(SimulatedMachine machine) {
      this.machine = machine;
    }

    void start() {
      process = machine.startProcess("manager");
      state = new CheckedState();
      raft =
          new RaftManager(
              process.getEventLoop(),
              process.getNetwork(),
              faults.decorate(getDirectory()),
              settings,
              snapshotInterval);
      raft.setHeartbeatThread(process.startHeartbeatThread());
      process
          .getEventLoop()
          .execute(
              () -> {
                try {
                  raft.start(getAddress(), state, (_, _) -> new FrameTypeRecorder());
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    }

    SimulatedDirectory getDirectory() {
      return machine.getDirectory("raft");
    }

    /** Reads a copy of the store, so the process may be running. */
    RaftProto.Position readLastPosition() {
      SimulatedMachine reader = simulation.addMachine("reader-" + simulation.getMachines().size());
      SimulatedDirectory copy = reader.getDirectory("raft");
      try {
        byte[] content = getDirectory().copyFiles().get(RaftLogFile.NAME);
        copy.openFile(RaftLogFile.NAME).write(0, ByteBuffer.wrap(content));
        return DurableRaftStore.recover(new RaftLogFile(copy)).getLastPosition();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Address getAddress() {
      return machine.getAddress(PORT);
    }

    boolean isLeader() {
      return process.isAlive() && !process.isPaused() && state.leader;
    }

    CompletableFuture<Boolean> proposeCommand() {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      long command = nextCommand++;
      // Commands of several sectors let power loss tear a batch.
      byte[] bytes = Arrays.copyOf(encodeCommand(command), command % 8 == 0 ? 1500 : Long.BYTES);
      raft.replicate(
          bytes,
          () -> {
            assertThat(state.commands.getLast()).isEqualTo(command);
            result.complete(true);
          },
          () -> result.complete(false));
      return result;
    }
  }

  /** A list of commands that must be a prefix of the global history. */
  final class CheckedState implements ConsensusStateMachine {
    final List<Long> commands = new ArrayList<>();
    final List<Long> previewedCommands = new ArrayList<>();
    boolean leader;

    /** How many commands were applied at the end of the preview, or -1 before that. */
    int commandCountAfterPreview = -1;

    @Override
    public void previewLog(byte[] snapshot, List<byte[]> loggedCommands) {
      if (snapshot.length > 0) {
        previewedCommands.addAll(decodeSnapshot(snapshot));
      }
      loggedCommands.forEach(command -> previewedCommands.add(ByteBuffer.wrap(command).getLong()));
    }

    @Override
    public void endPreview() {
      commandCountAfterPreview = commands.size();
    }

    @Override
    public void applyCommand(byte[] command) {
      appendCommand(ByteBuffer.wrap(command).getLong());
    }

    private void appendCommand(long command) {
      if (commands.size() == history.size()) {
        history.add(command);
      }
      if (history.get(commands.size()) != command) {
        throw new AssertionError(
            "command %d at index %d conflicts with committed command %d"
                .formatted(command, commands.size(), history.get(commands.size())));
      }
      commands.add(command);
    }

    @Override
    public byte[] takeSnapshot() {
      ByteWriter writer = new ByteWriter();
      writer.writeBytes(new byte[snapshotPaddingBytes]);
      writer.writeList(commands, (command, target) -> target.writeLong(command));
      return writer.toByteArray();
    }

    private static List<Long> decodeSnapshot(byte[] snapshot) {
      ByteReader reader = new ByteReader(snapshot);
      reader.skip(reader.readVarInt());
      return reader.readList(ByteReader::readLong);
    }

    @Override
    public void installSnapshot(byte[] snapshot) {
      List<Long> installedCommands = decodeSnapshot(snapshot);
      assertThat(installedCommands.size()).isGreaterThanOrEqualTo(commands.size());
      commands.clear();
      installedCommands.forEach(this::appendCommand);
    }

    @Override
    public void onLeadershipChanged(boolean leader) {
      assertThat(leader).isNotEqualTo(this.leader);
      this.leader = leader;
      electionCount += leader ? 1 : 0;
    }
  }

  static final class FrameTypeRecorder implements ConnectionHandler {
    final List<Integer> frameTypes = new ArrayList<>();

    @Override
    public void onFrame(int type, ByteReader body) {
      frameTypes.add(type);
    }

    @Override
    public void onClose(CloseReason reason, String detail) {}
  }
}
