package io.tenure.core.node;

import java.util.List;
import java.util.function.Consumer;

/**
 * Visits a list that only grows, one slice per tick, so that a node with thousands of replicas has
 * no long iteration of its event loop.
 */
final class SlicedScan<T> {
  private static final int IDLE = -1;

  private final List<T> elements;
  private final Consumer<T> visitor;
  private int nextIndex = IDLE;

  SlicedScan(List<T> elements, Consumer<T> visitor) {
    this.elements = elements;
    this.visitor = visitor;
  }

  boolean isRunning() {
    return nextIndex != IDLE;
  }

  /** Starts at the first element, even if a scan is running. */
  void startScan() {
    nextIndex = 0;
  }

  /** Visits up to {@code maxCount} elements, and returns whether that has ended a running scan. */
  boolean visitSlice(int maxCount) {
    if (!isRunning()) {
      return false;
    }
    for (int count = 0; count < maxCount && nextIndex < elements.size(); count++) {
      visitor.accept(elements.get(nextIndex++));
    }
    if (nextIndex == elements.size()) {
      nextIndex = IDLE;
    }
    return !isRunning();
  }
}
