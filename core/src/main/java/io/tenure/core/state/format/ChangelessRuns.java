package io.tenure.core.state.format;

import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log positions that records without changes follow. A reader at one of them can skip those
 * records, so it does not expire when they are deleted (R23).
 */
public final class ChangelessRuns {
  /** Bounds the size of the header. A partition needs one for each recent failover or idle time. */
  static final int MAX_RUN_COUNT = 16;

  /**
   * The records from {@code firstIndex} to {@code lastIndex} have {@code primaryEpoch}, and no
   * record after {@code firstIndex} has a change, up to and including {@code end}.
   */
  private record Run(long primaryEpoch, long firstIndex, long lastIndex, LogPosition end) {
    /** Epoch 0 matches any record at its index, as in a subscription. */
    boolean contains(LogPosition position) {
      return position.index() >= firstIndex
          && position.index() <= lastIndex
          && (position.primaryEpoch() == 0 || position.primaryEpoch() == primaryEpoch);
    }

    Run extendTo(long newLastIndex, LogPosition newEnd) {
      return new Run(primaryEpoch, firstIndex, newLastIndex, newEnd);
    }
  }

  /** In log order. */
  private final List<Run> runs = new ArrayList<>(0);

  /** Adds {@code record}, which has no change and follows a record of {@code previousEpoch}. */
  public void addRecord(LogRecord record, long previousEpoch, long floorIndex) {
    long previousIndex = record.getPreviousIndex();
    LogPosition end = record.getPosition();
    runs.replaceAll(
        run -> run.end.index() == previousIndex ? run.extendTo(run.lastIndex, end) : run);
    Run last = runs.isEmpty() ? null : runs.getLast();
    if (last != null
        && last.end.equals(end)
        && last.primaryEpoch == previousEpoch
        && last.lastIndex == previousIndex - 1) {
      runs.set(runs.size() - 1, last.extendTo(previousIndex, end));
    } else {
      runs.add(new Run(previousEpoch, previousIndex, previousIndex, end));
    }
    runs.removeIf(run -> run.end.index() < floorIndex - 1);
    if (runs.size() > MAX_RUN_COUNT) {
      runs.remove(1); // The first run is the next one that the floor reaches.
    }
  }

  /**
   * Returns the last of the records without changes that follow {@code position}, or null if none
   * is known. A position that a recovery has lost is in no run (R7).
   */
  public @Nullable LogPosition findEnd(LogPosition position) {
    return runs.stream().filter(run -> run.contains(position)).findAny().map(Run::end).orElse(null);
  }

  /**
   * Returns whether a run has the primary epoch of {@code position} and reaches its index. An epoch
   * starts with a record without changes, so the runs hold the ends of the recent epochs.
   */
  public boolean reachesPosition(LogPosition position) {
    return runs.stream()
        .anyMatch(
            run ->
                run.primaryEpoch == position.primaryEpoch() && run.lastIndex >= position.index());
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  void encode(ByteWriter writer) {
    for (Run run : runs) {
      writer.writeVarLong(run.primaryEpoch);
      writer.writeVarLong(run.firstIndex);
      writer.writeVarLong(run.lastIndex);
      run.end.encode(writer);
    }
  }

  static ChangelessRuns decode(ByteReader reader) {
    ChangelessRuns decoded = new ChangelessRuns();
    while (reader.getRemaining() > 0) {
      decoded.runs.add(
          new Run(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              LogPosition.decode(reader)));
    }
    return decoded;
  }
}
