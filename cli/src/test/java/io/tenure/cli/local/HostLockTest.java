package io.tenure.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.server.process.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HostLockTest {
  @TempDir Path root;

  @Test
  void followsItsPathToAnotherDirectory() throws IOException {
    Path path = root.resolve("data");
    Path pidFile = path.resolve(DataDirectory.PID_FILE);
    try (HostLock lock = new HostLock(path)) {
      Files.move(path, root.resolve("hidden"));
      lock.renewLock();
      lock.renewLock();
      assertThat(path).doesNotExist();

      Files.createDirectory(path);
      lock.renewLock();
      assertThat(pidFile).hasContent(Long.toString(ProcessHandle.current().pid()));
    }
    assertThat(pidFile).doesNotExist();
  }
}
