package io.tenure.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.storage.DiskErrors;
import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TranslatedErrorsTest {
  @Test
  void serverRecognizesFullDiskInGerman() throws Exception {
    ProcessBuilder builder = JavaProcesses.createBuilder(FullDiskWriter.class);
    builder.environment().putAll(Map.of("LANGUAGE", "de", "LC_ALL", "C.UTF-8"));
    assertThat(builder.start().inputReader().readLine()).isEqualTo("full=true");
  }

  static final class FullDiskWriter {
    static void main() throws IllegalAccessException {
      MethodHandles.lookup().ensureInitialized(ServerProcess.class);
      try {
        Files.write(Path.of("/dev/full"), new byte[1]);
      } catch (IOException failure) {
        System.out.println("full=" + DiskErrors.reportsFullDisk(failure));
      }
    }
  }
}
