package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EpochRangesTest {
  private static final int INDEX_COUNT = 30;

  @Test
  void matchesArrayOfEpochsAndEncodesOnlyItsBoundaries() {
    SplittableRandom random = new SplittableRandom(1);
    EpochRanges[] ranges = {new EpochRanges(), new EpochRanges()};
    long[][] epochs = new long[2][INDEX_COUNT + 1];
    Arrays.stream(epochs).forEach(array -> Arrays.fill(array, EpochRanges.NO_EPOCH));
    for (int step = 0; step < 5000; step++) {
      int side = random.nextInt(2);
      int fromIndex = random.nextInt(INDEX_COUNT);
      int toIndex = random.nextInt(fromIndex, Math.min(INDEX_COUNT, fromIndex + 8));
      long epoch = random.nextLong(EpochRanges.NO_EPOCH, 3);
      ranges[side].setEpoch(fromIndex, toIndex, epoch);
      Arrays.fill(epochs[side], fromIndex, toIndex + 1, epoch);

      ByteWriter writer = new ByteWriter();
      ranges[side].encode(writer);
      assertThat(new ByteReader(writer.toByteArray()).readVarInt())
          .isEqualTo(countBoundaries(epochs[side]));
      EpochRanges decoded = EpochRanges.decode(new ByteReader(writer.toByteArray()));
      assertThat(
              decoded.listDifferences(ranges[1 - side]).stream()
                  .flatMapToLong(
                      range -> LongStream.rangeClosed(range.firstIndex(), range.lastIndex()))
                  .toArray())
          .isEqualTo(
              IntStream.range(0, INDEX_COUNT)
                  .filter(index -> epochs[0][index] != epochs[1][index])
                  .asLongStream()
                  .toArray());
    }
  }

  private static long countBoundaries(long[] epochs) {
    return IntStream.range(0, epochs.length)
        .filter(index -> epochs[index] != (index == 0 ? EpochRanges.NO_EPOCH : epochs[index - 1]))
        .count();
  }
}
