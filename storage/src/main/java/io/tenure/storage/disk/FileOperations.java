package io.tenure.storage.disk;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;

import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Operations on the file system that take several calls. */
public final class FileOperations {
  private static final Set<PosixFilePermission> PRIVATE_MODE =
      PosixFilePermissions.fromString("rw-------");

  private FileOperations() {}

  /**
   * Creates or replaces {@code file} atomically and durably. An existing file's mode and ACL are
   * kept, and so are its owner and group as far as this process may assign them.
   *
   * @param temporaryName a name in the same directory that no concurrent writer uses
   */
  public static void replaceFile(Path file, String temporaryName, byte[] content)
      throws IOException {
    replaceFile(file, temporaryName, content, false);
  }

  /** Like {@link #replaceFile}, but fails if another user could lose read access by it. */
  public static void replaceSharedFile(Path file, String temporaryName, byte[] content)
      throws IOException {
    replaceFile(file, temporaryName, content, true);
  }

  private static void replaceFile(Path file, String temporaryName, byte[] content, boolean shared)
      throws IOException {
    Path temporaryFile = file.resolveSibling(temporaryName);
    Files.deleteIfExists(temporaryFile);
    PosixFileAttributes original =
        Files.exists(file) ? Files.readAttributes(file, PosixFileAttributes.class) : null;
    try {
      if (original != null && Files.isReadable(file)) {
        // Only a copy carries the ACL and the SELinux label over.
        Files.copy(file, temporaryFile, StandardCopyOption.COPY_ATTRIBUTES);
        getAttributeView(temporaryFile).setPermissions(PRIVATE_MODE);
      }
      try (DiskFile output = new FileSystemFile(temporaryFile)) {
        if (original != null) {
          boolean ownershipKept = trySetOwnership(temporaryFile, original);
          if (shared && !ownershipKept && !original.permissions().contains(OTHERS_READ)) {
            throw new AccessDeniedException(
                file.toString(),
                null,
                "cannot keep its owner %s and group %s; run the command as that user or as root"
                    .formatted(original.owner(), original.group()));
          }
          getAttributeView(temporaryFile).setPermissions(original.permissions());
        }
        output.truncate(0);
        output.write(0, ByteBuffer.wrap(content));
        output.sync();
      }
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    FileSystemDirectory.syncDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Gives {@code file} the group and owner of {@code model}, and returns false if it may not. */
  public static boolean trySetOwnership(Path file, PosixFileAttributes model) throws IOException {
    PosixFileAttributeView view = getAttributeView(file);
    PosixFileAttributes actual = view.readAttributes();
    try {
      if (!actual.group().equals(model.group())) {
        view.setGroup(model.group());
      }
      if (!actual.owner().equals(model.owner())) {
        view.setOwner(model.owner());
      }
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }

  private static PosixFileAttributeView getAttributeView(Path file) {
    return Files.getFileAttributeView(
        file, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
  }

  /** Deletes {@code root} and everything below it, if it exists. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }
}
