package io.tenure.gateway.forward;

import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Merges concurrent gets of one key within one credential. One is in flight, and its result answers
 * only the gets that arrived before it was sent, so each read stays linearizable.
 */
final class GetMerger {
  private record Target(
      CallerCredential credential,
      NodeConnection node,
      int partition,
      long primaryEpoch,
      ByteBuffer key) {}

  private record Get(ForwardedChannel channel, Request request) {}

  /** The gets that one request answers, the first of which is that request, and the next ones. */
  final class Group {
    private final Target target;
    private List<Get> sent = List.of();
    private List<Get> waiting = new ArrayList<>(1);

    private Group(Target target) {
      this.target = target;
    }

    void handleResponse(Response response) {
      for (Get get : sent.subList(1, sent.size())) {
        get.channel.sendMergedResponse(
            new Response(
                get.request.sequence(),
                get.request.attempt(),
                response.result(),
                response.clockNanos()));
      }
      sendWaitingGets();
    }

    /** The other gets need another request. */
    void handleClose() {
      waiting.addAll(0, sent.subList(1, sent.size()));
      sendWaitingGets();
    }

    private void sendWaitingGets() {
      waiting.removeIf(get -> get.channel.isClosed());
      if (waiting.isEmpty()) {
        groups.remove(target);
        return;
      }
      sent = waiting;
      waiting = new ArrayList<>(0);
      sent.getFirst().channel.sendMergedGet(sent.getFirst().request, this);
    }
  }

  private final Map<Target, Group> groups = new HashMap<>();

  void addGet(
      ForwardedChannel channel,
      CallerCredential credential,
      NodeConnection node,
      Request request,
      byte[] key) {
    Target target =
        new Target(
            credential, node, request.partition(), request.primaryEpoch(), ByteBuffer.wrap(key));
    Group group = groups.computeIfAbsent(target, Group::new);
    group.waiting.add(new Get(channel, request));
    if (group.sent.isEmpty()) {
      group.sendWaitingGets();
    }
  }
}
