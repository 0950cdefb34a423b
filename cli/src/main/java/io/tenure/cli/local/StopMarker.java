package io.tenure.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The empty file by which {@link HostControl} keeps one process of a {@link HostSupervisor} down.
 * The former creates {@code NAME.stopping}, and the latter renames it to {@code NAME.stopped} after
 * the exit. It is beside the process's directory, which an operator may then move.
 */
final class StopMarker {
  private final Path requestFile;
  private final Path confirmationFile;

  StopMarker(LocalProcess process) {
    requestFile = process.getDirectory().resolveSibling(process.getName() + ".stopping");
    confirmationFile = process.getDirectory().resolveSibling(process.getName() + ".stopped");
  }

  void requestStop() throws IOException {
    Files.write(requestFile, new byte[0]);
  }

  boolean isRequested() {
    return Files.exists(requestFile);
  }

  void confirmStop() throws IOException {
    Files.move(requestFile, confirmationFile, StandardCopyOption.ATOMIC_MOVE);
  }

  boolean isConfirmed() {
    return Files.exists(confirmationFile);
  }

  void allowStart() throws IOException {
    Files.deleteIfExists(confirmationFile);
  }
}
