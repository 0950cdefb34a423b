package io.tenure.storage;

import java.util.stream.Stream;

/** Classifies the failures of file operations. */
public final class DiskErrors {
  private DiskErrors() {}

  /** Returns whether {@code failure} or one of its causes has the message of a full disk. */
  public static boolean reportsFullDisk(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains("No space left")
        || message.contains("quota exceeded")
        || (failure.getCause() != null && reportsFullDisk(failure.getCause()));
  }

  /**
   * Returns whether the {@code failure} of a read has the message of a bad sector, or of a checksum
   * error in the device or file system: EIO, EBADMSG, EUCLEAN, ENODATA or EILSEQ.
   */
  public static boolean reportsUnreadableData(Throwable failure) {
    return Stream.of(
            "Input/output error",
            "Bad message",
            "Structure needs cleaning",
            "No data available",
            "Invalid or incomplete multibyte")
        .anyMatch(String.valueOf(failure.getMessage())::contains);
  }
}
