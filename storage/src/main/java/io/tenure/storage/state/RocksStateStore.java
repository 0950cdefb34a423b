package io.tenure.storage.state;

import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.DiskFile;
import io.tenure.runtime.ProcessLimits;
import io.tenure.runtime.StateStore;
import io.tenure.storage.DiskErrors;
import io.tenure.storage.FileHeader;
import io.tenure.storage.disk.DescriptorPath;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.FileSystemDirectory;
import io.tenure.storage.disk.NativeCalls;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;

/**
 * A {@link StateStore} on RocksDB, with its write-ahead log off.
 *
 * <p>A crash keeps a prefix of the batches because there is one column family: a batch goes to a
 * single memtable, and memtables are flushed in order.
 */
final class RocksStateStore implements StateStore {
  private static final String HEADER_FILE_NAME = "TENURE";
  private static final int MAGIC = 0x544E5354; // "TNST"
  private static final int WRITE_BUFFER_COUNT = 2;
  private static final long MAX_WRITE_BUFFER_BYTES = 64 << 20;

  private static final long MIN_TABLE_BYTES = 1 << 20;
  private static final int TABLES_PER_RESERVE = 32;

  /** The level below level 0 may grow to this many write buffers. */
  private static final int BASE_LEVEL_WRITE_BUFFERS = 4;

  /**
   * Above what RocksDB's threads write. The limiter keeps one period's credit at this rate, 10 MiB,
   * when it is lowered, so a higher one would end the pacing.
   */
  private static final long UNLIMITED_BYTES_PER_SECOND = 2L << 30;

  private static final long PACED_BYTES_PER_SECOND = 16 << 20;
  private static final long REFILL_PERIOD_MICROS = 5_000;
  private static final int BYTES_PER_SYNC = 256 << 10;

  private static final int COMPACTION_READ_BYTES = 512 << 10;
  private static final long DELETION_BYTES_PER_SECOND = 256 << 20;

  /** A compaction can replace every table. Beyond this, deletions are not paced. */
  private static final double MAX_DELETED_BYTES_PER_LIVE_BYTE = 4;

  /** A compaction of level 0 rewrites the whole next level, so it waits for this many files. */
  private static final int LEVEL_0_FILE_COUNT = 6;

  private static boolean nativeLibraryLoaded;

  private final DescriptorPath databasePath;
  private final RateLimiter rateLimiter;
  private final Options options;
  private final RocksDB database;
  private final IndexLayout indexLayout;
  private final long layoutUpdateBytes;
  private final AtomicLong bytesSinceLayoutUpdate = new AtomicLong();
  private final ReadOptions cachingReadOptions = new ReadOptions();
  private final ReadOptions uncachedReadOptions = new ReadOptions().setFillCache(false);
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final EncodedBatch encodedBatch;
  private final RocksScanner scanner;
  private final SpaceReclaimer reclaimer;
  private final FlushBarrier flushBarrier;
  private final Set<RocksView> openViews = ConcurrentHashMap.newKeySet();
  private @Nullable SharedSnapshot lastSnapshot;

  private RocksStateStore(
      DescriptorPath databasePath,
      RateLimiter rateLimiter,
      FlushBarrier flushBarrier,
      Options options,
      RocksDB database,
      SpaceReclaimer reclaimer,
      long indexBudgetBytes) {
    this.reclaimer = reclaimer;
    this.databasePath = databasePath;
    this.rateLimiter = rateLimiter;
    this.flushBarrier = flushBarrier;
    this.options = options;
    this.database = database;
    this.scanner = new RocksScanner(database);
    this.encodedBatch = new EncodedBatch(scanner.emptyRanges::excludeKey);
    this.indexLayout = new IndexLayout(database, indexBudgetBytes);
    this.layoutUpdateBytes = options.writeBufferSize() / 2;
  }

  /**
   * Opens the store in {@code path}, or creates one.
   *
   * @throws DataDamagedException if flushed data is damaged or missing
   * @throws IOException if the store has another cluster id or format version
   */
  static RocksStateStore open(Path path, UUID clusterId, long memoryBytes) throws IOException {
    return open(path, clusterId, memoryBytes, /* reserveBytes= */ 0);
  }

