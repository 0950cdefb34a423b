package io.tenure.core.manager.link;

import io.tenure.core.NodeContext;
import io.tenure.core.manager.proto.LinkMessage;
import io.tenure.core.manager.proto.RedundancyReply;
import io.tenure.core.manager.proto.RedundancyRequest;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** Sends a {@link RedundancyRequest} to the leader, for a node that has not registered. */
public final class RedundancyClient implements LeaderConnector.Listener {
  private final LeaderConnector connector;
  private final LinkFrame request;
  private final ArrayDeque<Consumer<RedundancyReply>> callbacks = new ArrayDeque<>();

  /** Starts to search for the leader. Call it on the event loop. */
  public RedundancyClient(NodeContext context, List<Address> managers, RedundancyRequest request) {
    this.request = new LinkFrame(LinkMessage.newBuilder().setRedundancyRequest(request));
    this.connector = new LeaderConnector(context, managers, this);
    connector.reconnect();
  }

  /** Runs {@code callback} once a leader has answered, which may be never. */
  public void sendRequest(Consumer<RedundancyReply> callback) {
    callbacks.add(callback);
    connector.sendMessage(request);
  }

  public void close() {
    connector.closeConnections();
  }

  @Override
  public void onLeaderConnected() {
    callbacks.forEach(_ -> connector.sendMessage(request));
  }

  @Override
  public void onLeaderMessage(LinkMessage message) {
    if (message.hasRedundancyReply() && !callbacks.isEmpty()) {
      callbacks.remove().accept(message.getRedundancyReply());
    }
  }

  @Override
  public void onLeaderFrame(int type, ByteReader body) {}

  @Override
  public void onLeaderLost() {}
}
