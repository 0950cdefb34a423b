package io.tenure.core.state.serving;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.TransactionStep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;

/** Decides whether a call must wait behind those in a {@link FenceQueue} that is not empty. */
final class FenceConflicts {
  private final SpeculativeState state;

  /** For each key or lock name, the number of its uses by blocking writes. */
  private final Map<Key, Integer> useCountsByName = new HashMap<>();

  /** For each client, the number of its queued writes, which its later writes follow (R22). */
  private final Long2LongCounterMap writeCountsByClient = new Long2LongCounterMap(0);

  /**
   * The blocking writes that change a lock or lease. They can change leases, waiters and keys that
   * they do not name, so they conflict with everything.
   */
  private int lockChangeCount;

  FenceConflicts(SpeculativeState state) {
    this.state = state;
  }

  /** Counts a call that enters the queue, with {@code delta} 1, or leaves it, with -1. */
  void countCall(Request request, boolean fenced, int delta) {
    if (request.operation().isWrite()) {
      writeCountsByClient.addAndGet(request.clientId(), delta);
    }
    if (fenced) {
      state.countQueuedFencedWrite(delta);
    }
  }

  /** Like {@link #countCall}, for a fenced write or a call that is queued ahead of one. */
  void countBlockingCall(Operation operation, KeyAccess access, int delta) {
    if (!operation.isWrite()) {
      return;
    }
    access.readKeys().forEach(key -> addCount(useCountsByName, key, delta));
    access.otherNames().forEach(name -> addCount(useCountsByName, name, delta));
    if (operation.hasPart(FenceConflicts::changesLock)) {
      lockChangeCount += delta;
    }
  }

  boolean hasQueuedWrite(long clientId) {
    return writeCountsByClient.get(clientId) > 0;
  }

  boolean hasConflict(Request request) {
    Operation operation = request.operation();
    // A check that waited could close a cycle between two partitions' queues. A renewal changes
    // nothing that a write depends on, and a lease must not expire behind the queue.
    if (operation instanceof Operation.CheckToken || operation instanceof Operation.Renewal) {
      return false;
    }
    return lockChangeCount > 0
        || (operation.isWrite() && hasQueuedWrite(request.clientId()))
        || coversQueuedName(operation)
        || canBypassLoadingWrite(operation);
  }

  private boolean coversQueuedName(Operation operation) {
    return switch (operation) {
      case Operation.Get get -> isUsed(get.key());
      case Mutation.Put put -> isUsed(put.key());
      case Mutation.Delete delete -> isUsed(delete.key());
      case Mutation.Acquire acquire -> isUsed(acquire.name());
      case Mutation.Release release -> isUsed(release.name()) || canRemoveKeys(release);
      case Operation.Transaction transaction ->
          coversQueuedName(transaction.conditions(), transaction.mutations())
              || transaction.readKeys().stream().anyMatch(this::isUsed);
      case Mutation.Increment increment -> isUsed(increment.key());
      case Mutation.Delay delay -> isUsed(delay.key());
      case Operation.Scan scan -> isPrefixUsed(scan.prefix());
      case Operation.ClaimNext claim ->
          isPrefixUsed(claim.prefix())
              || (claim.deadLetter() != null && isPrefixUsed(claim.deadLetter().prefix()));
      // These list or remove a lease's keys, and any put or delete can change that set.
      case Operation.ShowLease _, Operation.RevokeLease _, Operation.CancelWait _ -> true;
      case Operation.GrantLease _,
          Operation.Renewal _,
          Operation.AwaitGrant _,
          Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
          TransactionStep _,
          Operation.ListLocks _ ->
          false;
    };
  }

  private boolean coversQueuedName(List<Condition> conditions, List<Mutation> mutations) {
    boolean covered = false;
    for (Condition condition : conditions) {
      covered |= isUsed(condition.key());
    }
    for (Mutation mutation : mutations) {
      covered |= coversQueuedName(mutation);
    }
    return covered;
  }

  private boolean isPrefixUsed(byte[] prefix) {
    return useCountsByName.keySet().stream()
        .anyMatch(name -> Keys.hasPrefix(name.bytes, 0, name.bytes.length, prefix));
  }

  private boolean isUsed(byte[] name) {
    return useCountsByName.containsKey(new Key(name));
  }

  /** A put that waits for the store can still attach a key before {@code release} is evaluated. */
  private boolean canRemoveKeys(Mutation.Release release) {
    Claim grant = state.leases.findGrant(release.name(), release.token());
    return !state.committed.loads.isEmpty() || (grant != null && grant.lease.getKeyCount() > 0);
  }

  /**
   * A write that waits for its rows may precede a fenced one. It delays the calls that name its
   * keys, but neither a scan nor the get of a key that it removes with a lease.
   */
  private boolean canBypassLoadingWrite(Operation operation) {
    return !state.committed.loads.isEmpty()
        && state.hasUncommittedFencedWrite()
        && (operation instanceof Operation.Scan
            || (operation instanceof Operation.Transaction transaction && !transaction.isWrite())
            || (operation instanceof Operation.Get get
                && state.leases.getKeyLeaseId(get.key()) != LeaseIds.NONE));
  }

  private static boolean changesLock(Operation part) {
    return !(part instanceof Mutation.Put
        || part instanceof Mutation.Delete
        || part instanceof Mutation.Increment
        || part instanceof Mutation.Delay);
  }

  private static void addCount(Map<Key, Integer> counts, Key key, int delta) {
    counts.merge(key, delta, (count, _) -> count + delta == 0 ? null : count + delta);
  }
}
