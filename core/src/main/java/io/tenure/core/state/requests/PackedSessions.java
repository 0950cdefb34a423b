package io.tenure.core.state.requests;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.EntryMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that have a single, ordinary result, in an open-addressing table without an object
 * for each. With many clients nearly every session is of that kind. See
 * journal/request-deduplication.md.
 */
final class PackedSessions {
  /** The heap size of a session at the table's mean load. */
  static final int SESSION_BYTES = 64;

  // The words of a slot. An empty slot has the log index 0.
  private static final int CLIENT_ID = 0;
  private static final int SEQUENCE = 1;
  private static final int LOG_INDEX = 2;
  private static final int EPOCH_AND_CLOCK = 3;
  private static final int FIELDS = 4;
  private static final int SLOT_WORDS = 5;

  private static final int CLOCK_BITS = 40;

  // The parts of FIELDS, from the lowest bit: these flags and the form of the result, the number of
  // the session's expiry
  // interval, and the distance from the first incomplete sequence to the sequence.
  private static final long DIRTY = 1;
  private static final long ORDERED = 2;
  private static final int FORM_SHIFT = 2;
  private static final int FORM_MASK = 3;
  private static final int FLAG_BITS = 4;
  private static final int INTERVAL_BITS = 32;
  private static final int DISTANCE_SHIFT = FLAG_BITS + INTERVAL_BITS;

  private static final double MAX_LOAD = 0.8;
  private static final double LOAD_AFTER_RESIZE = 0.6;

  private final long hashSeed;
  private final MemoryAccount defaultAccount;
  private long[] words = {};

  /** Each slot's account, unless it is the default. Empty until a session has another. */
  private @Nullable MemoryAccount[] accounts = {};

  private int slotCount;
  private int size;

  PackedSessions(long hashSeed, MemoryAccount defaultAccount) {
    this.hashSeed = hashSeed;
    this.defaultAccount = defaultAccount;
  }

  int getSize() {
    return size;
  }

  /**
   * Overwrites {@code session} with that of {@code clientId}, or returns false if there is none.
   */
  boolean readSession(long clientId, DeduplicationSession session) {
    int slot = size == 0 ? -1 : findSlot(clientId);
    boolean found = slot >= 0 && isOccupied(slot);
    if (found) {
      unpackSession(slot, session);
    }
    return found;
  }

  /** Adds or replaces {@code session}, or returns false without a change if it does not fit. */
  boolean writeSession(DeduplicationSession session) {
    long fields = session.getResultCount() == 1 ? encodeFields(session) : -1;
    if (fields < 0) {
      return false;
    }
    if (size + 1 > slotCount * MAX_LOAD) {
      rebuildTable(size + 1);
    }
    int slot = findSlot(session.clientId);
    size += isOccupied(slot) ? 0 : 1;
    int offset = slot * SLOT_WORDS;
    words[offset + CLIENT_ID] = session.clientId;
    words[offset + SEQUENCE] = session.getFirstSequence();
    words[offset + LOG_INDEX] = session.getFirstIndex();
    words[offset + EPOCH_AND_CLOCK] =
        session.lastPrimaryEpoch << CLOCK_BITS | session.lastClockMillis;
    words[offset + FIELDS] = fields;
    setAccount(slot, session.account);
    return true;
  }

  /** Removes the session of {@code clientId}, if there is one. */
  void removeSession(long clientId) {
    int slot = size == 0 ? -1 : findSlot(clientId);
    if (slot >= 0 && isOccupied(slot)) {
      clearSlot(slot);
    }
  }

  /** Reads each session into {@code session}, and passes it to {@code visitor}. */
  void visitSessions(DeduplicationSession session, Consumer<DeduplicationSession> visitor) {
    for (int slot = 0; slot < slotCount; slot++) {
      if (isOccupied(slot)) {
        unpackSession(slot, session);
        visitor.accept(session);
      }
    }
  }

  /**
   * Removes the sessions from before {@code cutoffMicros}, and passes each as in {@link
   * #visitSessions}.
   */
  void removeOlderSessions(
      long cutoffMicros, DeduplicationSession session, Consumer<DeduplicationSession> visitor) {
    for (int slot = 0; slot < slotCount; slot++) {
      while (isOccupied(slot)
          && decodeTimeMicros(words[slot * SLOT_WORDS + FIELDS]) < cutoffMicros) {
        unpackSession(slot, session);
        visitor.accept(session);
        clearSlot(slot);
      }
    }
    if (size < slotCount * LOAD_AFTER_RESIZE / 2) {
      rebuildTable(size);
    }
  }

