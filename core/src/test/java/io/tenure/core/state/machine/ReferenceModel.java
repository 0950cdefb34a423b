package io.tenure.core.state.machine;

import static io.tenure.core.state.machine.StateFixture.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.TransactionStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A sequential specification of one partition, without caching or speculation. Results are compared
 * as text.
 */
final class ReferenceModel {
  /**
   * The result of an operation that would observe a key or lease past its deadline. No real result
   * equals it.
   */
  private static final String EXPIRY_DUE = "expiry is due";

  private record ModelKey(String value, long version, long leaseId, long deadlineMicros) {}

  private record ModelLease(
      long periodMillis,
      long deadlineMicros,
      boolean implicit,
      boolean revoked,
      String owner,
      ReleaseSecret secret) {}

  /** A holder, or a waiter with token 0. */
  record ModelClaim(String name, long leaseId, long token, long id) {}

  private final TreeMap<String, ModelKey> keys = new TreeMap<>();

  private final TreeMap<Long, ModelLease> leases = new TreeMap<>();
  final List<ModelClaim> claims = new ArrayList<>();

  /** What a feed reader has derived from the effects alone. */
  private final TreeMap<String, String> feedView = new TreeMap<>();

  /** The locks whose last grant is provisional. */
  private final Set<String> provisionalLockNames = new TreeSet<>();

  private long index;
  private long timeMicros;
  private String principal = "";
  private boolean changed;
  private boolean releaseRevoked;

  /** An error only in a record: {@link #allowsResult} also tries states that a call never saw. */
  private boolean grantedToDueLease;

  static String describeResult(Result result) {
    return switch (result) {
      case Result.Written written ->
          new Result.Written(written.index(), written.deletedCount(), written.revoked()).toString();
      case Result.Failure failure -> failure.code().name();
      case Result.Conflict conflict ->
          conflict.code()
              + " "
              + conflict.conditionIndex()
              + " "
              + (conflict.lock() == null ? conflict.currentVersion() : conflict.lock().token());
      case Result.Found found ->
          toText(found.value()) + "@" + found.version() + " " + found.leaseId();
      case Result.NotFound _ -> "absent";
      case Result.KeyPage page ->
          page.rows().stream()
                  .map(row -> toText(row.key()) + "=" + toText(row.value()) + "@" + row.version())
                  .toList()
              + " "
              + page.hasMore();
      case Result.LockPage page ->
          page.locks().stream()
                  .map(lock -> toText(lock.name()) + "@" + lock.token() + "+" + lock.waiterCount())
                  .toList()
              + " "
              + page.hasMore();
      case Result.LeaseStatus lease ->
          lease.revoked() + " " + lease.keys().stream().map(StateFixture::toText).toList();
      // HoldStateTest checks the time left, which depends on the moment of the reply.
      case Result.LeaseGranted lease -> lease.leaseId() + " for " + lease.periodMillis();
      case Result.LeasesRenewed _ -> "batch";
      case Result.LockGranted grant -> grant.leaseId() + " holds " + grant.token();
      case Result.Queued queued -> queued.leaseId() + " waits as " + queued.claimId();
      default -> result.toString();
    };
  }

  List<Long> listLeaseIds() {
    return List.copyOf(leases.keySet());
  }

  long getVersion(String key) {
    return keys.containsKey(key) ? keys.get(key).version() : 0;
  }

  /** Returns whether {@code call} may get its result from this state without a record. */
  boolean allowsResult(FakeCall call, long arrivalMicros) {
    ReferenceModel next = createSuccessor(arrivalMicros, call.principal);
    return next.runOperation(call.getRequest().operation()).equals(describeResult(call.result))
        && !next.changed;
  }

  ReferenceModel createSuccessor(long newTimeMicros, String newPrincipal) {
    ReferenceModel next = new ReferenceModel();
    next.keys.putAll(keys);

    next.leases.putAll(leases);
    next.claims.addAll(claims);
    next.feedView.putAll(feedView);
    next.provisionalLockNames.addAll(provisionalLockNames);
    next.index = index + 1;
    next.timeMicros = newTimeMicros;
    next.principal = newPrincipal;
    return next;
  }

