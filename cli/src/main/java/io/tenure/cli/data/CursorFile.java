package io.tenure.cli.data;

import io.tenure.client.FeedCursor;
import io.tenure.protocol.Limits;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A file with a feed cursor in its text form. */
final class CursorFile {
  private static final long MAX_FILE_BYTES = 32L << 20;

  private final Path path;
  private @Nullable FeedCursor savedCursor;

  /** Reads {@code file} if it exists. Its directory must exist, and so must a link's target. */
  CursorFile(Path file) throws IOException {
    if (!FileStatus.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      path = file.toAbsolutePath();
    } else if (!FileStatus.exists(file)) {
      throw new IllegalArgumentException(
          "--cursor-file %s is a link to %s, which does not exist. Mount its volume, or name the target to start at --from"
              .formatted(file, Files.readSymbolicLink(file)));
    } else {
      path = file.toRealPath();
      savedCursor = readCursor(file);
    }
    Path parent = Objects.requireNonNull(path.getParent());
    if (!FileStatus.isDirectory(parent)) {
      throw new NoSuchFileException(parent.toString());
    }
  }

  private static FeedCursor readCursor(Path file) throws IOException {
    try {
      if (!FileStatus.isRegularFile(file)) {
        throw new IllegalArgumentException("not a regular file");
      }
      Limits.checkRange("size in bytes", Files.size(file), 0, MAX_FILE_BYTES);
      return FeedCursor.parse(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--cursor-file %s: %s. To start at --from, name a file that does not exist"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  @Nullable FeedCursor getSavedCursor() {
    return savedCursor;
  }

  /**
   * Replaces the file atomically and durably. Partitions that {@code cursor} does not cover keep
   * their positions.
   */
  void saveCursor(FeedCursor cursor) throws IOException {
    FeedCursor merged = cursor;
    if (savedCursor != null) {
      Set<Integer> otherPartitions = new HashSet<>(savedCursor.partitions());
      cursor.partitions().forEach(otherPartitions::remove);
      if (!otherPartitions.isEmpty()) {
        merged = FeedCursor.merge(List.of(cursor, savedCursor.selectPartitions(otherPartitions)));
      }
    }
    if (merged.equals(savedCursor)) {
      return;
    }
    FileOperations.replaceFile(
        path,
        ".tenure-cursor-" + UUID.randomUUID(),
        (merged + "\n").getBytes(StandardCharsets.UTF_8));
    savedCursor = merged;
  }
}
