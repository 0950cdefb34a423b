package io.tenure.protocol.feed;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;

/**
 * A partition's records after {@code afterIndex} up to {@code lastIndex}, of whose changes {@code
 * changeCount} pass the filter. They all have {@code primaryEpoch}.
 */
public record IndexRange(
    int partition, long afterIndex, long lastIndex, long primaryEpoch, int changeCount) {
  void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(afterIndex);
    writer.writeVarLong(lastIndex - afterIndex);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarInt(changeCount);
  }

  static IndexRange decode(ByteReader reader) {
    int partition = reader.readVarInt();
    long afterIndex = reader.readVarLong();
    long lastIndex = afterIndex + reader.readVarLong();

    if (afterIndex < 0 || lastIndex <= afterIndex) {
      throw new MalformedDataException(
          "afterIndex %d is negative or not below lastIndex %d".formatted(afterIndex, lastIndex));
    }
    return new IndexRange(
        partition, afterIndex, lastIndex, reader.readVarLong(), reader.readVarInt());
  }
}
