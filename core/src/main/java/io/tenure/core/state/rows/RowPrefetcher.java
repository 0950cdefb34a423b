package io.tenure.core.state.rows;

import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;

/**
 * Loads into the CPU's cache what some records and their rows need. Applied one by one, each record
 * waits for five cache misses in turn; in these short loops the misses of all records overlap. See
 * journal/throughput.md.
 */
public final class RowPrefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  /** The hardware prefetches the rest of a longer array. */
  private static final int MAX_ARRAY_BYTES = 1024;

  /** Keeps the compiler from removing the loads. */
  int loadedSum;

  public void prefetchRows(RowTable rows, LogRecord[] records) {
    int sum = 0;
    for (LogRecord record : records) {
      sum += record.getSize();
    }
    for (LogRecord record : records) {
      sum += loadArray(record.getBytes());
    }
    int[] hashes = new int[records.length];
    int hashCount = 0;
    for (LogRecord record : records) {
      EffectReader effect = RecordBody.openEffects(record);
      if (effect.readNext() && Row.isKeyEffect(effect.getKind())) {
        hashes[hashCount++] =
            rows.entries.computeHash(
                effect.getArray(), effect.getKeyOffset(), effect.getKeyLength());
      }
    }
    for (int i = 0; i < hashCount; i++) {
      CacheEntry first = rows.entries.findFirst(hashes[i]);
      sum += first == null ? 0 : first.getByteCount();
    }
    for (int i = 0; i < hashCount; i++) {
      CacheEntry entry = rows.entries.findFirst(hashes[i]);
      while (entry != null && entry.hash != hashes[i]) {
        entry = entry.next;
      }
      sum += entry == null ? 0 : entry.prefetchArray();
    }
    loadedSum = sum;
  }

  /** Reads one byte of each cache line, and returns their sum. */
  static int loadArray(byte[] array) {
    int sum = 0;
    for (int offset = Math.min(array.length, MAX_ARRAY_BYTES) - 1;
        offset >= 0;
        offset -= CACHE_LINE_BYTES) {
      sum += array[offset];
    }
    return sum;
  }
}
