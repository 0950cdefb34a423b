package io.tenure.gateway.relay;

import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.IndexRange;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EncodedFrame;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the parts of one frame that readers need, each part once. The whole frame, which most
 * readers need, is not decompressed.
 */
final class FrameSlicer {
  /** The start of a range that the reader does not need. */
  static final long OMITTED = -1;

  private final FeedChanges frame;
  private final ByteWriter buffer;
  private final Map<LongBuffer, EncodedFrame> slicesByStarts = new HashMap<>();
  private @Nullable EncodedFrame whole;
  private @Nullable ByteReader plain;

  /** The offset in {@link #plain} of each range's changes, and of their end. */
  private int[] offsets = {};

  FrameSlicer(FeedChanges frame, ByteWriter buffer) {
    this.frame = frame;
    this.buffer = buffer;
  }

  /** Returns the frame of the records that follow {@code afterIndexes[i]} in each range i. */
  EncodedFrame getSlice(long[] afterIndexes) {
    for (int index = 0; index < afterIndexes.length; index++) {
      if (afterIndexes[index] != frame.ranges().get(index).afterIndex()) {
        return slicesByStarts.computeIfAbsent(
            LongBuffer.wrap(afterIndexes), _ -> encodeSlice(afterIndexes));
      }
    }
    if (whole == null) {
      whole = new EncodedFrame(frame, buffer);
    }
    return whole;
  }

  private EncodedFrame encodeSlice(long[] afterIndexes) {
    byte[] array = openChanges().getArray();
    List<IndexRange> ranges = new ArrayList<>();
    buffer.truncate(0);
    for (int index = 0; index < afterIndexes.length; index++) {
      if (afterIndexes[index] == OMITTED) {
        continue;
      }
      IndexRange range = frame.ranges().get(index);
      int offset = offsets[index];
      int changeCount = range.changeCount();
      ByteReader changes = new ByteReader(array, offset, offsets[index + 1] - offset);
      while (changeCount > 0 && new EncodedChange(changes).index() <= afterIndexes[index]) {
        offset = changes.getOffset();
        changeCount--;
      }
      buffer.writeRaw(array, offset, offsets[index + 1] - offset);
      ranges.add(
          new IndexRange(
              range.partition(),
              afterIndexes[index],
              range.lastIndex(),
              range.primaryEpoch(),
              changeCount));
    }
    return new EncodedFrame(FeedChanges.create(ranges, buffer), buffer);
  }

  private ByteReader openChanges() {
    if (plain == null) {
      ByteReader changes = frame.openChanges();
      offsets = new int[frame.ranges().size() + 1];
      for (int index = 0; index < frame.ranges().size(); index++) {
        for (int count = frame.ranges().get(index).changeCount(); count > 0; count--) {
          var _ = new EncodedChange(changes);
        }
        offsets[index + 1] = changes.getOffset();
      }
      plain = changes;
    }
    return plain;
  }
}
