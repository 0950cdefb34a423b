package io.tenure.cli.backup;

import io.tenure.client.FeedCursor;
import io.tenure.client.system.Backups;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends to the log of a {@link Chain}. Only a checkpoint makes changes part of it, so a crash at
 * any point leaves the previous checkpoint valid. A segment of an earlier run is never written to.
 */
final class LogWriter implements Closeable {
  private static final long SEGMENT_MILLIS = Duration.ofMinutes(5).toMillis();

  private final Path directory;
  private final List<Checkpoint.Segment> closedSegments;
  private @Nullable ChangeFileWriter segment;
  private long firstMillis;
  private long undatedMillis;
  private int savedSegmentCount = -1;

  LogWriter(Path directory, List<Checkpoint.Segment> segments, long undatedMillis) {
    this.undatedMillis = undatedMillis;
    this.directory = directory;
    this.closedSegments = new ArrayList<>(segments);
  }

  /** {@code dated} is false if the change's time is only that of its receipt. */
  void appendChange(TimedChange change, boolean dated) throws IOException {
    if (!dated) {
      undatedMillis = Math.max(undatedMillis, change.timeMillis());
    }
    if (segment == null) {
      segment = new ChangeFileWriter(ChangeFile.getSegmentPath(directory, closedSegments.size()));
      firstMillis = Long.MAX_VALUE;
    }
    firstMillis = Math.min(firstMillis, change.timeMillis());
    change.writeChange(segment.startChange());
  }

  /** Makes the appended changes durable. {@code cursor} must follow the last of them. */
  Checkpoint saveCheckpoint(FeedCursor cursor, long completeMillis, long nowMillis)
      throws IOException {
    List<Checkpoint.Segment> segments = new ArrayList<>(closedSegments);
    if (segment != null) {
      boolean last = nowMillis - firstMillis >= SEGMENT_MILLIS;
      if (last) {
        segment.endFrame();
      }
      segments.add(new Checkpoint.Segment(firstMillis, segment.syncChanges()));
      if (last) {
        closedSegments.add(segments.getLast());
        close();
      }
    }
    Checkpoint checkpoint =
        new Checkpoint(
            Checkpoint.FORMAT_VERSION,
            nowMillis,
            completeMillis,
            undatedMillis,
            Backups.getHighestIndex(cursor),
            cursor.toString(),
            segments);
    if (segments.size() != savedSegmentCount) {
      checkpoint.writeNumberedFiles(directory);
    }
    checkpoint.writeFile(directory);
    savedSegmentCount = segments.size();
    return checkpoint;
  }

  @Override
  public void close() throws IOException {
    if (segment != null) {
      segment.close();
      segment = null;
    }
  }
}
