package io.tenure.core.state.rows;

import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;

/**
 * Loads into the CPU's cache what the next records and calls need. Handled one by one, each waits
 * for several cache misses in turn; in these short loops the misses of all overlap. See
 * journal/throughput.md and journal/secondary-apply.md.
 */
public final class RowPrefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  /** The hardware prefetches the rest of a longer array. */
  private static final int MAX_ARRAY_BYTES = 1024;

  /** More than a CPU has cache misses in flight. */
  private static final int MAX_PENDING_KEYS = 32;

  private final RowCache cache;
  private final int[] pendingHashes = new int[MAX_PENDING_KEYS];
  private final long[] addresses = new long[MAX_PENDING_KEYS];
  private final EffectReader effectReader = new EffectReader();
  private int pendingCount;

  public RowPrefetcher(RowCache cache) {
    this.cache = cache;
  }

  /** Notes the keys whose rows a call will read, or replace when its record commits. */
  public void addOperation(int partition, Operation operation) {
    switch (operation) {
      case Operation.Get get -> addKey(partition, get.key());
      case Mutation.Put put -> addKey(partition, put.key());
      case Mutation.Delete delete -> addKey(partition, delete.key());
      case Mutation.Increment increment -> addKey(partition, increment.key());
      case Operation.Transaction transaction when !transaction.mutations().isEmpty() ->
          addOperation(partition, transaction.mutations().getFirst());
      default -> {}
    }
  }

  /** Loads {@code records}, and the rows that they replace. */
  public void prefetchRecords(RowTable rows, LogRecord[] records) {
    int sum = 0;
    for (LogRecord record : records) {
      sum += record.getSize();
    }
    for (int i = 0; i < records.length && rows.mayCommitRows(); i++) {
      sum += loadArray(records[i].getBytes());
    }
    cache.prefetchedSum += sum;
    if (!rows.isIndexing() || !rows.mayCommitRows()) {
      return;
    }
    for (LogRecord record : records) {
      EffectReader effect = effectReader.openRecord(record);
      if (effect.readNext() && Row.isKeyEffect(effect.getKind())) {
        addKey(
            rows.keyspace.partition(),
            effect.getArray(),
            effect.getKeyOffset(),
            effect.getKeyLength());
      }
    }
    prefetchPendingRows();
  }

  /** Loads the rows of the keys that were noted since the last call. */
  public void prefetchPendingRows() {
    int count = pendingCount;
    pendingCount = 0;
    if (count < 2) {
      return;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += cache.index.prefetchSlot(pendingHashes[i]);
    }
    // Each loop takes one step of the chain from a slot to a value, and has no branch on its loads.
    int rowCount = 0;
    for (int i = 0; i < count; i++) {
      addresses[rowCount] = cache.index.findFirstAddress(pendingHashes[i]);
      rowCount += Long.signum(addresses[rowCount] - RowIndex.NO_ADDRESS);
    }
    for (int i = 0; i < rowCount; i++) {
      sum += cache.getSegment(addresses[i]).endOffset;
    }
    for (int i = 0; i < rowCount; i++) {
      sum += loadRowStart(cache.getSegment(addresses[i]).array, RowCache.getOffset(addresses[i]));
    }
    cache.prefetchedSum += sum;
  }

  private void addKey(int partition, byte[] key) {
    addKey(partition, key, 0, key.length);
  }

  private void addKey(int partition, byte[] array, int keyOffset, int keyLength) {
    pendingHashes[pendingCount++] =
        RowTable.computeHash(cache, partition, array, keyOffset, keyLength);
    if (pendingCount == MAX_PENDING_KEYS) {
      prefetchPendingRows();
    }
  }

  /**
   * Reads a row's header and a typical key. The array's length is a cache miss too, so only a
   * branch depends on it.
   */
  private static int loadRowStart(byte[] array, int offset) {
    return offset + 2 * CACHE_LINE_BYTES < array.length
        ? array[offset] + array[offset + CACHE_LINE_BYTES] + array[offset + 2 * CACHE_LINE_BYTES]
        : array[offset];
  }

  /** Reads one byte of each cache line, and returns their sum. */
  private static int loadArray(byte[] array) {
    int sum = 0;
    int endOffset = Math.min(array.length, MAX_ARRAY_BYTES);
    for (int offset = endOffset - 1; offset >= 0; offset -= CACHE_LINE_BYTES) {
      sum += array[offset];
    }
    return sum;
  }
}
