package io.tenure.core.state.transactions;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.state.format.StoreBatch;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.request.Mutation;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A partition's committed intents and decisions, by the index of their record. Most end before the
 * next write-back, and so never reach the store.
 */
public final class TransactionTable {
  private static final int ENTRY_BYTES = 384;
  private static final int ELEMENT_BYTES = 64;

  private final MemoryAccount account;
  private final NavigableMap<Long, TransactionEntry> entriesByIndex = new TreeMap<>();
  private final List<Long> deletedIndexes = new ArrayList<>(0);

  /** The store has the entries up to this index. */
  private long storedIndex;

  private long byteCount;

  public TransactionTable(MemoryAccount account) {
    this.account = account;
  }

  public boolean isEmpty() {
    return entriesByIndex.isEmpty();
  }

  /** Returns the heap size of all entries. */
  public long getByteCount() {
    return byteCount;
  }

  public Map<Long, TransactionEntry> getEntries() {
    return Collections.unmodifiableMap(entriesByIndex);
  }

  /** Applies the {@code entry} of the record at {@code index}. */
  public void applyEntry(long index, TransactionEntry entry) {
    switch (entry) {
      case TransactionEntry.Intent _, TransactionEntry.Decision _ -> {
        entriesByIndex.put(index, entry);
        addBytes(estimateBytes(entry));
      }
      case TransactionEntry.Commit commit -> removeEntry(commit.prepareIndex());
      case TransactionEntry.Abort abort -> removeEntry(abort.prepareIndex());
      case TransactionEntry.Discard discard ->
          discard.deliveries().forEach(delivery -> removeEntry(delivery.decisionIndex()));
    }
  }

  /** Adds the changes since the last call to {@code batch}. */
  public void drainChanges(Keyspace keyspace, StoreBatch batch) {
    for (long index : deletedIndexes) {
      batch.deleteRow(keyspace.createOrderedKey(Keyspace.TRANSACTIONS, index));
    }
    deletedIndexes.clear();
    for (Map.Entry<Long, TransactionEntry> row :
        entriesByIndex.tailMap(storedIndex, /* inclusive= */ false).entrySet()) {
      ByteWriter value = new ByteWriter();
      row.getValue().encode(value);
      storedIndex = row.getKey();
      batch.putRow(
          keyspace.createOrderedKey(Keyspace.TRANSACTIONS, storedIndex), value.toByteArray());
    }
  }

  /** Restores the next stored row, in key order. */
  public void restoreRow(byte[] storeKey, ByteReader value) {
    storedIndex = Keyspace.decodeOrder(storeKey);
    applyEntry(storedIndex, TransactionEntry.decode(value));
  }

  /** Releases the memory of a state that is replaced. */
  public void discardEntries() {
    entriesByIndex.clear();
    addBytes(-byteCount);
  }

  /** Returns the heap size of an intent or a decision. */
  public static long estimateBytes(TransactionEntry entry) {
    long entryBytes = ENTRY_BYTES;
    if (entry instanceof TransactionEntry.Intent intent) {
      for (Mutation mutation : intent.mutations()) {
        entryBytes +=
            ELEMENT_BYTES
                + Objects.requireNonNull(mutation.findKey()).length
                + (mutation instanceof Mutation.Put put ? put.value().length : 0L);
      }
      for (byte[] key : intent.sharedKeys()) {
        entryBytes += ELEMENT_BYTES + (long) key.length;
      }
    } else if (entry instanceof TransactionEntry.Decision decision) {
      entryBytes += (long) ELEMENT_BYTES * decision.intents().size();
    }
    return entryBytes;
  }

  private void removeEntry(long index) {
    TransactionEntry entry = entriesByIndex.remove(index);
    // A forced recovery deletes a damaged row, which only the replicas that restart then lack.
    if (entry != null) {
      addBytes(-estimateBytes(entry));
      if (index <= storedIndex) {
        deletedIndexes.add(index);
      }
    }
  }

  private void addBytes(long addedBytes) {
    byteCount += addedBytes;
    account.charge(addedBytes);
  }
}
