package io.tenure.core.state.serving;

import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.format.Key;
import io.tenure.core.state.rows.RowCache;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls wait for intents (T6) before they enter the fence queue and load their rows. So a
 * fenced write sends its checks after that wait (T8). A call that has waited keeps its keys until
 * it is evaluated.
 */
final class IntentGate {
  /** Evaluates a part of a transaction, whose keys are locked and whose rows are loaded. */
  interface PartHandler {
    /** The handler must release {@code lock}, or make an intent of it. */
    void evaluatePart(IntentLocks.Lock lock, List<Key> readKeys);
  }

  /** Stands in for a call that this gate must answer or hand back when serving stops. */
  class TrackedCall implements ClientCall {
    final ClientCall original;
    private final Request request;
    private IntentLocks.@Nullable Lock lock;
    private @Nullable PartHandler handler;

    TrackedCall(ClientCall original, Operation operation) {
      Request source = original.getRequest();
      this.original = original;
      this.request = source.withTarget(source.partition(), source.primaryEpoch(), operation);
      calls.add(this);
    }

    boolean isAnswered() {
      return !calls.contains(this);
    }

    /** Ends this stand-in without an answer, which whoever takes the original sends. */
    void detachCall() {
      calls.remove(this);
    }

    /** Runs once, before the answer is passed on. */
    void onAnswered() {}

    @Override
    public void sendResult(Result result) {
      if (calls.remove(this)) {
        if (lock != null) {
          locks.releaseLock(lock);
        }
        onAnswered();
        original.sendResult(result);
      }
    }

    @Override
    public Request getRequest() {
      return request;
    }

    @Override
    public Caller getCaller() {
      return original.getCaller();
    }

    @Override
    public String getPrincipal() {
      return original.getPrincipal();
    }

    @Override
    public String getAddress() {
      return original.getAddress();
    }

    @Override
    public boolean isAdmin() {
      return original.isAdmin();
    }

    @Override
    public boolean isExpired() {
      return original.isExpired();
    }

    @Override
    public boolean isConnected() {
      return original.isConnected();
    }

    @Override
    public boolean reserveResponse(int byteCount) {
      return original.reserveResponse(byteCount);
    }
  }

  private static final Result STOPPED =
      new Result.Failure(
          ErrorCode.UNAVAILABLE, "a partition of the transaction has changed its primary");

  private final IntentLocks locks;
  private final RowCache cache;

  /** Passes a call on to the fence queue and the loads. It returns through {@link #takeTurn}. */
  private final Consumer<ClientCall> starter;

  private final Set<TrackedCall> calls = new LinkedHashSet<>();

  IntentGate(IntentLocks locks, RowCache cache, Consumer<ClientCall> starter) {
    this.locks = locks;
    this.cache = cache;
    this.starter = starter;
  }

  /** Takes over a call of this partition alone and returns true, unless it need not wait. */
  boolean offerCall(ClientCall call) {
    Operation operation = call.getRequest().operation();
    List<IntentLocks.Lock> intents =
        switch (operation) {
          case Operation.Get get -> locks.findChangingIntents(new Key(get.key()));
          case Operation.Scan scan ->
              locks.findChangingIntentsUnder(readsOnlyIndex(scan) ? new byte[0] : scan.prefix());
          case Operation.ClaimNext claim -> locks.findChangingIntentsUnder(claim.prefix());
          default -> List.of();
        };
    if (!intents.isEmpty()) {
      TrackedCall reader = new TrackedCall(call, operation);
      locks.awaitIntents(
          intents,
          refusal -> {
            reader.detachCall();
            resumeCall(call, refusal);
          });
      return true;
    }
    Map<Key, Boolean> modesByKey = IntentLocks.listModes(operation);
    if (!locks.wouldWait(modesByKey)) {
      return false;
    }
    lockKeys(new TrackedCall(call, operation), modesByKey);
    return true;
  }

  /**
   * Locks the keys of the operation of {@code call}, loads their rows, and runs {@code handler}.
   */
  void startPart(TrackedCall call, PartHandler handler) {
    call.handler = handler;
    lockKeys(call, IntentLocks.listModes(call.request.operation()));
  }

  /** Like {@link #startPart}, with a {@code lock} that already has the keys. */
  void resumePart(TrackedCall call, IntentLocks.Lock lock, PartHandler handler) {
    call.handler = handler;
    call.lock = lock;
    starter.accept(call);
  }

  /**
   * Returns the call that the primary is to evaluate now, or null if this gate has dealt with it.
   */
  @Nullable ClientCall takeTurn(ClientCall call, List<Key> readKeys) {
    if (call instanceof TrackedCall tracked) {
      if (tracked.isAnswered()) {
        return null;
      }
      IntentLocks.Lock lock = Objects.requireNonNull(tracked.lock);
      tracked.lock = null;
      if (tracked.handler != null) {
        tracked.handler.evaluatePart(lock, readKeys);
        return null;
      }
      locks.releaseLock(lock);
      tracked.detachCall();
      return tracked.original;
    }
    if (locks.isEmpty()) {
      return call;
    }
    // A prepare may have overtaken this call, as it does while a write with a TTL awaits the time.
    Map<Key, Boolean> modesByKey = IntentLocks.listModes(call.getRequest().operation());
    if (!locks.conflictsWithIntent(modesByKey)) {
      return call;
    }
    lockKeys(new TrackedCall(call, call.getRequest().operation()), modesByKey);
    return null;
  }

  /**
   * Replaces the stand-ins among {@code unansweredCalls} by the clients' calls that this gate has.
   */
  void drainCalls(List<ClientCall> unansweredCalls) {
    unansweredCalls.removeIf(TrackedCall.class::isInstance);
    List<TrackedCall> drainedCalls = List.copyOf(calls);
    calls.clear();
    for (TrackedCall call : drainedCalls) {
      if (call.original.getRequest().operation() instanceof TransactionStep) {
        call.original.sendResult(STOPPED);
      } else if (!(call.original instanceof TrackedCall)) {
        unansweredCalls.add(call.original);
      }
    }
  }

  /** A feed reader that reaches no primary's stream gets its start from a scan after every key. */
  private static boolean readsOnlyIndex(Operation.Scan scan) {
    return !scan.reverse() && scan.startAfter().length > 0 && scan.startAfter()[0] == (byte) 0xFF;
  }

  private void lockKeys(TrackedCall call, Map<Key, Boolean> modesByKey) {
    call.lock = new IntentLocks.Lock(modesByKey);
    if (locks.acquireLock(
        call.lock,
        refusal -> {
          if (!call.isAnswered()) {
            resumeCall(call, refusal);
          }
        })) {
      starter.accept(call);
    }
  }

  private void resumeCall(ClientCall call, @Nullable Result refusal) {
    if (refusal != null) {
      call.sendResult(refusal);
    } else {
      starter.accept(call);
      cache.evictRows();
    }
  }
}
