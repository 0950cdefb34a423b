package io.tenure.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.runtime.MalformedDataException;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Describes the durable part of the log that follows a snapshot. Times are Unix milliseconds on the
 * {@link ClusterClock}.
 *
 * @param completeMillis the snapshot and the log hold every write acknowledged before this time
 * @param undatedMillis when the last change without a time was received, or 0. The log cannot be
 *     cut before it
 * @param highestIndex the highest log index that any partition had reached at {@code savedMillis}
 * @param cursor the feed's position after the last change of {@code segments}
 */
record Checkpoint(
    int formatVersion,
    long savedMillis,
    long completeMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long undatedMillis,
    long highestIndex,
    String cursor,
    List<Segment> segments) {
  static final int FORMAT_VERSION = 1;

  private static final Logger LOG = LoggerFactory.getLogger(Checkpoint.class);

  /** It sorts before the segments, so a copy of a live backup gets all bytes that it lists. */
  static final String FILE_NAME = "checkpoint.json";

  /**
   * One file of the log. Its name follows from its position in the list.
   *
   * @param firstMillis the lowest time of its changes
   */
  record Segment(long firstMillis, Manifest.Part content) {}

  static Checkpoint readCheckpoint(Path directory) throws IOException {
    if (!FileStatus.exists(directory.resolve(FILE_NAME))) {
      throw new MalformedDataException(
          "%s is damaged: it has no %s, so its log cannot be read".formatted(directory, FILE_NAME));
    }
    return readFile(directory.resolve(FILE_NAME)).limitToCopiedSegments(directory);
  }

  private static Checkpoint readFile(Path file) throws IOException {
    return ChecksummedJson.readFile(file, Checkpoint.class, FORMAT_VERSION);
  }

  /** The last checkpoint with {@code segmentCount} segments. It sorts after {@link #FILE_NAME}. */
  private static Path getNumberedPath(Path directory, int segmentCount) {
    return directory.resolve(String.format(Locale.ROOT, "%s.%06d", FILE_NAME, segmentCount));
  }

  /**
   * A copy of a live backup lacks the files that were created after it listed the directory, so it
   * ends at its last numbered checkpoint. If any file follows a missing segment, that segment was
   * lost instead, and its verification fails.
   */
  private Checkpoint limitToCopiedSegments(Path directory) throws IOException {
    int copiedCount = segments.size();
    while (copiedCount > 0
        && !FileStatus.exists(ChangeFile.getSegmentPath(directory, copiedCount - 1))
        && !FileStatus.exists(getNumberedPath(directory, copiedCount))) {
      copiedCount--;
    }
    if (copiedCount == segments.size()) {
      return this;
    }
    // A segment is created up to one checkpoint before its numbered checkpoint.
    for (int count = copiedCount; count >= Math.max(0, copiedCount - 1); count--) {
      if (FileStatus.exists(getNumberedPath(directory, count))) {
        Checkpoint last = readFile(getNumberedPath(directory, count));
        LOG.warn(
            "{} has {} of {} segments, as a copy of a running backup does; it is complete up to {}",
            directory,
            count,
            segments.size(),
            Instant.ofEpochMilli(last.completeMillis));
        return new Checkpoint(
            formatVersion,
            savedMillis,
            last.completeMillis,
            last.undatedMillis,
            highestIndex,
            last.cursor,
            last.segments);
      }
    }
    return this;
  }

  /** Call this before {@link #writeFile} if the number of segments may have changed. */
  void writeNumberedFiles(Path directory) throws IOException {
    if (FileStatus.exists(directory.resolve(FILE_NAME))) {
      readCheckpoint(directory).writeNumberedFile(directory);
    }
    writeNumberedFile(directory);
  }

  private void writeNumberedFile(Path directory) throws IOException {
    FileOperations.replaceFile(
        getNumberedPath(directory, segments.size()),
        FILE_NAME + ".tmp",
        ChecksummedJson.toBytes(this));
  }

  void writeFile(Path directory) throws IOException {
    FileOperations.replaceFile(
        directory.resolve(FILE_NAME), FILE_NAME + ".tmp", ChecksummedJson.toBytes(this));
  }
}
