package io.tenure.client.internal.feed;

import io.tenure.client.internal.call.ClientEngine;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.feed.LagReply;
import io.tenure.protocol.feed.LagRequest;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sends lag requests to one node on a connection of their own. Used on the event loop. */
final class LagQuery implements ConnectionHandler {
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClientEngine client;
  private final Iterator<LagRequest> unsentRequests;
  private final Consumer<LagReply> replyListener;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final Connection connection;
  private int pendingCount;
  private boolean progressed = true;

  private LagQuery(
      ClientEngine client,
      int nodeId,
      Address address,
      List<LagRequest> requests,
      Consumer<LagReply> replyListener) {
    this.client = client;
    this.unsentRequests = requests.iterator();
    this.replyListener = replyListener;
    this.connection = client.getLinks().openStream(nodeId, address, Role.FEED, this);
  }

  /** Passes each reply to {@code replyListener}. The result completes also if the node fails. */
  static CompletableFuture<?> queryNode(
      ClientEngine client,
      int nodeId,
      Address address,
      List<LagRequest> requests,
      Consumer<LagReply> replyListener) {
    LagQuery query = new LagQuery(client, nodeId, address, requests, replyListener);
    query.sendRequests();
    query.checkProgress();
    return query.completion;
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.FEED_LAG_REPLY) {
      replyListener.accept(LagReply.decode(body));
      progressed = true;
      pendingCount--;
      sendRequests();
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    finishQuery();
  }

  private void sendRequests() {
    for (; pendingCount < LagRequest.MAX_PENDING && unsentRequests.hasNext(); pendingCount++) {
      connection.send(unsentRequests.next());
    }
    if (pendingCount == 0) {
      finishQuery();
    }
  }

  private void checkProgress() {
    if (progressed) {
      progressed = false;
      client.getLoop().schedule(SILENCE_TIMEOUT_NANOS, this::checkProgress);
    } else {
      finishQuery();
    }
  }

  private void finishQuery() {
    connection.close();
    completion.complete(true);
  }
}
