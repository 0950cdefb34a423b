package io.tenure.history.check;

import java.util.List;
import java.util.function.ToLongFunction;

final class SortedLists {
  private SortedLists() {}

  /**
   * Returns the elements of {@code list}, which is sorted by {@code sortKey}, whose key is at least
   * {@code minimum}.
   */
  static <T> List<T> getTail(List<T> list, ToLongFunction<T> sortKey, long minimum) {
    return list.subList(countBelow(list, sortKey, minimum), list.size());
  }

  static <T> int countBelow(List<T> list, ToLongFunction<T> sortKey, long limit) {
    int low = 0;
    int high = list.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sortKey.applyAsLong(list.get(middle)) < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
