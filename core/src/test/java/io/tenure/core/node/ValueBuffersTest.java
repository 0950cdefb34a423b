package io.tenure.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.rows.RowCache;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueBuffersTest {
  private final ValueBuffers buffers = new ValueBuffers();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 256, 257, RowCache.MAX_COPIED_ROW_BYTES})
  void reusesABufferOnlyAfterItsRelease(int byteCount) {
    byte[] first = buffers.acquireBuffer(byteCount);
    assertThat(first.length).isBetween(byteCount, byteCount + 255);
    assertThat(buffers.acquireBuffer(byteCount)).isNotSameAs(first);

    buffers.releaseBuffer(first);

    assertThat(buffers.acquireBuffer(byteCount)).isSameAs(first);
    assertThat(buffers.acquireBuffer(byteCount)).isNotSameAs(first);
  }

  @Test
  void keepsOneMebibyteAfterABurst() {
    List<byte[]> burst = acquireBuffers(2000);
    burst.forEach(buffer -> buffer[0] = 1);
    burst.forEach(buffers::releaseBuffer);

    assertThat(acquireBuffers(2000)).filteredOn(buffer -> buffer[0] == 1).hasSize(1024);
  }

  private List<byte[]> acquireBuffers(int count) {
    return Stream.generate(() -> buffers.acquireBuffer(1024)).limit(count).toList();
  }
}
