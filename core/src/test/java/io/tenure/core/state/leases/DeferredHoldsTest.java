package io.tenure.core.state.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeferredHoldsTest {
  private final MemoryAccount account = new MemoryBudget(1 << 30).getOwnCaller().retained();
  private final LeaseTable table = new LeaseTable(1);
  private long index;
  private long timeMicros;

  @Test
  void chargesAShortHoldButCreatesNoRow() {
    long token = grantLock();
    assertThat(table.getChangedRowCount()).isZero();
    assertThat(account.getUsedBytes()).isGreaterThan(300);
    assertThat(table.getDeadlineLimitMicros()).isGreaterThan(1_000_000);

    releaseLock(token);
    table.startServing();
    assertThat(table.getLeaseCount()).isZero();
    assertThat(account.getUsedBytes()).isZero();
  }

  @Test
  void leavesAPromotionOnlyTheGrantsOfTheLastHalfSecond() {
    for (int count = 0; count < 1000; count++) {
      timeMicros += 10_000;
      grantLock();
    }
    assertThat(table.getLockCount()).isBetween(950, 975);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 300, 5000})
  void servesExactlyTheLiveGrants(int heldCount) {
    SplittableRandom random = new SplittableRandom(heldCount);
    List<Long> tokens = new ArrayList<>();
    for (int step = 0; step < 30_000; step++) {
      if (random.nextInt(2 * heldCount) >= tokens.size()) {
        tokens.add(grantLock());
      } else {
        releaseLock(tokens.remove(random.nextInt(tokens.size())));
      }
    }

    table.startServing();
    assertThat(table.getLeaseCount()).isEqualTo(tokens.size());
    assertThat(tokens).allMatch(token -> table.findGrant(createName(token), token) != null);
    table.stopServing();
    table.removeAllLeases();
    assertThat(account.getUsedBytes()).isZero();
  }

  private long grantLock() {
    long token = index + 1;
    applyRecord(
        createLeaseChange(EffectKind.LEASE_GRANT, token),
        createLockChange(EffectKind.LOCK_GRANT, token));
    return token;
  }

  private void releaseLock(long token) {
    applyRecord(
        createLockChange(EffectKind.LOCK_RELEASE, token),
        createLeaseChange(EffectKind.LEASE_RELEASE, token));
  }

  private Effect createLeaseChange(EffectKind kind, long token) {
    return new Effect.LeaseChange(
        kind, LeaseIds.createLeaseId(0, token), timeMicros + 1_000_000, 1000, true, "", 0, "");
  }

  private static Effect createLockChange(EffectKind kind, long token) {
    return new Effect.LockChange(
        kind, createName(token), LeaseIds.createLeaseId(0, token), token, "");
  }

  private static byte[] createName(long token) {
    return ("lock/" + token).getBytes(StandardCharsets.UTF_8);
  }

  private void applyRecord(Effect first, Effect second) {
    ByteWriter writer = new ByteWriter();
    first.encode(writer);
    second.encode(writer);
    index++;
    for (EffectReader effects = new EffectReader(new ByteReader(writer.toByteArray()));
        effects.readNext(); ) {
      table.applyCommittedEffect(effects, index, timeMicros, account);
    }
  }
}
