package io.tenure.storage.state;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A {@link StateStore} on RocksDB alone, tuned for reads and little compaction: a column family per
 * shard of the partitions, universal compaction, whole indexes and filters in memory, no block
 * cache, and LZ4 for each row. See journal/value-log.md.
 *
 * <p>A crash keeps a prefix of each partition's batches. The indexes have no memory limit, and the
 * rows of release 0.1.0 are not readable.
 */
final class ShardedRocksStore implements StateStore {
  private static final int SHARD_COUNT = 82;

  /** A shard is flushed after a write-back of this size, which spreads the flushes. */
  private static final int MIN_FLUSH_BYTES = 512 << 10;

  private static final int MIN_COMPRESSED_BYTES = 128;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private final List<AbstractNativeReference> resources = new ArrayList<>();
  private final List<ColumnFamilyHandle> shards = new ArrayList<>();
  private final long[] unflushedBytes = new long[SHARD_COUNT];
  private final WriteOptions writeOptions = own(new WriteOptions().setDisableWAL(true));
  private final FlushOptions backgroundFlush =
      own(new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true));
  private final FlushOptions awaitedFlush = own(new FlushOptions().setWaitForFlush(true));
  private final RocksDB database;

  private ShardedRocksStore(Path path) throws RocksDBException {
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      String name = shard == 0 ? "default" : "shard-" + shard;
      descriptors.add(
          new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.UTF_8), createOptions(shard)));
    }
    DBOptions options =
        own(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setMaxOpenFiles(-1)
            .setMaxBackgroundJobs(3)
            .setAvoidUnnecessaryBlockingIO(true)
            .setAvoidFlushDuringShutdown(true)
            .setBytesPerSync(256 << 10)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
    database = RocksDB.open(options, path.toString(), descriptors, shards);
  }

  static ShardedRocksStore open(Path path) throws IOException {
    RocksDB.loadLibrary();
    try {
      return new ShardedRocksStore(path);
    } catch (RocksDBException failure) {
      throw RocksCalls.translateFailure(failure);
    }
  }

  /** The size amplifications differ, so that the shards' full compactions do not coincide. */
  private ColumnFamilyOptions createOptions(int shard) {
    return own(new ColumnFamilyOptions())
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setNoBlockCache(true)
                .setFilterPolicy(own(new BloomFilter(10)))
                .setIndexBlockRestartInterval(16))
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setCompactionOptionsUniversal(
            own(new CompactionOptionsUniversal())
                .setSizeRatio(30)
                .setMinMergeWidth(3)
                .setMaxSizeAmplificationPercent(21 + 28 * shard / SHARD_COUNT))
        .setLevel0FileNumCompactionTrigger(6)
        .setLevel0SlowdownWritesTrigger(40)
        .setLevel0StopWritesTrigger(60);
  }

  @Override
  public List<byte @Nullable []> getValues(List<byte[]> keys) throws IOException {
    List<byte @Nullable []> values = new ArrayList<>(keys.size());
    try {
      for (byte[] key : keys) {
        byte[] stored = database.get(shards.get(getShard(key)), key);
        values.add(stored == null ? null : decompressValue(stored));
      }
    } catch (RocksDBException failure) {
      throw RocksCalls.translateFailure(failure);
    }
    return values;
  }

  @Override
  public synchronized void writeBatch(Consumer<Batch> producer) throws IOException {
    ShardedBatch changes = new ShardedBatch();
    producer.accept(changes);
    try (WriteBatch batch = new WriteBatch(changes.toByteArray())) {
      RocksCalls.runWrite(() -> database.write(writeOptions, batch));
    }
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      if (unflushedBytes[shard] >= MIN_FLUSH_BYTES) {
        unflushedBytes[shard] = 0;
        ColumnFamilyHandle family = shards.get(shard);
        RocksCalls.runWrite(() -> database.flush(backgroundFlush, family));
      }
    }
  }

  @Override
  public void flush() throws IOException {
    for (ColumnFamilyHandle family : shards) {
      RocksCalls.runWrite(() -> database.flush(awaitedFlush, family));
    }
  }

  @Override
  public View openView() {
    Snapshot snapshot = database.getSnapshot();
    return new View() {
      @Override
      public void scanRows(byte[] fromKey, byte[] toKey, RowVisitor visitor) throws IOException {
        if (fromKey.length >= 3
            && Arrays.equals(fromKey, 0, 3, toKey, 0, Math.min(3, toKey.length))) {
          scanShard(snapshot, getShard(fromKey), fromKey, toKey, visitor);
          return;
        }
        // Only the header rows are scanned across partitions.
        Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          scanShard(snapshot, shard, fromKey, toKey, (key, value) -> rows.put(key, value) == null);
        }
        for (Map.Entry<byte[], byte[]> row : rows.entrySet()) {
          if (!visitor.visitRow(row.getKey(), row.getValue())) {
            return;
          }
        }
      }

      @Override
      public void close() {
        database.releaseSnapshot(snapshot);
      }
    };
  }

  @Override
  public void close() {
    database.close();
    resources.reversed().forEach(AbstractNativeReference::close);
  }

  private void scanShard(
      Snapshot snapshot, int shard, byte[] fromKey, byte[] toKey, RowVisitor visitor)
      throws IOException {
    try (Slice upperBound = new Slice(toKey);
        ReadOptions options =
            new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(upperBound);
        RocksIterator iterator = database.newIterator(shards.get(shard), options)) {
      iterator.seek(fromKey);
      while (iterator.isValid()
          && visitor.visitRow(iterator.key(), decompressValue(iterator.value()))) {
        iterator.next();
      }
      iterator.status();
    } catch (RocksDBException failure) {
      throw RocksCalls.translateFailure(failure);
    }
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    resources.add(resource);
    return resource;
  }

  private static int getShard(byte[] key) {
    return key.length < 3 ? 0 : Keyspace.decodePartition(key) % SHARD_COUNT;
  }

  /** A stored value starts with its original length, or with 0 if it is not compressed. */
  private static byte[] decompressValue(byte[] stored) {
    ByteReader reader = new ByteReader(stored);
    int length = reader.readVarInt();
    return length == 0
        ? reader.readRaw(reader.getRemaining())
        : DECOMPRESSOR.decompress(stored, reader.getOffset(), reader.getRemaining(), length);
  }

  /** Builds the serialized form of a write batch, as {@link EncodedBatch} does. */
  private final class ShardedBatch implements Batch {
    private static final int DELETE_TAG = 0x4;
    private static final int PUT_TAG = 0x5;
    private static final int DELETE_RANGE_TAG = 0xE;

    private final ByteWriter writer = new ByteWriter(1 << 20);
    private final ByteWriter stored = new ByteWriter();
    private byte[] compressed = new byte[0];
    private int operationCount;

    ShardedBatch() {
      writer.writeLong(0);
      writer.writeInt(0);
    }

    @Override
    public void put(byte[] key, byte[] value, int valueOffset, int valueLength) {
      stored.truncate(0);
      if (valueLength < MIN_COMPRESSED_BYTES) {
        stored.writeVarInt(0);
        stored.writeRaw(value, valueOffset, valueLength);
      } else {
        if (compressed.length < COMPRESSOR.maxCompressedLength(valueLength)) {
          compressed = new byte[2 * valueLength];
        }
        stored.writeVarInt(valueLength);
        stored.writeRaw(
            compressed, 0, COMPRESSOR.compress(value, valueOffset, valueLength, compressed, 0));
      }
      startOperation(PUT_TAG, key);
      writer.writeVarInt(stored.getSize());
      writer.writeRaw(stored.getArray(), 0, stored.getSize());
      unflushedBytes[getShard(key)] += key.length + stored.getSize();
    }

    @Override
    public void delete(byte[] key) {
      startOperation(DELETE_TAG, key);
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
      startOperation(DELETE_RANGE_TAG, fromKey);
      writer.writeBytes(toKey);
    }

    byte[] toByteArray() {
      writer.setInt(Long.BYTES, Integer.reverseBytes(operationCount));
      return writer.toByteArray();
    }

    private void startOperation(int tag, byte[] key) {
      operationCount++;
      writer.writeByte(tag);
      writer.writeVarInt(shards.get(getShard(key)).getID());
      writer.writeBytes(key);
    }
  }
}
