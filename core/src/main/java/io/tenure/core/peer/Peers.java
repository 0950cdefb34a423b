package io.tenure.core.peer;

import io.tenure.core.NodeContext;
import io.tenure.core.RunningClock;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.heartbeat.Heartbeats;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.replication.FollowerLink;
import io.tenure.core.replication.Replica;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The links to the nodes that share a partition with this one, and the failure detection over them.
 */
public final class Peers implements FollowerLink.Pool {
  /** The rest of the node. */
  public interface Listener {
    /** Returns the replica that receives the messages of {@code partition}. */
    Replica getReplica(int partition);

    void onSuspectsChanged(List<Member> suspects);
  }

  private final NodeContext node;
  private final Member self;
  private final ClusterMap map;
  private final RunningClock runningClock;
  private final DiskLoad diskLoad;
  private final DiskBucket rebuildLimiter;
  private final Listener listener;
  private final SilenceTimeout timeouts;
  private final Map<Integer, PeerLink> linksByNodeId = new TreeMap<>();
  private final List<Runnable> throttledTasks = new ArrayList<>();
  private List<Member> reportedSuspects = List.of();
  private long lastPingSequence;
  private @Nullable GrantFrameHandler grantHandler;
  private long lastAcceptSequence;

  public Peers(
      NodeContext node,
      Member self,
      ClusterMap map,
      RunningClock runningClock,
      DiskLoad diskLoad,
      DiskBucket rebuildLimiter,
      Listener listener) {
    this.node = node;
    this.self = self;
    this.map = map;
    this.runningClock = runningClock;
    this.diskLoad = diskLoad;
    this.rebuildLimiter = rebuildLimiter;
    this.listener = listener;
    this.timeouts = new SilenceTimeout(node.settings());
  }

  @Override
  public String getHost(int nodeId) {
    return map.getNode(nodeId).host();
  }

  public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
    PeerConnection accepted =
        new PeerConnection(
            this,
            connection,
            hello.support().features() & WireSupport.CURRENT.features(),
            ++lastAcceptSequence);
    accepted.setSession(createSession(accepted, hello.sender()));
    return accepted;
  }

  PeerSession createSession(PeerConnection connection, Member member) {
    return new PeerSession(node, this, runningClock, diskLoad, connection, member);
  }

  /** Returns whether this node's link to {@code member} may move to a connection from that peer. */
  boolean sharesConnectionOf(Member member) {
    return member.nodeId() < self.nodeId();
  }

  public void setGrantHandler(GrantFrameHandler handler) {
    grantHandler = handler;
  }

  GrantFrameHandler getGrantHandler() {
    return Objects.requireNonNull(grantHandler);
  }

  /** Sends {@code query} if {@code member} is a connected peer that can take it now (R18). */
  public boolean trySendGrantQuery(Member member, Message query) {
    PeerLink link = findLink(member);
    return link != null && link.trySendGrantQuery(query);
  }

  public SilenceTimeout getTimeouts() {
    return timeouts;
  }

  public Collection<PeerLink> listLinks() {
    return Collections.unmodifiableCollection(linksByNodeId.values());
  }

  @Override
  public long getLastPingSequence() {
    return lastPingSequence;
  }

  long takePingSequence() {
    return ++lastPingSequence;
  }

  NodeInfo getNodeInfo(int nodeId) {
    return map.getNode(nodeId);
  }

  PeerConnection connectToPeer(int nodeId, PeerLink link) {
    return new PeerConnection(
        this,
        link,
        handler -> node.connectToNode(map.getNode(nodeId), Role.REPLICATION, self, handler));
  }

  Heartbeats.Target addHeartbeatTarget(int nodeId) {
    return node.heartbeats()
        .addTarget(
            map.getNode(nodeId).address(), Role.REPLICATION, self, Heartbeats.INTERVAL_NANOS);
  }

  void awaitDisk(Runnable task) {
    throttledTasks.add(task);
  }

  Replica getReplica(int partition) {
    return listener.getReplica(partition);
  }

  @Override
  public PeerLink getLink(int nodeId) {
    NodeInfo peer = map.getNode(nodeId);
    PeerLink link = findLink(peer.toMember());
    if (link == null) {
      link = new PeerLink(node, this, peer.toMember(), runningClock, rebuildLimiter);
      PeerLink replaced = linksByNodeId.put(nodeId, link);
      if (replaced != null) {
        replaced.close();
      }
      link.connect();
    }
    return link;
  }

  /** Returns whether {@code member} has a link, and is not suspected. */
  public boolean isReachable(Member member) {
    PeerLink link = findLink(member);
    return link != null && !link.isSuspected();
  }

  @Nullable PeerLink findLink(Member member) {
    PeerLink link = linksByNodeId.get(member.nodeId());
    return link != null && link.getMember().equals(member) ? link : null;
  }

  /** Keeps links to exactly the nodes in {@code nodeIds}. */
  public void retainLinks(BitSet nodeIds) {
    for (PeerLink link : List.copyOf(linksByNodeId.values())) {
      if (!nodeIds.get(link.getMember().nodeId())) {
        linksByNodeId.remove(link.getMember().nodeId());
        link.close();
      }
    }
    nodeIds.stream().forEach(this::getLink);
  }

  public void handleTick(long nowNanos) {
    for (PeerLink link : linksByNodeId.values()) {
      link.handleTick(nowNanos);
    }
    reportSuspects();
  }

  /** Resumes the secondaries that dropped records, if the disk has caught up. */
  public void resumeThrottledSecondaries() {
    if (!diskLoad.isDiskBehind()) {
      List<Runnable> tasks = List.copyOf(throttledTasks);
      throttledTasks.clear();
      tasks.forEach(Runnable::run);
    }
  }

  /** Returns whether {@code member} has been suspected for longer than a failover takes. */
  public boolean isLost(Member member) {
    PeerLink link = findLink(member);
    return link != null && link.getSuspectedNanos() >= 2 * timeouts.getFailureTimeoutNanos();
  }

  void reportSuspects() {
    List<Member> suspects = new ArrayList<>();
    for (PeerLink link : linksByNodeId.values()) {
      if (link.isSuspected()) {
        suspects.add(link.getMember());
      }
    }
    if (!suspects.equals(reportedSuspects)) {
      reportedSuspects = List.copyOf(suspects);
      listener.onSuspectsChanged(reportedSuspects);
    }
  }
}