  /** Opens a store whose compactions fit in {@code reserveBytes}, unless that is 0. */
  static RocksStateStore open(Path path, UUID clusterId, long memoryBytes, long reserveBytes)
      throws IOException {
    FileSystemDirectory directory = FileSystemDirectory.open(path);
    List<String> names = directory.listFiles();
    Path headerPath = path.resolve(HEADER_FILE_NAME);
    boolean exists =
        names.contains(HEADER_FILE_NAME)
            && FileHeader.decode(
                    headerPath.toString(), MAGIC, clusterId, FileOperations.readFile(headerPath))
                != null;
    // Without CURRENT, RocksDB would create an empty database and delete the tables.
    if (exists
        ? !names.contains("CURRENT")
        : names.stream().anyMatch(name -> name.endsWith(".sst"))) {
      throw new DataDamagedException(
          "state store %s: file %s is missing or damaged"
              .formatted(path, exists ? "CURRENT" : HEADER_FILE_NAME));
    }
    boolean linked = false;
    for (String name : names) {
      linked |= FileStatus.isSymbolicLink(path.resolve(name));
    }
    loadNativeLibrary(path);
    Files.deleteIfExists(path.resolve(Environment.getJniLibraryFileName("rocksdb")));
    DescriptorPath databasePath = DescriptorPath.open(path);
    RateLimiter rateLimiter = new RateLimiter(UNLIMITED_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    FlushBarrier flushBarrier = new FlushBarrier(directory);
    Options options =
        createOptions(memoryBytes)
            .setRateLimiter(rateLimiter)
            .setListeners(List.of(flushBarrier))
            .setCreateIfMissing(!exists);
    if (reserveBytes > 0) {
      limitCompactions(options, reserveBytes);
    }
    RocksStateStore store;
    try {
      paceDeletions(options, linked);
      RocksDB database = RocksDB.open(options, databasePath.getName());
      store =
          new RocksStateStore(
              databasePath,
              rateLimiter,
              flushBarrier,
              options,
              database,
              new SpaceReclaimer(database, directory, reserveBytes),
              computeIndexBudgetBytes(memoryBytes));
    } catch (RocksDBException failure) {
      options.close();
      rateLimiter.close();
      flushBarrier.close();
      try (databasePath) {
        throw RocksCalls.translateFailure(failure);
      }
    }
    try (DiskFile file = directory.openFile(HEADER_FILE_NAME)) {
      if (!exists) {
        file.write(0, ByteBuffer.wrap(FileHeader.encode(MAGIC, clusterId, new ByteWriter(0))));
      }
      file.sync();
      directory.sync();
      store.updateIndexLayout();
      return store;
    } catch (IOException failure) {
      store.close();
      throw failure;
    }
  }

  /**
   * RocksDB's default extracts its library under a random name in the temporary directory, where
   * every killed process would leave a copy.
   */
  private static synchronized void loadNativeLibrary(Path directory) throws IOException {
    if (!nativeLibraryLoaded) {
      try (DescriptorPath path = DescriptorPath.open(directory)) {
        NativeLibraryLoader.getInstance().loadLibrary(path.getName());
      }
      RocksDB.loadLibrary();
      // The default environment registers an exit handler that joins RocksDB's threads. It would
      // wait for ever for one that is inside FlushBarrier when the JVM stops.
      // Its pools serve all nodes of the process, and a node's hung disk must not block the others.
      Env.getDefault()
          .setBackgroundThreads(ProcessLimits.getNodeCount(), Priority.HIGH)
          .setBackgroundThreads(2 * ProcessLimits.getNodeCount(), Priority.LOW);
      NativeCalls.skipExitHandlers();
      nativeLibraryLoaded = true;
    }
  }

  /** Returns the memory for whole indexes and filters. The block cache holds partitioned ones. */
  private static long computeIndexBudgetBytes(long memoryBytes) {
    return (memoryBytes - WRITE_BUFFER_COUNT * computeWriteBufferBytes(memoryBytes)) * 3 / 8;
  }

  /** By default a buffer takes about one checkpoint, so that a read probes few files of level 0. */
  private static long computeWriteBufferBytes(long memoryBytes) {
    return Math.min(MAX_WRITE_BUFFER_BYTES, memoryBytes / 4);
  }

  /**
   * A compaction needs room for its output beside its input. After one has filled the disk, RocksDB
   * refuses each one whose input exceeds the free space. The defaults suit a reserve of 2 GiB.
   */
  private static void limitCompactions(Options options, long reserveBytes) {
    long tableBytes =
        Math.clamp(reserveBytes / TABLES_PER_RESERVE, MIN_TABLE_BYTES, MAX_WRITE_BUFFER_BYTES);
    long writeBufferBytes = Math.min(options.writeBufferSize(), tableBytes);
    options
        .setTargetFileSizeBase(tableBytes)
        .setMaxCompactionBytes(tableBytes * TABLES_PER_RESERVE / 2)
        .setWriteBufferSize(writeBufferBytes)
        .setMaxBytesForLevelBase(BASE_LEVEL_WRITE_BUFFERS * writeBufferBytes);
  }

  /**
   * Frees a table's blocks in steps, as {@link FileSystemDirectory#deleteUnusedFile} does. RocksDB
   * does not truncate a file with another hard link, but would follow a symbolic link.
   */
  private static void paceDeletions(Options options, boolean linked) throws RocksDBException {
    // The options share its ownership.
    try (SstFileManager tables =
        new SstFileManager(
            Env.getDefault(),
            /* logger= */ null,
            DELETION_BYTES_PER_SECOND,
            MAX_DELETED_BYTES_PER_LIVE_BYTE,
            linked ? 0 : FileSystemDirectory.DELETION_STEP_BYTES)) {
      options.setSstFileManager(tables);
    }
  }

  private static Options createOptions(long memoryBytes) {
    long writeBufferBytes = computeWriteBufferBytes(memoryBytes);
    // The options share ownership of the cache and the filter.
    try (Cache cache =
            new LRUCache(
                memoryBytes
                    - WRITE_BUFFER_COUNT * writeBufferBytes
                    - computeIndexBudgetBytes(memoryBytes),
                /* numShardBits= */ 2,
                /* strictCapacityLimit= */ false,
                /* highPriPoolRatio= */ 0.75);
        Filter filter = new BloomFilter(10)) {
      BlockBasedTableConfig tables =
          new BlockBasedTableConfig()
              .setBlockCache(cache)
              .setFilterPolicy(filter)
              .setCacheIndexAndFilterBlocks(false)
              .setIndexBlockRestartInterval(16)
              .setIndexType(IndexType.kTwoLevelIndexSearch)
              .setPartitionFilters(true);
      return new Options()
          .setTableFormatConfig(tables)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          // Release 0.1.0 could keep values in blob files, which compactions now dissolve.
          .setEnableBlobGarbageCollection(true)
          .setWriteBufferSize(writeBufferBytes)
          .setMaxWriteBufferNumber(WRITE_BUFFER_COUNT)
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setMemtableWholeKeyFiltering(true)
          .setLevel0FileNumCompactionTrigger(LEVEL_0_FILE_COUNT)
          .setMaxBytesForLevelBase(BASE_LEVEL_WRITE_BUFFERS * writeBufferBytes)
          .setMaxBackgroundJobs(3)
          .setMaxOpenFiles(2048)
          .setMaxFileOpeningThreads(2)
          .setBytesPerSync(BYTES_PER_SYNC)
          .setWritableFileMaxBufferSize(BYTES_PER_SYNC)
          .setCompactionReadaheadSize(COMPACTION_READ_BYTES)
          .setAllowFAllocate(false)
          .setMaxManifestFileSize(16 << 20)
          .setAvoidFlushDuringShutdown(true)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setMaxLogFileSize(1 << 20)
          .setKeepLogFileNum(2)
          .setStatsDumpPeriodSec(0)
          .setStatsPersistPeriodSec(0);
    }
  }

  @Override
  public List<byte @Nullable []> getValues(List<byte[]> keys) throws IOException {
    try {
      // multiGetAsList reports a key that it could not read as absent, so it would hide corruption.
      List<byte @Nullable []> values = new ArrayList<>(keys.size());
      ReadOptions readOptions =
          indexLayout.isBlockCacheNeeded() ? cachingReadOptions : uncachedReadOptions;
      for (byte[] key : keys) {
        values.add(database.get(readOptions, key));
      }
      return values;
    } catch (RocksDBException failure) {
      throw RocksCalls.translateFailure(failure);
    }
  }

  @Override
  public void writeBatch(Consumer<Batch> producer) throws IOException {
    rateLimiter.setBytesPerSecond(UNLIMITED_BYTES_PER_SECOND);
    byte[] changes;
    scanner.writeLock.lock();
    try {
      changes = encodedBatch.encodeChanges(producer);
      try (WriteBatch batch = new WriteBatch(changes)) {
        RocksCalls.runWrite(() -> database.write(writeOptions, batch));
      }
    } finally {
      scanner.writeLock.unlock();
    }
    if (bytesSinceLayoutUpdate.addAndGet(changes.length) > layoutUpdateBytes) {
      updateIndexLayout();
    }
  }

  @Override
  public long getCompactionBytes() {
    return reclaimer.measureCompactionBytes();
  }

  SpaceReclaimer getReclaimer() {
    return reclaimer;
  }

  /** Sets what must succeed before any batch becomes durable. */
  void setFlushBarrier(FlushBarrier.Action action) {
    flushBarrier.action = action;
  }

  /** Returns how many deleted or replaced entries this thread's scans have stepped over. */
  long countSkippedEntries() {
    return scanner.countSkippedEntries();
  }

  /** Returns the value of a numeric RocksDB property. */
  long getProperty(String name) throws RocksDBException {
    return database.getLongProperty(name);
  }

  private void updateIndexLayout() throws IOException {
    bytesSinceLayoutUpdate.set(0);
    try {
      indexLayout.updateLayout();
    } catch (RocksDBException failure) {
      // A change of options writes a file. On a full disk the next update repeats it.
      if (!DiskErrors.reportsFullDisk(failure)) {
        throw RocksCalls.translateFailure(failure);
      }
    }
  }

  @Override
  public void flush() throws IOException {
    flushAtRate(UNLIMITED_BYTES_PER_SECOND);
  }

  /** The limit also covers the compactions that follow. */
  @Override
  public void flushPaced() throws IOException {
    flushAtRate(PACED_BYTES_PER_SECOND);
  }

  private void flushAtRate(long bytesPerSecond) throws IOException {
    // The barrier checks this too, but can only halt the JVM.
    flushBarrier.directory.checkPath();
    rateLimiter.setBytesPerSecond(bytesPerSecond);
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true);
        WriteBatch emptyBatch = new WriteBatch()) {
      RocksCalls.runWrite(
          () -> {
            // The write fails until RocksDB has resumed after a full disk. A flush before that
            // keeps it from resuming.
            database.write(writeOptions, emptyBatch);
            database.flush(flushOptions);
          });
    }
    updateIndexLayout();
  }

  @Override
  public synchronized View openView() {
    if (lastSnapshot == null || !lastSnapshot.tryAddView()) {
      lastSnapshot = new SharedSnapshot(database);
    }
    RocksView view = new RocksView(lastSnapshot, scanner, openViews::remove);
    openViews.add(view);
    return view;
  }

  /**
   * Discards the batches since the last flush. Call it after all other threads have stopped using
   * the store.
   */
  @Override
  public void close() {
    reclaimer.close();
    openViews.forEach(RocksView::close);
    database.close();
    cachingReadOptions.close();
    uncachedReadOptions.close();
    writeOptions.close();
    options.close();
    rateLimiter.close();
    flushBarrier.close();
    databasePath.close();
  }
}
