package io.tenure.core.standby;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A standby's connection to one node of either site. It closes once it is silent or unused. */
final class SiteLink implements ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteLink.class);
  private static final long HEARTBEAT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Receives the frames after the handshake. */
  interface Listener {
    void onFrame(SiteLink link, int type, ByteReader body);
  }

  private final SiteContext context;
  private final Address address;
  private final Listener listener;
  private final Connection connection;
  private List<CopyRequest.Subscription> subscriptions = new ArrayList<>();
  private List<CopyRequest.Acknowledgement> acknowledgements = new ArrayList<>();
  private long lastFrameNanos;
  private long lastProgressNanos;
  private long lastSendNanos;
  private long lastUseNanos;
  private int partialFrameBytes;
  private boolean open = true;

  SiteLink(SiteContext context, Address address, Listener listener) {
    this.context = context;
    this.address = address;
    this.listener = listener;
    this.lastProgressNanos = context.getNanos();
    this.lastUseNanos = lastProgressNanos;
    this.lastSendNanos = lastProgressNanos - HEARTBEAT_NANOS;
    this.connection = context.connectToNode(address, this);
  }

  boolean isOpen() {
    return open;
  }

  long getLastFrameNanos() {
    return lastFrameNanos;
  }

  void markUsed(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  void send(Message message) {
    connection.send(message);
  }

  void addSubscription(CopyRequest.Subscription subscription) {
    subscriptions.add(subscription);
  }

  void addAcknowledgement(CopyRequest.Acknowledgement acknowledgement) {
    acknowledgements.add(acknowledgement);
  }

  void handleTick(long nowNanos, int windowBytes) {
    if (connection.getPartialFrameBytes() != partialFrameBytes
        || connection.getPhase() != Connection.Phase.ESTABLISHED) {
      partialFrameBytes = connection.getPartialFrameBytes();
      lastProgressNanos = nowNanos;
    }
    if (nowNanos - lastProgressNanos > SILENCE_TIMEOUT_NANOS
        || nowNanos - lastUseNanos > IDLE_TIMEOUT_NANOS) {
      close();
    } else if (!subscriptions.isEmpty()
        || !acknowledgements.isEmpty()
        || nowNanos - lastSendNanos >= HEARTBEAT_NANOS) {
      connection.send(new CopyRequest(windowBytes, subscriptions, acknowledgements));
      subscriptions = new ArrayList<>();
      acknowledgements = new ArrayList<>();
      lastSendNanos = nowNanos;
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    lastFrameNanos = context.getNanos();
    lastProgressNanos = lastFrameNanos;
    if (type == FrameTypes.REFUSAL) {
      Refusal refusal = Refusal.decode(body);
      if (refusal.code() != ErrorCode.UNAVAILABLE) {
        LOGGER.warn("{} refuses this standby's node: {}", address, refusal.message());
      }
      close();
    } else if (type != FrameTypes.WELCOME) {
      listener.onFrame(this, type, body);
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    open = false;
  }

  void close() {
    open = false;
    connection.close();
  }
}
