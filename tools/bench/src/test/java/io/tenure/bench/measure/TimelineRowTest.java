package io.tenure.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.measure.TimelineRow.Losses;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimelineRowTest {
  @Test
  void mergeAddsTheLossesOfEachSecond() {
    List<TimelineRow> rows =
        List.of(
            new TimelineRow(1, Map.of(), new Losses(1, 20)),
            new TimelineRow(0, Map.of(), new Losses(0, 7)),
            new TimelineRow(1, Map.of(), new Losses(2, 30)));

    assertThat(TimelineRow.mergeRows(rows))
        .extracting(TimelineRow::losses)
        .containsExactly(new Losses(0, 7), new Losses(3, 50));
  }
}
