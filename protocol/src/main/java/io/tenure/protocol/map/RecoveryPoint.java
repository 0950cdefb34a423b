package io.tenure.protocol.map;

import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;

/**
 * A promotion from reports (R7).
 *
 * @param position the end of the promoted log
 */
public record RecoveryPoint(long primaryEpoch, LogPosition position) {
  /**
   * Returns whether one of {@code points} may have lost the record at {@code position}. Any other
   * record is in the partition's history, or was never acknowledged: a log that ends at or after a
   * committed record contains it, unless an earlier such promotion lost it.
   */
  public static boolean mayHaveLost(List<RecoveryPoint> points, LogPosition position) {
    for (RecoveryPoint point : points) {
      if (position.primaryEpoch() < point.primaryEpoch && position.compareTo(point.position) > 0) {
        return true;
      }
    }
    return false;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarLong(primaryEpoch);
    position.encode(writer);
  }

  public static RecoveryPoint decode(ByteReader reader) {
    return new RecoveryPoint(reader.readVarLong(), LogPosition.decode(reader));
  }
}
