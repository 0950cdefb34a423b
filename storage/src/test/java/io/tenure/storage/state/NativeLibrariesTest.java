package io.tenure.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testing.JavaProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibrariesTest {
  /** Uses the libraries, and exits without running the shutdown hooks. */
  public static final class CrashingProcess {
    private CrashingProcess() {}

    public static void main(String[] arguments) throws IOException {
      NativeLibraries.loadLibraries();
      var _ = LZ4Factory.nativeInstance().fastCompressor().compress(new byte[100]);
      Runtime.getRuntime().halt(0);
    }
  }

  @Test
  void crashLeavesNoFileAndAbandonedDirectoryIsDeleted(@TempDir Path directory) throws Exception {
    Path abandoned = Files.createDirectory(directory.resolve("tenure-rocksdb1"));
    Files.createFile(abandoned.resolve("librocksdbjni.so"));
    Files.setLastModifiedTime(abandoned, FileTime.fromMillis(0));
    Path inUse = Files.createDirectory(directory.resolve("tenure-rocksdb2"));

    ProcessBuilder builder = JavaProcesses.createBuilder(CrashingProcess.class);
    builder.command().add(1, "-Djava.io.tmpdir=" + directory);
    assertThat(builder.start().waitFor()).isZero();

    try (var files = Files.list(directory)) {
      assertThat(files).containsExactly(inUse);
    }
  }
}
