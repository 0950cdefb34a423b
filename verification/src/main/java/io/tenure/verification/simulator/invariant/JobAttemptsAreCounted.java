package io.tenure.verification.simulator.invariant;

import io.tenure.client.ClaimedKey;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.protocol.JobRow;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.verification.simulator.SimulatedCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A claim's attempt is the number of grants since the job's last write. A job moves to the
 * dead-letter prefix whole, in one record, and only after its attempts; a claim with a limit gets
 * no such job. A delay has the requested length. {@link ClaimsMatchLog} checks that it holds.
 */
public final class JobAttemptsAreCounted extends Invariant {
  public static final DeadLetterPolicy POLICY =
      new DeadLetterPolicy(2, ClaimsMatchLog.HASH_TAG + "/dead/");

  private final Map<String, byte[]> valuesByJob = new HashMap<>();
  private final Map<String, Long> grantCountsByJob = new HashMap<>();
  private final Map<Long, Long> attemptsByToken = new HashMap<>();
  private final Map<Long, Long> delayMicrosByIndex = new HashMap<>();

  public JobAttemptsAreCounted(SimulatedCluster cluster) {
    super(cluster);
  }

  public void checkClaim(ClaimedKey job, boolean limited) {
    long token = job.lock().fencingToken();
    Long attempt = attemptsByToken.get(token);
    // Below level 3 nothing is counted, and a retry returns the key's present version.
    if (attempt != null && job.entry().version() < token) {
      checkCondition(
          job.attempt() == attempt,
          "token %d has attempt %d, but is grant %d of %s",
          token,
          job.attempt(),
          attempt,
          job.entry());
      checkCondition(
          !limited || attempt <= POLICY.maxAttempts(),
          "token %d has attempt %d, beyond %s",
          token,
          attempt,
          POLICY);
    }
  }

  /** Checks a put with {@code delay} that was acknowledged with {@code version}. */
  public void checkDelay(long version, Duration delay) {
    Long delayMicros = delayMicrosByIndex.get(version);
    checkCondition(
        delayMicros != null && delayMicros == delay.toMillis() * 1000,
        "the put at index %d has a delay of %s us; expected %s",
        version,
        delayMicros,
        delay);
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    for (Effect effect : effects) {
      String key = CommittedModel.decodeKey(effect);
      if (effect instanceof Effect.Put put && key.startsWith(POLICY.prefix())) {
        checkMove(record, put, effects);
      } else if (effect instanceof Effect.Put put && JobRow.DELAY.isKindOf(put.key())) {
        cluster.getCoverage().increment("client.delayed_jobs");
        delayMicrosByIndex.put(record.getIndex(), put.deadlineMicros() - record.getTimeMicros());
      } else if (effect instanceof Effect.Put put && key.startsWith(ClaimsMatchLog.PREFIX)) {
        valuesByJob.put(key, put.value());
        grantCountsByJob.remove(key);
      } else if (effect.kind() == EffectKind.LOCK_GRANT
          && key.startsWith(ClaimsMatchLog.PREFIX)
          && isCounted(effects)) {
        attemptsByToken.put(record.getIndex(), grantCountsByJob.merge(key, 1L, Long::sum));
      }
    }
  }

  /** Only an upgraded cluster can have a primary that does not know of level 3 yet. */
  private boolean isCounted(List<Effect> effects) {
    return cluster.getSpec().featureLevel > ClusterMode.PREVIOUS_FEATURE_LEVEL
        || effects.stream().anyMatch(effect -> JobRow.ATTEMPTS.isKindOf(effect.key()));
  }

  private void checkMove(LogRecord record, Effect.Put put, List<Effect> effects) {
    cluster.getCoverage().increment("client.dead_letters");
    String job =
        ClaimsMatchLog.PREFIX + CommittedModel.decodeKey(put).substring(POLICY.prefix().length());
    checkCondition(
        Arrays.equals(put.value(), valuesByJob.remove(job))
            && effects.stream()
                .anyMatch(
                    effect ->
                        effect.kind() == EffectKind.DELETE
                            && CommittedModel.decodeKey(effect).equals(job)),
        "%s does not move the value of %s",
        record,
        job);
    long grantCount = grantCountsByJob.getOrDefault(job, 0L);
    checkCondition(
        grantCount >= POLICY.maxAttempts(),
        "%s moves %s after %d attempts",
        record,
        job,
        grantCount);
  }
}
