package io.tenure.cli.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.runtime.MalformedDataException;
import io.tenure.storage.disk.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Describes the durable part of the log that follows a snapshot. Times are Unix milliseconds on the
 * backup's machine.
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

  /** It sorts before the segments, so a copy of a live backup gets all bytes that it lists. */
  static final String FILE_NAME = "checkpoint.json";

  /**
   * One file of the log. Its name follows from its position in the list.
   *
   * @param firstMillis the lowest time of its changes
   */
  record Segment(long firstMillis, Manifest.Part content) {}

  static Checkpoint readCheckpoint(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(FILE_NAME))) {
      throw new MalformedDataException(
          "%s is damaged: it has no %s, so its log cannot be read".formatted(directory, FILE_NAME));
    }
    return ChecksummedJson.readFile(directory.resolve(FILE_NAME), Checkpoint.class, FORMAT_VERSION);
  }

  void writeFile(Path directory) throws IOException {
    FileOperations.replaceFile(
        directory.resolve(FILE_NAME), FILE_NAME + ".tmp", ChecksummedJson.toBytes(this));
  }
}
