package io.tenure.client.internal.support;

import io.tenure.client.Fence;
import io.tenure.client.Lease;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Limits;
import io.tenure.protocol.LockShare;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.ReleaseSecret;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts the arguments of the public API to operations. */
public final class Operations {
  private Operations() {}

  /** Encodes {@code text} as UTF-8, after {@link #checkText}. */
  public static byte[] encodeText(String parameter, String text) {
    checkText(parameter, text);
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** Refuses an unpaired surrogate, which encoding would silently replace with a question mark. */
  public static void checkText(String parameter, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        int codePoint = text.codePointAt(index);
        if (Character.isBmpCodePoint(codePoint)) {
          throw new IllegalArgumentException(
              "%s '%.100s' has an unpaired surrogate U+%04X at index %d"
                  .formatted(parameter, text, codePoint, index));
        }
        index++;
      }
    }
  }

  public static byte[] encodeKey(String key) {
    return encodeText("key", key);
  }

  public static byte[] encodeWrittenKey(String key) {
    byte[] bytes = encodeKey(key);
    if (Keys.isInternal(bytes)) {
      throw new IllegalArgumentException(
          "key %s has the prefix of Tenure's own keys".formatted(Keys.formatKey(bytes)));
    }
    return bytes;
  }

  public static byte[] encodeLockName(String name) {
    return encodeText("lock name", name);
  }

  /** Copies {@code value}, so that the caller may reuse the array while the call is retried. */
  public static Mutation.Put createPut(String key, byte[] value, PutOptions options) {
    Duration ttl = options.getTtl();
    return new Mutation.Put(
        encodeWrittenKey(key),
        value.clone(),
        ttl == null ? 0 : ttl.toMillis(),
        options.getLeaseId());
  }

  /** Rounds {@code delay} up, so that a job is never claimed early. */
  public static Mutation.Delay createDelay(String key, Duration delay) {
    long delayMillis =
        delay.isNegative()
            ? Math.min(-1, TimeUnit.MILLISECONDS.convert(delay))
            : TimeUnit.MILLISECONDS.convert(delay);
    Limits.checkRange("delay in ms", delayMillis, 0, Limits.MAX_KEY_TTL_MILLIS);
    return new Mutation.Delay(encodeWrittenKey(key), delay.plusNanos(999_999).toMillis());
  }

  /**
   * Returns a transaction with the conditions and mutations of {@code write}, and {@code mutation}.
   */
  public static Operation addMutation(Operation write, Mutation mutation) {
    Operation.Transaction transaction =
        write instanceof Operation.Transaction existing
            ? existing
            : new Operation.Transaction(List.of(), List.of((Mutation) write));
    List<Mutation> mutations = new ArrayList<>(transaction.mutations());
    mutations.add(mutation);
    return transaction.withMutations(mutations);
  }

  public static List<Condition> createConditions(
      byte[] key, long expectedVersion, boolean absenceRequired) {
    if (expectedVersion != 0) {
      return List.of(new Condition.VersionEquals(key, expectedVersion));
    }
    return absenceRequired ? List.of(new Condition.Absent(key)) : List.of();
  }

  /** Returns {@code mutation}, in a transaction if it has conditions. A fence is condition 0. */
  public static Operation createKeyWrite(
      Mutation mutation, List<Condition> keyConditions, @Nullable Fence fence) {
    List<Condition> conditions = keyConditions;
    if (fence != null) {
      conditions = new ArrayList<>(keyConditions.size() + 1);
      conditions.add(createFenceCondition(fence));
      conditions.addAll(keyConditions);
    }
    return conditions.isEmpty()
        ? mutation
        : new Operation.Transaction(conditions, List.of(mutation));
  }

  public static Condition createFenceCondition(Fence grant) {
    return new Condition.LockHeld(encodeLockName(grant.lockName()), grant.fencingToken());
  }

  public static Operation createCheckToken(Fence grant) {
    return new Operation.CheckToken(encodeLockName(grant.lockName()), grant.fencingToken());
  }

  public static Mutation createRelease(Fence grant, String secret) {
    return new Mutation.Release(
        encodeLockName(grant.lockName()),
        grant.fencingToken(),
        ReleaseSecret.parseText("release secret", secret));
  }

  public static Mutation.Acquire createAcquire(
      byte[] name, LockOptions options, ReleaseSecret secret) {
    Lease lease = options.getLease();
    return new Mutation.Acquire(
        name,
        lease == null ? LeaseIds.NONE : lease.id(),
        options.getLeaseOptions().getTtl().toMillis(),
        options.getHolder(),
        !options.getWaitTime().isZero(),
        secret,
        toShare(options.getMode()));
  }

  public static LockShare toShare(LockMode mode) {
    return mode.isExclusive() ? LockShare.EXCLUSIVE : new LockShare(mode.permits(), mode.weight());
  }

  /** Returns {@code mode} for each of {@code names}, in their order, and refuses a duplicate. */
  public static Map<String, LockMode> toLockModes(Collection<String> names, LockMode mode) {
    Map<String, LockMode> modesByName = new LinkedHashMap<>();
    names.forEach(name -> addLockMode(modesByName, name, mode));
    return modesByName;
  }

  public static void addLockMode(Map<String, LockMode> modesByName, String name, LockMode mode) {
    if (modesByName.put(name, mode) != null) {
      throw new IllegalArgumentException(
          "the lock set names lock %s more than once"
              .formatted(Keys.formatKey(encodeLockName(name))));
    }
  }
}
