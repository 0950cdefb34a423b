package io.tenure.cli.local;

import io.tenure.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/**
 * The empty file by which {@link HostControl} keeps the server of a {@link Restarter} down. The
 * former creates {@code NAME.stopping}, and the latter renames it to {@code NAME.stopped} after the
 * exit. It is beside the server's directory, which an operator may then move.
 */
final class StopMarker {
  private final Path requestFile;
  private final Path confirmationFile;

  StopMarker(Path directory) {
    requestFile = directory.resolveSibling(directory.getFileName() + ".stopping");
    confirmationFile = directory.resolveSibling(directory.getFileName() + ".stopped");
  }

  void requestStop() throws IOException {
    try (FileChannel file =
        FileChannel.open(requestFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      file.force(true);
    }
    syncDirectory();
  }

  boolean isRequested() throws IOException {
    return isPresent(requestFile);
  }

  void confirmStop() throws IOException {
    Files.move(requestFile, confirmationFile, StandardCopyOption.ATOMIC_MOVE);
  }

  boolean isConfirmed() throws IOException {
    return isPresent(confirmationFile);
  }

  void allowStart() throws IOException {
    Files.deleteIfExists(confirmationFile);
    syncDirectory();
  }

  /** The rename needs no sync, because either name keeps the process down. */
  private void syncDirectory() throws IOException {
    FileSystemDirectory.syncDirectory(
        Objects.requireNonNull(requestFile.toAbsolutePath().getParent()));
  }

  /** An I/O error is no absence, which would start a stopped process. */
  private static boolean isPresent(Path file) throws IOException {
    try {
      Files.readAttributes(file, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
