package io.tenure.core.state.serving;

import io.tenure.core.state.format.Key;
import io.tenure.core.state.leases.Claim;
import io.tenure.core.state.leases.Lease;
import io.tenure.core.state.rows.Row;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.Origins;
import io.tenure.protocol.log.SiteHoldoff;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Result;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides, without changing anything, whether a transaction can run. Each check returns a refusal
 * or null.
 */
final class TransactionChecker {
  private static final int MAX_COUNTER_BYTES = 32;
  private static final int MAX_QUOTED_BYTES = 32;

  private final SpeculativeState state;
  private final MessageDigest sha256;

  TransactionChecker(SpeculativeState state, MessageDigest sha256) {
    this.state = state;
    this.sha256 = sha256;
  }

  @Nullable Result checkTransaction(
      List<Condition> conditions, List<Mutation> mutations, String principal) {
    Result refusal = null;
    for (int i = 0; refusal == null && i < conditions.size(); i++) {
      refusal = checkCondition(conditions.get(i), i);
    }
    for (int i = 0; refusal == null && i < mutations.size(); i++) {
      refusal =
          switch (mutations.get(i)) {
            case Mutation.Put put ->
                checkLease(Origins.toLeaseId(put.leaseId()), mutations, principal);
            case Mutation.Delete _, Mutation.Delay _ -> null;
            case Mutation.Increment increment -> checkIncrement(increment, conditions.size() + i);
            case Mutation.Release release ->
                checkRelease(
                    release, state.leases.findGrant(release.name(), release.token()), principal);
            case Mutation.Acquire acquire -> {
              Result leaseRefusal = checkLease(acquire.leaseId(), mutations, principal);
              yield leaseRefusal != null ? leaseRefusal : checkAcquire(acquire);
            }
          };
    }
    return refusal != null || mutations.size() < 2 ? refusal : checkReleasedKeyBytes(mutations);
  }

  /** Keeps the record, which lists the keys of every lease that it ends, within one frame. */
  private @Nullable Result checkReleasedKeyBytes(List<Mutation> mutations) {
    Set<Lease> leases = null;
    for (int i = 0; i < mutations.size(); i++) {
      if (mutations.get(i) instanceof Mutation.Release release) {
        Lease lease =
            Objects.requireNonNull(state.leases.findGrant(release.name(), release.token())).lease;
        if (lease.endsWithLocks && lease.getKeyCount() > 0) {
          leases = leases == null ? new LinkedHashSet<>() : leases;
          leases.add(lease);
        }
      }
    }
    long byteCount =
        leases == null
            ? 0
            : leases.stream()
                .flatMap(lease -> lease.listKeys().stream())
                .mapToLong(key -> key.length)
                .sum();
    return byteCount <= Limits.MAX_TRANSACTION_BYTES
        ? null
        : new Result.Failure(
            ErrorCode.INVALID_ARGUMENT,
            "the keys that end with the released locks have %d bytes; the limit is %d, so release the locks separately"
                .formatted(byteCount, Limits.MAX_TRANSACTION_BYTES));
  }

  private @Nullable Result checkCondition(Condition condition, int conditionIndex) {
    if (condition instanceof Condition.LockHeld(byte[] name, long token)) {
      // The FenceQueue has checked the grants of other partitions.
      return state.leases.findGrant(name, token) != null || state.isRemoteLock(name)
          ? null
          : Refusals.createStaleToken(state, name, token, conditionIndex);
    }
    if (condition instanceof Condition.HoldoffElapsed holdoff) {
      return checkHoldoff(holdoff, conditionIndex);
    }
    Key key = new Key(condition.key());
    Row row = state.viewLatestRow(key);
    String expectation =
        switch (condition) {
          case Condition.VersionEquals equals when row.getVersion() != equals.version() ->
              "version " + equals.version();
          case Condition.Absent _ when row.isPresent() -> "it to be absent";
          case Condition.Present _ when !row.isPresent() -> "it to exist";
          case Condition.ValueEquals equals when !row.hasValueEqualTo(equals.value()) ->
              "the value " + formatValue(equals.value());
          case Condition.VersionEquals _,
              Condition.ValueEquals _,
              Condition.Absent _,
              Condition.Present _,
              Condition.HoldoffElapsed _,
              Condition.LockHeld _ ->
              null;
        };
    if (expectation == null) {
      return null;
    }
    String current = row.isPresent() ? " has version " + row.getVersion() : " is absent";
    if (row.isPresent() && condition instanceof Condition.ValueEquals) {
      current = " has the value " + formatValue(row);
    }
    return new Result.Conflict(
        ErrorCode.CONDITION_FAILED,
        "key " + key + current + "; expected " + expectation,
        conditionIndex,
        row.getVersion(),
        null);
  }

