package io.tenure.cli.local;

import io.tenure.server.process.ConfigurationException;
import io.tenure.server.process.DataDirectory;
import io.tenure.storage.disk.FileStatus;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A supervisor's lock and pid file in the host's data directory. They follow the path to a volume
 * that is mounted later, where the {@code host} commands look for them.
 */
final class HostLock implements Closeable {
  private final Path path;
  private @Nullable DataDirectory directory;

  HostLock(Path path) throws IOException {
    this.path = path;
    this.directory = DataDirectory.lockDirectory(path);
  }

  /**
   * Locks the directory to which the path now leads. After a failure, the next call tries again.
   */
  void renewLock() {
    try {
      if (directory != null && !isCurrent(directory)) {
        close();
      }
      if (directory == null && FileStatus.isDirectory(path)) {
        directory = DataDirectory.lockDirectory(path);
      }
    } catch (IOException | ConfigurationException _) {
      // A disk error must not end the supervision.
    }
  }

  @Override
  public void close() throws IOException {
    DataDirectory lockedDirectory = directory;
    directory = null;
    if (lockedDirectory != null) {
      lockedDirectory.close();
    }
  }

  private static boolean isCurrent(DataDirectory directory) {
    try {
      directory.checkPath();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