  /** Runs an operation that produced a record, and returns its expected result. */
  String applyWrite(Operation operation) {
    String result = runOperation(operation);
    assertThat(changed)
        .as("index %d: %s with result %s has a record", index, operation, result)
        .isTrue();
    return result;
  }

  /** Checks that what an expiry record names is due, and derives the consequences independently. */
  void applyExpiry(List<Effect> effects, Set<Long> announcedTokens) {
    Optional<Effect> release =
        effects.stream().filter(effect -> effect.kind() == EffectKind.LOCK_RELEASE).findFirst();
    if (release.isPresent()) {
      ModelClaim grant = findHolder(release.get().key()).orElseThrow();
      if (effects.getLast().kind() == EffectKind.LOCK_GRANT
          && effects.getLast().leaseId() == grant.leaseId()) {
        assertThat(isProvisional(grant))
            .as("index %d replaces a provisional grant", index)
            .isTrue();
        claims.set(
            claims.indexOf(grant),
            new ModelClaim(grant.name(), grant.leaseId(), index, grant.id()));
      } else {
        assertThat(grant.token())
            .as("index %d withdraws an unannounced grant to a waiter", index)
            .isNotEqualTo(grant.id())
            .isNotIn(announcedTokens);
        releaseClaim(grant, leases.get(grant.leaseId()).secret());
      }
      return;
    }
    for (Effect effect : effects) {
      if (effect.kind() == EffectKind.KEY_EXPIRE && effect.leaseId() == 0) {
        assertThat(isKeyDue(toText(effect.key()))).as("key is due at index %d", index).isTrue();
        removeKey(toText(effect.key()));
      } else if (effect.kind() == EffectKind.LEASE_EXPIRE
          || effect.kind() == EffectKind.WAITER_REMOVE) {
        assertThat(leases.get(effect.leaseId()).deadlineMicros()).isLessThanOrEqualTo(timeMicros);
        if (effect.kind() == EffectKind.LEASE_EXPIRE) {
          endLease(effect.leaseId());
        } else {
          findClaim(effect.key(), effect.leaseId(), 0)
              .filter(claim -> claim.token() == 0)
              .ifPresent(claims::remove);
        }
      }
    }
  }

  /**
   * Checks that a feed reader that applies {@code effects} arrives at this state's keys and lock
   * holders.
   */
  void verifyEffects(List<Effect> effects) {
    assertThat(grantedToDueLease).as("index %d grants a lock to a due lease", index).isFalse();
    for (Effect effect : effects) {
      String key = toText(effect.key());
      if (effect instanceof Effect.LockChange change && change.provisional()) {
        provisionalLockNames.add(key);
      } else if (effect.kind() == EffectKind.LOCK_GRANT) {
        provisionalLockNames.remove(key);
      }
      switch (effect.kind()) {
        case PUT -> feedView.put("key " + key, toText(((Effect.Put) effect).value()));
        case DELETE, KEY_EXPIRE -> feedView.remove("key " + key);
        case LOCK_GRANT ->
            assertThat(feedView.put("lock " + key, "" + ((Effect.LockChange) effect).token()))
                .isNull();
        case LOCK_RELEASE, LOCK_EXPIRE ->
            assertThat(feedView.remove("lock " + key))
                .isEqualTo("" + ((Effect.LockChange) effect).token());
        default -> {}
      }
    }
    Map<String, String> expected = new TreeMap<>();
    keys.forEach((key, row) -> expected.put("key " + key, row.value()));
    claims.stream()
        .filter(claim -> claim.token() != 0)
        .forEach(claim -> expected.put("lock " + claim.name(), "" + claim.token()));
    assertThat(feedView).as("feed at index %d", index).isEqualTo(expected);
  }