  /**
   * A retried call holds up its client's later writes (R22), so a holdoff that outlasts every call
   * timeout ends the call. The operator can end a shorter one, so it is retried within a second.
   */
  private Result createSiteHoldoffRefusal(SiteHoldoff holdoff) {
    long remainingMicros = holdoff.endMicros() - state.getTimeMicros();
    return new Result.Failure(
        ErrorCode.UNAVAILABLE,
        holdoff.isWithheld()
            ? "this site was promoted by force, and grants no lock until the old site has retired"
                + " or `tenure site confirm-stopped` was run"
            : "partition %d grants no lock for another %d s, until the old site's leases have expired"
                .formatted(
                    state.committed.keyspace.partition(), Math.ceilDiv(remainingMicros, 1_000_000)),
        "",
        (int)
            Math.min(
                remainingMicros / 1000,
                remainingMicros / 1000 > Limits.MAX_CALL_TIMEOUT_MILLIS
                    ? Limits.MAX_LEASE_MILLIS
                    : 1000));
  }

  /** The partition's holdoff covers the longest lease, and a longer period extends it. */
  private @Nullable Result checkHoldoff(Condition.HoldoffElapsed holdoff, int conditionIndex) {
    long siteEndMicros = state.committed.header.siteHoldoff.endMicros();
    if (siteEndMicros != 0
        && state.getTimeMicros() - 1000 * holdoff.periodMillis() < siteEndMicros) {
      return new Result.Conflict(
          ErrorCode.LOCK_HELD,
          "the forced promotion of this site may have lost key %s, whose holder can still rely on it"
              .formatted(new Key(holdoff.key())),
          conditionIndex,
          0,
          null);
    }
    long endMicros = state.committed.header.lockHoldoffEndMicros;
    long remainingMicros =
        endMicros
            + 1000 * Math.max(0, holdoff.periodMillis() - Limits.MAX_LEASE_MILLIS)
            - state.getTimeMicros();
    return endMicros == 0 || remainingMicros <= 0
        ? null
        : new Result.Conflict(
            ErrorCode.LOCK_HELD,
            "a restore or forced recovery may have lost key %s, whose holder can rely on it for another %d s"
                .formatted(new Key(holdoff.key()), Math.ceilDiv(remainingMicros, 1_000_000)),
            conditionIndex,
            0,
            null);
  }

  /** Returns the sum, or nothing unless it and the value of {@code row} are 64-bit integers. */
  static OptionalLong computeSum(Row row, long delta) {
    if (row.valueLength() > MAX_COUNTER_BYTES) {
      return OptionalLong.empty();
    }
    String text = row.isPresent() ? new String(row.copyValue(), StandardCharsets.US_ASCII) : "0";
    try {
      return OptionalLong.of(Math.addExact(Long.parseLong(text.strip()), delta));
    } catch (NumberFormatException | ArithmeticException _) {
      return OptionalLong.empty();
    }
  }

  private @Nullable Result checkIncrement(Mutation.Increment increment, int conditionIndex) {
    Key key = new Key(increment.key());
    Row row = state.getLatestRow(key);
    OptionalLong sum = computeSum(row, increment.delta());
    String expectation;
    if (sum.isEmpty()) {
      expectation = "a decimal integer that fits into 64 bits";
    } else if (sum.getAsLong() < increment.minimum()) {
      expectation = "at least " + increment.minimum();
    } else if (sum.getAsLong() > increment.maximum()) {
      expectation = "at most " + increment.maximum();
    } else {
      return null;
    }
    String current =
        row.isPresent() ? "has the value " + formatValue(row) : "is absent, which counts as 0";
    return new Result.Conflict(
        ErrorCode.CONDITION_FAILED,
        "key %s %s; expected %s after adding %d"
            .formatted(key, current, expectation, increment.delta()),
        conditionIndex,
        row.getVersion(),
        null);
  }

  private static String formatValue(Row row) {
    return row.valueLength() > MAX_QUOTED_BYTES
        ? "of " + row.valueLength() + " bytes"
        : formatValue(row.copyValue());
  }

  private static String formatValue(byte[] value) {
    return value.length > MAX_QUOTED_BYTES
        ? "of " + value.length + " bytes"
        : Keys.formatKey(value);
  }

