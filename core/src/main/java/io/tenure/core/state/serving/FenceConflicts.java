package io.tenure.core.state.serving;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.rows.KeyAccess;
import io.tenure.protocol.Keys;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;

/** Decides whether a call must wait behind those in a {@link FenceQueue} that is not empty. */
final class FenceConflicts {
  private final SpeculativeState state;

  /** For each key or lock name, the number of its uses by queued fenced writes. */
  private final Map<Key, Integer> useCountsByName = new HashMap<>();

  /** For each client, the number of its queued writes, which its later writes follow (R22). */
  private final Long2LongCounterMap writeCountsByClient = new Long2LongCounterMap(0);

  /**
   * The queued fenced writes that acquire or release a lock. They can change leases, waiters and
   * keys that they do not name, so they conflict with everything.
   */
  private int lockChangeCount;

  FenceConflicts(SpeculativeState state) {
    this.state = state;
  }

  /** Counts a call that enters the queue, with {@code delta} 1, or leaves it, with -1. */
  void countCall(Request request, KeyAccess access, boolean fenced, int delta) {
    if (request.operation().isWrite()) {
      writeCountsByClient.addAndGet(request.clientId(), delta);
    }
    if (fenced) {
      access.readKeys().forEach(key -> addCount(useCountsByName, key, delta));
      access.otherNames().forEach(name -> addCount(useCountsByName, name, delta));
      for (Mutation mutation : ((Operation.Transaction) request.operation()).mutations()) {
        if (changesLock(mutation)) {
          lockChangeCount += delta;
        }
      }
    }
  }

  boolean hasQueuedWrite(long clientId) {
    return writeCountsByClient.get(clientId) > 0;
  }

  boolean hasConflict(Request request) {
    Operation operation = request.operation();
    // A check that waited could close a cycle between two partitions' queues. A renewal changes
    // nothing that a write depends on, and a lease must not expire behind the queue.
    if (operation instanceof Operation.CheckToken || operation instanceof Operation.RenewLease) {
      return false;
    }
    return lockChangeCount > 0
        || (operation.isWrite() && hasQueuedWrite(request.clientId()))
        || coversQueuedName(operation);
  }

  private boolean coversQueuedName(Operation operation) {
    return switch (operation) {
      case Operation.Get get -> isUsed(get.key());
      case Mutation.Put put -> isUsed(put.key());
      case Mutation.Delete delete -> isUsed(delete.key());
      case Mutation.Acquire acquire -> isUsed(acquire.name());
      case Mutation.Release release -> isUsed(release.name()) || canRemoveKeys(release);
      case Operation.Transaction transaction ->
          coversQueuedName(transaction.conditions(), transaction.mutations());
      case Mutation.Increment increment -> isUsed(increment.key());
      case Operation.Scan scan -> isPrefixUsed(scan.prefix());
      case Operation.ClaimNext claim -> isPrefixUsed(claim.prefix());
      // These list or remove a lease's keys, and any put or delete can change that set.
      case Operation.ShowLease _, Operation.RevokeLease _, Operation.CancelWait _ -> true;
      case Operation.GrantLease _,
          Operation.RenewLease _,
          Operation.AwaitGrant _,
          Operation.CheckToken _,
          Operation.ShowLock _,
          Operation.ShowTraffic _,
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

  private static boolean changesLock(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Put _, Mutation.Delete _, Mutation.Increment _ -> false;
      case Mutation.Acquire _, Mutation.Release _ -> true;
    };
  }

  private static void addCount(Map<Key, Integer> counts, Key key, int delta) {
    counts.merge(key, delta, (count, _) -> count + delta == 0 ? null : count + delta);
  }
}