  private String runOperation(Operation operation) {
    if (listObservedLeases(operation).anyMatch(this::isLeaseDue)) {
      return EXPIRY_DUE;
    }
    return switch (operation) {
      case Mutation.Delay _,
          Mutation.Increment _,
          Operation.ClaimNext _,
          TransactionStep _,
          Operation.ShowTraffic _ ->
          throw new AssertionError("the model generates no such operation");
      case Operation.Get get -> readKey(toText(get.key()));
      case Operation.Scan scan ->
          describePage(
              keys.keySet(),
              scan.prefix(),
              scan.startAfter(),
              scan.limit(),
              key ->
                  isKeyDue(key)
                      ? EXPIRY_DUE
                      : key + "=" + keys.get(key).value() + "@" + getVersion(key));
      case Operation.ListLocks list ->
          describeLocks(list.prefix(), list.startAfter(), list.limit());
      case Operation.ShowLock show -> describeLocks(show.name(), new byte[0], 1);
      case Operation.Transaction transaction ->
          runTransaction(transaction.conditions(), transaction.mutations());
      case Mutation.Acquire acquire -> {
        String result = runTransaction(List.of(), List.of(acquire));
        yield changed ? describeClaim(claims.getLast()) : result;
      }
      case Mutation mutation -> runTransaction(List.of(), List.of(mutation));
      case Operation.GrantLease grant ->
          grantLease(grant.periodMillis(), false, grant.secret()) + " for " + grant.periodMillis();
      case Operation.RenewLease renew -> renewLease(renew.leaseId());
      case Operation.RenewLeases renew -> {
        Arrays.stream(renew.leaseIds()).forEach(this::renewLease);
        yield "batch";
      }
      case Operation.RevokeLease revoke -> revokeLease(revoke);
      case Operation.ShowLease show ->
          leases.containsKey(show.leaseId())
              ? leases.get(show.leaseId()).revoked() + " " + listKeys(show.leaseId())
              : "LEASE_NOT_FOUND";
      case Operation.AwaitGrant await ->
          findClaim(await.name(), await.leaseId(), await.claimId())
              .map(claim -> isOwner(claim.leaseId()) ? describePoll(claim) : "NOT_AUTHORIZED")
              .orElse("LEASE_NOT_FOUND");
      case Operation.CancelWait cancel ->
          findClaim(cancel.name(), cancel.leaseId(), cancel.claimId())
              .map(
                  claim ->
                      isOwner(claim.leaseId())
                          ? releaseClaim(claim, cancel.secret())
                          : "NOT_AUTHORIZED")
              .orElseGet(() -> describeWrite(0));
      case Operation.CheckToken check ->
          hasToken(check.name(), check.token())
              ? describeClaim(findHolder(check.name()).orElseThrow())
              : "STALE_TOKEN -1 " + getToken(check.name());
    };
  }

  /**
   * Returns the leases that {@code operation} names, and the holders of the locks that it names.
   */
  private Stream<Long> listObservedLeases(Operation operation) {
    return switch (operation) {
      case Mutation.Delay _,
          Mutation.Increment _,
          Operation.ClaimNext _,
          TransactionStep _,
          Operation.ShowTraffic _ ->
          throw new AssertionError("the model generates no such operation");
      case Operation.Get _,
          Operation.Scan _,
          Operation.ListLocks _,
          Operation.GrantLease _,
          Mutation.Delete _ ->
          Stream.of();
      case Mutation.Put put -> Stream.of(put.leaseId());
      case Mutation.Acquire acquire ->
          Stream.of(acquire.leaseId(), getHolderLeaseId(acquire.name()));
      case Mutation.Release release -> Stream.of(getHolderLeaseId(release.name()));
      case Operation.AwaitGrant await -> Stream.of(await.leaseId(), getHolderLeaseId(await.name()));
      case Operation.CancelWait cancel ->
          Stream.of(cancel.leaseId(), getHolderLeaseId(cancel.name()));
      case Operation.CheckToken check -> Stream.of(getHolderLeaseId(check.name()));
      case Operation.ShowLock show -> Stream.of(getHolderLeaseId(show.name()));
      case Operation.RenewLease renew -> Stream.of(renew.leaseId());
      case Operation.RenewLeases renew -> Arrays.stream(renew.leaseIds()).boxed();
      case Operation.RevokeLease revoke -> Stream.of(revoke.leaseId());
      case Operation.ShowLease show -> Stream.of(show.leaseId());
      case Operation.Transaction transaction ->
          Stream.concat(
              transaction.conditions().stream().map(condition -> getHolderLeaseId(condition.key())),
              transaction.mutations().stream().flatMap(this::listObservedLeases));
    };
  }

