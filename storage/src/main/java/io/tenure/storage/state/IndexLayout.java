package io.tenure.storage.state;

import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.Objects;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Selects the layout of the index and filter of new table files. Whole ones stay in memory and
 * nearly halve the cost of a read. Once all files' would exceed their budget, new ones are
 * partitioned, and so bounded by the block cache. RocksDB reads any mix. See
 * journal/state-reads.md.
 */
final class IndexLayout {
  private static final String TOTALS_PROPERTY = "rocksdb.aggregated-table-properties";
  private static final String WHOLE_OPTIONS = "{index_type=kBinarySearch;partition_filters=false}";
  private static final String PARTITIONED_OPTIONS =
      "{index_type=kTwoLevelIndexSearch;partition_filters=true}";

  private final RocksDB database;
  private final long budgetBytes;

  /** The store opens with the partitioned layout, because a compaction may start at once. */
  private boolean partitioned = true;

  private volatile boolean blockCacheNeeded = true;

  IndexLayout(RocksDB database, long budgetBytes) {
    this.database = database;
    this.budgetBytes = budgetBytes;
  }

  /**
   * Returns whether reads must fill the block cache, because files may be partitioned. Caching data
   * blocks alone costs more than it saves, since hot rows are in the row cache.
   */
  boolean isBlockCacheNeeded() {
    return blockCacheNeeded;
  }

  /** Adapts to the current table files. */
  synchronized void updateLayout() throws RocksDBException {
    Map<String, String> totals = readTotals();
    boolean overBudget =
        getTotal(totals, "index_size") + getTotal(totals, "filter_size") > budgetBytes;
    blockCacheNeeded = overBudget || getTotal(totals, "index_partitions") > 0;
    if (overBudget != partitioned) {
      database.setOptions(createTableOptions(overBudget ? PARTITIONED_OPTIONS : WHOLE_OPTIONS));
      partitioned = overBudget;
    }
  }

  private Map<String, String> readTotals() throws RocksDBException {
    try {
      return database.getMapProperty(TOTALS_PROPERTY);
    } catch (RocksDBException _) {
      // That call reports every failure as NotFound. This one throws the table's own error.
      var _ = database.getPropertiesOfAllTables();
      return database.getMapProperty(TOTALS_PROPERTY);
    }
  }

  private static long getTotal(Map<String, String> totals, String name) {
    return Long.parseLong(Objects.requireNonNull(totals.get(name), name));
  }

  /**
   * RocksDB can change table options while it is open, but its Java builder has no key for them.
   */
  private static MutableColumnFamilyOptions createTableOptions(String value) {
    try {
      Constructor<MutableColumnFamilyOptions> constructor =
          MutableColumnFamilyOptions.class.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      return constructor.newInstance(
          new String[] {"block_based_table_factory"}, new String[] {value});
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("MutableColumnFamilyOptions(String[], String[]) is unavailable", e);
    }
  }
}
