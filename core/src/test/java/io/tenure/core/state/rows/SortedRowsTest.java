package io.tenure.core.state.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.format.Keyspace;
import io.tenure.runtime.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SortedRowsTest {
  @Test
  void passesEachRowOnceInKeyOrder() {
    List<String> keys =
        new SplittableRandom(1)
            .ints(5000, 0, 100_000)
            .distinct()
            .mapToObj(number -> "\u00e9/".repeat(number % 7) + number)
            .toList();
    SortedRows rows = new SortedRows();
    for (String key : keys) {
      int length = key.getBytes(UTF_8).length;
      rows.addRow(
          key.getBytes(UTF_8), new Row((key + key).getBytes(UTF_8), length, length, 1, 0, 0));
    }
    List<String> writtenKeys = new ArrayList<>();
    rows.writeRows(
        new Keyspace(0, (byte) 0),
        new StateStore.Batch() {
          @Override
          public void put(byte[] key, byte[] value, int valueOffset, int valueLength) {
            byte[] suffix = Arrays.copyOfRange(key, Keyspace.SUFFIX_OFFSET, key.length);
            assertThat(
                    Row.decode(Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength))
                        .copyValue())
                .isEqualTo(suffix);
            writtenKeys.add(new String(suffix, UTF_8));
          }

          @Override
          public void delete(byte[] key) {
            throw new UnsupportedOperationException();
          }

          @Override
          public void deleteRange(byte[] fromKey, byte[] toKey) {
            throw new UnsupportedOperationException();
          }
        });
    assertThat(writtenKeys).isEqualTo(keys.stream().sorted().toList());
  }
}
