package io.tenure.storage.state;

import io.tenure.core.NodeSettings;
import io.tenure.runtime.Directory;
import io.tenure.runtime.StateStore;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.storage.disk.LinuxFileCache;
import io.tenure.storage.valuelog.ValueLogOptions;
import io.tenure.storage.valuelog.ValueLogStore;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.UUID;

/** Assembles a node's state store from the value log and RocksDB. */
public final class StateStores {
  private static final String VALUES_DIRECTORY = "values";

  private StateStores() {}

  /**
   * Opens the store in {@code path}, or creates one.
   *
   * @throws DataDamagedException if flushed data is damaged or missing
   * @throws IOException if the store has another cluster id or format version
   */
  public static StateStore openStore(Path path, UUID clusterId, NodeSettings settings)
      throws IOException {
    long indexBytes = settings.stateMemoryBytes * 2 / 3;
    long totalBytes = FileSystemDirectory.open(path).getTotalBytes();
    long reserveBytes = settings.computeDiskReserveBytes(totalBytes);
    // The recommended settings leave about twice state_memory_bytes to the page cache.
    ValueLogOptions options =
        new ValueLogOptions(
            indexBytes,
            ValueLogOptions.computeSegmentBytes(totalBytes, reserveBytes),
            2 * settings.stateMemoryBytes);
    return openStore(
        path, clusterId, settings.stateMemoryBytes - indexBytes, reserveBytes, options);
  }

  static StateStore openStore(
      Path path, UUID clusterId, long rocksMemoryBytes, long reserveBytes, ValueLogOptions options)
      throws IOException {
    Path valuesPath = path.resolve(VALUES_DIRECTORY);
    Directory values = FileSystemDirectory.open(valuesPath);
    RocksStateStore ordered = RocksStateStore.open(path, clusterId, rocksMemoryBytes, reserveBytes);
    ValueLogStore store =
        ValueLogStore.open(
            ordered,
            values,
            name -> new LinuxFileCache(valuesPath.resolve(name)),
            options,
            new SecureRandom());
    ordered.setFlushBarrier(store::syncValues);
    store.startBackgroundWork();
    ordered.getReclaimer().start();
    return store;
  }
}
