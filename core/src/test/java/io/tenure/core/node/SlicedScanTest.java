package io.tenure.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlicedScanTest {
  private final List<Integer> elements = new ArrayList<>(List.of(1, 2, 3));
  private final List<Integer> visited = new ArrayList<>();
  private final SlicedScan<Integer> scan = new SlicedScan<>(elements, visited::add);

  @Test
  void visitsEachElementOnceIncludingThoseAddedMeanwhile() {
    scan.startScan();
    assertThat(scan.visitSlice(2)).isFalse();
    elements.add(4);

    assertThat(scan.visitSlice(2)).isTrue();
    assertThat(scan.visitSlice(2)).as("end of an idle scan").isFalse();
    assertThat(visited).containsExactly(1, 2, 3, 4);
  }

  @Test
  void restartsAtFirstElement() {
    scan.startScan();
    scan.visitSlice(2);

    scan.startScan();

    assertThat(scan.visitSlice(Integer.MAX_VALUE)).isTrue();
    assertThat(visited).containsExactly(1, 2, 1, 2, 3);
  }
}
