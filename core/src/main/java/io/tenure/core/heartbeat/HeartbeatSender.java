package io.tenure.core.heartbeat;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.handshake.WireSupport;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.HeartbeatThread;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends heartbeats from the heartbeat thread, on its own connections to the targets' main ports. A
 * prompt loop answers for itself, so its targets get only a keepalive every few seconds.
 *
 * <p>A target reads heartbeats on its main loop. That suffices, because a loop polls its sockets
 * before it runs a timer. See journal/heartbeats.md.
 */
public final class HeartbeatSender implements Heartbeats {
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long BUSY_KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A node that receives nothing is useless, so it stops its heartbeats and is suspected. */
  private static final long ECHO_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long NEVER = Long.MAX_VALUE;

  /** A connection that has been silent for this long may be half open, and is replaced. */
  private static final long SILENCE_TIMEOUT_NANOS = 3 * KEEPALIVE_INTERVAL_NANOS;

  private final UUID clusterId;
  private final EventLoop mainLoop;
  private final HeartbeatThread thread;
  private final LoopWatch watch;

  /** Confined to the heartbeat thread. */
  private final List<Link> links = new ArrayList<>();

  private boolean started;

  public HeartbeatSender(UUID clusterId, EventLoop mainLoop, HeartbeatThread thread) {
    this.clusterId = clusterId;
    this.mainLoop = mainLoop;
    this.thread = thread;
    this.watch = new LoopWatch(mainLoop);
  }

  @Override
  public Target addTarget(Address address, Role role, Member self, long intervalNanos) {
    if (!started) {
      started = true;
      watch.recordTick(mainLoop.getNanos());
      thread.loop().execute(this::runTimer);
    }
    Link link = new Link(address, new Hello(clusterId, role, self), intervalNanos);
    thread
        .loop()
        .execute(
            () -> {
              links.add(link);
              link.connect();
            });
    return () -> thread.loop().execute(link::remove);
  }

  @Override
  public void recordTick(long nowNanos) {
    watch.recordTick(nowNanos);
  }

  @Override
  public void recordProgress() {
    watch.recordProgress();
  }

  private void runTimer() {
    long nowNanos = thread.loop().getNanos();
    boolean busy = watch.checkBusy(nowNanos);
    for (Link link : links) {
      link.handleTimer(nowNanos, busy);
    }
    thread.loop().schedule(INTERVAL_NANOS, this::runTimer);
  }

  private final class Link implements ConnectionHandler {
    private final Address address;
    private final Hello hello;
    private final long intervalNanos;
    private @Nullable Connection connection;
    private boolean established;

    /** When the connection was opened or closed, or its last frame arrived. */
    private long lastEventNanos;

    private long nextHeartbeatNanos;
    private long lastKeepaliveNanos;

    /** When the first keepalive since the last received frame times out. */
    private long echoDeadlineNanos = NEVER;

    Link(Address address, Hello hello, long intervalNanos) {
      this.address = address;
      this.hello = hello;
      this.intervalNanos = intervalNanos;
    }

    void connect() {
      disconnect();
      connection = thread.network().connect(address, this);
      connection.send(hello);
    }

    void remove() {
      disconnect();
      links.remove(this);
    }

    private void disconnect() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
      established = false;
      lastEventNanos = thread.loop().getNanos();
    }

    void handleTimer(long nowNanos, boolean busy) {
      if (nowNanos - lastEventNanos
          >= (connection == null ? RECONNECT_DELAY_NANOS : SILENCE_TIMEOUT_NANOS)) {
        connect();
      } else if (established && connection != null) {
        if (busy
            && nowNanos < echoDeadlineNanos
            && nowNanos + INTERVAL_NANOS / 2 >= nextHeartbeatNanos) {
          nextHeartbeatNanos = nowNanos + intervalNanos;
          connection.send(new ThreadHeartbeat(hello.sender(), /* busy= */ true));
        }
        if (nowNanos - lastKeepaliveNanos
            >= (busy ? BUSY_KEEPALIVE_INTERVAL_NANOS : KEEPALIVE_INTERVAL_NANOS)) {
          lastKeepaliveNanos = nowNanos;
          echoDeadlineNanos = Math.min(echoDeadlineNanos, nowNanos + ECHO_TIMEOUT_NANOS);
          connection.send(new ThreadHeartbeat(hello.sender(), /* busy= */ false));
        }
      }
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      lastEventNanos = thread.loop().getNanos();
      echoDeadlineNanos = NEVER;
      if (type == FrameTypes.WELCOME) {
        established = (Welcome.decode(body).features() & WireSupport.THREAD_HEARTBEATS) != 0;
        lastKeepaliveNanos = lastEventNanos - KEEPALIVE_INTERVAL_NANOS;
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      disconnect();
    }
  }
}
