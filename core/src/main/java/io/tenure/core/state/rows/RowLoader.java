package io.tenure.core.state.rows;

import io.tenure.core.NodeContext;
import io.tenure.core.state.format.Keyspace;
import io.tenure.core.store.DataDamagedException;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads cache misses from the store, in batches across partitions. */
public final class RowLoader {
  private static final int READER_COUNT = 4;
  private static final int MAX_BATCH_KEYS = 64;

  /** A value's size is unknown before its load, so no caller has been charged for it. */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private record Load(
      long sequence,
      RowTable table,
      PinnedKey pinned,
      Runnable onLoaded,
      Consumer<DataDamagedException> onDamage) {}

  /** The values of a batch's first rows, or else the damage of its first row. */
  private record BatchResult(
      List<byte @Nullable []> values, @Nullable DataDamagedException damage) {}

  private final EventLoop loop;
  private final StateStore store;
  private final RowCache cache;
  private final ArrayDeque<Worker> idleReaders = new ArrayDeque<>();
  private final PriorityQueue<Load> queuedLoads =
      new PriorityQueue<>(Comparator.comparingLong(Load::sequence));
  private long lastSequence;

  public RowLoader(NodeContext context, Worker.Factory workers, StateStore store, RowCache cache) {
    this.loop = context.loop();
    this.store = store;
    this.cache = cache;
    for (int i = 0; i < READER_COUNT; i++) {
      idleReaders.add(workers.createWorker("state-reader-" + i));
    }
  }

  /** Loads the committed row of a key that is neither cached nor loading. */
  void loadRow(
      RowTable table,
      PinnedKey pinned,
      Runnable onLoaded,
      Consumer<DataDamagedException> onDamage) {
    // The pin keeps a row that is applied meanwhile from being replaced by the older stored row.
    pinned.loading = true;
    if (queuedLoads.isEmpty()) {
      loop.defer(this::submitBatches);
    }
    queuedLoads.add(new Load(++lastSequence, table, pinned, onLoaded, onDamage));
  }

  /**
   * Tasks run in order, so a value stays pinned until all earlier loads have ended. While many are
   * pinned, only the oldest loads proceed, on one reader.
   */
  private void submitBatches() {
    while (!queuedLoads.isEmpty()
        && idleReaders.size() >= (cache.hasPinnedValueBacklog() ? READER_COUNT : 1)) {
      List<Load> loads = new ArrayList<>();
      while (loads.size() < MAX_BATCH_KEYS && !queuedLoads.isEmpty()) {
        loads.add(queuedLoads.remove());
      }
      Worker reader = idleReaders.pop();
      reader.submit(
          () -> readBatch(loads.stream().map(RowLoader::createStoreKey).toList()),
          result -> {
            idleReaders.push(reader);
            int endedCount = Math.max(1, result.values().size());
            queuedLoads.addAll(loads.subList(endedCount, loads.size()));
            submitBatches();
            if (result.damage() != null) {
              loads.getFirst().onDamage().accept(result.damage());
            }
            completeLoads(loads, result.values());
          });
    }
  }

  /** Runs on a reader. A batch with damage advances by one row, until the damaged one is first. */
  private BatchResult readBatch(List<byte[]> keys) throws IOException {
    try {
      return new BatchResult(store.getLeadingValues(keys, MAX_BATCH_BYTES), null);
    } catch (DataDamagedException damage) {
      return keys.size() == 1 ? new BatchResult(List.of(), damage) : readBatch(keys.subList(0, 1));
    }
  }

  private static byte[] createStoreKey(Load load) {
    return load.table().keyspace.createKey(Keyspace.KEYS, load.pinned().key.bytes);
  }

  private void completeLoads(List<Load> loads, List<byte @Nullable []> values) {
    for (int i = 0; i < values.size(); i++) {
      Load load = loads.get(i);
      load.table().completeLoad(load.pinned(), values.get(i));
      load.onLoaded().run();
    }
    cache.evictRows();
  }
}