  /** Returns a negative number if {@code session}, which has one result, does not fit. */
  private long encodeFields(DeduplicationSession session) {
    long sequence = session.getFirstSequence();
    long index = session.getFirstIndex();
    long distance = sequence - session.firstIncompleteSequence;
    long interval = session.lastTimeMicros / RequestTable.EXPIRY_INTERVAL_MICROS;
    int form = session.getFirstForm();
    if (form == DeduplicationSession.EXPLICIT_RESULT
        || index == 0
        || (session.lastOrderedSequence != 0 && session.lastOrderedSequence != sequence)
        || distance >>> (Long.SIZE - 1 - DISTANCE_SHIFT) != 0
        || interval >>> INTERVAL_BITS != 0
        || session.lastClockMillis >>> CLOCK_BITS != 0
        || session.lastPrimaryEpoch >>> (Long.SIZE - CLOCK_BITS) != 0) {
      return -1;
    }
    return distance << DISTANCE_SHIFT
        | interval << FLAG_BITS
        | (long) form << FORM_SHIFT
        | (session.lastOrderedSequence != 0 ? ORDERED : 0)
        | (session.dirty ? DIRTY : 0);
  }

  private void unpackSession(int slot, DeduplicationSession session) {
    int offset = slot * SLOT_WORDS;
    long sequence = words[offset + SEQUENCE];
    long index = words[offset + LOG_INDEX];
    long fields = words[offset + FIELDS];
    MemoryAccount account = accounts.length == 0 ? null : accounts[slot];
    session.resetSession(words[offset + CLIENT_ID], account == null ? defaultAccount : account);
    session.firstIncompleteSequence = sequence - (fields >>> DISTANCE_SHIFT);
    session.lastTimeMicros = decodeTimeMicros(fields);
    session.lastOrderedSequence = (fields & ORDERED) != 0 ? sequence : 0;
    session.lastPrimaryEpoch = words[offset + EPOCH_AND_CLOCK] >>> CLOCK_BITS;
    session.lastClockMillis = words[offset + EPOCH_AND_CLOCK] & ((1L << CLOCK_BITS) - 1);
    session.dirty = (fields & DIRTY) != 0;
    session.addPair(sequence, index, (int) (fields >>> FORM_SHIFT) & FORM_MASK);
  }

  private static long decodeTimeMicros(long fields) {
    return ((fields >>> FLAG_BITS) & ((1L << INTERVAL_BITS) - 1))
        * RequestTable.EXPIRY_INTERVAL_MICROS;
  }

  @SuppressWarnings("ReferenceEquality") // Accounts have identity.
  private void setAccount(int slot, @Nullable MemoryAccount account) {
    if (accounts.length == 0 && account != null && account != defaultAccount) {
      accounts = new MemoryAccount[slotCount];
    }
    if (accounts.length > 0) {
      accounts[slot] = account;
    }
  }

  /** Moves back each later slot whose search would otherwise stop at the emptied one. */
  private void clearSlot(int slot) {
    int emptySlot = slot;
    for (int next = getNextSlot(slot); isOccupied(next); next = getNextSlot(next)) {
      int homeSlot = computeHomeSlot(words[next * SLOT_WORDS + CLIENT_ID]);
      if (Math.floorMod(next - homeSlot, slotCount) >= Math.floorMod(next - emptySlot, slotCount)) {
        copySlot(words, accounts, next, emptySlot);
        emptySlot = next;
      }
    }
    words[emptySlot * SLOT_WORDS + LOG_INDEX] = 0;
    setAccount(emptySlot, null);
    size--;
  }

  private void rebuildTable(int sessionCount) {
    long[] oldWords = words;
    @Nullable MemoryAccount[] oldAccounts = accounts;
    slotCount = (int) Math.ceil(sessionCount / LOAD_AFTER_RESIZE);
    words = new long[Math.multiplyExact(slotCount, SLOT_WORDS)];
    accounts = new MemoryAccount[0];
    for (int slot = 0; slot * SLOT_WORDS < oldWords.length; slot++) {
      if (oldWords[slot * SLOT_WORDS + LOG_INDEX] != 0) {
        copySlot(oldWords, oldAccounts, slot, findSlot(oldWords[slot * SLOT_WORDS + CLIENT_ID]));
      }
    }
  }

  private void copySlot(
      long[] sourceWords, @Nullable MemoryAccount[] sourceAccounts, int sourceSlot, int slot) {
    System.arraycopy(sourceWords, sourceSlot * SLOT_WORDS, words, slot * SLOT_WORDS, SLOT_WORDS);
    setAccount(slot, sourceAccounts.length == 0 ? null : sourceAccounts[sourceSlot]);
  }

  /** Returns the slot of {@code clientId}, or the empty one at which its search ends. */
  private int findSlot(long clientId) {
    int slot = computeHomeSlot(clientId);
    while (isOccupied(slot) && words[slot * SLOT_WORDS + CLIENT_ID] != clientId) {
      slot = getNextSlot(slot);
    }
    return slot;
  }

  private int computeHomeSlot(long clientId) {
    return (int)
        ((Integer.toUnsignedLong(EntryMap.computeSeededHash(hashSeed, clientId, 0)) * slotCount)
            >>> 32);
  }

  private int getNextSlot(int slot) {
    return slot + 1 == slotCount ? 0 : slot + 1;
  }

  private boolean isOccupied(int slot) {
    return words[slot * SLOT_WORDS + LOG_INDEX] != 0;
  }
}
