package io.tenure.core.state.rows;

import io.tenure.core.state.format.Key;
import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A primary's tasks that wait for rows from the store, in FIFO order. A task that shares a name
 * with a queued one queues too, so it cannot bypass it.
 */
public final class LoadQueue {
  /**
   * The first {@code readCount} of {@code keys} must be loaded, and the first {@code valueCount}
   * with their values.
   */
  private record QueuedTask(
      List<PinnedKey> keys, int readCount, int valueCount, Runnable action, Runnable onDamage) {}

  private final RowTable rows;
  private final RowLoader loader;
  private final Consumer<DataDamagedException> damageListener;
  private final ArrayDeque<QueuedTask> tasks = new ArrayDeque<>(0);

  public LoadQueue(RowTable rows, RowLoader loader, Consumer<DataDamagedException> damageListener) {
    this.rows = rows;
    this.loader = loader;
    this.damageListener = damageListener;
  }

  public boolean isEmpty() {
    return tasks.isEmpty();
  }

  /**
   * Returns the committed row of {@code key} if it can be read now. A value of up to {@link
   * RowCache#MAX_COPIED_ROW_BYTES} is valid only until the cache's next change or eviction.
   */
  public @Nullable Row findReadyRow(Key key) {
    long address = rows.findReadyAddress(key);
    return address == RowIndex.NO_ADDRESS ? null : rows.viewRow(address);
  }

  public boolean isReady(KeyAccess access) {
    for (Key key : access.readKeys()) {
      if (rows.findReadyAddress(key) == RowIndex.NO_ADDRESS) {
        return false;
      }
    }
    return tasks.isEmpty() || access.otherNames().stream().noneMatch(rows::hasQueuedTask);
  }

  /**
   * Runs {@code action} after the queued tasks, with the rows of {@code access} loaded. It may run
   * during this call. If a row is damaged it never runs, and the primary hands over.
   */
  public void addTask(KeyAccess access, Runnable action) {
    addTask(access, action, () -> {});
  }

  /** Runs {@code onDamage} instead of {@code action} if a row is damaged. */
  public void addTask(KeyAccess access, Runnable action, Runnable onDamage) {
    List<PinnedKey> keys = new ArrayList<>(access.readKeys().size() + access.otherNames().size());
    for (Key key : access.readKeys()) {
      PinnedKey pinned = rows.pinKey(key);
      pinned.valueTaskCount += keys.size() < access.valueCount() ? 1 : 0;
      keys.add(pinned);
      if (!pinned.loading && !rows.pinCommittedRow(pinned)) {
        loader.loadRow(rows, pinned, this::runLoadedTasks, damage -> failLoad(pinned, damage));
      }
    }
    access.otherNames().forEach(name -> keys.add(rows.pinKey(name)));
    keys.forEach(pinned -> pinned.queuedTaskCount++);
    tasks.add(
        new QueuedTask(keys, access.readKeys().size(), access.valueCount(), action, onDamage));
    runLoadedTasks();
  }

  public void discardTasks() {
    tasks.forEach(this::releaseKeys);
    tasks.clear();
  }

  /** Ends the tasks that need the row, unless a record has replaced it during the load. */
  private void failLoad(PinnedKey pinned, DataDamagedException damage) {
    List<QueuedTask> failedTasks = new ArrayList<>();
    for (int count = tasks.size(); count > 0; count--) {
      QueuedTask task = tasks.remove();
      if (!pinned.isLoaded() && task.keys().subList(0, task.readCount()).contains(pinned)) {
        failedTasks.add(task);
        releaseKeys(task);
      } else {
        tasks.add(task);
      }
    }
    pinned.loading = false;
    rows.releaseKey(pinned);
    failedTasks.forEach(task -> task.onDamage().run());
    runLoadedTasks();
    damageListener.accept(damage);
  }

  /** Keeps the first task from pinning more values than a transaction may read. */
  private void dropExcessValues() {
    QueuedTask task = tasks.peek();
    if (task == null || task.valueCount() < 2) {
      return;
    }
    List<PinnedKey> valueKeys = task.keys().subList(0, task.valueCount());
    if (valueKeys.stream().mapToLong(PinnedKey::getValueBytes).sum()
        > Limits.MAX_TRANSACTION_BYTES) {
      tasks.remove();
      tasks.addFirst(
          new QueuedTask(task.keys(), task.readCount(), 0, task.action(), task.onDamage()));
      for (PinnedKey pinned : valueKeys) {
        pinned.valueTaskCount--;
        rows.releaseKey(pinned);
      }
    }
  }

  private void runLoadedTasks() {
    dropExcessValues();
    while (!tasks.isEmpty() && isLoaded(tasks.element())) {
      QueuedTask task = tasks.remove();
      task.action().run();
      releaseKeys(task);
    }
  }

  private static boolean isLoaded(QueuedTask task) {
    // Loads finish roughly in order, so the last key is the most likely to be missing.
    for (int i = task.readCount() - 1; i >= 0; i--) {
      if (!task.keys().get(i).isLoaded()) {
        return false;
      }
    }
    return true;
  }

  private void releaseKeys(QueuedTask task) {
    for (int i = 0; i < task.keys().size(); i++) {
      PinnedKey pinned = task.keys().get(i);
      pinned.valueTaskCount -= i < task.valueCount() ? 1 : 0;
      pinned.queuedTaskCount--;
      rows.releaseKey(pinned);
    }
  }
}
