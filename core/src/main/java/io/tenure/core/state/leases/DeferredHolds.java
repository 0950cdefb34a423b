package io.tenure.core.state.leases;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.EffectReader;
import io.tenure.runtime.ByteReader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recent grants of a lock with its own lease that a secondary has not entered into its {@link
 * LeaseTable}. Most are released within milliseconds, and then never become rows. Nothing reads a
 * secondary's table, so a grant may wait until another effect names its lease, or the table is
 * stored or serves. See journal/lock-cycles.md.
 */
final class DeferredHolds {
  private static final int MIN_CAPACITY = 8;

  /** With the delay, this bounds the work of a promotion. */
  private static final int MAX_CAPACITY = 2048;

  /** A grant waits for once to twice this, if later grants arrive. */
  private static final long DELAY_MICROS = 250_000;

  /** With its effects, a grant is charged about as much as its rows will be. */
  private static final int ROW_BYTES = 320;

  private static final long[] NO_LEASE_IDS = {};
  private static final int[] NO_LENGTHS = {};
  private static final byte[][] NO_EFFECTS = {};

  private final LeaseTable table;

  /** Rising from {@link #start} to {@link #end}. */
  private long[] leaseIds = NO_LEASE_IDS;

  /** Each grant's encoded effects, or null once it has left. That at {@link #start} has not. */
  private byte[] @Nullable [] effects = NO_EFFECTS;

  /** The lengths of those arrays, which have left the CPU's cache when a release arrives. */
  private int[] lengths = NO_LENGTHS;

  private @Nullable MemoryAccount account;
  private int start;
  private int end;
  private long nextEntryMicros;

  /** The grants up to this lease enter the table at {@link #nextEntryMicros}. */
  private long agingLeaseId;

  DeferredHolds(LeaseTable table) {
    this.table = table;
  }

  /** Adds the grant of the record at {@code timeMicros}. All calls must pass the same account. */
  void addHold(long leaseId, byte[] encodedEffects, long timeMicros, MemoryAccount holdAccount) {
    if (timeMicros >= nextEntryMicros) {
      enterHoldsUpTo(agingLeaseId);
      agingLeaseId = leaseId;
      nextEntryMicros = timeMicros + DELAY_MICROS;
    }
    if (end == leaseIds.length) {
      makeRoom();
    }
    if (account == null) {
      account = holdAccount;
    }
    account.charge(ROW_BYTES + encodedEffects.length);
    leaseIds[end] = leaseId;
    lengths[end] = encodedEffects.length;
    effects[end++] = encodedEffects;
  }

  /** Returns the slot of the lease's grant, or -1. It is valid until the next change. */
  int findSlot(long leaseId) {
    if (start == end || leaseId < leaseIds[start]) {
      return -1;
    }
    int slot =
        leaseIds[start] == leaseId ? start : Arrays.binarySearch(leaseIds, start, end, leaseId);
    return slot >= 0 && effects[slot] != null ? slot : -1;
  }

  /** Removes a grant, and returns its effects. */
  byte[] removeHold(int slot) {
    byte[] encodedEffects = Objects.requireNonNull(effects[slot]);
    Objects.requireNonNull(account).release(ROW_BYTES + lengths[slot]);
    effects[slot] = null;
    while (start < end && effects[start] == null) {
      start++;
    }
    if (start == end) {
      start = 0;
      end = 0;
    }
    return encodedEffects;
  }

  /** Enters the lease's grant into the table, if it is here. */
  void enterHold(long leaseId) {
    int slot = findSlot(leaseId);
    if (slot >= 0) {
      EffectReader reader = new EffectReader(new ByteReader(removeHold(slot)));
      while (reader.readNext()) {
        table.applyEffect(
            reader.toEffect(), LeaseIds.getIndex(leaseId), Objects.requireNonNull(account));
      }
    }
  }

  void enterAllHolds() {
    enterHoldsUpTo(Long.MAX_VALUE);
    leaseIds = NO_LEASE_IDS;
    lengths = NO_LENGTHS;
    effects = NO_EFFECTS;
  }

  private void enterHoldsUpTo(long lastLeaseId) {
    while (start < end && leaseIds[start] <= lastLeaseId) {
      enterHold(leaseIds[start]);
    }
  }

  /** Leaves half of the slots free. */
  private void makeRoom() {
    int count = 0;
    for (int slot = start; slot < end; slot++) {
      if (effects[slot] != null) {
        leaseIds[count] = leaseIds[slot];
        lengths[count] = lengths[slot];
        effects[count++] = effects[slot];
      }
    }
    int capacity = Math.clamp(2L * count, MIN_CAPACITY, MAX_CAPACITY);
    start = 0;
    end = count;
    if (count > capacity / 2) {
      enterHoldsUpTo(leaseIds[count - capacity / 2 - 1]);
    }
    leaseIds = Arrays.copyOfRange(leaseIds, start, start + capacity);
    lengths = Arrays.copyOfRange(lengths, start, start + capacity);
    effects = Arrays.copyOf(Arrays.copyOfRange(effects, start, end), capacity);
    end -= start;
    start = 0;
  }
}
