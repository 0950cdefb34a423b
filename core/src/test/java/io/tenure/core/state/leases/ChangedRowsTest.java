package io.tenure.core.state.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangedRowsTest {
  private static final long LEASE_ID = 1;

  private final LeaseTable table = new LeaseTable(1);
  private final MemoryAccount account = new MemoryBudget(1 << 30).getOwnCaller().retained();
  private final StoreBatch batch = new StoreBatch();
  private final List<Effect> storedEffects = new ArrayList<>();
  private long storedBytes;

  @Test
  void queuedBatchHoldsNoCopyOfLockName() {
    byte[] name = new byte[1000];
    grantLease(1, 5);
    table.applyEffect(
        new Effect.LockChange(EffectKind.LOCK_GRANT, name, LEASE_ID, 2, ""), 2, account);
    table.drainChanges(new Keyspace(0, (byte) 0), /* agesIndex= */ 0, batch);

    name[0] = 1; // Only an array that the batch shares with the table shows this.
    writeBatch();

    assertThat(storedEffects.getLast().key()).isEqualTo(name);
    assertThat(batch.getByteCount()).isBetween(storedBytes, storedBytes + 64);
  }

  @Test
  void queuedBatchOmitsLaterRenewal() {
    grantLease(1, 5);
    table.drainChanges(new Keyspace(0, (byte) 0), /* agesIndex= */ 0, batch);

    grantLease(2, 6);
    writeBatch();

    assertThat(((Effect.LeaseChange) storedEffects.getFirst()).deadlineMicros()).isEqualTo(5);
  }

  private void grantLease(long index, long deadlineMicros) {
    table.applyEffect(
        new Effect.LeaseChange(
            EffectKind.LEASE_GRANT, LEASE_ID, deadlineMicros, 1000, false, "", 0, ""),
        index,
        account);
  }

  private void writeBatch() {
    batch.applyChanges(
        new StateStore.Batch() {
          @Override
          public void put(byte[] key, byte[] value, int valueOffset, int valueLength) {
            storedBytes += key.length + valueLength;
            storedEffects.add(
                Effect.decode(
                    new ByteReader(
                        Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength))));
          }

          @Override
          public void delete(byte[] key) {}

          @Override
          public void deleteRange(byte[] fromKey, byte[] toKey) {}
        });
  }
}
