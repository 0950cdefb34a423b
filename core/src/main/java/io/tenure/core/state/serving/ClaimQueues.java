package io.tenure.core.state.serving;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.committed.StateResources;
import io.tenure.core.state.format.Key;
import io.tenure.protocol.JobRow;
import io.tenure.protocol.Keys;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.request.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** A primary's {@link ClaimQueue} for each prefix with recent claims. See journal/job-claims.md. */
final class ClaimQueues {
  private static final long IDLE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final StateResources resources;
  private final SpeculativeState state;
  private final ClaimEvaluator evaluator;
  private final NavigableMap<Key, ClaimQueue> queuesByPrefix = new TreeMap<>();

  ClaimQueues(StateResources resources, SpeculativeState state, ClaimEvaluator evaluator) {
    this.resources = resources;
    this.state = state;
    this.evaluator = evaluator;
  }

  void addCall(ClientCall call, Operation.ClaimNext claim) {
    if (!evaluator.admitCall(call)) {
      return;
    }
    Key prefix = new Key(claim.prefix());
    ClaimQueue queue = queuesByPrefix.get(prefix);
    if (queue == null) {
      if (!call.getCaller().retained().canCharge(ClaimQueue.OVERHEAD_BYTES)) {
        call.sendResult(call.getCaller().retained().createRefusal("claims under another prefix"));
        return;
      }
      queue = new ClaimQueue(resources, state, evaluator, prefix, call.getCaller());
      queuesByPrefix.put(prefix, queue);
      scheduleIdleCheck(prefix);
    }
    // The attempt is evaluated again when its wait ends, which must precede its deadline.
    long remainingMillis =
        call.getRequest().deadlineMillis()
            - TimeUnit.NANOSECONDS.toMillis(resources.loop.getNanos());
    queue.addCall(call, Math.min(claim.waitMillis(), Math.max(0, remainingMillis / 2)));
  }

  /** Ends the polls of {@code principal} that {@code cancel} names, without a key. */
  void endPolls(Operation.CancelWait cancel, String principal) {
    ClaimQueue queue = queuesByPrefix.get(new Key(cancel.name()));
    if (queue != null) {
      queue.endCalls(
          call ->
              call.getRequest().operation() instanceof Operation.ClaimNext claim
                  && claim.isLongPoll()
                  && claim.secret().equals(cancel.secret())
                  && call.getPrincipal().equals(principal));
    }
  }

  /** Reports an effect of an appended record. */
  void onEffect(Effect effect) {
    if (queuesByPrefix.isEmpty()) {
      return;
    }
    if (JobRow.DELAY.isKindOf(effect.key())) {
      visitQueues(
          JobRow.toJobKey(effect.key()),
          effect instanceof Effect.Put put
              ? (queue, job) -> queue.delayKey(job, put.deadlineMicros())
              : ClaimQueue::endDelay);
    }
    if (JobRow.isJobRow(effect.key())) {
      return;
    }
    switch (effect.kind()) {
      case PUT, LOCK_RELEASE, LOCK_EXPIRE -> visitQueues(effect.key(), ClaimQueue::offerKey);
      case DELETE, KEY_EXPIRE, LOCK_GRANT -> visitQueues(effect.key(), ClaimQueue::removeKey);
      default -> {}
    }
  }

  /** Returns whether {@code key} is under a prefix with recent claims. */
  boolean isJob(byte[] key) {
    if (queuesByPrefix.isEmpty()) {
      return false;
    }
    List<ClaimQueue> queues = new ArrayList<>(1);
    visitQueues(key, (queue, _) -> queues.add(queue));
    return !queues.isEmpty();
  }

  void drainCalls(List<ClientCall> unansweredCalls) {
    queuesByPrefix.values().forEach(queue -> unansweredCalls.addAll(queue.closeQueue()));
    queuesByPrefix.clear();
  }

  /** Visits the queues of all prefixes of {@code name}, from the longest. */
  private void visitQueues(byte[] name, BiConsumer<ClaimQueue, Key> visitor) {
    Key key = new Key(name);
    Map.Entry<Key, ClaimQueue> entry = queuesByPrefix.floorEntry(key);
    while (entry != null) {
      byte[] prefix = entry.getKey().bytes;
      if (Keys.hasPrefix(name, 0, name.length, prefix)) {
        visitor.accept(entry.getValue(), key);
        entry = queuesByPrefix.lowerEntry(entry.getKey());
      } else {
        entry =
            queuesByPrefix.floorEntry(new Key(Arrays.copyOf(name, Arrays.mismatch(name, prefix))));
      }
    }
  }

  private void scheduleIdleCheck(Key prefix) {
    resources.loop.schedule(
        IDLE_CHECK_NANOS,
        () -> {
          ClaimQueue queue = queuesByPrefix.get(prefix);
          if (queue != null && queue.pollUsage()) {
            scheduleIdleCheck(prefix);
          } else if (queue != null) {
            queuesByPrefix.remove(prefix);
            queue.closeQueue();
          }
        });
  }
}
