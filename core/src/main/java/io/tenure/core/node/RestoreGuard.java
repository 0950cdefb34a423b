package io.tenure.core.node;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Origins;
import io.tenure.protocol.handshake.Acceptor;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.ClusterMap;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** Keeps applications out of a cluster until its restore ends, and the restore out afterwards. */
final class RestoreGuard {
  private static final String INCOMPLETE_MESSAGE =
      "the cluster serves no application until 'tenure restore' has completed";

  private RestoreGuard() {}

  /** Returns {@code service}, closed for the duration of the restore. */
  static Acceptor.Service guardService(ClusterMap map, Acceptor.Service service) {
    return new Acceptor.Service() {
      @Override
      public ConnectionHandler acceptConnection(Connection connection, Hello hello) {
        return service.acceptConnection(connection, hello);
      }

      @Override
      public @Nullable Refusal findRefusal() {
        return map.getMode().isRestoring()
            ? new Refusal(ErrorCode.UNAVAILABLE, INCOMPLETE_MESSAGE)
            : null;
      }
    };
  }

  /** Returns the refusal of a call on a connection with {@code restoreId}, or null. */
  static Result.@Nullable Failure findRefusal(ClusterMap map, long restoreId, Operation operation) {
    long currentId = map.getMode().restoreId();
    if (restoreId == 0
        && operation instanceof Mutation.Put put
        && Origins.isOrigin(put.leaseId())) {
      return new Result.Failure(
          ErrorCode.INVALID_ARGUMENT,
          "lease id is %d; it must be positive".formatted(put.leaseId()));
    }
    // A restore creates no lock, so showing one is a correct probe of the partition.
    if (restoreId == currentId || operation instanceof Operation.ShowLock) {
      return null;
    }
    if (restoreId != 0 && (currentId == 0 || restoreId < currentId)) {
      return new Result.Failure(
          ErrorCode.CONDITION_FAILED, "another run of 'tenure restore' has replaced this one");
    }
    return new Result.Failure(ErrorCode.UNAVAILABLE, INCOMPLETE_MESSAGE);
  }
}
