package io.tenure.protocol.map;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;

/**
 * A promotion from reports (R7) at {@code primaryEpoch}, and the last record of the promoted log.
 */
public record RecoveryPoint(long primaryEpoch, long lastPrimaryEpoch, long lastIndex) {
  /**
   * Returns whether one of {@code points} may have lost the record at {@code recordEpoch} and
   * {@code index}. Any other record is in the partition's history, or was never acknowledged: a log
   * that ends at or after a committed record contains it, unless an earlier such promotion lost it.
   */
  public static boolean mayHaveLost(List<RecoveryPoint> points, long recordEpoch, long index) {
    for (RecoveryPoint point : points) {
      if (recordEpoch < point.primaryEpoch && point.endsBefore(recordEpoch, index)) {
        return true;
      }
    }
    return false;
  }

  boolean endsBefore(long recordEpoch, long index) {
    return lastPrimaryEpoch != recordEpoch ? lastPrimaryEpoch < recordEpoch : lastIndex < index;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(lastPrimaryEpoch);
    writer.writeVarLong(lastIndex);
  }

  public static RecoveryPoint decode(ByteReader reader) {
    return new RecoveryPoint(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
  }
}
