package io.tenure.storage.state;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.storage.DiskErrors;
import io.tenure.storage.disk.DescriptorPath;
import io.tenure.storage.log.DiskFullException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Translates RocksDB's failures. */
final class RocksCalls {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksCalls.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final Pattern FAILED_READ_PATTERN =
      Pattern.compile("While (?:pread offset|reading file sequentially)[^:]*: (/[^:]+)/([^/:]+):");

  /** A call that writes to the database. */
  interface Write {
    void run() throws RocksDBException;
  }

  private RocksCalls() {}

  /**
   * Repeats {@code write} while the disk is full. RocksDB then rejects writes as a whole, polls the
   * free space and resumes by itself.
   */
  static void runWrite(Write write) throws IOException {
    for (boolean firstAttempt = true; ; firstAttempt = false) {
      try {
        write.run();
        return;
      } catch (RocksDBException failure) {
        if (!isDiskFull(failure)) {
          throw translateFailure(failure);
        }
        if (firstAttempt) {
          LOGGER.warn("The state store waits for disk space: {}", describeFailure(failure));
        }
      }
      try {
        Thread.sleep(RETRY_INTERVAL);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while the state store waited for disk space");
      }
    }
  }

  /** RocksDB resumes only after ENOSPC. An exceeded quota makes it refuse all further writes. */
  private static boolean isDiskFull(RocksDBException failure) {
    return failure.getStatus() != null
        && failure.getStatus().getSubCode() == Status.SubCode.NoSpace;
  }

  private static String describeFailure(RocksDBException failure) {
    return DescriptorPath.resolveNames(String.valueOf(failure.getMessage()));
  }

  static IOException translateFailure(RocksDBException failure) {
    String message = "state store: " + describeFailure(failure);
    boolean corrupt =
        failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
    if (corrupt || message.contains("No such file or directory")) {
      return new DataDamagedException(message, failure);
    }
    // A failed compaction is reported by a write, whose caller must not treat it like its own read.
    Matcher read = FAILED_READ_PATTERN.matcher(String.valueOf(failure.getMessage()));
    if (read.find() && DiskErrors.reportsUnreadableData(failure)) {
      Path file = DescriptorPath.resolveName(read.group(1)).resolve(read.group(2));
      return new IOException(message, new UnreadableDataException(file, message, failure));
    }
    IOException translated = new IOException(message, failure);
    return DiskErrors.reportsFullDisk(failure) ? new DiskFullException(translated) : translated;
  }
}