  /** {@code grant} is the live grant that {@code release} names. */
  @Nullable Result checkRelease(Mutation.Release release, @Nullable Claim grant, String principal) {
    return grant == null
        ? Refusals.createStaleToken(state, release.name(), release.token(), Refusals.NO_CONDITION)
        : Refusals.checkOwner(grant.lease, principal);
  }

  private @Nullable Result checkAcquire(Mutation.Acquire acquire) {
    Lease lease = acquire.secret().value() == 0 ? null : state.leases.findLease(acquire.leaseId());
    if (lease != null && lease.secretHash != acquire.secret().computeHash(sha256)) {
      // The caller would rely on a secret without which the grant can be released (R20).
      return new Result.Failure(
          ErrorCode.INVALID_ARGUMENT,
          "lease %d was not created with this release secret; send the secret with the request that creates the lease"
              .formatted(lease.id));
    }
    long holdoffMicros = state.committed.header.lockHoldoffEndMicros - state.getTimeMicros();
    // An earlier instance of a consumer checks its locks twice a second, and its commits are
    // fenced.
    if (holdoffMicros > 0 && Keys.findConsumerName(acquire.name()) == null) {
      return new Result.Failure(
          ErrorCode.UNAVAILABLE,
          "partition %d grants no lock for another %d s, until leases from before its forced recovery have expired"
              .formatted(
                  state.committed.keyspace.partition(), Math.ceilDiv(holdoffMicros, 1_000_000)),
          "",
          Math.toIntExact(holdoffMicros / 1000));
    }
    SiteHoldoff siteHoldoff = state.committed.header.siteHoldoff;
    if (siteHoldoff.endMicros() > state.getTimeMicros()
        && Keys.findConsumerName(acquire.name()) == null) {
      return createSiteHoldoffRefusal(siteHoldoff);
    }
    byte[] name = acquire.name();
    Claim grant = state.leases.findGrant(name);
    if (grant == null) {
      return null;
    }
    LockShare share = acquire.share();
    int capacity = state.leases.getCapacity(name);
    if (capacity != 0 && !share.isExclusive() && share.capacity() != capacity) {
      return Refusals.createCapacityMismatch(name, capacity, share.capacity());
    }
    String detail;
    if (state.leases.findClaim(name, acquire.leaseId()) != null) {
      detail = "; lease " + acquire.leaseId() + " already holds or waits for it";
    } else if (state.leases.canGrant(name, share)) {
      return null;
    } else if (!acquire.queue()) {
      detail = "";
    } else if (state.leases.getWaiterCount(name) >= Limits.MAX_LOCK_WAITERS) {
      detail =
          " and has "
              + state.leases.getWaiterCount(name)
              + " waiters; the limit is "
              + Limits.MAX_LOCK_WAITERS;
    } else {
      return null;
    }
    LockStatus status = state.leases.createStatus(grant, state.getTimeMicros());
    String holder = Keys.formatKey(status.holder().getBytes(StandardCharsets.UTF_8));
    return new Result.Conflict(
        ErrorCode.LOCK_HELD,
        "lock "
            + Keys.formatKey(name)
            + " is held by "
            + holder
            + " with token "
            + status.token()
            + Refusals.describeShares(state, grant)
            + detail,
        Refusals.NO_CONDITION,
        0,
        status);
  }

  /** Checks that the lease, if any, accepts everything that {@code mutations} attach to it. */
  private @Nullable Result checkLease(long leaseId, List<Mutation> mutations, String principal) {
    if (leaseId == LeaseIds.NONE) {
      return null;
    }
    Lease lease = state.leases.findLease(leaseId);
    if (lease == null) {
      return Refusals.createLeaseNotFound(leaseId);
    }
    int attachmentCount = lease.getKeyCount() + lease.getClaimCount();
    for (Mutation mutation : mutations) {
      if ((mutation instanceof Mutation.Put put
              && put.leaseId() == leaseId
              && state.leases.getKeyLeaseId(put.key()) != leaseId)
          || (mutation instanceof Mutation.Acquire acquire && acquire.leaseId() == leaseId)) {
        attachmentCount++;
      }
    }
    if (attachmentCount > Limits.MAX_LEASE_ATTACHMENTS) {
      return new Result.Failure(
          ErrorCode.INVALID_ARGUMENT,
          "lease %d would have %d attached keys and locks; the limit is %d"
              .formatted(leaseId, attachmentCount, Limits.MAX_LEASE_ATTACHMENTS));
    }
    return Refusals.checkUsable(lease, principal);
  }
}
