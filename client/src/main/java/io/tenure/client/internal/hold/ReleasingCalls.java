package io.tenure.client.internal.hold;

import io.tenure.client.Fence;
import io.tenure.client.RefusedException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.link.Call;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the calls that may release locks by name and token (R20). This client's holds on those
 * grants supply their secrets, and are suspended from before the first send. Only a definite
 * refusal resumes them. Runs on the event loop.
 */
public final class ReleasingCalls {
  private final ClientEngine engine;
  final Map<Fence, LockHold> heldLocks;

  public ReleasingCalls(ClientEngine engine, Map<Fence, LockHold> heldLocks) {
    this.engine = engine;
    this.heldLocks = heldLocks;
  }

  /** Starts {@code operation}, which is a transaction or a release. */
  public void startCall(
      int partition, Operation operation, Call.Priority priority, Consumer<Result> callback) {
    engine.startCall(createCall(partition, operation, priority, callback, null));
  }

  /** Returns a call that must be started at once. See {@link Call#timeoutListener}. */
  Call createCall(
      int partition,
      Operation operation,
      Call.Priority priority,
      Consumer<Result> callback,
      @Nullable Consumer<Result> timeoutListener) {
    List<LockHold> holds = new ArrayList<>(0);
    Operation authorized = heldLocks.isEmpty() ? operation : addSecrets(operation, holds);
    holds.forEach(LockHold::suspendHold);
    List<Runnable> completions = holds.stream().map(LockHold::addReleasingCall).toList();
    Consumer<Result> resumer =
        result -> {
          holds.forEach(hold -> endSuspension(hold, result));
          holds.clear(); // The result can follow a timeout.
          completions.forEach(Runnable::run);
        };
    Call call =
        new Call(
            partition,
            authorized,
            priority,
            engine.getCallTimeoutNanos(),
            (result, firstSendNanos) -> resumer.andThen(callback).accept(result));
    call.timeoutListener = timeoutListener == null ? null : resumer.andThen(timeoutListener);
    return call;
  }

  private Operation addSecrets(Operation operation, List<LockHold> holds) {
    if (operation instanceof Operation.Transaction transaction) {
      List<Mutation> mutations = new ArrayList<>(transaction.mutations());
      mutations.replaceAll(mutation -> addSecret(mutation, holds));
      return transaction.withMutations(mutations);
    }
    return addSecret((Mutation) operation, holds);
  }

  private Mutation addSecret(Mutation mutation, List<LockHold> holds) {
    if (mutation instanceof Mutation.Release release) {
      LockHold hold =
          heldLocks.get(
              new Fence(new String(release.name(), StandardCharsets.UTF_8), release.token()));
      if (hold != null) {
        hold.renewer.endLeaseIfOverdue();
      }
      if (hold != null && !hold.isLostWithRunningCallback()) {
        holds.add(hold);
        return new Mutation.Release(release.name(), release.token(), hold.renewer.getSecret());
      }
    }
    return mutation;
  }

  private static void endSuspension(LockHold hold, Result result) {
    if (result instanceof Result.Written) {
      hold.markReleased();
      hold.detachHold();
    } else if (!(Errors.toException(result) instanceof RefusedException)) {
      hold.endAfterUnknownOutcome();
    }
    hold.resumeHold();
  }
}
