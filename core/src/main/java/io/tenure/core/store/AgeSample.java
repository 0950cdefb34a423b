package io.tenure.core.store;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.util.List;

/**
 * States that the records up to {@code index} are older, by {@code leadMicros}, than the time that
 * accompanies the sample shows (R11). In a list the indexes rise and the leads fall.
 *
 * @param limitMicros exceeds the deadlines that those records have set, or is {@link #NO_LIMIT}
 */
public record AgeSample(long index, long leadMicros, long limitMicros) {
  public static final int MAX_COUNT = 64;
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** 71 years, which still fit a {@code long} in nanoseconds. */
  private static final long MAX_LEAD_MICROS = 1L << 51;

  /** Returns the highest lead among those of {@code samples} that cover {@code index}, or 0. */
  public static long findLeadMicros(List<AgeSample> samples, long index) {
    for (int i = 0; i < samples.size(); i++) {
      if (index <= samples.get(i).index) {
        return samples.get(i).leadMicros;
      }
    }
    return 0;
  }

  public static void encodeList(List<AgeSample> samples, ByteWriter writer) {
    writer.writeList(samples, AgeSample::encode);
  }

  public static List<AgeSample> decodeList(ByteReader reader) {
    return reader.readList(AgeSample::decode);
  }

  private void encode(ByteWriter writer) {
    writer.writeVarLong(index);
    writer.writeVarLong(leadMicros);
    writer.writeVarLong(limitMicros);
  }

  private static AgeSample decode(ByteReader reader) {
    AgeSample sample =
        new AgeSample(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    if (sample.leadMicros < 0 || sample.leadMicros > MAX_LEAD_MICROS) {
      throw new MalformedDataException(
          "leadMicros %d of an age sample is not from 0 to %d"
              .formatted(sample.leadMicros, MAX_LEAD_MICROS));
    }
    return sample;
  }
}
