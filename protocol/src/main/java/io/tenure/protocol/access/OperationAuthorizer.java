package io.tenure.protocol.access;

import io.tenure.protocol.Role;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.TransactionStep;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a principal's prefixes cover an operation. The state machine checks the ownership
 * of leases.
 */
public final class OperationAuthorizer {

  private final Principal principal;

  public OperationAuthorizer(Principal principal) {
    this.principal = principal;
  }

  /**
   * Returns why {@code operation} is denied, or null if it is permitted. The result does not depend
   * on stored data.
   */
  public @Nullable String findDenial(Operation operation) {
    if (operation instanceof TransactionStep) {
      return principal.canConnectAs(Role.REPLICATION)
          ? null
          : "principal '%s' is not a node, so it cannot send the steps of a transaction"
              .formatted(principal.getName());
    } else if (principal.isAdmin()) {
      return null;
    } else if (operation instanceof Operation.Get get) {
      return checkKey(Permission.READ, get.key());
    } else if (operation instanceof Mutation.Put put) {
      return checkKey(Permission.WRITE, put.key());
    } else if (operation instanceof Mutation.Delete delete) {
      return checkKey(Permission.WRITE, delete.key());
    } else if (operation instanceof Operation.Transaction transaction) {
      return checkTransaction(transaction);
    } else if (operation instanceof Mutation.Increment increment) {
      return checkReadableKey(Permission.WRITE, increment.key());
    } else if (operation instanceof Operation.ClaimNext claim) {
      return checkClaim(claim);
    } else if (operation instanceof Mutation.Delay delay) {
      // Whoever may lock a job can keep claims from it anyway.
      return principal.hasPermission(Permission.LOCK, delay.key())
          ? null
          : checkKey(Permission.WRITE, delay.key());
    } else if (operation instanceof Mutation.Acquire acquire) {
      return checkKey(Permission.LOCK, acquire.name());
    } else if (operation instanceof Mutation.Release release) {
      return checkKey(Permission.LOCK, release.name());
    } else if (operation instanceof Operation.AwaitGrant await) {
      return checkKey(Permission.LOCK, await.name());
    } else if (operation instanceof Operation.CancelWait cancel) {
      return checkKey(Permission.LOCK, cancel.name());
    } else if (operation instanceof Operation.CheckToken check) {
      return checkLockRead(check.name());
    } else if (operation instanceof Operation.ShowLock show) {
      return checkLockRead(show.name());
    } else if (operation instanceof Operation.Scan scan) {
      return isSnapshotPage(scan.prefix()) ? null : checkKey(Permission.READ, scan.prefix());
    } else if (operation instanceof Operation.ListLocks list) {
      return isSnapshotPage(list.prefix()) ? null : checkLockRead(list.prefix());
    } else if (operation instanceof Operation.GrantLease
        || operation instanceof Operation.Renewal
        || operation instanceof Operation.RevokeLease) {
      return principal.hasPermissionOnAnyKey(Permission.LOCK)
              || principal.hasPermissionOnAnyKey(Permission.WRITE)
          ? null
          : "principal '%s' has neither write nor lock permission, so it cannot hold a lease"
              .formatted(principal.getName());
    } else if (operation instanceof Operation.ShowLease) {
      return null;
    }
    return principal.describeAdminDenial();
  }

  /** A failed condition reveals its key's version or its lock's holder, so it counts as a read. */
  private @Nullable String checkTransaction(Operation.Transaction transaction) {
    String denial = null;
    for (int i = 0; denial == null && i < transaction.conditions().size(); i++) {
      Condition condition = transaction.conditions().get(i);
      denial =
          condition instanceof Condition.LockHeld
              ? checkLockRead(condition.key())
              : checkKey(Permission.READ, condition.key());
    }
    for (int i = 0; denial == null && i < transaction.readKeys().size(); i++) {
      denial = checkKey(Permission.READ, transaction.readKeys().get(i));
    }
    for (int i = 0; denial == null && i < transaction.mutations().size(); i++) {
      denial = findDenial(transaction.mutations().get(i));
    }
    return denial;
  }

  private @Nullable String checkClaim(Operation.ClaimNext claim) {
    String denial = checkReadableKey(Permission.LOCK, claim.prefix());
    Operation.ClaimNext.DeadLetter deadLetter = claim.deadLetter();
    if (denial != null || deadLetter == null) {
      return denial;
    }
    denial = checkKey(Permission.WRITE, claim.prefix());
    return denial != null ? denial : checkKey(Permission.WRITE, deadLetter.prefix());
  }

  /** A feed reader loads its snapshot with listings. */
  private boolean isSnapshotPage(byte[] prefix) {
    return principal.hasPermission(Permission.FEED, prefix);
  }

  private @Nullable String checkLockRead(byte[] name) {
    return principal.hasPermission(Permission.READ, name) ? null : checkKey(Permission.LOCK, name);
  }

  private @Nullable String checkReadableKey(Permission permission, byte[] key) {
    String denial = checkKey(permission, key);
    return denial != null ? denial : checkKey(Permission.READ, key);
  }

  private @Nullable String checkKey(Permission permission, byte[] key) {
    return principal.hasPermission(permission, key)
        ? null
        : principal.describeDenial(permission, key);
  }
}
