package io.tenure.core.manager.leader;

import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.ConsensusStateMachine;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ClusterStateMachine;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.MapChange;
import io.tenure.core.manager.cluster.RevocationSets;
import io.tenure.core.manager.link.LinkFrame;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.Leadership;
import io.tenure.core.manager.proto.LeadershipProbe;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.StateSnapshot;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A manager's state machine and its service to nodes. Every manager applies commands and accepts
 * connections; only the leader answers requests.
 */
public final class ManagerService implements ConsensusStateMachine, Acceptor.Service {
  private static final int MAX_SESSIONS = 5 * ClusterSettings.MAX_NODES;
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Network network;
  private final Consensus consensus;
  private final ManagerSettings settings;
  private final ClusterStateMachine stateMachine = new ClusterStateMachine();
  private final Set<NodeSession> sessions = new LinkedHashSet<>();
  private List<Address> announcedMembers = List.of();
  private Consumer<Revocations> revocationListener = _ -> {};

  /** What the log revoked at the start, until this manager has applied that log. */
  private Revocations previewedRevocations = Revocations.getDefaultInstance();

  private boolean leading;
  private boolean sweepScheduled;
  private @Nullable Leader leader;

  public ManagerService(
      EventLoop loop, Network network, Consensus consensus, ManagerSettings settings) {
    settings.validate();
    this.loop = loop;
    this.network = network;
    this.consensus = consensus;
    this.settings = settings;
  }

  /**
   * Returns the map as this manager has applied it, or null before the bootstrap command. The
   * caller must not update it.
   */
  public @Nullable ClusterMap findMap() {
    ClusterState state = stateMachine.findState();
    return state == null ? null : state.getMap();
  }

  /** Returns what the leader knows beyond the map, or null if this manager does not lead. */
  public @Nullable ManagerStatus findStatus() {
    return leader == null ? null : leader.getStatus();
  }

  /** Sets the receiver of the stored revocations, before the first command. */
  public void setRevocationListener(Consumer<Revocations> revocationListener) {
    this.revocationListener = revocationListener;
  }

  @Override
  public void applyCommand(byte[] command) {
    Command parsedCommand = ManagerMessages.parseMessage(Command.parser(), command);
    MapChange change = stateMachine.applyCommand(parsedCommand);
    if (parsedCommand.hasRevocationChange()) {
      announceRevocations();
    }
    if (leader == null) {
      startLeaderIfReady();
    } else if (!change.isEmpty()) {
      leader.onMapChanged(change);
    }
  }

  @Override
  public void previewLog(byte[] snapshot, List<byte[]> commands) {
    previewedRevocations =
        ManagerMessages.parseMessage(StateSnapshot.parser(), snapshot).getRevocations();
    for (byte[] bytes : commands) {
      Command command = ManagerMessages.parseMessage(Command.parser(), bytes);
      if (command.hasRevocationChange()) {
        previewedRevocations =
            RevocationSets.applyChange(previewedRevocations, command.getRevocationChange());
      }
    }
    revocationListener.accept(previewedRevocations);
  }

  @Override
  public void endPreview() {
    previewedRevocations = Revocations.getDefaultInstance();
    announceRevocations();
  }

  @Override
  public byte[] takeSnapshot() {
    return stateMachine.takeSnapshot();
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    stopLeader();
    stateMachine.installSnapshot(snapshot);
    announceRevocations();
    startLeaderIfReady();
  }

  @Override
  public void onLeadershipChanged(boolean leader) {
    leading = leader;
    stopLeader();
    startLeaderIfReady();
  }

