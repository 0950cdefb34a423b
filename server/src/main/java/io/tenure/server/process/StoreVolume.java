package io.tenure.server.process;

import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.FileSystemDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one of a node's two stores. It may be a link to another volume or a mount point,
 * which an empty marker file in the data directory then records. Another data directory can link to
 * it too, so it has its own lock.
 */
final class StoreVolume implements Closeable {
  /** Exists while the store has never served, so that it holds no record. */
  private static final String INCOMPLETE_FILE = "incomplete";

  /** The entries that are not part of the store. */
  private static final Set<String> OTHER_ENTRIES =
      Set.of("lost+found", LockFile.NAME, INCOMPLETE_FILE, DamagedCopies.DIRECTORY);

  final String name;
  final Path path;
  private final DataDirectory dataDirectory;
  private final String markerName;
  private @Nullable LockFile lock;

  StoreVolume(DataDirectory dataDirectory, String name) {
    this.dataDirectory = dataDirectory;
    this.name = name;
    this.path = dataDirectory.getPath().resolve(name);
    this.markerName = name + ".volume";
  }

  /** Returns the files and directories of the store in {@code directory}, which may be absent. */
  static List<Path> listEntries(Path directory) throws IOException {
    if (!FileStatus.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(entry -> !OTHER_ENTRIES.contains(String.valueOf(entry.getFileName())))
          .toList();
    }
  }

  /** Returns whether {@code directory} has a store's data. */
  static boolean hasEntries(Path directory) throws IOException {
    return listEntries(directory).stream().anyMatch(entry -> !entry.endsWith(StoreOwner.FILE_NAME));
  }

  /** Returns whether the store is a link, or was last seen on a volume of its own. */
  boolean needsVolume() throws IOException {
    return FileStatus.isSymbolicLink(path) || FileStatus.exists(getMarkerPath());
  }

  /** Records whether the store, which must exist, is on a volume of its own. */
  void updateMarker() throws IOException {
    if (!isSeparate()) {
      Files.deleteIfExists(getMarkerPath());
    } else if (!FileStatus.exists(getMarkerPath())) {
      dataDirectory.replaceFile(markerName, new byte[0]);
    }
  }

  /**
   * Locks the directory if it exists.
   *
   * @throws ConfigurationException if another node has locked it
   */
  void lockDirectory() throws IOException {
    if (lock == null && FileStatus.isDirectory(path)) {
      lock = LockFile.tryLock(path);
      if (lock == null) {
        throw new ConfigurationException(
            "%s is in use by another process; a node needs its own %s directory"
                .formatted(path.toRealPath(), name));
      }
    }
  }

  /** Deletes a store whose creation did not end. */
  void deleteIncompleteStore() throws IOException {
    if (FileStatus.exists(path.resolve(INCOMPLETE_FILE))) {
      for (Path entry : listEntries(path)) {
        FileOperations.deleteTree(entry);
      }
    }
  }

  /** Prepares the directory, which has no store, for a new one. */
  void markIncomplete() throws IOException {
    FileSystemDirectory directory = FileSystemDirectory.open(path);
    lockDirectory();
    directory.openFile(INCOMPLETE_FILE).close();
    directory.sync();
  }

  /** Must be called before the store serves. */
  void markComplete() throws IOException {
    Files.deleteIfExists(path.resolve(INCOMPLETE_FILE));
    FileSystemDirectory.syncDirectory(path);
  }

  /** Returns whether the directory is a link or a mount point, which cannot be renamed. */
  boolean isSeparate() throws IOException {
    return FileStatus.isSymbolicLink(path) || isMountPoint();
  }

  /** Releases the lock. */
  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
      lock = null;
    }
  }

  /** A bind mount can have the device of its parent, so the kernel's list decides. */
  private boolean isMountPoint() throws IOException {
    Path mounts = Path.of("/proc/self/mounts");
    String field =
        new String(FileOperations.getPathBytes(path), StandardCharsets.ISO_8859_1)
            .replace("\\", "\\134")
            .replace(" ", "\\040")
            .replace("\t", "\\011")
            .replace("\n", "\\012");
    return FileStatus.exists(mounts)
        && Files.readString(mounts, StandardCharsets.ISO_8859_1).contains(" " + field + " ");
  }

  private Path getMarkerPath() {
    return dataDirectory.getPath().resolve(markerName);
  }
}
