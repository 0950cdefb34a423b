package io.tenure.cli.backup;

import io.tenure.client.FeedCursor;
import io.tenure.client.system.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory with a snapshot and the log that follows it. A continuous backup is a directory of
 * numbered chains.
 *
 * @param checkpoint null for a single backup, which has no log
 */
record Chain(Path directory, Manifest manifest, @Nullable Checkpoint checkpoint) {
  static final String NAME_PATTERN = "chain-\\d{9}";

  /** Returns the chains of any backup, oldest first. There is at least one. */
  static List<Chain> readChains(Path directory) throws IOException {
    List<Chain> chains = Files.isDirectory(directory) ? readSubdirectories(directory) : List.of();
    if (!chains.isEmpty()) {
      return chains;
    }
    return List.of(
        new Chain(
            directory,
            Manifest.readManifest(directory),
            Files.exists(directory.resolve(Checkpoint.FILE_NAME)) || hasLog(directory)
                ? Checkpoint.readCheckpoint(directory)
                : null));
  }

  /** Returns the chains of a continuous backup whose snapshots are complete, oldest first. */
  static List<Chain> readSubdirectories(Path parent) throws IOException {
    List<Chain> chains = new ArrayList<>();
    for (Path directory : listDirectories(parent)) {
      if (hasSnapshot(directory)) {
        chains.add(
            new Chain(
                directory, Manifest.readManifest(directory), Checkpoint.readCheckpoint(directory)));
      }
    }
    return chains;
  }

  /** A log shows that the snapshot was complete, so that a lost manifest counts as damage. */
  static boolean hasSnapshot(Path directory) {
    return Files.exists(directory.resolve(Manifest.FILE_NAME)) || hasLog(directory);
  }

  private static boolean hasLog(Path directory) {
    return Files.exists(ChangeFile.getSegmentPath(directory, 0));
  }

  static List<Path> listDirectories(Path parent) throws IOException {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries
          .filter(entry -> entry.getFileName().toString().matches(NAME_PATTERN))
          .sorted()
          .toList();
    }
  }

  static Path selectNextDirectory(Path parent) throws IOException {
    List<Path> directories = listDirectories(parent);
    int lastNumber =
        directories.isEmpty()
            ? 0
            : Integer.parseInt(directories.getLast().getFileName().toString().split("-", 2)[1]);
    return parent.resolve(String.format(Locale.ROOT, "chain-%09d", lastNumber + 1));
  }

  /** Returns the end of the snapshot, before which no state can be restored. */
  Instant getStartTime() {
    return Instant.parse(manifest.createdAt());
  }

  /** Returns the time before which no acknowledged write is missing. */
  Instant getEndTime() {
    return checkpoint == null ? getStartTime() : Instant.ofEpochMilli(checkpoint.completeMillis());
  }

  static Instant getLatestEndTime(List<Chain> chains) {
    return chains.stream().map(Chain::getEndTime).max(Instant::compareTo).orElseThrow();
  }

  boolean coversTime(Instant time) {
    return !time.isBefore(getStartTime()) && !time.isAfter(getEndTime());
  }

  /** Returns each partition's index at the end of the log, which must exist. */
  long[] listEndIndexes() {
    return Backups.listIndexes(FeedCursor.parse(Objects.requireNonNull(checkpoint).cursor()));
  }

  long getHighestIndex() {
    return Math.max(manifest.highestIndex(), checkpoint == null ? 0 : checkpoint.highestIndex());
  }

  long selectBaseIndex(Instant now) {
    return Manifest.selectBaseIndex(
        getHighestIndex(),
        checkpoint == null ? getStartTime() : Instant.ofEpochMilli(checkpoint.savedMillis()),
        now);
  }

  List<ChangeFile> listParts() {
    return IntStream.range(0, manifest.parts().size())
        .mapToObj(
            index ->
                new ChangeFile(
                    ChangeFile.getPartPath(directory, index), manifest.parts().get(index)))
        .toList();
  }

  /**
   * Returns the segments up to the last that has a change at or before {@code lastMillis}. Times
   * rise only within a partition, so that one can follow segments that have only later changes.
   */
  List<ChangeFile> listSegments(long lastMillis) {
    List<Checkpoint.Segment> segments = checkpoint == null ? List.of() : checkpoint.segments();
    int segmentCount = segments.size();
    while (segmentCount > 0 && segments.get(segmentCount - 1).firstMillis() > lastMillis) {
      segmentCount--;
    }
    return IntStream.range(0, segmentCount)
        .mapToObj(
            index ->
                new ChangeFile(
                    ChangeFile.getSegmentPath(directory, index), segments.get(index).content()))
        .toList();
  }

  List<ChangeFile> listFiles(long lastMillis) {
    return Stream.concat(listParts().stream(), listSegments(lastMillis).stream()).toList();
  }
}
