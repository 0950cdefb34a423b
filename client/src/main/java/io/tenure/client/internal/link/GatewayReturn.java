package io.tenure.client.internal.link;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a client goes back to its preferred gateway: once that one has opened a channel to a
 * node. The delay before a trial doubles with each departure, against a gateway that keeps failing.
 */
final class GatewayReturn implements ConnectionHandler {
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final NodeLinks pool;
  private final EndpointLink preferred;
  private final Runnable onReachable;
  private long delayNanos = MIN_DELAY_NANOS;
  private long trialNanos;
  private boolean connecting;
  private @Nullable Connection channel;

  GatewayReturn(NodeLinks pool, EndpointLink preferred, Runnable onReachable) {
    this.pool = pool;
    this.preferred = preferred;
    this.onReachable = onReachable;
    scheduleTrial(pool.getLoop().getNanos());
  }

  EndpointLink getPreferred() {
    return preferred;
  }

  void recordDeparture(long nowNanos) {
    boolean wasStable = nowNanos - trialNanos > MAX_DELAY_NANOS;
    delayNanos = wasStable ? MIN_DELAY_NANOS : Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    scheduleTrial(nowNanos);
  }

  /** Advances the trial, at a tick during which the client uses another gateway. */
  void runStep(Collection<NodeLink> users, long tick, long nowNanos) {
    if (nowNanos >= trialNanos) {
      scheduleTrial(nowNanos);
      closeChannel();
      connecting = preferred.openConnection(nowNanos, true);
    }
    connecting &= preferred.isOpen();
    Multiplexer multiplexer = preferred.getMultiplexer();
    if (connecting && multiplexer == null) {
      preferred.checkLiveness(tick, nowNanos, ProbePriority.NORMAL);
    } else if (connecting && multiplexer != null && !preferred.isDraining()) {
      connecting = false;
      List<NodeLink> links = users.stream().filter(Link::isHealthy).toList();
      if (links.isEmpty()) {
        onReachable.run();
        return;
      }
      int nodeId = links.get(pool.getLoop().getRandom().nextInt(links.size())).getNodeId();
      channel = multiplexer.openChannel(nodeId, 0, false, this);
      channel.send(pool.createHello(Role.CLIENT, nodeId));
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    closeChannel();
    if (type == FrameTypes.WELCOME) {
      onReachable.run();
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    channel = null;
  }

  private void scheduleTrial(long nowNanos) {
    trialNanos = nowNanos + pool.getLoop().getRandom().nextLong(delayNanos, 2 * delayNanos);
  }

  private void closeChannel() {
    if (channel != null) {
      channel.close();
      channel = null;
    }
  }
}
