package io.tenure.server.process;

import io.tenure.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The directory of one of a node's two stores. It may be a link to another volume or a mount point,
 * which an empty marker file in the data directory then records.
 */
final class StoreVolume {
  private final DataDirectory dataDirectory;
  private final Path path;
  private final String markerName;

  StoreVolume(DataDirectory dataDirectory, String name) {
    this.dataDirectory = dataDirectory;
    this.path = dataDirectory.getPath().resolve(name);
    this.markerName = name + ".volume";
  }

  /** Returns whether {@code directory} exists and holds more than a new file system does. */
  static boolean hasEntries(Path directory) throws IOException {
    return !listEntries(directory).isEmpty();
  }

  /** Returns whether the store was last seen on a volume of its own, and is now absent. */
  boolean isUnmounted() throws IOException {
    return !hasEntries(path) && (Files.isSymbolicLink(path) || Files.exists(getMarkerPath()));
  }

  /** Records whether the store, which must exist, is on a volume of its own. */
  void updateMarker() throws IOException {
    if (!isSeparate()) {
      Files.deleteIfExists(getMarkerPath());
    } else if (!Files.exists(getMarkerPath())) {
      dataDirectory.replaceFile(markerName, new byte[0]);
    }
  }

  /** Moves the store to {@code target}. A link or a mount point stays, and becomes empty. */
  void moveStore(Path target) throws IOException {
    if (!isSeparate()) {
      Files.move(path, target);
      return;
    }
    Files.createDirectories(target);
    for (Path entry : listEntries(path)) {
      Files.move(entry, target.resolve(entry.getFileName()));
    }
    FileSystemDirectory.open(target).sync();
  }

  private boolean isSeparate() throws IOException {
    return Files.isSymbolicLink(path) || isMountPoint();
  }

  /** A bind mount can have the device of its parent, so the kernel's list decides. */
  private boolean isMountPoint() throws IOException {
    Path mounts = Path.of("/proc/self/mounts");
    String field = " " + path.toString().replace("\\", "\\134").replace(" ", "\\040") + " ";
    return Files.exists(mounts)
        && new String(Files.readAllBytes(mounts), StandardCharsets.UTF_8).contains(field);
  }

  private Path getMarkerPath() {
    return dataDirectory.getPath().resolve(markerName);
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(entry -> !entry.endsWith("lost+found")).toList();
    }
  }
}
