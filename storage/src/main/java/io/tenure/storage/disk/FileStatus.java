package io.tenure.storage.disk;

import io.tenure.core.store.UnreadableDataException;
import io.tenure.storage.DiskErrors;
import java.io.IOException;
import java.nio.file.AccessMode;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Predicate;

/**
 * Replaces the predicates of {@link Files}, which also return false if the system call fails. An
 * I/O error would then read as an absent file. These methods throw {@link UnreadableDataException}
 * for an error of the device, and another {@link IOException} for any other failure.
 */
public final class FileStatus {
  private FileStatus() {}

  public static boolean exists(Path path, LinkOption... options) throws IOException {
    return testAttributes(path, _ -> true, options);
  }

  public static boolean isDirectory(Path path) throws IOException {
    return testAttributes(path, BasicFileAttributes::isDirectory);
  }

  public static boolean isRegularFile(Path path) throws IOException {
    return testAttributes(path, BasicFileAttributes::isRegularFile);
  }

  public static boolean isSymbolicLink(Path path) throws IOException {
    return testAttributes(path, BasicFileAttributes::isSymbolicLink, LinkOption.NOFOLLOW_LINKS);
  }

  /** Returns whether {@code path} exists and this process may access it in all {@code modes}. */
  public static boolean isAccessible(Path path, AccessMode... modes) throws IOException {
    try {
      path.getFileSystem().provider().checkAccess(path, modes);
      return true;
    } catch (FileSystemException failure) {
      checkDeviceError(path, failure);
      return false;
    }
  }

  private static boolean testAttributes(
      Path path, Predicate<BasicFileAttributes> predicate, LinkOption... options)
      throws IOException {
    try {
      return predicate.test(Files.readAttributes(path, BasicFileAttributes.class, options));
    } catch (NoSuchFileException _) {
      return false;
    } catch (FileSystemException failure) {
      checkDeviceError(path, failure);
      // ENOTDIR has no exception class.
      if (path.getParent() != null && !isDirectory(path.getParent())) {
        return false;
      }
      throw failure;
    }
  }

  private static void checkDeviceError(Path path, FileSystemException failure)
      throws UnreadableDataException {
    if (DiskErrors.reportsUnreadableData(failure)) {
      throw new UnreadableDataException(
          path, "the status of %s is unreadable: %s".formatted(path, failure.getReason()), failure);
    }
  }
}
