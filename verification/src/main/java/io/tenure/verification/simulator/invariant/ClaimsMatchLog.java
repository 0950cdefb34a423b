package io.tenure.verification.simulator.invariant;

import io.tenure.client.ClaimedKey;
import io.tenure.client.KeyValue;
import io.tenure.protocol.JobRow;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A claim locks the first existing key that is not delayed and whose lock is free, at most one
 * however often it is retried, and finds none only if no key was claimable throughout the call. A
 * key exists no longer once a record with a time at or after its deadline has committed, because no
 * later primary returns it.
 */
public final class ClaimsMatchLog extends Invariant {
  public static final String HASH_TAG = "{queue}";
  public static final String PREFIX = HASH_TAG + "/jobs/";

  private final Set<String> existingKeys = new HashSet<>();
  private final Set<String> lockedKeys = new HashSet<>();
  private final Set<String> delayedKeys = new HashSet<>();

  /** For each claimable key, the index of the record since which it is. */
  private final NavigableMap<String, Long> claimableIndexes = new TreeMap<>();

  private final Map<String, Long> deadlinesByKey = new HashMap<>();
  private int queuePartition = -1;
  private final Map<String, Effect.LockChange> grantsByHolder = new HashMap<>();
  private long lastIndex;
  private int callCount;

  /** One claim, whose grants carry {@code holder}. */
  public record TrackedClaim(String holder, long startIndex) {}

  private final CommittedModel model;

  public ClaimsMatchLog(SimulatedCluster cluster, CommittedModel model) {
    super(cluster);
    this.model = model;
  }

  /** A claim that waits continues after a grant that has ended, so it may get several. */
  public TrackedClaim beginClaim(boolean waits) {
    return new TrackedClaim((waits ? "wait-" : "claim-") + ++callCount, lastIndex);
  }

  public void checkResult(TrackedClaim call, Optional<ClaimedKey> result) {
    if (result.isEmpty()) {
      checkCondition(
          claimableIndexes.values().stream().allMatch(index -> index > call.startIndex),
          "%s found no key; the claimable keys and their indexes are %s",
          call,
          claimableIndexes);
      return;
    }
    cluster.getCoverage().increment("client.claims");
    KeyValue entry = result.get().entry();
    long token = result.get().lock().fencingToken();
    Effect.LockChange grant = grantsByHolder.get(call.holder);
    checkCondition(
        grant != null
            && grant.token() == token
            && CommittedModel.decodeKey(grant).equals(entry.key()),
        "%s got %s with token %d, but its grant is %s",
        call,
        entry.key(),
        token,
        grant);
    NavigableMap<Long, Effect> changes = model.getChanges(entry.key());
    checkCondition(
        changes.tailMap(changes.floorKey(token)).get(entry.version()) instanceof Effect.Put put
            && Arrays.equals(put.value(), entry.value()),
        "%s got %s, which the key did not have since token %d",
        call,
        entry,
        token);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      boolean isDelay = JobRow.DELAY.isKindOf(effect.key());
      String key = CommittedModel.decodeKey(effect).substring(isDelay ? JobRow.PREFIX_BYTES : 0);
      if (key.startsWith(JobAttemptsAreCounted.POLICY.prefix())
          && effect.kind() == EffectKind.PUT) {
        String job = PREFIX + key.substring(JobAttemptsAreCounted.POLICY.prefix().length());
        checkCondition(
            job.equals(claimableIndexes.ceilingKey("")),
            "%s moves %s; the claimable keys are %s",
            record,
            job,
            claimableIndexes.keySet());
      }
      if (!key.startsWith(PREFIX)) {
        continue;
      }
      lastIndex = record.getIndex();
      queuePartition = partition;
      if (!isDelay) {
        applyJobEffect(key, effect);
      } else if (effect.kind() == EffectKind.PUT) {
        delayedKeys.add(key);
      } else {
        delayedKeys.remove(key);
      }
      if (existingKeys.contains(key) && !lockedKeys.contains(key) && !delayedKeys.contains(key)) {
        claimableIndexes.putIfAbsent(key, lastIndex);
      } else {
        claimableIndexes.remove(key);
      }
    }
    if (partition == queuePartition) {
      removeDueKeys(record.getTimeMicros());
    }
  }

  private void applyJobEffect(String key, Effect effect) {
    switch (effect.kind()) {
      case PUT -> {
        existingKeys.add(key);
        delayedKeys.remove(key);
        deadlinesByKey.put(key, ((Effect.Put) effect).deadlineMicros());
      }
      case DELETE, KEY_EXPIRE -> existingKeys.remove(key);
      case LOCK_GRANT -> addGrant(key, (Effect.LockChange) effect);
      case LOCK_RELEASE, LOCK_EXPIRE -> lockedKeys.remove(key);
      default -> {}
    }
  }

  private void removeDueKeys(long timeMicros) {
    deadlinesByKey.forEach(
        (key, deadlineMicros) -> {
          if (deadlineMicros != 0 && deadlineMicros <= timeMicros) {
            existingKeys.remove(key);
            claimableIndexes.remove(key);
          }
        });
  }

  private void addGrant(String key, Effect.LockChange grant) {
    checkCondition(
        key.equals(claimableIndexes.ceilingKey("")),
        "token %d claims %s; the claimable keys are %s",
        grant.token(),
        key,
        claimableIndexes.keySet());
    checkCondition(
        grantsByHolder.put(grant.holder(), grant) == null || grant.holder().startsWith("wait-"),
        "%s claims a second key, %s",
        grant.holder(),
        key);
    lockedKeys.add(key);
  }
}
