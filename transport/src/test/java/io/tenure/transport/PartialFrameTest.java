package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.ConnectionHandler;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartialFrameTest {
  private static final int CAPACITY_BYTES = 1 << 20;
  private static final int FRAME_BYTES = 100 << 10;
  private static final int FIRST_READ_BYTES = 10;

  private final SharedBuffers buffers = new SharedBuffers();
  private final byte[] bytes = new byte[4 * CAPACITY_BYTES];
  private long nowNanos;
  private final PartialFrameBudget budget = new PartialFrameBudget(CAPACITY_BYTES, () -> nowNanos);

  PartialFrameTest() {
    new SplittableRandom(1).nextBytes(bytes);
  }

  @Test
  void discardsLargeFramesBeyondTheBudgetButNotSmallerOnes() {
    List<PartialFrame> frames = startLargeFrames();
    assertThat(frames.stream().mapToLong(frame -> frame.getContent().getArray().length).sum())
        .isLessThan(CAPACITY_BYTES);
    assertDiscarded(frames.get(frames.size() - 1));
    assertComplete(startFrame(FRAME_BYTES / 4));
    assertComplete(frames.get(0));
    assertComplete(startFrame(FRAME_BYTES));
  }

  @Test
  void discardsAStalledFrameForANewOne() {
    List<PartialFrame> frames = startLargeFrames();
    nowNanos += PartialFrameBudget.MAX_AGE_NANOS;
    assertComplete(startFrame(FRAME_BYTES));
    assertDiscarded(frames.get(0));
    assertComplete(frames.get(1));
  }

  @Test
  void acceptsOneFrameThatExceedsTheBudget() {
    assertComplete(startFrame(bytes.length));
  }

  private List<PartialFrame> startLargeFrames() {
    return Stream.generate(() -> startFrame(FRAME_BYTES)).limit(100).toList();
  }

  private PartialFrame startFrame(int frameBytes) {
    PartialFrame frame = new PartialFrame(buffers, frameBytes, budget);
    frame.appendBytes(bytes, 0, FIRST_READ_BYTES);
    return frame;
  }

  private byte[] finishFrame(PartialFrame frame) {
    frame.appendBytes(bytes, FIRST_READ_BYTES, frame.countMissingBytes());
    byte[] content = frame.getContent().toByteArray();
    frame.release();
    return content;
  }

  private void assertComplete(PartialFrame frame) {
    assertThat(finishFrame(frame)).isEqualTo(Arrays.copyOf(bytes, frame.getFrameBytes()));
  }

  private void assertDiscarded(PartialFrame frame) {
    assertThat(finishFrame(frame))
        .hasSize(1 + ConnectionHandler.DISCARDED_PREFIX_BYTES)
        .startsWith((byte) ConnectionHandler.DISCARDED_FRAME)
        .endsWith(Arrays.copyOf(bytes, ConnectionHandler.DISCARDED_PREFIX_BYTES));
  }
}