  private boolean isProvisional(ModelClaim claim) {
    return claim.token() != 0 && provisionalLockNames.contains(claim.name());
  }

  private String describePoll(ModelClaim claim) {
    return isProvisional(claim) ? "a provisional grant is never announced" : describeClaim(claim);
  }

  private long getHolderLeaseId(byte[] name) {
    return findHolder(name).map(ModelClaim::leaseId).orElse(0L);
  }

  private boolean isLeaseDue(long leaseId) {
    return leases.containsKey(leaseId) && leases.get(leaseId).deadlineMicros() <= timeMicros;
  }

  private String readKey(String key) {
    ModelKey row = keys.get(key);
    return row == null
        ? "absent"
        : isKeyDue(key) ? EXPIRY_DUE : row.value() + "@" + row.version() + " " + row.leaseId();
  }

  private String runTransaction(List<Condition> conditions, List<Mutation> mutations) {
    for (int i = 0; i < conditions.size(); i++) {
      Condition condition = conditions.get(i);
      String key = toText(condition.key());
      if (isKeyDue(key)) {
        return EXPIRY_DUE;
      }
      boolean holds =
          switch (condition) {
            case Condition.Absent _ -> !keys.containsKey(key);
            case Condition.Present _ -> keys.containsKey(key);
            case Condition.VersionEquals equals -> getVersion(key) == equals.version();
            case Condition.ValueEquals equals ->
                keys.containsKey(key) && keys.get(key).value().equals(toText(equals.value()));
            case Condition.HoldoffElapsed _ -> true;
            case Condition.LockHeld held -> hasToken(held.key(), held.token());
          };
      if (!holds) {
        return condition instanceof Condition.LockHeld
            ? "STALE_TOKEN " + i + " " + getToken(condition.key())
            : "CONDITION_FAILED " + i + " " + getVersion(key);
      }
    }
    Optional<String> refusal =
        mutations.stream().map(this::checkMutation).filter(Objects::nonNull).findFirst();
    if (refusal.isPresent()) {
      return refusal.get();
    }
    int deletedCount = 0;
    for (Mutation mutation :
        mutations.stream()
            .sorted(Comparator.comparing(next -> next instanceof Mutation.Release))
            .toList()) {
      switch (mutation) {
        case Mutation.Delay _, Mutation.Increment _ ->
            throw new AssertionError("the model generates no such operation");
        case Mutation.Put put -> {
          removeKey(toText(put.key()));
          keys.put(
              toText(put.key()),
              new ModelKey(
                  toText(put.value()),
                  index,
                  put.leaseId(),
                  put.ttlMillis() == 0 ? Long.MAX_VALUE : timeMicros + 1000 * put.ttlMillis()));
        }
        case Mutation.Delete delete -> {
          boolean present = keys.containsKey(toText(delete.key()));
          deletedCount += present ? 1 : 0;
          if (present) {
            removeKey(toText(delete.key()));
          }
        }
        case Mutation.Acquire acquire -> {
          changed = true;
          claims.add(
              new ModelClaim(
                  toText(acquire.name()),
                  acquire.leaseId() != 0
                      ? acquire.leaseId()
                      : grantLease(acquire.periodMillis(), true, acquire.secret()),
                  findHolder(acquire.name()).isPresent() ? 0 : index,
                  index));
        }
        case Mutation.Release release ->
            releaseClaim(findHolder(release.name()).orElseThrow(), release.secret());
      }
    }
    return describeWrite(deletedCount);
  }

