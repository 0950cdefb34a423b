package io.tenure.protocol.request;

import io.tenure.protocol.JobRow;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.Origins;
import io.tenure.protocol.Slots;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks an operation against the limits and finds its partition. Clients and nodes run the same
 * checks.
 */
public final class OperationValidator {
  /**
   * The operation is valid in every partition: a lease grant, or a listing whose prefix has no hash
   * tag.
   */
  public static final int ANY_PARTITION = -1;

  private final int partitionCount;
  private int partition = ANY_PARTITION;
  private long byteCount;
  private boolean crossPartition;

  private OperationValidator(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /**
   * Returns the partition of the operation's keys, locks and leases, or {@link #ANY_PARTITION}. A
   * transaction's fences may name locks of other partitions (R18). For a transaction across
   * partitions it is the highest partition of its keys (T1).
   *
   * @throws IllegalArgumentException if a limit is exceeded or they span partitions
   */
  public static int validateOperation(Operation operation, int partitionCount) {
    if (operation instanceof Operation.Get get) { // The commonest call allocates no validator.
      checkKeyLength("key", get.key());
      return Slots.getPartition(get.key(), partitionCount);
    }
    OperationValidator validator = new OperationValidator(partitionCount);
    validator.checkOperation(
        operation instanceof Mutation.Put put && Origins.isOrigin(put.leaseId())
            ? new Mutation.Put(put.key(), put.value(), put.ttlMillis(), LeaseIds.NONE)
            : operation);
    return validator.partition;
  }

  private void checkOperation(Operation operation) {
    if (operation instanceof Mutation.Put put) {
      checkPut(put);
    } else if (operation instanceof Mutation.Delete delete) {
      checkKey("key", delete.key());
    } else if (operation instanceof Mutation.Increment increment) {
      checkKey("key", increment.key());
      if (increment.minimum() > increment.maximum()) {
        throw new IllegalArgumentException(
            "the increment of key %s has min %d above max %d"
                .formatted(
                    Keys.formatKey(increment.key()), increment.minimum(), increment.maximum()));
      }
    } else if (operation instanceof Mutation.Delay delay) {
      checkDelay(delay);
    } else if (operation instanceof Operation.ClaimNext claim) {
      checkClaim(claim);
    } else if (operation instanceof Operation.Transaction transaction) {
      checkTransaction(transaction);
    } else if (operation instanceof Mutation.Acquire acquire) {
      checkAcquire(acquire);
    } else if (operation instanceof Mutation.Release release) {
      checkGrant(release.name(), release.token());
    } else if (operation instanceof Operation.CheckToken check) {
      checkGrant(check.name(), check.token());
    } else if (operation instanceof Operation.RenewLease renew) {
      checkLease(renew.leaseId());
    } else if (operation instanceof Operation.RenewLeases renew) {
      Limits.checkRange(
          "lease count", renew.leaseIds().length, 1, Operation.RenewLeases.MAX_LEASE_COUNT);
      for (long leaseId : renew.leaseIds()) {
        checkLease(leaseId);
      }
    } else if (operation instanceof Operation.GrantLease grant) {
      checkPeriod(grant.periodMillis());
    } else if (operation instanceof Operation.RevokeLease revoke) {
      checkLease(revoke.leaseId());
    } else if (operation instanceof Operation.ShowLease show) {
      checkLease(show.leaseId());
    } else if (operation instanceof Operation.AwaitGrant await) {
      checkKey("lock name", await.name());
      checkLease(await.leaseId());
      Limits.checkRange("wait in ms", await.waitMillis(), 0, Limits.MAX_CALL_TIMEOUT_MILLIS);
    } else if (operation instanceof Operation.CancelWait cancel) {
      checkKey("lock name", cancel.name());
      checkLease(cancel.leaseId());
    } else if (operation instanceof Operation.ShowLock show) {
      checkKey("lock name", show.name());
    } else if (operation instanceof Operation.Scan scan) {
      checkPage(scan.prefix(), scan.startAfter(), scan.limit());
      Limits.checkRange(
          "endBefore size in bytes", scan.endBefore().length, 0, Limits.MAX_KEY_BYTES);
      scan.otherPartitions()
          .forEach(
              start -> Limits.checkRange("partition", start.partition(), 0, partitionCount - 1));
    } else if (operation instanceof Operation.ListLocks list) {
      checkPage(list.prefix(), list.startAfter(), list.limit());
    } else if (operation instanceof TransactionStep.Prepare prepare) {
      Limits.checkRange("home partition", prepare.attempt().homePartition(), 0, partitionCount - 1);
      checkPart(prepare.part());
    } else if (operation instanceof TransactionStep.Read read) {
      Limits.checkRange("mutation count of a read", read.part().mutations().size(), 0, 0);
      checkPart(read.part());
    }
  }

  private void checkPut(Mutation.Put put) {
    checkKey("key", put.key());
    Limits.checkRange("value size in bytes", put.value().length, 0, Limits.MAX_VALUE_BYTES);
    Limits.checkRange("ttl in ms", put.ttlMillis(), 0, Limits.MAX_KEY_TTL_MILLIS);
    byteCount += put.value().length;
    if (put.leaseId() != LeaseIds.NONE) {
      checkLease(put.leaseId());
      if (put.ttlMillis() != 0) {
        throw new IllegalArgumentException(
            "put has both ttl %d ms and lease %d; set only one"
                .formatted(put.ttlMillis(), put.leaseId()));
      }
    }
  }

  private void checkClaim(Operation.ClaimNext claim) {
    checkKeySize("prefix", claim.prefix());
    if (!Slots.hasHashTag(claim.prefix())) {
      throw new IllegalArgumentException(
          "prefix %s has no hash tag; a claim needs its keys in one partition, as under '{jobs}/queue/'"
              .formatted(Keys.formatKey(claim.prefix())));
    }
    checkAcquire(claim.createAcquire(claim.prefix()));
    Limits.checkRange("wait in ms", claim.waitMillis(), 0, Limits.MAX_CALL_TIMEOUT_MILLIS);
    if (claim.deadLetter() != null) {
      checkDeadLetter(claim.prefix(), claim.deadLetter());
    }
  }

  private void checkDeadLetter(byte[] queuePrefix, Operation.ClaimNext.DeadLetter deadLetter) {
    byte[] prefix = deadLetter.prefix();
    Limits.checkRange("max attempts", deadLetter.maxAttempts(), 1, Integer.MAX_VALUE);
    checkKeySize("dead-letter prefix", prefix);
    if (!Slots.hasHashTag(prefix)
        || Keys.isInternal(prefix)
        || Slots.getSlot(prefix) != Slots.getSlot(queuePrefix)
        || Keys.hasPrefix(prefix, 0, prefix.length, queuePrefix)
        || Keys.hasPrefix(queuePrefix, 0, queuePrefix.length, prefix)) {
      throw new IllegalArgumentException(
          "dead-letter prefix %s must have the hash tag of prefix %s, and neither may start with the other, as with '{jobs}/dead/' and '{jobs}/queue/'"
              .formatted(Keys.formatKey(prefix), Keys.formatKey(queuePrefix)));
    }
  }

  private void checkDelay(Mutation.Delay delay) {
    checkKey("key", delay.key());
    Limits.checkRange("delay in ms", delay.delayMillis(), 0, Limits.MAX_KEY_TTL_MILLIS);
    if (!Slots.hasHashTag(delay.key()) || Keys.isInternal(delay.key())) {
      throw new IllegalArgumentException(
          "key %s cannot be delayed; a job's key has a hash tag, as '{jobs}/queue/17' does"
              .formatted(Keys.formatKey(delay.key())));
    }
  }

  private void checkAcquire(Mutation.Acquire acquire) {
    checkKey("lock name", acquire.name());
    if (!acquire.share().isExclusive()) {
      LockShare.of(acquire.share().capacity(), acquire.share().weight());
    }
    Limits.checkRange(
        "holder size in bytes",
        acquire.holder().getBytes(StandardCharsets.UTF_8).length,
        0,
        Limits.MAX_HOLDER_BYTES);
    if (acquire.leaseId() == LeaseIds.NONE) {
      checkPeriod(acquire.periodMillis());
    } else {
      checkLease(acquire.leaseId());
    }
  }

  private void checkPart(Operation.Transaction part) {
    if (part.crossPartition()
        || part.conditions().stream().anyMatch(Condition.LockHeld.class::isInstance)) {
      throw new IllegalArgumentException(
          "a participant's part has a fence or keys of other partitions");
    }
    checkCrossPartitionOperations(part);
    checkTransaction(part);
  }

  /** The end of a lease must never wait for another partition, and so for no intent. */
  private static void checkCrossPartitionOperations(Operation.Transaction transaction) {
    for (Mutation mutation : transaction.mutations()) {
      if (mutation.findKey() == null) {
        throw new IllegalArgumentException(
            "a transaction with keys of several partitions cannot acquire or release a lock; do"
                + " that in a call of its own, or use one {hash tag} for all of them");
      }
      if (mutation instanceof Mutation.Put put && put.leaseId() != LeaseIds.NONE) {
        throw new IllegalArgumentException(
            "a transaction with keys of several partitions cannot attach key %s to lease %d; use one {hash tag} for all of them"
                .formatted(Keys.formatKey(put.key()), put.leaseId()));
      }
    }
    for (byte[] key : transaction.listKeys()) {
      if (Keys.isInternal(key)) {
        throw new IllegalArgumentException(
            "key %s has the prefix of Tenure's own keys".formatted(Keys.formatKey(key)));
      }
    }
  }

  private void checkTransaction(Operation.Transaction transaction) {
    if (transaction.crossPartition()) {
      crossPartition = true;
      checkCrossPartitionOperations(transaction);
      if (transaction.listKeys().isEmpty()) {
        throw new IllegalArgumentException("a transaction across partitions has no key");
      }
    }
    Limits.checkRange(
        "transaction operation count",
        (long) transaction.conditions().size()
            + transaction.mutations().size()
            + transaction.readKeys().size(),
        1,
        Limits.MAX_TRANSACTION_OPERATIONS);
    transaction.conditions().forEach(this::checkCondition);
    transaction.readKeys().forEach(key -> checkKey("key", key));
    Set<byte[]> keys = new TreeSet<>(Arrays::compare);
    Set<byte[]> lockNames = new TreeSet<>(Arrays::compare);
    Set<byte[]> delayedKeys = new TreeSet<>(Arrays::compare);
    long periodMillis = 0;
    for (Mutation mutation : transaction.mutations()) {
      checkOperation(mutation);
      if (mutation instanceof Mutation.Put put) {
        checkUnique("key", put.key(), keys);
      } else if (mutation instanceof Mutation.Delete delete) {
        checkUnique("key", delete.key(), keys);
      } else if (mutation instanceof Mutation.Increment increment) {
        checkUnique("key", increment.key(), keys);
      } else if (mutation instanceof Mutation.Delay delay) {
        checkUnique("the delay of key", delay.key(), delayedKeys);
      } else if (mutation instanceof Mutation.Release release) {
        checkUnique("lock", release.name(), lockNames);
      } else if (mutation instanceof Mutation.Acquire acquire) {
        checkUnique("lock", acquire.name(), lockNames);
        if (acquire.queue()) {
          throw new IllegalArgumentException(
              "a transaction cannot wait for lock " + Keys.formatKey(acquire.name()));
        }
        if (acquire.leaseId() == LeaseIds.NONE) {
          if (periodMillis != 0 && periodMillis != acquire.periodMillis()) {
            throw new IllegalArgumentException(
                "lease periods %d ms and %d ms differ; a transaction creates one lease for all its locks"
                    .formatted(periodMillis, acquire.periodMillis()));
          }
          periodMillis = acquire.periodMillis();
        }
      }
    }
    Limits.checkRange("transaction size in bytes", byteCount, 0, Limits.MAX_TRANSACTION_BYTES);
    if (partition == ANY_PARTITION) { // The transaction has only fences.
      partition = Slots.getPartition(transaction.conditions().get(0).key(), partitionCount);
    }
  }

  private void checkCondition(Condition condition) {
    if (condition instanceof Condition.LockHeld held) {
      checkKeySize("lock name", held.key());
      Limits.checkRange("token", held.token(), 0, Long.MAX_VALUE);
      return;
    }
    checkKey("key", condition.key());
    if (condition instanceof Condition.VersionEquals equals) {
      Limits.checkRange("version", equals.version(), 0, Long.MAX_VALUE);
    } else if (condition instanceof Condition.ValueEquals equals) {
      Limits.checkRange(
          "expected value size in bytes", equals.value().length, 0, Limits.MAX_VALUE_BYTES);
      byteCount += equals.value().length;
    } else if (condition instanceof Condition.HoldoffElapsed holdoff) {
      Limits.checkRange("period in ms", holdoff.periodMillis(), 0, Limits.MAX_KEY_TTL_MILLIS);
    }
  }

  private static void checkUnique(String parameter, byte[] key, Set<byte[]> mutated) {
    if (!mutated.add(key)) {
      throw new IllegalArgumentException(
          "transaction changes %s %s more than once".formatted(parameter, Keys.formatKey(key)));
    }
  }

  private static void checkPeriod(long periodMillis) {
    Limits.checkRange(
        "lease period in ms", periodMillis, Limits.MIN_LEASE_MILLIS, Limits.MAX_LEASE_MILLIS);
  }

  private void checkPage(byte[] prefix, byte[] startAfter, int limit) {
    Limits.checkRange("prefix size in bytes", prefix.length, 0, Limits.MAX_KEY_BYTES);
    Limits.checkRange("startAfter size in bytes", startAfter.length, 0, getMaxKeyBytes(startAfter));
    Limits.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    if (Slots.hasHashTag(prefix)) {
      partition = Slots.getPartition(prefix, partitionCount);
    }
  }

  private void checkGrant(byte[] name, long token) {
    checkKey("lock name", name);
    Limits.checkRange("token", token, 0, Long.MAX_VALUE);
  }

  private void checkKeySize(String parameter, byte[] key) {
    checkKeyLength(parameter, key);
    byteCount += key.length;
  }

  private static void checkKeyLength(String parameter, byte[] key) {
    if (key.length == 0
        || key.length > Limits.MAX_KEY_BYTES) { // Avoids the concatenation for a valid key.
      Limits.checkRange(parameter + " size in bytes", key.length, 1, getMaxKeyBytes(key));
    }
  }

  /** A backup and a restore name the rows of jobs. */
  private static int getMaxKeyBytes(byte[] key) {
    return Limits.MAX_KEY_BYTES + (JobRow.isJobRow(key) ? JobRow.PREFIX_BYTES : 0);
  }

  private void checkKey(String parameter, byte[] key) {
    checkKeySize(parameter, key);
    int keyPartition = Slots.getPartition(key, partitionCount);
    if (partition != ANY_PARTITION && partition != keyPartition && !crossPartition) {
      throw createPartitionError(parameter + " " + Keys.formatKey(key), keyPartition);
    }
    partition = Math.max(partition, keyPartition);
  }

  private void checkLease(long leaseId) {
    Limits.checkRange("lease id", leaseId, 1, Long.MAX_VALUE);
    int leasePartition = LeaseIds.getPartition(leaseId);
    if (leasePartition >= partitionCount) {
      throw new IllegalArgumentException(
          "lease id %d names partition %d; the cluster has %d partitions"
              .formatted(leaseId, leasePartition, partitionCount));
    }
    if (partition != ANY_PARTITION && partition != leasePartition) {
      throw createPartitionError("lease " + leaseId, leasePartition);
    }
    partition = leasePartition;
  }

  private IllegalArgumentException createPartitionError(String subject, int otherPartition) {
    return new IllegalArgumentException(
        "%s is in partition %d, but the rest of the operation is in partition %d; use one {hash tag} for all of them"
            .formatted(subject, otherPartition, partition));
  }
}
