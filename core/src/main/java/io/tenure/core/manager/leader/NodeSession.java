package io.tenure.core.manager.leader;

import io.tenure.core.manager.link.LinkFrame;
import io.tenure.core.manager.proto.CounterReport;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.ReplicaReport;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.core.manager.proto.ServerReport;
import io.tenure.core.manager.proto.SiteReport;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Connection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The manager's end of one node's connection. */
public final class NodeSession {
  private final Connection connection;
  private final Consumer<NodeSession> closeListener;
  private boolean closed;

  /** Whether the handshake named this cluster's id. */
  final boolean clusterVerified;

  /** The process, once it has attached. */
  @Nullable Member member;

  /** Whether the node lacks a leader, as far as this manager knows. */
  boolean searching = true;

  /** Whether a leader has handled a frame, which binds the session to that leader's term. */
  boolean usedByLeader;

  boolean attachPending;
  long lastFrameNanos;
  long sentMapVersion;
  long sentMapLeaderId;
  ServerReport report = ServerReport.getDefaultInstance();
  ReplicaReport replicas = ReplicaReport.getDefaultInstance();
  SiteReport site = SiteReport.getDefaultInstance();
  @Nullable Revocations sentRevocations;

  /** The hash of what the node's access file revokes, once it has reported. */
  @Nullable Integer revocationsHash;

  List<MemberId> suspects = List.of();

  /** Null until the node has sent any, which one of release 0.2.0 never does. */
  @Nullable HealthMeasurements measurements;

  long measurementNanos;
  @Nullable HealthVerdict sentVerdict;
  boolean stopping;
  boolean hasHeartbeat;
  boolean diskNearlyFull;
  int lostRecordFileCount;
  List<Integer> damagedPartitions = List.of();
  int unansweredPositionRequests;

  /** The counter of the last heartbeat that had one. */
  @Nullable CounterReport counter;

  public NodeSession(
      Connection connection,
      boolean clusterVerified,
      long nowNanos,
      Consumer<NodeSession> closeListener) {
    this.connection = connection;
    this.clusterVerified = clusterVerified;
    this.lastFrameNanos = nowNanos;
    this.closeListener = closeListener;
  }

  public long getLastFrameNanos() {
    return lastFrameNanos;
  }

  public void sendMessage(LinkMessage.Builder message) {
    connection.send(new LinkFrame(message));
  }

  public void close() {
    if (!closed) {
      closed = true;
      connection.close();
      closeListener.accept(this);
    }
  }

  /** Passes {@code revocations} to {@code sender}, unless the node has them. */
  void offerRevocations(Revocations revocations, Consumer<Revocations> sender) {
    if (!Objects.equals(revocations, sentRevocations)) {
      sender.accept(revocations);
    }
    sentRevocations = revocations;
  }

  boolean isClosed() {
    return closed;
  }

  Connection getConnection() {
    return connection;
  }
}
