package io.tenure.storage.valuelog;

import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Stores the hash index as rows of the ordered store, so that one batch commits keys, inline rows
 * and locations together. Each group has numbered rows of changes. When they take about twice the
 * size of its entries, a checkpoint repeats the entries and deletes the earlier rows.
 *
 * <pre>
 * 0xFF 0                 the secret of the key hash
 * 0xFF 1 group sequence  hasInlineRows, the entry count after the changes, and slots
 * </pre>
 */
final class IndexJournal {
  /** The keys from this one on are not available to users of the store. */
  static final byte[] FIRST_KEY = {-1};

  private static final byte[] SECRET_KEY = {-1, 0};
  private static final byte[] CHANGES_KEY = {-1, 1};
  private static final byte[] END_KEY = {-1, 2};

  /** What a row costs beside its slots, in bytes of equal work. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private static final int PREFETCHED_SLOT_COUNT = 32;

  private static final int MIN_CHECKPOINT_INTERVAL_BYTES = 2048;

  /** The fractional parts of its multiples are evenly spread. */
  private static final double GOLDEN_RATIO = 1.618034;

  /** The rows of one group, and the changes for its next one. */
  static final class Position {
    private long firstSequence;
    private long nextSequence;
    private long byteCount;
    private @Nullable ByteWriter changes;
  }

  private final StateStore ordered;
  private final int checkpointRowBytes;
  private final Set<RowGroup> changedGroups = new LinkedHashSet<>();

  IndexJournal(StateStore ordered, ValueLogOptions options) {
    this.ordered = ordered;
    this.checkpointRowBytes = Math.max(2 * ROW_OVERHEAD_BYTES, options.getChunkBytes() / 4);
  }

  /** Returns the store's hasher. A store that has none, as those of release 0.1.0, gets one. */
  KeyHasher loadHasher(ValueLog log, RandomGenerator random) throws IOException {
    byte[] stored = ordered.getValues(List.of(SECRET_KEY)).getFirst();
    byte[] secret = stored == null ? new byte[2 * Long.BYTES] : stored;
    if (stored == null) {
      if (!log.getSegments().isEmpty()) {
        throw new DataDamagedException("state store: the value log has files but no index");
      }
      random.nextBytes(secret);
      ordered.writeBatch(batch -> batch.put(SECRET_KEY, secret, 0, secret.length));
      ordered.flush();
    }
    ByteReader reader = new ByteReader(secret);
    return new KeyHasher(reader.readLong(), reader.readLong());
  }

  /** Replays every row into the groups that {@code groupsById} creates and returns. */
  void loadGroups(LongFunction<RowGroup> groupsById) throws IOException {
    // A table that grew with its rows would copy each entry about five times.
    readEntryCounts().forEach((id, count) -> groupsById.apply(id).reserveEntries(count));
    try (StateStore.View view = ordered.openView()) {
      view.scanRows(
          CHANGES_KEY,
          END_KEY,
          (key, value) -> {
            ByteReader keyReader = createKeyReader(key);
            replayRow(groupsById.apply(keyReader.readLong()), keyReader.readLong(), value);
            return true;
          });
    }
  }

  /** Returns the entry count that the last row of each group states, by group id. */
  private Map<Long, Long> readEntryCounts() throws IOException {
    TreeMap<Long, Long> countsById = new TreeMap<>();
    try (StateStore.View view = ordered.openView()) {
      for (int foundCount = 0; foundCount == countsById.size(); foundCount++) {
        view.scanRows(
            CHANGES_KEY,
            countsById.isEmpty() ? END_KEY : createKey(countsById.firstKey(), 0),
            /* reverse= */ true,
            (key, value) -> {
              ByteReader reader = new ByteReader(value);
              reader.readBoolean();
              countsById.put(createKeyReader(key).readLong(), reader.readVarLong());
              return false;
            });
      }
    }
    return countsById;
  }

  private static ByteReader createKeyReader(byte[] key) {
    ByteReader reader = new ByteReader(key);
    reader.skip(CHANGES_KEY.length);
    return reader;
  }

  /** Makes the batch store the state of {@code group}, even if no entry changes. */
  ByteWriter markChanged(RowGroup group) {
    Position position = group.journalPosition;
    if (position.changes == null) {
      position.changes = new ByteWriter();
      changedGroups.add(group);
    }
    return position.changes;
  }

  void addChange(RowGroup group, KeyHash hash, long location) {
    encodeSlot(markChanged(group), hash.high(), hash.low(), location);
  }

