package io.tenure.server.raft;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Network;
import io.tenure.runtime.ScheduledTask;
import io.tenure.server.raft.RaftProto.GroupRequest;
import io.tenure.server.raft.RaftProto.GroupResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The calls to managers that make up one operation of a {@link GroupClient}, under one deadline.
 * Futures complete on the event loop.
 */
final class GroupCalls {
  static final GroupRequest QUERY = GroupRequest.getDefaultInstance();
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(25);

  private final EventLoop loop;
  private final Network network;
  private final Duration timeout;
  private final long deadlineNanos;

  GroupCalls(EventLoop loop, Network network, Duration timeout) {
    this.loop = loop;
    this.network = network;
    this.timeout = timeout;
    this.deadlineNanos = loop.getNanos() + timeout.toNanos();
  }

  /** Repeats {@code request} until the manager at {@code address} answers. */
  CompletableFuture<GroupResponse> callManager(Address address, GroupRequest request) {
    return callUntil(
        List.of(address), request, _ -> true, "manager %s did not answer".formatted(address));
  }

  /**
   * Repeats {@code request}, at {@code addresses} in turn and at the managers that they name, until
   * a response satisfies {@code condition}.
   */
  CompletableFuture<GroupResponse> callUntil(
      List<Address> addresses,
      GroupRequest request,
      Predicate<GroupResponse> condition,
      String timeoutMessage) {
    RepeatedCall call = new RepeatedCall(addresses, request, condition, timeoutMessage);
    call.startAttempt();
    return call.result;
  }

  /** Like {@link #callUntil}, at {@code address} only. */
  CompletableFuture<GroupResponse> callManagerUntil(
      Address address,
      GroupRequest request,
      Predicate<GroupResponse> condition,
      String timeoutMessage) {
    RepeatedCall call = new RepeatedCall(List.of(address), request, condition, timeoutMessage);
    call.addressFixed = true;
    call.startAttempt();
    return call.result;
  }

  /** Returns the leader that {@code response} names, and then the group's addresses. */
  static List<Address> listNamedAddresses(GroupResponse response) {
    return Stream.concat(
            Stream.of(response.getLeaderAddress()).filter(address -> !address.isEmpty()),
            response.getManagerAddressesList().stream())
        .map(GroupMember::decodeAddress)
        .toList();
  }

  private final class RepeatedCall implements ConnectionHandler {
    final CompletableFuture<GroupResponse> result = new CompletableFuture<>();
    private final SequencedSet<Address> addresses;
    private final Set<Address> refusedAddresses = new HashSet<>();
    private final GroupRequest request;
    private final Predicate<GroupResponse> condition;
    private final String timeoutMessage;
    private Runnable attemptCleanup = () -> {};
    private boolean addressFixed;

    RepeatedCall(
        List<Address> addresses,
        GroupRequest request,
        Predicate<GroupResponse> condition,
        String timeoutMessage) {
      this.addresses = new LinkedHashSet<>(addresses);
      this.request = request;
      this.condition = condition;
      this.timeoutMessage = timeoutMessage;
    }

    void startAttempt() {
      Connection connection = network.connect(addresses.getFirst(), this);
      connection.send(new Hello(Hello.ANY_CLUSTER, Role.BOOTSTRAP, Member.NONE));
      connection.send(new ProtobufFrame(FrameTypes.GROUP_REQUEST, request));
      ScheduledTask timer =
          loop.schedule(
              ATTEMPT_TIMEOUT.toNanos(), () -> onClose(CloseReason.UNREACHABLE, "no response"));
      attemptCleanup =
          () -> {
            timer.cancel();
            connection.close();
          };
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      if (type == FrameTypes.REFUSAL) {
        Refusal refusal = Refusal.decode(body);
        attemptCleanup.run();
        skipAddress(
            new GroupException(
                refusal.code(),
                "%s refused a request for a manager: %s"
                    .formatted(addresses.getFirst(), refusal.message())));
      } else if (type != FrameTypes.WELCOME) {
        handleResponse(
            ProtobufFrame.decode(type, FrameTypes.GROUP_RESPONSE, body, GroupResponse.parser()));
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      attemptCleanup.run();
      if (reason == CloseReason.TLS_FAILURE) {
        skipAddress(
            new GroupException(ErrorCode.NOT_AUTHORIZED, addresses.getFirst() + ": " + detail));
        return;
      }
      scheduleRetry(" (%s: %s)".formatted(addresses.getFirst(), detail));
      addresses.addLast(addresses.getFirst());
    }

    /** Fails the call once every address has refused it. */
    private void skipAddress(GroupException refusal) {
      refusedAddresses.add(addresses.getFirst());
      if (refusedAddresses.containsAll(addresses) || loop.getNanos() >= deadlineNanos) {
        result.completeExceptionally(refusal);
      } else {
        addresses.addLast(addresses.getFirst());
        scheduleRetry(" (%s)".formatted(refusal.getMessage()));
      }
    }

    private void handleResponse(GroupResponse response) {
      if (!addressFixed) {
        addresses.addAll(listNamedAddresses(response));
      }
      attemptCleanup.run();
      if (!response.getError().isEmpty()) {
        result.completeExceptionally(new GroupException(response.getError()));
      } else if (condition.test(response)) {
        result.complete(response);
      } else {
        scheduleRetry("");
        if (!response.getLeader()) {
          addresses.addLast(addresses.getFirst());
        }
      }
    }

    private void scheduleRetry(String cause) {
      if (loop.getNanos() < deadlineNanos) {
        loop.schedule(RETRY_DELAY.toNanos(), this::startAttempt);
      } else {
        result.completeExceptionally(
            new GroupException(
                ErrorCode.UNAVAILABLE,
                "%s within %d ms%s; the command is safe to repeat"
                    .formatted(timeoutMessage, timeout.toMillis(), cause)));
      }
    }
  }
}
