package io.tenure.protocol.feed;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * The changes of some partitions. The ranges are not compressed, so a reader checks continuity
 * without touching the payload.
 *
 * @param plainBytes the size of the encoded changes
 * @param payload the {@link EncodedChange}s of all ranges in order; one LZ4 block if it is shorter
 *     than {@code plainBytes}
 */
@SuppressWarnings("ArrayRecordComponent")
public record FeedChanges(List<IndexRange> ranges, int plainBytes, byte[] payload)
    implements Message {
  /** Also serves as the heartbeat. */
  public static final FeedChanges EMPTY = new FeedChanges(List.of(), 0, new byte[0]);

  /**
   * Exceeds a frame, because each of a record's up to 131,072 changes repeats the record's index,
   * time and principal. Compression removes that repetition.
   */
  private static final int MAX_PLAIN_BYTES = 2 * Connection.MAX_FRAME_BYTES;

  private static final int MIN_COMPRESSED_BYTES = 512;
  private static final int MAX_LZ4_RATIO = 255;

  /** Up to this size, changes are compressed into the unused end of their reused buffer. */
  private static final int MAX_BUFFERED_BYTES = 512 << 10;

  /** Creates a frame from {@code changes}, compressed if that saves at least an eighth. */
  public static FeedChanges create(List<IndexRange> ranges, ByteWriter changes) {
    int plainBytes = changes.getSize();
    if (plainBytes >= MIN_COMPRESSED_BYTES) {
      byte[] compressed = compressChanges(changes);
      if (compressed.length <= plainBytes - plainBytes / 8) {
        return new FeedChanges(ranges, plainBytes, compressed);
      }
    }
    return new FeedChanges(ranges, plainBytes, changes.toByteArray());
  }

  private static byte[] compressChanges(ByteWriter changes) {
    LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
    int plainBytes = changes.getSize();
    if (plainBytes > MAX_BUFFERED_BYTES) {
      return compressor.compress(changes.getArray(), 0, plainBytes);
    }
    changes.ensureRemaining(compressor.maxCompressedLength(plainBytes));
    byte[] array = changes.getArray();
    int compressedBytes = compressor.compress(array, 0, plainBytes, array, plainBytes);
    return Arrays.copyOfRange(array, plainBytes, plainBytes + compressedBytes);
  }

  /** Decompresses the payload if needed, and returns a reader at the first change. */
  public ByteReader openChanges() {
    if (payload.length == plainBytes) {
      return new ByteReader(payload);
    }
    byte[] plain = new byte[plainBytes];
    try {
      return new ByteReader(
          plain, 0, LZ4Factory.fastestInstance().safeDecompressor().decompress(payload, plain));
    } catch (LZ4Exception e) {
      throw new MalformedDataException("feed payload is not a valid LZ4 block: " + e.getMessage());
    }
  }

  @Override
  public int getType() {
    return FrameTypes.FEED_CHANGES;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(ranges, IndexRange::encode);
    writer.writeVarInt(plainBytes);
    writer.writeBytes(payload);
  }

  public static FeedChanges decode(ByteReader reader) {
    FeedChanges frame =
        new FeedChanges(
            reader.readList(IndexRange::decode), reader.readVarInt(), reader.readBytes());
    long changeCount = 0;
    for (IndexRange range : frame.ranges) {
      changeCount += range.changeCount();
    }
    frame.checkSize(changeCount);
    return frame;
  }

  void checkSize(long changeCount) {
    if (plainBytes > Math.min(MAX_PLAIN_BYTES, (long) payload.length * MAX_LZ4_RATIO)
        || plainBytes < Math.max(changeCount, payload.length)) {
      throw new MalformedDataException(
          "plainBytes %d does not match %d changes in a payload of %d bytes"
              .formatted(plainBytes, changeCount, payload.length));
    }
  }
}
