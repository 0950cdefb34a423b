package io.tenure.storage.disk;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;

import io.tenure.runtime.DiskFile;
import io.tenure.storage.DiskErrors;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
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
        FileStatus.exists(file) ? Files.readAttributes(file, PosixFileAttributes.class) : null;
    try {
      if (original != null && FileStatus.isAccessible(file, AccessMode.READ)) {
        copyAttributes(file, temporaryFile);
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

  /** Only a copy carries the ACL and the SELinux label over. A bad sector forfeits them. */
  private static void copyAttributes(Path file, Path copy) throws IOException {
    try {
      Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
      getAttributeView(copy).setPermissions(PRIVATE_MODE);
    } catch (IOException failure) {
      if (!DiskErrors.reportsUnreadableData(failure)) {
        throw failure;
      }
    }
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

  /** Returns the content of {@code file}, and names the file if the disk cannot read it. */
  public static byte[] readFile(Path file) throws IOException {
    try (DiskFile input = FileSystemFile.openForReading(file)) {
      byte[] content = new byte[Math.toIntExact(input.getSize())];
      input.read(0, ByteBuffer.wrap(content));
      return content;
    }
  }

  /** Returns the absolute path as the kernel sees it. Its string depends on the locale. */
  public static byte[] getPathBytes(Path path) {
    String encoded = path.toUri().getRawPath().replaceFirst("(?<=.)/$", "").replace("+", "%2B");
    return URLDecoder.decode(encoded, StandardCharsets.ISO_8859_1)
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Returns the size of the files below {@code root}. */
  public static long measureTree(Path root) throws IOException {
    long byteCount = 0;
    for (Path path : listTree(root)) {
      byteCount += Files.size(path);
    }
    return byteCount;
  }

  /** Copies {@code source} and everything below it, and syncs each file and directory. */
  public static void copyTree(Path source, Path target) throws IOException {
    List<Path> copies = new ArrayList<>();
    for (Path path : listTree(source)) {
      Path copy = target.resolve(source.relativize(path));
      copies.add(Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES));
    }
    for (Path copy : copies) {
      try (FileChannel channel = FileChannel.open(copy, StandardOpenOption.READ)) {
        channel.force(true);
      }
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }

  /** Deletes {@code root} and everything below it, if it exists. */
  public static void deleteTree(Path root) throws IOException {
    if (FileStatus.exists(root)) {
      for (Path path : listTree(root).reversed()) {
        Files.delete(path);
      }
    }
  }
}
