package io.tenure.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's ordered key-value store, with keys compared as unsigned bytes. Calls block unless they
 * say otherwise, so they belong on a worker or in start-up code. Thread-safe.
 *
 * <p>A crash keeps a prefix of the written batches that includes all those written before the last
 * {@link #flush}.
 */
public interface StateStore extends Closeable {
  /** The result of {@link #tryGetValue} that has no answer. Compare it by identity. */
  @SuppressWarnings("MutablePublicArray")
  byte[] WOULD_BLOCK = new byte[0];

  /**
   * Returns the value of {@code key}, null if it is absent, or {@link #WOULD_BLOCK} if only {@link
   * #getValues} can tell. It never waits for the disk or for a lock, and leaves failures to {@link
   * #getValues}.
   */
  default byte @Nullable [] tryGetValue(byte[] key) {
    return WOULD_BLOCK;
  }

  /**
   * Returns false if {@code key} is known to have no stored row with a TTL deadline. It reads no
   * value. The producer of a batch may call it, and then sees the earlier batches.
   */
  default boolean mayHaveDeadline(byte[] key) {
    return true;
  }

  /**
   * Measures the key rows of the keyspace whose section of keys starts at {@code sectionStart}. It
   * does not block, and the result may be that of an earlier measurement.
   */
  default CompletableFuture<RowUsage> measureKeyRows(byte[] sectionStart) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("measureKeyRows"));
  }

  /**
   * Estimates the disk space of the key rows that {@link #measureKeyRows} measures. It neither
   * blocks nor starts frequent work.
   */
  default long estimateKeyBytes(byte[] sectionStart) {
    return 0;
  }

  /** Returns the space of replaced and deleted values that the store can reclaim. Thread-safe. */
  default long getGarbageBytes() {
    return 0;
  }

  /** Returns each key's value, or null where it is absent. */
  List<byte @Nullable []> getValues(List<byte[]> keys) throws IOException;

  /**
   * Like {@link #getValues}, but may end after the value with which the total exceeds {@code
   * maxBytes}.
   */
  default List<byte @Nullable []> getLeadingValues(List<byte[]> keys, long maxBytes)
      throws IOException {
    return getValues(keys);
  }

  /** Applies atomically the changes that {@code producer} makes. */
  void writeBatch(Consumer<Batch> producer) throws IOException;

  void flush() throws IOException;

  /** Returns the free space that the store needs to merge the data that it has. Thread-safe. */
  default long getCompactionBytes() {
    return 0;
  }

  /**
   * Like {@link #flush}, but may be slow until the next batch, to leave the disk and the CPU to
   * requests.
   */
  default void flushPaced() throws IOException {
    flush();
  }

  /** Returns an unchanging view of the batches written so far. */
  View openView() throws IOException;

  /**
   * Like {@link #openView()}, for scans between {@code fromKey} and {@code toKey} only. Writes to
   * other keys cost nothing extra while it is open.
   */
  default View openView(byte[] fromKey, byte[] toKey) throws IOException {
    return openView();
  }

  /**
   * Collects the changes of one batch, which apply in order. Arguments are copied during the call.
   */
  interface Batch {
    void put(byte[] key, byte[] value, int valueOffset, int valueLength);

    void delete(byte[] key);

    /** Deletes from {@code fromKey} inclusive to {@code toKey} exclusive. */
    void deleteRange(byte[] fromKey, byte[] toKey);

    /**
     * Hints whether the following puts are unlikely to be read, as on a secondary, so that they
     * need not stay in the page cache. A batch starts with false.
     */
    default void setCold(boolean cold) {}
  }

  /** The store at one instant. */
  interface View extends Closeable {
    /**
     * Visits the rows from {@code fromKey} inclusive to {@code toKey} exclusive in order, until
     * {@code visitor} returns false.
     */
    default void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) throws IOException {
      scanRows(fromKey, toKey, /* reverse= */ false, visitor);
    }

    /** With {@code reverse}, visits the same range from its highest key. */
    void scanRows(byte[] fromKey, byte[] toKey, boolean reverse, RowVisitor visitor)
        throws IOException;
  }

  /** A number of rows, and the size of their keys and values as they are stored. */
  record RowUsage(long rowCount, long byteCount) {
    public static final RowUsage NONE = new RowUsage(0, 0);

    public RowUsage add(RowUsage other) {
      return new RowUsage(rowCount + other.rowCount, byteCount + other.byteCount);
    }
  }

  /** Receives the rows of a scan. */
  interface RowVisitor {
    int LARGE_VALUE_BYTES = 64 << 10;

    boolean visitRow(byte[] key, byte[] value);

    /**
     * Returns false to end the scan before {@code key}. A store may ask before it reads a value of
     * more than {@link #LARGE_VALUE_BYTES}.
     */
    default boolean acceptLargeRow(byte[] key) {
      return true;
    }
  }
}
