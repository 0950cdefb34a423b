package io.tenure.core.manager.cluster;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.tenure.core.manager.proto.AdminError;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.JournalCounter;
import io.tenure.core.manager.proto.ManagerStatus;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.store.StoreCounter;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.MalformedDataException;
import java.util.stream.IntStream;

/** Conversions between the manager's protobuf messages and the protocol's types. */
public final class ManagerMessages {
  public static final int MAX_ADMIN_REQUEST_BYTES = 4096;

  private ManagerMessages() {}

  public static Member toMember(MemberId id) {
    return new Member(id.getNodeId(), id.getIncarnation());
  }

  public static MemberId toMemberId(Member member) {
    return MemberId.newBuilder()
        .setNodeId(member.nodeId())
        .setIncarnation(member.incarnation())
        .build();
  }

  public static StoreCounter toCounter(JournalCounter counter) {
    return new StoreCounter(counter.getIncarnation(), counter.getSequence());
  }

  public static JournalCounter toJournalCounter(StoreCounter counter) {
    return JournalCounter.newBuilder()
        .setIncarnation(counter.incarnation())
        .setSequence(counter.sequence())
        .build();
  }

  public static LogPosition toPosition(PositionReport report) {
    return new LogPosition(report.getPrimaryEpoch(), report.getIndex());
  }

  /**
   * Adds the members that are not intact or lack their store, and the nodes that will not return.
   */
  public static void addLosses(ClusterState state, ManagerStatus.Builder status) {
    IntStream.range(0, state.getNodeCount())
        .filter(state::isLostForGood)
        .forEach(status::addLostNodeIds);
    IntStream.range(0, state.isPlaced() ? state.getPartitionCount() : 0)
        .mapToObj(state::getConfig)
        .flatMap(config -> config.inSync().stream())
        .distinct()
        .filter(member -> !state.isIntact(member))
        .forEach(
            member -> {
              status.addLostMembers(toMemberId(member));
              if (state.isStoreAbsent(member)) {
                status.addAbsentStoreMembers(toMemberId(member));
              }
            });
  }

  public static AdminReply createErrorReply(ErrorCode code, String message) {
    return AdminReply.newBuilder()
        .setError(AdminError.newBuilder().setCode(code.name()).setMessage(message))
        .build();
  }

  /**
   * Parses a client's request.
   *
   * @throws IllegalArgumentException if it is invalid or too long
   */
  public static AdminRequest parseAdminRequest(byte[] payload) {
    if (payload.length > MAX_ADMIN_REQUEST_BYTES) {
      throw new IllegalArgumentException(
          "admin request has %d bytes; the limit is %d"
              .formatted(payload.length, MAX_ADMIN_REQUEST_BYTES));
    }
    try {
      return AdminRequest.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("admin request is invalid: " + e.getMessage(), e);
    }
  }

  /** Parses {@code bytes}, or throws {@link MalformedDataException}. */
  public static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException(
          "manager message of %d bytes is invalid: %s".formatted(bytes.length, e.getMessage()));
    }
  }
}
