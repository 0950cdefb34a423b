package io.tenure.storage.state;

import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.StateStore;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Builds the serialized form of a RocksDB write batch, so that a batch crosses JNI once.
 *
 * <p>The form is that of RocksDB's write-ahead log records, which it keeps stable: an 8-byte
 * sequence, a 4-byte little-endian count, and tagged operations.
 */
final class EncodedBatch implements StateStore.Batch {
  private static final int DELETE_TAG = 0x0;
  private static final int PUT_TAG = 0x1;
  private static final int DELETE_RANGE_TAG = 0xF;
  private static final int MAX_RETAINED_BYTES = 32 << 20;

  private final Consumer<byte[]> putListener;
  private ByteWriter writer = new ByteWriter();
  private int operationCount;

  EncodedBatch(Consumer<byte[]> putListener) {
    this.putListener = putListener;
  }

  /** Returns the serialized batch of the changes that {@code producer} makes. */
  byte[] encodeChanges(Consumer<StateStore.Batch> producer) {
    operationCount = 0;
    writer.truncate(0);
    writer.writeLong(0);
    writer.writeInt(0);
    producer.accept(this);
    writer.setInt(Long.BYTES, Integer.reverseBytes(operationCount));
    byte[] bytes = writer.toByteArray();
    if (bytes.length > MAX_RETAINED_BYTES) {
      writer = new ByteWriter();
    }
    return bytes;
  }

  @Override
  public void put(byte[] key, byte[] value, int valueOffset, int valueLength) {
    putListener.accept(key);
    startOperation(PUT_TAG, key);
    writer.writeVarInt(valueLength);
    writer.writeRaw(value, valueOffset, valueLength);
  }

  @Override
  public void delete(byte[] key) {
    startOperation(DELETE_TAG, key);
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    // RocksDB rejects an inverted range only after it has applied the operations before it.
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      startOperation(DELETE_RANGE_TAG, fromKey);
      writer.writeBytes(toKey);
    }
  }

  private void startOperation(int tag, byte[] key) {
    operationCount++;
    writer.writeByte(tag);
    writer.writeBytes(key);
  }
}