  void deleteGroup(RowGroup group, StateStore.Batch batch) {
    changedGroups.remove(group);
    deleteRows(group, group.journalPosition.nextSequence, batch);
  }

  /** Writes the changes of {@code producer} and those that it adds to this journal, atomically. */
  void writeBatch(Consumer<StateStore.Batch> producer) throws IOException {
    ordered.writeBatch(
        batch -> {
          producer.accept(batch);
          for (RowGroup group : changedGroups) {
            putRow(group, markChanged(group), batch);
            group.journalPosition.changes = null;
          }
        });
    for (RowGroup group : changedGroups) {
      group.shrinkTable();
      if (group.journalPosition.byteCount > computeMaxJournalBytes(group)) {
        writeCheckpoint(group);
      }
    }
    changedGroups.clear();
  }

  /**
   * Returns 1.5 to 2.5 times the size of the entries. Groups grow at similar rates, so with equal
   * limits the whole index would be written at once.
   */
  private static long computeMaxJournalBytes(RowGroup group) {
    double factor = 1.5 + (RowGroup.getPartition(group.id) * GOLDEN_RATIO) % 1;
    return (long) (factor * HashTable.SLOT_BYTES * (double) group.getEntryCount())
        + MIN_CHECKPOINT_INTERVAL_BYTES;
  }

  /** It takes several batches. Those that a crash keeps only repeat what earlier rows say. */
  private void writeCheckpoint(RowGroup group) throws IOException {
    long startSequence = group.journalPosition.nextSequence;
    group.journalPosition.byteCount = 0;
    ByteWriter slots = new ByteWriter();
    group.visitEntries(
        (high, low, location) -> {
          encodeSlot(slots, high, low, location);
          if (slots.getSize() >= checkpointRowBytes) {
            try {
              ordered.writeBatch(batch -> putRow(group, slots, batch));
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
            slots.truncate(0);
          }
        });
    ordered.writeBatch(
        batch -> {
          putRow(group, slots, batch);
          deleteRows(group, startSequence, batch);
        });
  }

  private static void putRow(RowGroup group, ByteWriter slots, StateStore.Batch batch) {
    ByteWriter value = new ByteWriter(16 + slots.getSize());
    value.writeBoolean(group.hasInlineRows);
    value.writeVarLong(group.getEntryCount());
    value.writeRaw(slots.getArray(), 0, slots.getSize());
    Position position = group.journalPosition;
    batch.put(createKey(group.id, position.nextSequence++), value.getArray(), 0, value.getSize());
    position.byteCount += ROW_OVERHEAD_BYTES + slots.getSize();
  }

  private static void replayRow(RowGroup group, long sequence, byte[] value) {
    Position position = group.journalPosition;
    if (position.byteCount == 0) {
      position.firstSequence = sequence;
    } else if (sequence != position.nextSequence) {
      throw new MalformedDataException(
          "index row %d of group %x is missing".formatted(position.nextSequence, group.id));
    }
    ByteReader reader = new ByteReader(value);
    group.hasInlineRows = reader.readBoolean();
    // A checkpoint is in hash order, which would take quadratic time in a table that has to grow.
    group.reserveEntries(reader.readVarLong());
    position.nextSequence = sequence + 1;
    position.byteCount += ROW_OVERHEAD_BYTES + reader.getRemaining();
    long[] words = new long[2 * PREFETCHED_SLOT_COUNT];
    while (reader.getRemaining() > 0) {
      int wordCount = 0;
      while (wordCount < words.length && reader.getRemaining() > 0) {
        words[wordCount++] = reader.readLong();
        words[wordCount++] = reader.readLong();
      }
      group.restoreEntries(words, wordCount);
    }
  }

  /** Range deletions would slow every read while they are in the write buffer. */
  private static void deleteRows(RowGroup group, long endSequence, StateStore.Batch batch) {
    Position position = group.journalPosition;
    while (position.firstSequence < endSequence) {
      batch.delete(createKey(group.id, position.firstSequence++));
    }
  }

  private static void encodeSlot(ByteWriter writer, long high, long low, long location) {
    writer.writeLong(high);
    writer.writeLong(low | location);
  }

  private static byte[] createKey(long groupId, long sequence) {
    return ByteBuffer.allocate(CHANGES_KEY.length + 2 * Long.BYTES)
        .put(CHANGES_KEY)
        .putLong(groupId)
        .putLong(sequence)
        .array();
  }
}
