package io.tenure.storage.valuelog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.StateStore;
import io.tenure.simulation.MemoryStateStore;
import io.tenure.simulation.SimulatedDirectory;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.Simulation;
import io.tenure.storage.UnreadableSectors;
import io.tenure.storage.disk.FileCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A {@link ValueLogStore} on a simulated disk. Its ordered store is in memory and, like RocksDB,
 * flushes at arbitrary times and loses in a crash what it has not flushed.
 */
final class SimulatedValueLog {
  static final long DISK_BYTES = 1L << 30;

  private static final RandomGenerator LOSES_ALL_BATCHES =
      new RandomGenerator() {
        @Override
        public long nextLong() {
          throw new UnsupportedOperationException();
        }

        @Override
        public int nextInt(int bound) {
          return bound - 1;
        }
      };

  final SimulatedMachine machine;
  final SimulatedDirectory directory;
  final UnreadableSectors sectors;
  final RandomGenerator random;
  final MemoryStateStore orderedRows = new MemoryStateStore();

  ValueLogOptions options = new ValueLogOptions(1 << 20, 16 << 10, 0);
  double flushProbability;
  double cacheHitProbability = 1;
  boolean callsBarrier = true;
  long evictedBytes;
  int orderedBatchCount;

  /** Runs when the store asks for the free space, as it does while it waits for some. */
  Runnable freeSpaceListener = () -> {};

  ValueLogStore store;

  SimulatedValueLog(long seed) {
    Simulation simulation = new Simulation(seed);
    machine = simulation.addMachine("host");
    machine.getDisk().setTotalBytes(DISK_BYTES);
    directory = machine.getDirectory("values");
    sectors = new UnreadableSectors(directory);
    random = simulation.getRandom();
  }

  static byte[] createKey(int partition, int number) {
    return new Keyspace(partition, (byte) 0)
        .createKey(Keyspace.KEYS, ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }

  /** Returns a value whose second half is compressible. */
  byte[] createValue(int length) {
    byte[] randomHalf = new byte[Math.ceilDiv(length, 2)];
    random.nextBytes(randomHalf);
    return Arrays.copyOf(randomHalf, length);
  }

  /** Drops the open store, if any, with its unflushed batches, and opens a new one. */
  ValueLogStore openStore() throws IOException {
    closeStore();
    machine.powerOn();
    orderedRows.simulateCrash(LOSES_ALL_BATCHES);
    store =
        ValueLogStore.open(
            new OrderedStore(), new ObservedDirectory(), SimulatedCache::new, options, random);
    return store;
  }

  void closeStore() throws IOException {
    if (store != null) {
      store.close();
      store = null;
    }
  }

  void putRow(byte[] key, byte[] value) throws IOException {
    store.writeBatch(batch -> batch.put(key, value, 0, value.length));
  }

  byte[] getValue(byte[] key) throws IOException {
    return store.getValues(List.of(key)).getFirst();
  }

  void collectAllGarbage() throws IOException {
    for (int round = 0; round < 2; round++) {
      store.flush();
      for (int step = 0; store.collectGarbage(); step++) {
        assertThat(step).isLessThan(100_000);
      }
    }
  }

  /** Keeps the free space at {@code freeBytes}, whatever is written or deleted. */
  void holdFreeBytes(long freeBytes) {
    freeSpaceListener = () -> machine.getDisk().setTotalBytes(getUsedBytes() + freeBytes);
  }

  long getUsedBytes() {
    return machine.getDisk().getUsedBytes();
  }

  private final class OrderedStore implements StateStore {
    @Override
    public List<byte[]> getValues(List<byte[]> keys) {
      return orderedRows.getValues(keys);
    }

    @Override
    public void writeBatch(Consumer<Batch> producer) throws IOException {
      allowCrash();
      orderedRows.writeBatch(producer);
      orderedBatchCount++;
      if (random.nextDouble() < flushProbability) {
        flush();
      }
    }

    @Override
    public void flush() throws IOException {
      if (store != null && callsBarrier) {
        store.syncValues();
      }
      allowCrash();
      orderedRows.flush();
      allowCrash();
    }

    @Override
    public View openView() {
      return orderedRows.openView();
    }

    @Override
    public void close() {}

    /** An injected fault counts disk calls. */
    private void allowCrash() throws IOException {
      machine.getDirectory("ordered").sync();
    }
  }

  private final class SimulatedCache implements FileCache {
    private final DiskFile file;

    SimulatedCache(String name) {
      file = directory.openFile(name);
    }

    @Override
    public boolean tryRead(long offset, byte[] target) {
      try {
        file.read(offset, ByteBuffer.wrap(target));
        return random.nextDouble() < cacheHitProbability;
      } catch (IOException _) {
        return false;
      }
    }

    @Override
    public void loadRange(long offset, long length) {}

    @Override
    public void evictRange(long offset, long length) {
      evictedBytes += length;
    }

    @Override
    public void close() {}
  }

  private final class ObservedDirectory implements Directory {
    @Override
    public List<String> listFiles() {
      return directory.listFiles();
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
      return sectors.openFile(name);
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
      directory.renameFile(source, target);
    }

    @Override
    public void deleteFile(String name) {
      directory.deleteFile(name);
    }

    @Override
    public void sync() throws IOException {
      directory.sync();
    }

    @Override
    public long getFreeBytes() {
      freeSpaceListener.run();
      return directory.getFreeBytes();
    }

    @Override
    public long getTotalBytes() {
      return directory.getTotalBytes();
    }
  }
}
