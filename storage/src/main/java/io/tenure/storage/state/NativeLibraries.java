package io.tenure.storage.state;

import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import net.jpountz.lz4.LZ4Factory;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the native code of RocksDB and LZ4. The {@code tenure} script has it on the library path.
 * Otherwise it is extracted, and the copies are deleted at once: by default they are deleted at
 * exit, so each crash would leave them in the temporary directory.
 */
public final class NativeLibraries {
  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);
  private static final String DIRECTORY_PREFIX = "tenure-rocksdb";
  private static final Path MEMORY_MAP = Path.of("/proc/self/maps");

  /** An older directory is from a process that was killed during the extraction. */
  private static final Duration MAX_EXTRACTION_TIME = Duration.ofMinutes(10);

  private NativeLibraries() {}

  @SuppressWarnings("restricted")
  public static void loadLibraries() throws IOException {
    try {
      System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
    } catch (UnsatisfiedLinkError _) {
      extractLibraries();
    }
  }

  private static void extractLibraries() throws IOException {
    Path directory = Files.createTempDirectory(DIRECTORY_PREFIX);
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    } finally {
      FileOperations.deleteTree(directory);
    }
    Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir")).toRealPath();
    deleteAbandonedDirectories(temporaryDirectory);
    var _ = LZ4Factory.nativeInstance();
    deleteLz4Copy(temporaryDirectory);
  }

  private static void deleteAbandonedDirectories(Path temporaryDirectory) {
    Instant cutoff = Instant.now().minus(MAX_EXTRACTION_TIME);
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(temporaryDirectory, DIRECTORY_PREFIX + "*")) {
      for (Path directory : directories) {
        if (FileStatus.isAccessible(directory, AccessMode.WRITE)
            && Files.getLastModifiedTime(directory).toInstant().isBefore(cutoff)) {
          FileOperations.deleteTree(directory);
        }
      }
    } catch (IOException | UncheckedIOException exception) {
      // Another node that starts at the same time may have deleted it.
      LOG.debug("Cannot clean up {}: {}", temporaryDirectory, exception.toString());
    }
  }

  /** LZ4 does not expose the path of its copy, but the process has mapped it. */
  private static void deleteLz4Copy(Path temporaryDirectory) throws IOException {
    if (!FileStatus.exists(MEMORY_MAP)) {
      return;
    }
    String pathPrefix = temporaryDirectory.resolve("liblz4-java-").toString();
    for (String mapping : Files.readAllLines(MEMORY_MAP, StandardCharsets.ISO_8859_1)) {
      int offset = mapping.indexOf(pathPrefix);
      if (offset >= 0) {
        Files.deleteIfExists(Path.of(mapping.substring(offset)));
      }
    }
  }
}
