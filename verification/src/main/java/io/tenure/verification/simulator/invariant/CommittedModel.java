package io.tenure.verification.simulator.invariant;

import io.tenure.client.Change;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.ClusterObserver;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The keys, locks and leases that the committed logs describe, with every earlier version of each
 * key.
 */
public final class CommittedModel implements ClusterObserver {
  private final Map<String, NavigableMap<Long, Effect>> changesByKey = new TreeMap<>();
  private final Map<String, Effect.LockChange> grantsByLock = new TreeMap<>();
  private final Map<Long, Long> periodMillisByLeaseId = new HashMap<>();

  /** Returns the key or lock name of {@code effect}. */
  public static String decodeKey(Effect effect) {
    return new String(effect.key(), StandardCharsets.UTF_8);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      switch (effect.kind()) {
        case PUT, DELETE, KEY_EXPIRE ->
            getChanges(decodeKey(effect)).put(record.getIndex(), effect);
        case LOCK_GRANT -> grantsByLock.put(formatGrantId(effect), (Effect.LockChange) effect);
        case LOCK_RELEASE, LOCK_EXPIRE -> grantsByLock.remove(formatGrantId(effect));
        case LEASE_GRANT ->
            periodMillisByLeaseId.put(
                effect.leaseId(), ((Effect.LeaseChange) effect).periodMillis());
        case LEASE_RELEASE, LEASE_EXPIRE -> periodMillisByLeaseId.remove(effect.leaseId());
        default -> {}
      }
    }
  }

  /**
   * Returns whether a lease, a lock or a key with a TTL exists, apart from leases longer than
   * {@code maxPeriodMillis} and their locks.
   */
  public boolean hasExpiringEntries(long maxPeriodMillis) {
    return Stream.concat(
                periodMillisByLeaseId.keySet().stream(),
                grantsByLock.values().stream().map(Effect::leaseId))
            .anyMatch(leaseId -> periodMillisByLeaseId.getOrDefault(leaseId, 0L) <= maxPeriodMillis)
        || changesByKey.values().stream()
            .anyMatch(
                changes ->
                    changes.lastEntry().getValue() instanceof Effect.Put put && isExpiring(put));
  }

  static boolean isExpiring(Effect.Put put) {
    return put.deadlineMicros() != 0 || put.leaseId() != 0;
  }

  /** Returns the key's changes by index, beginning with a removal at index 0. */
  NavigableMap<Long, Effect> getChanges(String key) {
    return changesByKey.computeIfAbsent(
        key,
        _ -> new TreeMap<>(Map.of(0L, new Effect.KeyRemoval(EffectKind.DELETE, new byte[0], 0))));
  }

  /** Returns the versions of the existing keys that start with {@code prefix}. */
  Map<String, Long> getVersions(String prefix) {
    Map<String, Long> versions = new TreeMap<>();
    changesByKey.forEach(
        (key, changes) -> {
          if (key.startsWith(prefix) && changes.lastEntry().getValue() instanceof Effect.Put) {
            versions.put(key, changes.lastKey());
          }
        });
    return versions;
  }

  /** Returns the token of the lock's current grant, or 0. */
  long getToken(String lock) {
    Effect.LockChange grant = grantsByLock.get(lock);
    return grant == null ? 0 : grant.token();
  }

  boolean isGrantLive(String lock, long token) {
    return getToken(lock) == token || grantsByLock.containsKey(formatSharedGrantId(lock, token));
  }

  /** Returns the live grants with the label {@code holder}. */
  List<Effect.LockChange> listGrants(String holder) {
    return grantsByLock.values().stream().filter(grant -> grant.holder().equals(holder)).toList();
  }

  /** Returns the key or lock name of {@code effect}, with the token of a shared grant. */
  static String formatGrantId(Effect effect) {
    return effect instanceof Effect.LockChange change && !change.share().isExclusive()
        ? formatSharedGrantId(decodeKey(effect), change.token())
        : decodeKey(effect);
  }

  static String formatGrantId(Change change) {
    return change.lockMode().isExclusive()
        ? change.key()
        : formatSharedGrantId(change.key(), change.token());
  }

  private static String formatSharedGrantId(String lock, long token) {
    return lock + "#" + token;
  }

  boolean isLeaseLive(long leaseId) {
    return periodMillisByLeaseId.containsKey(leaseId);
  }
}
