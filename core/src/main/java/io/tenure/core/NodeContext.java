package io.tenure.core;

import io.tenure.core.admission.Admission;
import io.tenure.core.admission.CommitWindow;
import io.tenure.core.admission.DiskBucket;
import io.tenure.core.admission.LoopScheduler;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.heartbeat.HeartbeatSender;
import io.tenure.core.heartbeat.Heartbeats;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.HeartbeatThread;
import io.tenure.runtime.Network;
import io.tenure.runtime.Worker;
import java.util.UUID;

/** What every component of one node shares. */
public record NodeContext(
    UUID clusterId,
    NodeSettings settings,
    EventLoop loop,
    Network network,
    Worker.Factory workers,
    Counters counters,
    Admission admission,
    Heartbeats heartbeats) {

  public NodeContext(
      UUID clusterId,
      NodeSettings settings,
      EventLoop loop,
      Network network,
      Worker.Factory workers,
      Counters counters) {
    this(
        clusterId,
        settings,
        loop,
        network,
        workers,
        counters,
        new Admission(
            new MemoryBudget(settings.callerMemoryBytes),
            new LoopScheduler(loop),
            new CommitWindow(settings.maxUncommittedBytes),
            new DiskBucket(loop, settings.rebuildBytesPerSecond)),
        Heartbeats.NONE);
  }

  /** Returns a context that sends heartbeats from {@code thread}. */
  public NodeContext withHeartbeatThread(HeartbeatThread thread) {
    return new NodeContext(
        clusterId,
        settings,
        loop,
        network,
        workers,
        counters,
        admission,
        new HeartbeatSender(clusterId, loop, thread));
  }

  /** Opens a connection to another node, and introduces this one as {@code self}. */
  public Connection connectToNode(
      NodeInfo target, Role role, Member self, ConnectionHandler handler) {
    Connection connection = network.connect(target.address(), handler);
    connection.send(new Hello(clusterId, role, self));
    return connection;
  }
}
