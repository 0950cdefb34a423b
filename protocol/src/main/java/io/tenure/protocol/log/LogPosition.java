package io.tenure.protocol.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Identifies a log record. Positions order by primary epoch, then by index. */
public record LogPosition(long primaryEpoch, long index) implements Comparable<LogPosition> {
  /** The position before the first record. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return primaryEpoch != other.primaryEpoch
        ? Long.compare(primaryEpoch, other.primaryEpoch)
        : Long.compare(index, other.index);
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(index);
  }

  public static LogPosition decode(ByteReader reader) {
    return new LogPosition(reader.readVarLong(), reader.readVarLong());
  }

  /** The JDK would cache a generated method, and with it the application's class loader. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogPosition that
        && primaryEpoch == that.primaryEpoch
        && index == that.index;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(primaryEpoch) + Long.hashCode(index);
  }
}
