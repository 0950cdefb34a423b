package io.tenure.storage.valuelog;

import io.tenure.core.state.format.Keyspace;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The hash index: the groups, their journal and their memory limit. */
final class RowIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowIndex.class);

  /** Smaller rows may take only half of the entries, because they gain least from the log. */
  private static final int MIN_MEDIUM_VALUE_BYTES = 128;

  /** The last sixteenth of the entries is for rows that compactions would copy at a high cost. */
  private static final int MIN_LARGE_VALUE_BYTES = 4096;

  /** A change of the index that commits with the rows that it adds to a batch. */
  interface Change {
    void applyChange(StateStore.Batch batch) throws IOException;
  }

  final KeyHasher hasher;
  final IndexJournal journal;

  /** While it is held, the index and the ordered store agree. */
  final ReentrantLock commitLock = new ReentrantLock();

  private final StateStore ordered;
  private final ValueLog log;
  private final ConcurrentNavigableMap<Long, RowGroup> groups = new ConcurrentSkipListMap<>();

  /** By partition. A search of {@link #groups} would take as long as the rest of a read. */
  private final AtomicReferenceArray<@Nullable RowGroup> newestGroups =
      new AtomicReferenceArray<>(Character.MAX_VALUE + 1);

  private final AtomicLong entryCount = new AtomicLong();
  private volatile @Nullable Throwable failure;
  private boolean reportedLimit;

  RowIndex(StateStore ordered, ValueLog log, RandomGenerator random) throws IOException {
    this.ordered = ordered;
    this.log = log;
    this.journal = new IndexJournal(ordered, log.options);
    this.hasher = journal.loadHasher(log, random);
  }

  void loadGroups() throws IOException {
    journal.loadGroups(id -> groups.computeIfAbsent(id, _ -> new RowGroup(id, log)));
    for (RowGroup group : groups.values()) {
      newestGroups.set(RowGroup.getPartition(group.id), group);
      group.shrinkTable();
      group.visitEntries((_, _, location) -> log.restoreRecord(location));
      entryCount.addAndGet(group.getEntryCount());
    }
  }

  /** Returns null unless {@code key} is that of a key row whose keyspace has been written. */
  @Nullable RowGroup findGroup(byte[] key) {
    if (!Keyspace.isKeyRow(key)) {
      return null;
    }
    long id = RowGroup.computeId(key);
    RowGroup newest = newestGroups.get(RowGroup.getPartition(id));
    return newest != null && newest.id == id ? newest : groups.get(id);
  }

  /** Returns the groups that can have keys from {@code fromKey} to before {@code toKey}. */
  List<RowGroup> findGroups(byte[] fromKey, byte[] toKey) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return List.of();
    }
    long lastId = RowGroup.computeId(toKey);
    boolean includesLast = Arrays.compareUnsigned(RowGroup.getStartKey(lastId), toKey) < 0;
    return List.copyOf(
        groups.subMap(RowGroup.computeId(fromKey), true, lastId, includesLast).values());
  }

  Collection<RowGroup> getGroups() {
    return groups.values();
  }

  /** Returns whether a new row enters the log, after {@code pendingCount} other new rows. */
  boolean admitsRow(int valueLength, int pendingCount) {
    boolean admitted = hasCapacityFor(valueLength, pendingCount);
    if (!admitted && !reportedLimit) {
      reportedLimit = true;
      LOGGER.info(
          "The value log's index has {} keys, its limit for values of {} bytes. Further keys stay"
              + " in RocksDB, which is slower; state_memory_bytes raises the limit",
          computeEntryLimit(valueLength),
          valueLength);
    }
    return admitted;
  }

  /** Like {@link #admitsRow}, for a row that may not be new. It reports nothing. */
  boolean hasCapacityFor(int valueLength, int pendingCount) {
    return entryCount.get() + pendingCount < computeEntryLimit(valueLength);
  }

  private long computeEntryLimit(int valueLength) {
    long maxCount = log.options.indexBytes() / HashTable.ENTRY_BYTES;
    return valueLength < MIN_MEDIUM_VALUE_BYTES
        ? maxCount / 2
        : valueLength < MIN_LARGE_VALUE_BYTES ? maxCount - maxCount / 16 : maxCount;
  }

  /** Runs {@code change} under the commit lock. The methods below are for its use. */
  void commitChange(Change change) throws IOException {
    commitLock.lock();
    try {
      checkHealthy();
      journal.writeBatch(
          batch -> {
            try {
              change.applyChange(batch);
            } catch (IOException cause) {
              throw new UncheckedIOException(cause);
            }
          });
    } catch (UncheckedIOException cause) {
      throw recordFailure(Objects.requireNonNull(cause.getCause()));
    } catch (IOException | RuntimeException | Error cause) {
      recordFailure(cause);
      throw cause;
    } finally {
      commitLock.unlock();
    }
  }

  RowGroup getOrCreateGroup(byte[] key) throws IOException {
    RowGroup group = findGroup(key);
    if (group != null) {
      return group;
    }
    long id = RowGroup.computeId(key);
    RowGroup created = new RowGroup(id, log);
    // Rows without a group are from release 0.1.0.
    try (StateStore.View view = ordered.openView()) {
      view.scanRows(
          RowGroup.getStartKey(id),
          RowGroup.getStartKey(id + 1),
          (_, _) -> {
            created.hasInlineRows = true;
            return false;
          });
    }
    groups.put(id, created);
    newestGroups.set(RowGroup.getPartition(id), created);
    journal.markChanged(created);
    return created;
  }

  /** Sets or removes an entry, and returns whether there was one. */
  boolean replaceRow(RowGroup group, KeyHash hash, long location) {
    boolean existed = group.replaceRow(hash, location) != Location.NONE;
    boolean exists = location != Location.NONE;
    if (existed || exists) {
      journal.addChange(group, hash, location);
    }
    if (existed != exists) {
      entryCount.addAndGet(exists ? 1 : -1);
    }
    return existed;
  }

  void dropGroup(RowGroup group, StateStore.Batch batch) {
    entryCount.addAndGet(-group.getEntryCount());
    journal.deleteGroup(group, batch);
    group.dropRows();
    groups.remove(group.id);
    int partition = RowGroup.getPartition(group.id);
    if (group.equals(newestGroups.get(partition))) {
      // After an aborted snapshot, the partition goes on in its earlier keyspace.
      List<RowGroup> others =
          findGroups(
              new Keyspace(partition, (byte) 0).getSectionStart(0),
              new Keyspace(partition, (byte) -1).getSectionStart(Keyspace.SECTION_COUNT));
      newestGroups.set(partition, others.isEmpty() ? null : others.getLast());
    }
  }

  /** Makes every earlier batch durable, after which the segments that were dead are obsolete. */
  void flushChanges(boolean paced) throws IOException {
    List<Segment> deadSegments;
    commitLock.lock();
    try {
      checkHealthy();
      deadSegments = log.getSegments().stream().filter(log::isDead).toList();
    } finally {
      commitLock.unlock();
    }
    log.syncRecords();
    if (paced) {
      ordered.flushPaced();
    } else {
      ordered.flush();
    }
    deadSegments.forEach(segment -> segment.obsolete = true);
  }

  /** Fails every later change: the index may now differ from what the ordered store has. */
  <T extends Throwable> T recordFailure(T cause) {
    if (failure == null) {
      failure = cause;
    }
    return cause;
  }

  void checkHealthy() throws IOException {
    Throwable cause = failure;
    if (cause instanceof DataDamagedException) {
      throw new DataDamagedException(String.valueOf(cause.getMessage()), cause);
    } else if (cause != null) {
      throw new IOException("the state store has failed: " + cause, cause);
    }
  }

  void freeMemory() {
    groups.values().forEach(RowGroup::freeMemory);
  }
}
