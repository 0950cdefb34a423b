package io.tenure.core.state.rows;

import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;

/**
 * Loads into the CPU's cache what some records and their rows need. Applied one by one, each record
 * waits for several cache misses in turn; in these short loops the misses of all records overlap.
 * See journal/throughput.md.
 */
public final class RowPrefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  /** The hardware prefetches the rest of a longer array. */
  private static final int MAX_ARRAY_BYTES = 1024;

  /** Covers a cached row's header and a typical key. */
  private static final int ROW_BYTES = 2 * CACHE_LINE_BYTES + 1;

  /** Keeps the compiler from removing the loads. */
  int loadedSum;

  public void prefetchRows(RowTable rows, LogRecord[] records) {
    int sum = 0;
    for (LogRecord record : records) {
      sum += record.getSize();
    }
    for (LogRecord record : records) {
      sum += loadRange(record.getBytes(), 0, record.getBytes().length);
    }
    if (!rows.isIndexing()) {
      loadedSum = sum;
      return;
    }
    int[] hashes = new int[records.length];
    int hashCount = 0;
    for (LogRecord record : records) {
      EffectReader effect = RecordBody.openEffects(record);
      if (effect.readNext() && Row.isKeyEffect(effect.getKind())) {
        hashes[hashCount++] =
            RowTable.computeHash(rows.cache, rows.keyspace.partition(), effect.getArray(), effect.getKeyOffset(), effect.getKeyLength());
      }
    }
    RowCache cache = rows.cache;
    for (int i = 0; i < hashCount; i++) {
      sum += (int) cache.index.prefetchSlot(hashes[i]);
    }
    for (int i = 0; i < hashCount; i++) {
      long address = cache.index.findFirstAddress(hashes[i]);
      if (address != RowIndex.NO_ADDRESS) {
        sum += loadRange(cache.getSegment(address).array, RowCache.getOffset(address), ROW_BYTES);
      }
    }
    loadedSum = sum;
  }

  /** Reads one byte of each cache line, and returns their sum. */
  private static int loadRange(byte[] array, int startOffset, int length) {
    int sum = 0;
    int endOffset = Math.min(array.length, startOffset + Math.min(length, MAX_ARRAY_BYTES));
    for (int offset = endOffset - 1; offset >= startOffset; offset -= CACHE_LINE_BYTES) {
      sum += array[offset];
    }
    return sum;
  }
}
