package io.tenure.core.state.format;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Ends each stored value with a checksum of its row. The store's own checksums are computed anew by
 * every flush and compaction, so they miss a row that changed in memory. A snapshot would copy that
 * row, and the two copies would outvote the intact replica in a scrub.
 */
public final class ChecksummedStateStore implements StateStore {
  private final StateStore store;

  public ChecksummedStateStore(StateStore store) {
    this.store = store;
  }

  @Override
  public byte @Nullable [] tryGetValue(byte[] key) {
    byte[] stored = store.tryGetValue(key);
    if (stored == null) {
      return null;
    }
    return isIntact(key, stored) ? removeChecksum(stored) : WOULD_BLOCK;
  }

  @Override
  public boolean mayHaveDeadline(byte[] key) {
    return store.mayHaveDeadline(key);
  }

  @Override
  public long estimateKeyBytes(byte[] sectionStart) {
    return store.estimateKeyBytes(sectionStart);
  }

  @Override
  public List<byte @Nullable []> getValues(List<byte[]> keys) throws IOException {
    return getLeadingValues(keys, Long.MAX_VALUE);
  }

  @Override
  public List<byte @Nullable []> getLeadingValues(List<byte[]> keys, long maxBytes)
      throws IOException {
    List<byte @Nullable []> values = new ArrayList<>(store.getLeadingValues(keys, maxBytes));
    for (int i = 0; i < values.size(); i++) {
      byte[] stored = values.get(i);
      if (stored != null) {
        if (!isIntact(keys.get(i), stored)) {
          throw new DamagedRowException(keys.get(i));
        }
        values.set(i, removeChecksum(stored));
      }
    }
    return values;
  }

  @Override
  public void writeBatch(Consumer<Batch> producer) throws IOException {
    store.writeBatch(batch -> producer.accept(new ChecksummedBatch(batch)));
  }

  @Override
  public void flush() throws IOException {
    store.flush();
  }

  @Override
  public void flushPaced() throws IOException {
    store.flushPaced();
  }

  @Override
  public View openView() throws IOException {
    return new ChecksummedView(store.openView());
  }

  @Override
  public View openView(byte[] fromKey, byte[] toKey) throws IOException {
    return new ChecksummedView(store.openView(fromKey, toKey));
  }

  @Override
  public void close() throws IOException {
    store.close();
  }

  private static int computeChecksum(byte[] key, byte[] value, int valueOffset, int valueLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(value, valueOffset, valueLength);
    return (int) checksum.getValue();
  }

  private static boolean isIntact(byte[] key, byte[] stored) {
    int valueLength = stored.length - Integer.BYTES;
    return valueLength >= 0
        && new ByteReader(stored, valueLength, Integer.BYTES).readInt()
            == computeChecksum(key, stored, 0, valueLength);
  }

  private static byte[] removeChecksum(byte[] stored) {
    return Arrays.copyOf(stored, stored.length - Integer.BYTES);
  }

  private static final class ChecksummedBatch implements Batch {
    private final Batch batch;
    private final ByteWriter stored = new ByteWriter();

    ChecksummedBatch(Batch batch) {
      this.batch = batch;
    }

    @Override
    public void put(byte[] key, byte[] value, int valueOffset, int valueLength) {
      stored.truncate(0);
      stored.writeRaw(value, valueOffset, valueLength);
      stored.writeInt(computeChecksum(key, value, valueOffset, valueLength));
      batch.put(key, stored.getArray(), 0, stored.getSize());
    }

    @Override
    public void delete(byte[] key) {
      batch.delete(key);
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
      batch.deleteRange(fromKey, toKey);
    }

    @Override
    public void setCold(boolean cold) {
      batch.setCold(cold);
    }
  }

  private record ChecksummedView(View view) implements View {
    @Override
    public void scanRows(byte[] fromKey, byte[] toKey, boolean reverse, RowVisitor visitor)
        throws IOException {
      List<byte[]> damagedKeys = new ArrayList<>();
      view.scanRows(
          fromKey,
          toKey,
          reverse,
          new RowVisitor() {
            @Override
            public boolean visitRow(byte[] key, byte[] stored) {
              if (isIntact(key, stored)) {
                return visitor.visitRow(key, removeChecksum(stored));
              }
              damagedKeys.add(key);
              return false;
            }

            @Override
            public boolean acceptLargeRow(byte[] key) {
              return visitor.acceptLargeRow(key);
            }
          });
      if (!damagedKeys.isEmpty()) {
        throw new DamagedRowException(damagedKeys.getFirst());
      }
    }

    @Override
    public void close() throws IOException {
      view.close();
    }
  }
}
