package io.tenure.core.state.leases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class LazyIndexTest {
  private final ArrayDeque<Integer> elements = new ArrayDeque<>();
  private int sortCount;
  private int nextElement;
  private final LazyIndex<Integer> index =
      new LazyIndex<>(
          Comparator.<Integer>reverseOrder(),
          () -> {
            sortCount++;
            return elements;
          });

  @Test
  void dropsSmallIndexThatIsNotRead() {
    addElements(3);
    assertThat(sortCount).isZero();
    checkOrder(1);
    replaceElements(2);
    checkOrder(1);
    replaceElements(LazyIndex.MAX_UNSORTED_SIZE + 1);
    checkOrder(2);
  }

  @Test
  void maintainsLargeIndexThatIsNotRead() {
    addElements(LazyIndex.MAX_UNSORTED_SIZE + 1);
    assertThat(sortCount).isOne();
    replaceElements(3 * LazyIndex.MAX_UNSORTED_SIZE);
    checkOrder(1);
  }

  private void addElements(int count) {
    for (int i = 0; i < count; i++) {
      elements.add(nextElement);
      index.addElement(nextElement++);
    }
  }

  private void replaceElements(int count) {
    for (int i = 0; i < count; i++) {
      index.removeElement(elements.remove());
      addElements(1);
    }
  }

  private void checkOrder(int expectedSortCount) {
    assertThat(List.copyOf(index.getSorted())).isEqualTo(List.copyOf(elements.reversed()));
    assertThat(sortCount).isEqualTo(expectedSortCount);
  }
}
