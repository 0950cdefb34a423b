package io.tenure.core.state.rows;

import io.tenure.core.state.format.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A primary's tasks that wait for rows from the store, in FIFO order. A task that shares a name
 * with a queued one queues too, so it cannot overtake it.
 */
public final class LoadQueue {
  /** The first {@code readCount} of the pinned {@code entries} must be loaded. */
  private record QueuedTask(List<CacheEntry> entries, int readCount, Runnable action) {}

  private final RowTable rows;
  private final RowLoader loader;
  private final ArrayDeque<QueuedTask> tasks = new ArrayDeque<>(0);

  public LoadQueue(RowTable rows, RowLoader loader) {
    this.rows = rows;
    this.loader = loader;
  }

  public boolean isEmpty() {
    return tasks.isEmpty();
  }

  /** Returns the key's entry if it can be read now. */
  public @Nullable CacheEntry findReadyEntry(Key key) {
    CacheEntry entry = rows.findEntry(key);
    return entry != null && entry.isLoaded() && entry.queuedTaskCount == 0 ? entry : null;
  }

  public boolean isReady(KeyAccess access) {
    for (Key key : access.readKeys()) {
      if (findReadyEntry(key) == null) {
        return false;
      }
    }
    return tasks.isEmpty()
        || access.otherNames().stream()
            .map(rows::findEntry)
            .allMatch(entry -> entry == null || entry.queuedTaskCount == 0);
  }

  /**
   * Runs {@code action} after the queued tasks, with the rows of {@code access} loaded. It may run
   * during this call.
   */
  public void addTask(KeyAccess access, Runnable action) {
    List<CacheEntry> entries =
        new ArrayList<>(access.readKeys().size() + access.otherNames().size());
    for (Key key : access.readKeys()) {
      CacheEntry entry = rows.pinEntry(key);
      entries.add(entry);
      if (!entry.isLoaded() && !entry.loading) {
        loader.loadEntry(entry, key, this::runLoadedTasks);
      }
    }
    access.otherNames().forEach(name -> entries.add(rows.pinEntry(name)));
    entries.forEach(entry -> entry.queuedTaskCount++);
    tasks.add(new QueuedTask(entries, access.readKeys().size(), action));
    runLoadedTasks();
  }

  public void discardTasks() {
    tasks.forEach(this::releaseEntries);
    tasks.clear();
  }

  private void runLoadedTasks() {
    while (!tasks.isEmpty() && isLoaded(tasks.element())) {
      QueuedTask task = tasks.remove();
      task.action().run();
      releaseEntries(task);
    }
  }

  private static boolean isLoaded(QueuedTask task) {
    // Loads finish roughly in order, so the last entry is the most likely to be missing.
    for (int i = task.readCount() - 1; i >= 0; i--) {
      if (!task.entries().get(i).isLoaded()) {
        return false;
      }
    }
    return true;
  }

  private void releaseEntries(QueuedTask task) {
    for (CacheEntry entry : task.entries()) {
      entry.queuedTaskCount--;
      rows.unpinEntry(entry);
    }
  }
}