  private String checkMutation(Mutation mutation) {
    return switch (mutation) {
      case Mutation.Delay _, Mutation.Increment _ ->
          throw new AssertionError("the model generates no such operation");
      case Mutation.Put put -> checkLease(put.leaseId());
      case Mutation.Delete delete -> isKeyDue(toText(delete.key())) ? EXPIRY_DUE : null;
      case Mutation.Acquire acquire when checkLease(acquire.leaseId()) != null ->
          checkLease(acquire.leaseId());
      case Mutation.Acquire acquire
          when acquire.leaseId() != 0
              && !List.of(ReleaseSecret.NONE, leases.get(acquire.leaseId()).secret())
                  .contains(acquire.secret()) ->
          "INVALID_ARGUMENT";
      case Mutation.Acquire acquire ->
          findHolder(acquire.name()).isEmpty()
                  || (acquire.queue() && findClaim(acquire.name(), acquire.leaseId(), 0).isEmpty())
              ? null
              : "LOCK_HELD -1 " + getToken(acquire.name());
      case Mutation.Release release when !hasToken(release.name(), release.token()) ->
          "STALE_TOKEN -1 " + getToken(release.name());
      case Mutation.Release release ->
          isOwner(findHolder(release.name()).orElseThrow().leaseId()) ? null : "NOT_AUTHORIZED";
    };
  }

  private String checkLease(long leaseId) {
    if (leaseId == 0) {
      return null;
    }
    return !leases.containsKey(leaseId) || leases.get(leaseId).revoked()
        ? "LEASE_NOT_FOUND"
        : isOwner(leaseId) ? null : "NOT_AUTHORIZED";
  }

  private long grantLease(long periodMillis, boolean implicit, ReleaseSecret secret) {
    long leaseId = LeaseIds.createLeaseId(0, index);
    startPeriod(
        leaseId,
        periodMillis,
        implicit,
        leases.containsKey(leaseId) ? leases.get(leaseId).secret() : secret);
    return leaseId;
  }

  private void startPeriod(
      long leaseId, long periodMillis, boolean implicit, ReleaseSecret secret) {
    changed = true;
    leases.put(
        leaseId,
        new ModelLease(
            periodMillis, timeMicros + 1000 * periodMillis, implicit, false, principal, secret));
  }

  private String renewLease(long leaseId) {
    if (checkLease(leaseId) != null) {
      return checkLease(leaseId);
    }
    ModelLease lease = leases.get(leaseId);
    startPeriod(leaseId, lease.periodMillis(), lease.implicit(), lease.secret());
    return leaseId + " for " + lease.periodMillis();
  }

  private String revokeLease(Operation.RevokeLease revoke) {
    long leaseId = revoke.leaseId();
    if (!leases.containsKey(leaseId) || (revoke.byHolder() && !isOwner(leaseId))) {
      return leases.containsKey(leaseId) ? "NOT_AUTHORIZED" : "LEASE_NOT_FOUND";
    }
    if (revoke.byHolder() && acceptsSecret(leaseId, revoke.secret())) {
      changed = true;
      endLease(leaseId);
    } else {
      releaseRevoked = revoke.byHolder();
      blockRenewals(leaseId);
    }
    return describeWrite(0);
  }

  private boolean acceptsSecret(long leaseId, ReleaseSecret secret) {
    return List.of(ReleaseSecret.NONE, secret).contains(leases.get(leaseId).secret());
  }

  private void blockRenewals(long leaseId) {
    ModelLease lease = leases.get(leaseId);
    changed |= !lease.revoked();
    leases.put(
        leaseId,
        new ModelLease(
            lease.periodMillis(),
            lease.deadlineMicros(),
            lease.implicit(),
            true,
            lease.owner(),
            lease.secret()));
  }

