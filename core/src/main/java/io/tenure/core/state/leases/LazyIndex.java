package io.tenure.core.state.leases;

import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sorted form of a collection, which is maintained only while it is read or too large to be
 * sorted on demand. Call {@link #addElement} and {@link #removeElement} with each change of the
 * collection.
 */
final class LazyIndex<T> {
  /** Bounds the time for which a read blocks the event loop. */
  static final int MAX_UNSORTED_SIZE = 2048;

  private final Comparator<T> order;
  private final Supplier<? extends Collection<T>> source;
  private @Nullable NavigableSet<T> sorted;
  private int size;
  private int unreadRemovalCount;

  LazyIndex(Comparator<T> order, Supplier<? extends Collection<T>> source) {
    this.order = order;
    this.source = source;
  }

  /** Returns a set that is valid until the next change. */
  NavigableSet<T> getSorted() {
    unreadRemovalCount = 0;
    if (sorted == null) {
      sorted = new TreeSet<>(order);
      sorted.addAll(source.get());
    }
    return sorted;
  }

  int getSize() {
    return size;
  }

  /** Notes an element that the collection already contains. */
  void addElement(T element) {
    if (++size > MAX_UNSORTED_SIZE && sorted == null) {
      getSorted();
    } else if (sorted != null) {
      sorted.add(element);
    }
  }

  void removeElement(T element) {
    size--;
    if (sorted != null) {
      sorted.remove(element);
      if (size < MAX_UNSORTED_SIZE && ++unreadRemovalCount > MAX_UNSORTED_SIZE) {
        sorted = null;
      }
    }
  }
}
