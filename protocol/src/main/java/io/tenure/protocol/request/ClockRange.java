package io.tenure.protocol.request;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * What a caller knows of the receiver's clock when it sends an attempt (R21). The primary answers
 * without a confirmation only under read leases that cover the whole range.
 *
 * @param sampleNanos a reading of the receiver's clock
 * @param upperEstimateNanos the most that this clock would show now if it had never been frozen
 */
public record ClockRange(long sampleNanos, long upperEstimateNanos) {
  /** No read lease covers this range, so the reply is confirmed. */
  public static final ClockRange NONE = new ClockRange(Long.MAX_VALUE, Long.MAX_VALUE);

  void encode(ByteWriter writer) {
    writer.writeLong(sampleNanos);
    writer.writeLong(upperEstimateNanos);
  }

  static ClockRange decode(ByteReader reader) {
    return new ClockRange(reader.readLong(), reader.readLong());
  }
}