  private String releaseClaim(ModelClaim claim, ReleaseSecret secret) {
    if (claim.token() != 0 && !acceptsSecret(claim.leaseId(), secret)) {
      releaseRevoked = true;
      blockRenewals(claim.leaseId());
      return describeWrite(0);
    }
    removeClaim(claim);
    if (leases.get(claim.leaseId()).implicit()
        && claims.stream().noneMatch(other -> other.leaseId() == claim.leaseId())) {
      endLease(claim.leaseId());
    }
    return describeWrite(0);
  }

  private void endLease(long leaseId) {
    listKeys(leaseId).forEach(this::removeKey);
    claims.stream().filter(claim -> claim.leaseId() == leaseId).toList().forEach(this::removeClaim);
    leases.remove(leaseId);
  }

  private void removeClaim(ModelClaim claim) {
    changed = true;
    claims.remove(claim);
    claims.stream()
        .filter(waiter -> claim.token() != 0 && waiter.name().equals(claim.name()))
        .findFirst()
        .ifPresent(
            waiter -> {
              grantedToDueLease |= leases.get(waiter.leaseId()).deadlineMicros() <= timeMicros;
              claims.set(
                  claims.indexOf(waiter),
                  new ModelClaim(waiter.name(), waiter.leaseId(), index, waiter.id()));
            });
  }

  private void removeKey(String key) {
    changed = true;
    keys.remove(key);
  }

  private boolean isKeyDue(String key) {
    ModelKey row = keys.get(key);
    return row != null
        && (row.leaseId() == 0 ? row.deadlineMicros() : leases.get(row.leaseId()).deadlineMicros())
            <= timeMicros;
  }

  private boolean isOwner(long leaseId) {
    return leases.get(leaseId).owner().equals(principal);
  }

  private List<String> listKeys(long leaseId) {
    return keys.keySet().stream().filter(key -> keys.get(key).leaseId() == leaseId).toList();
  }

  private Optional<ModelClaim> findClaim(byte[] name, long leaseId, long claimId) {
    return claims.stream()
        .filter(claim -> claimId == 0 || claim.id() == claimId)
        .filter(claim -> claim.name().equals(toText(name)) && claim.leaseId() == leaseId)
        .findFirst();
  }

  private Optional<ModelClaim> findHolder(byte[] name) {
    return claims.stream().filter(claim -> claim.name().equals(toText(name))).findFirst();
  }

  long getToken(byte[] name) {
    return findHolder(name).map(ModelClaim::token).orElse(0L);
  }

  private boolean hasToken(byte[] name, long token) {
    return token != 0 && getToken(name) == token;
  }

  private String describeWrite(int deletedCount) {
    return new Result.Written(changed ? index : 0, deletedCount, releaseRevoked).toString();
  }

  private static String describeClaim(ModelClaim claim) {
    return claim.leaseId()
        + (claim.token() == 0 ? " waits as " + claim.id() : " holds " + claim.token());
  }

  private String describeLocks(byte[] prefix, byte[] startAfter, int limit) {
    List<String> names = claims.stream().map(ModelClaim::name).toList();
    return describePage(
        new TreeSet<>(names),
        prefix,
        startAfter,
        limit,
        name ->
            isLeaseDue(getHolderLeaseId(StateFixture.toBytes(name)))
                ? EXPIRY_DUE
                : name
                    + "@"
                    + getToken(StateFixture.toBytes(name))
                    + "+"
                    + (Collections.frequency(names, name) - 1));
  }

  private static String describePage(
      Set<String> names,
      byte[] prefix,
      byte[] startAfter,
      int limit,
      Function<String, String> describer) {
    List<String> matches =
        names.stream()
            .filter(
                name -> name.startsWith(toText(prefix)) && name.compareTo(toText(startAfter)) > 0)
            .toList();
    return matches.stream().limit(limit).map(describer).toList() + " " + (matches.size() > limit);
  }
}
