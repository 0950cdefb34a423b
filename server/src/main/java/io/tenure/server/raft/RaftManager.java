package io.tenure.server.raft;

import com.google.protobuf.ByteString;
import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.ConsensusStateMachine;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.runtime.Address;
import io.tenure.runtime.Directory;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.HeartbeatThread;
import io.tenure.runtime.Network;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A manager's listening port and its member of the Raft group. It serves other managers and {@link
 * GroupClient} itself, and passes nodes to the caller's service once it knows its cluster. Use it
 * on its event loop only.
 */
public final class RaftManager implements Consensus, Closeable {
  /** The upper limit of one command, which must fit in a frame. */
  public static final int MAX_COMMAND_BYTES = 8 << 20;

  private static final int SNAPSHOT_INTERVAL_ENTRIES = 512;

  private final EventLoop loop;
  private final Network network;
  private final Directory directory;
  private final Duration recoveryTimeout;
  private final int snapshotInterval;
  private Supplier<ServerReport> reportSupplier = ServerReport::getDefaultInstance;
  private @Nullable HeartbeatThread heartbeatThread;
  private @Nullable GroupParticipant participant;
  private @Nullable Closeable listener;

  public RaftManager(
      EventLoop loop, Network network, Directory directory, ManagerSettings settings) {
    this(loop, network, directory, settings, SNAPSHOT_INTERVAL_ENTRIES);
  }

  /** Creates a manager that takes a snapshot every {@code snapshotInterval} log entries. */
  public RaftManager(
      EventLoop loop,
      Network network,
      Directory directory,
      ManagerSettings settings,
      int snapshotInterval) {
    this.loop = loop;
    this.network = network;
    this.directory = directory;
    this.recoveryTimeout = settings.recoveryTimeout;
    this.snapshotInterval = snapshotInterval;
  }

  /**
   * Throws unless {@code directory}, in which no manager runs, has space for a manager's writes.
   */
  public static void checkDiskSpace(Directory directory) throws IOException {
    new RaftLogFile(directory).checkDiskSpace();
  }

  /** Sets the source of what this manager reports about itself, before the start. */
  public void setReportSupplier(Supplier<ServerReport> reportSupplier) {
    this.reportSupplier = reportSupplier;
  }

  /** Sets the thread that tells the other managers when this one is busy, before the start. */
  public void setHeartbeatThread(HeartbeatThread heartbeatThread) {
    this.heartbeatThread = heartbeatThread;
  }

  /**
   * Listens on {@code listenAddress} and reads the directory.
   *
   * @throws IOException if the address cannot be bound, or the store cannot be written or has
   *     another format version
   */
  public void start(
      Address listenAddress, ConsensusStateMachine stateMachine, Acceptor.Service nodeService)
      throws IOException {
    Acceptor acceptor = new Acceptor(loop, Hello.ANY_CLUSTER);
    GroupParticipant newParticipant =
        new GroupParticipant(
            loop,
            network,
            directory,
            stateMachine,
            snapshotInterval,
            recoveryTimeout,
            reportSupplier,
            clusterId -> {
              acceptor.setClusterId(clusterId);
              acceptor.addService(Role.NODE, nodeService);
            });
    participant = newParticipant;
    if (heartbeatThread != null) {
      newParticipant.setHeartbeatThread(heartbeatThread);
    }
    acceptor.addService(Role.MANAGER, newParticipant.getPeerService());
    acceptor.addService(
        Role.BOOTSTRAP,
        (connection, _) -> new GroupRequestHandler(loop, connection, newParticipant));
    listener = network.listen(listenAddress, acceptor::startHandshake);
    newParticipant.start();
  }

  /** Returns whether this manager belongs to a group and has caught up since its start. */
  public boolean isCurrent() {
    return participant != null && participant.getPhase() == RaftProto.Phase.CURRENT;
  }

  @Override
  public @Nullable Address getLeaderAddress() {
    RaftReplica replica = getReplica();
    GroupMember leader = replica == null ? null : replica.getLeader();
    return leader == null ? null : leader.address();
  }

  @Override
  public List<Address> getMemberAddresses() {
    return participant == null ? List.of() : participant.getManagerAddresses();
  }

  @Override
  public int getCommonFeatureLevel() {
    return participant == null ? 0 : participant.getCommonFeatureLevel();
  }

  @Override
  public Map<Address, ServerReport> getManagerReports() {
    return participant == null ? Map.of() : participant.getManagerReports();
  }

  @Override
  public void replicate(byte[] command, Runnable onApplied, Runnable onFailure) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "command has %d bytes; the limit is %d".formatted(command.length, MAX_COMMAND_BYTES));
    }
    RaftReplica replica = getReplica();
    if (replica == null || !replica.isLeader()) {
      loop.execute(onFailure);
    } else {
      replica.replicate(
          RaftProto.Operation.newBuilder().setCommand(ByteString.copyFrom(command)).build(),
          _ -> onApplied.run(),
          onFailure);
    }
  }

  @Override
  public void close() throws IOException {
    if (listener != null) {
      listener.close();
    }
    if (participant != null) {
      participant.close();
    }
  }

  @Nullable RaftReplica getReplica() {
    return participant == null ? null : participant.getReplica();
  }
}
