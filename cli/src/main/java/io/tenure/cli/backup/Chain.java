package io.tenure.cli.backup;

import io.tenure.client.FeedCursor;
import io.tenure.client.system.Backups;
import io.tenure.protocol.map.ClockIndex;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.MalformedDataException;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory with a snapshot and the log that follows it. A continuous backup is a directory of
 * numbered chains.
 *
 * @param checkpoint null for a single backup, which has no log
 */
record Chain(Path directory, Manifest manifest, @Nullable Checkpoint checkpoint) {
  static final String NAME_PATTERN = "chain-\\d{9}";

  private static final int SKIPPED_GENERATIONS = 16;

  /** Exceeds the 77 s by which a restored cluster of an earlier release can pass the clock. */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofMinutes(2);

  private static final Logger LOG = LoggerFactory.getLogger(Chain.class);

  /** Like {@link #readIntactChains}, but fails if a damaged chain may have the latest changes. */
  static List<Chain> readChains(Path directory) throws IOException {
    return readChains(directory, /* needsLatest= */ true);
  }

  /** Returns the readable chains of any backup, oldest first. There is at least one. */
  static List<Chain> readIntactChains(Path directory) throws IOException {
    return readChains(directory, /* needsLatest= */ false);
  }

  private static List<Chain> readChains(Path directory, boolean needsLatest) throws IOException {
    Map<Path, RuntimeException> errors = new TreeMap<>();
    List<Chain> chains =
        FileStatus.isDirectory(directory) ? readSubdirectories(directory, errors::put) : List.of();
    errors.forEach(
        (damagedDirectory, error) -> {
          if (chains.isEmpty()) {
            throw error;
          }
          if (needsLatest
              && chains.stream()
                  .noneMatch(
                      chain ->
                          chain.directory.compareTo(damagedDirectory) > 0 && chain.isCaughtUp())) {
            throw new MalformedDataException(
                "%s; that chain may have the latest changes, so select an earlier state with --time"
                    .formatted(error.getMessage()));
          }
          LOG.warn("Skipping {}: {}", damagedDirectory, error.getMessage());
        });
    if (!chains.isEmpty()) {
      return chains;
    }
    return List.of(
        new Chain(
            directory,
            Manifest.readManifest(directory),
            FileStatus.exists(directory.resolve(Checkpoint.FILE_NAME)) || hasLog(directory)
                ? Checkpoint.readCheckpoint(directory)
                : null));
  }

  /**
   * Returns the chains of a continuous backup whose snapshots are complete, oldest first. {@code
   * onDamage} receives those whose manifest or checkpoint is damaged.
   */
  static List<Chain> readSubdirectories(Path parent, BiConsumer<Path, RuntimeException> onDamage)
      throws IOException {
    List<Chain> chains = new ArrayList<>();
    for (Path directory : listDirectories(parent)) {
      if (hasSnapshot(directory)) {
        try {
          chains.add(
              new Chain(
                  directory,
                  Manifest.readManifest(directory),
                  Checkpoint.readCheckpoint(directory)));
        } catch (MalformedDataException | IllegalArgumentException exception) {
          onDamage.accept(directory, exception);
        }
      }
    }
    return chains;
  }

  /** A log shows that the snapshot was complete, so that a lost manifest counts as damage. */
  static boolean hasSnapshot(Path directory) throws IOException {
    return FileStatus.exists(directory.resolve(Manifest.FILE_NAME)) || hasLog(directory);
  }

  private static boolean hasLog(Path directory) throws IOException {
    return FileStatus.exists(ChangeFile.getSegmentPath(directory, 0));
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

  /** Returns the earliest time at which the log can be cut. */
  Instant getFirstRestoreTime() {
    return Instant.ofEpochMilli(
        Math.max(
            getStartTime().toEpochMilli(), checkpoint == null ? 0 : checkpoint.undatedMillis()));
  }

  /** Returns whether the log has reached the end of the snapshot. */
  boolean isCaughtUp() {
    return coversTime(getStartTime());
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

  private Instant getSavedTime() {
    return checkpoint == null ? getStartTime() : Instant.ofEpochMilli(checkpoint.savedMillis());
  }

  /** Returns how far the source's index was ahead of the {@link ClockIndex}, or zero. */
  private Duration getIndexLead() {
    return Duration.of(
        Math.max(0, getHighestIndex() + 1 - ClockIndex.toIndex(getSavedTime())), ChronoUnit.MICROS);
  }

  /**
   * Returns the first time from {@code now} on at which a restore can start at the {@link
   * ClockIndex}. Clusters that were restored from the same backups know nothing of each other, so
   * only that index orders them (R15).
   */
  Instant selectRestoreTime(Instant now, boolean ignoresBackupTime) {
    Duration clockLag = Duration.between(now, getSavedTime());
    if (clockLag.compareTo(MAX_CLOCK_WAIT) > 0) {
      if (ignoresBackupTime) {
        return now;
      }
      throw new IllegalArgumentException(
          "the time is %s, but backup %s was written at %s, so fencing tokens could fall; correct the clocks, or pass --ignore-backup-time if the backup's clock was wrong"
              .formatted(now, directory, getSavedTime()));
    }
    Instant time = clockLag.isPositive() ? getSavedTime() : now;
    return getIndexLead().compareTo(MAX_CLOCK_WAIT) > 0 ? time : time.plus(getIndexLead());
  }

  /**
   * Returns a base index above whatever the source, or an earlier restore of it, can have issued.
   * If the source's index was too far ahead of the clock to wait for, whole generations are
   * skipped.
   */
  long selectBaseIndex(Instant restoreTime) {
    long clockIndex = ClockIndex.toIndex(restoreTime);
    if (getHighestIndex() < clockIndex && getIndexLead().compareTo(MAX_CLOCK_WAIT) <= 0) {
      return clockIndex;
    }
    return getHighestIndex()
        + SKIPPED_GENERATIONS * PartitionConfig.GENERATION_INDEX_COUNT
        + Math.max(0, clockIndex - ClockIndex.toIndex(getSavedTime()));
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
