package io.tenure.core.state.rows;

import io.tenure.core.NodeContext;
import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.StateStore;
import io.tenure.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads cache misses from the store, in batches across partitions. */
public final class RowLoader {
  private static final int READER_COUNT = 4;
  private static final int MAX_BATCH_KEYS = 64;

  /** A value's size is unknown before its load, so no caller has been charged for it. */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private record Load(RowTable table, PinnedKey pinned, Runnable onLoaded) {}

  private final EventLoop loop;
  private final StateStore store;
  private final RowCache cache;
  private final ArrayDeque<Worker> idleReaders = new ArrayDeque<>();
  private final ArrayDeque<Load> queuedLoads = new ArrayDeque<>();

  public RowLoader(NodeContext context, StateStore store, RowCache cache) {
    this.loop = context.loop();
    this.store = store;
    this.cache = cache;
    for (int i = 0; i < READER_COUNT; i++) {
      idleReaders.add(context.workers().createWorker("state-reader-" + i));
    }
  }

  /** Loads the committed row of a key that is neither cached nor loading. */
  void loadRow(RowTable table, PinnedKey pinned, Runnable onLoaded) {
    // The pin keeps a row that is applied meanwhile from being replaced by the older stored row.
    pinned.loading = true;
    if (queuedLoads.isEmpty()) {
      loop.defer(this::submitBatches);
    }
    queuedLoads.add(new Load(table, pinned, onLoaded));
  }

  private void submitBatches() {
    while (!queuedLoads.isEmpty() && !idleReaders.isEmpty()) {
      List<Load> loads = new ArrayList<>();
      while (loads.size() < MAX_BATCH_KEYS && !queuedLoads.isEmpty()) {
        loads.add(queuedLoads.remove());
      }
      Worker reader = idleReaders.pop();
      reader.submit(
          () ->
              store.getLeadingValues(
                  loads.stream().map(RowLoader::createStoreKey).toList(), MAX_BATCH_BYTES),
          values -> {
            idleReaders.push(reader);
            loads.subList(values.size(), loads.size()).reversed().forEach(queuedLoads::addFirst);
            submitBatches();
            completeLoads(loads, values);
          });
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
