package io.tenure.core.state.format;

import io.tenure.protocol.log.LogPosition;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The last records of the recent primary epochs that one replica has applied without a history
 * floor. From then on {@link ChangelessRuns} has them. Release 0.2.0 has no such list, so neither a
 * snapshot nor a digest includes it.
 */
public final class EpochEnds {
  private final List<LogPosition> positions = new ArrayList<>(0);

  public void addEnd(LogPosition position) {
    positions.add(position);
    if (positions.size() > ChangelessRuns.MAX_RUN_COUNT) {
      positions.removeFirst();
    }
  }

  /** Returns whether the primary epoch of {@code position} is listed and reaches its index. */
  public boolean reachesPosition(LogPosition position) {
    return positions.stream()
        .anyMatch(
            end ->
                end.primaryEpoch() == position.primaryEpoch() && end.index() >= position.index());
  }

  boolean isEmpty() {
    return positions.isEmpty();
  }

  void encode(ByteWriter writer) {
    writer.writeList(positions, LogPosition::encode);
  }

  static EpochEnds decode(ByteReader reader) {
    EpochEnds decoded = new EpochEnds();
    decoded.positions.addAll(reader.readList(LogPosition::decode));
    return decoded;
  }
}