  @Override
  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    NodeSession session =
        new NodeSession(
            connection,
            !hello.clusterId().equals(Hello.ANY_CLUSTER),
            loop.getNanos(),
            this::removeSession);
    sessions.add(session);
    LeaderRelay relay = createRelay(session, connection, hello);
    if (sessions.size() > MAX_SESSIONS) {
      session.close();
    } else {
      sendLeadership(session);
      scheduleSweep();
      relay.scheduleCheck();
    }
    return new ConnectionHandler() {
      @Override
      public void onFrame(int type, ByteReader body) {
        LeadershipProbe probe = findProbe(session, type, body);
        if (probe != null) {
          handleProbe(session, relay, probe);
        } else if (leader != null) {
          session.usedByLeader = true;
          leader.handleFrame(session, type, body);
        }
      }

      @Override
      public void onClose(CloseReason reason, String detail) {
        session.close();
      }
    };
  }

  /** Leaves {@code body} unread. */
  private static @Nullable LeadershipProbe findProbe(
      NodeSession session, int type, ByteReader body) {
    if (type != FrameTypes.MANAGER_LINK || session.usedByLeader) {
      return null;
    }
    LinkMessage message = LinkFrame.peekMessage(body);
    return message.hasLeadershipProbe() ? message.getLeadershipProbe() : null;
  }

  private void handleProbe(NodeSession session, LeaderRelay relay, LeadershipProbe probe) {
    session.lastFrameNanos = loop.getNanos();
    session.searching = probe.getSearching();
    if (session.getConnection().isWritable()) {
      sendLeadership(session);
    }
    if (session.searching) {
      relay.scheduleCheck();
    } else {
      relay.closeRelay();
    }
  }

  private void announceRevocations() {
    ClusterState state = stateMachine.findState();
    if (state != null) {
      revocationListener.accept(
          RevocationSets.computeUnion(state.getRevocations(), previewedRevocations));
    }
  }

  private LeaderRelay createRelay(NodeSession session, Connection connection, Hello hello) {
    LeaderRelay.LocalSession localSession =
        new LeaderRelay.LocalSession() {
          @Override
          public boolean isWaitingForLeader() {
            return leader == null && session.searching && sessions.contains(session);
          }

          @Override
          public void detachConnection() {
            sessions.remove(session);
            session.sendMessage(
                LinkMessage.newBuilder().setLeadership(createLeadership().setStartsRelay(true)));
          }
        };
    return new LeaderRelay(loop, network, consensus, connection, hello, localSession);
  }

  private void startLeaderIfReady() {
    ClusterState state = stateMachine.findState();
    if (leading && state != null) {
      leader = new Leader(loop, network, consensus, settings, state);
      sessions.forEach(this::sendLeadership);
    }
  }

  /** Closes the sessions that the leader has used, so that each belongs to one term. */
  private void stopLeader() {
    if (leader != null) {
      leader.stop();
      leader = null;
      sessions.stream()
          .filter(session -> session.usedByLeader)
          .toList()
          .forEach(NodeSession::close);
      sessions.forEach(this::sendLeadership);
    }
  }

  private void removeSession(NodeSession session) {
    sessions.remove(session);
    if (leader != null) {
      leader.onSessionClosed();
    }
  }

  private void sendLeadership(NodeSession session) {
    session.sendMessage(LinkMessage.newBuilder().setLeadership(createLeadership()));
  }

  private Leadership.Builder createLeadership() {
    return Leadership.newBuilder()
        .setLeader(leader != null)
        .setAcceptsProbes(true)
        .addAllMemberAddresses(
            consensus.getMemberAddresses().stream().map(Address::toString).toList());
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !sessions.isEmpty()) {
      sweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepSessions);
    }
  }

  /** Closes idle sessions, and tells the others when the group's members have changed. */
  private void sweepSessions() {
    sweepScheduled = false;
    long nowNanos = loop.getNanos();
    sessions.stream()
        .filter(session -> nowNanos - session.getLastFrameNanos() > IDLE_TIMEOUT_NANOS)
        .toList()
        .forEach(NodeSession::close);
    List<Address> members = List.copyOf(consensus.getMemberAddresses());
    if (!members.equals(announcedMembers)) {
      announcedMembers = members;
      sessions.forEach(this::sendLeadership);
    }
    scheduleSweep();
  }
}
