package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VarLongTest {
  @Test
  void encodesAndDecodesEveryWidthBeforeAnyNumberOfFurtherBytes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int shift = 0; shift < Long.SIZE; shift++) {
      for (long value :
          LongStream.of(-1L >>> shift, 1L << shift, random.nextLong() >>> shift, 0).toArray()) {
        byte[] expected = encodeByBytes(value);
        ByteWriter writer = new ByteWriter(0);
        writer.writeVarLong(value);
        assertThat(writer.toByteArray()).isEqualTo(expected);

        byte[] array = new byte[32];
        random.nextBytes(array);
        System.arraycopy(expected, 0, array, 3, expected.length);
        for (int extraBytes = 0; extraBytes <= 10; extraBytes++) {
          ByteReader reader = new ByteReader(array, 3, expected.length + extraBytes);
          assertThat(reader.readVarLong()).isEqualTo(value);
          assertThat(reader.getRemaining()).isEqualTo(extraBytes);
        }
        assertThatThrownBy(() -> new ByteReader(array, 3, expected.length - 1).readVarLong())
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void refusesMoreThanTenBytes() {
    byte[] array = new byte[16];
    Arrays.fill(array, 0, 10, (byte) 0x80);
    assertThatThrownBy(() -> new ByteReader(array).readVarLong())
        .hasMessageContaining("longer than 10 bytes");
  }

  private static byte[] encodeByBytes(long value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    long remainder = value;
    for (; remainder >>> 7 != 0; remainder >>>= 7) {
      bytes.write((int) remainder | 0x80);
    }
    bytes.write((int) remainder);
    return bytes.toByteArray();
  }
}
