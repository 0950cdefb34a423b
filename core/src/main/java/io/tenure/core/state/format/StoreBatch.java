package io.tenure.core.state.format;

import io.tenure.runtime.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Changes that the event loop collects and the writer applies atomically. */
public final class StoreBatch {
  private final List<Consumer<StateStore.Batch>> changes = new ArrayList<>();
  private final List<Runnable> callbacks = new ArrayList<>();
  private long byteCount;

  /** Adds a change, which runs on the writer and so may read only immutable data. */
  public void addChange(Consumer<StateStore.Batch> change) {
    changes.add(change);
  }

  public void putRow(byte[] key, byte[] value) {
    addChange(batch -> batch.put(key, value, 0, value.length));
    addBytes((long) key.length + value.length);
  }

  public void deleteRow(byte[] key) {
    addChange(batch -> batch.delete(key));
  }

  /** Adds a callback that runs on the event loop after the write. */
  public void addCallback(Runnable callback) {
    callbacks.add(callback);
  }

  public void addBytes(long addedBytes) {
    byteCount += addedBytes;
  }

  public long getByteCount() {
    return byteCount;
  }

  public void applyChanges(StateStore.Batch batch) {
    changes.forEach(change -> change.accept(batch));
  }

  public void runCallbacks() {
    callbacks.forEach(Runnable::run);
  }
}
