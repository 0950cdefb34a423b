package io.tenure.storage.disk;

import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * A {@link Directory} of the operating system.
 *
 * <p>An interrupt closes a {@link FileChannel} for all of its users, so a thread that uses this
 * directory's files must never be interrupted.
 */
public final class FileSystemDirectory implements Directory {
  public static final long DELETION_STEP_BYTES = 2 << 20;

  private final Path path;
  private final FileStore fileStore;
  private final Object fileKey;

  private FileSystemDirectory(Path path) throws IOException {
    this.path = path;
    this.fileStore = Files.getFileStore(path);
    this.fileKey = readFileKey(path);
  }

  /** Opens {@code path}, and durably creates it and its parents if they are absent. */
  public static FileSystemDirectory open(Path path) throws IOException {
    Path absolutePath = path.toAbsolutePath();
    createDirectoryDurably(absolutePath);
    return new FileSystemDirectory(absolutePath);
  }

  /**
   * Fails if the path no longer leads to the directory that was opened, as after a volume was
   * mounted over it. A file operation would then damage the store on that volume.
   */
  public void checkPath() throws IOException {
    if (!fileKey.equals(readFileKey(path))) {
      throw new IOException(
          "%s is no longer the directory that this process opened; a volume was mounted over it, or it was replaced"
              .formatted(path));
    }
  }

  private static Object readFileKey(Path path) throws IOException {
    return Objects.requireNonNull(Files.readAttributes(path, BasicFileAttributes.class).fileKey());
  }

  @Override
  public List<String> listFiles() throws IOException {
    checkPath();
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
      for (Path entry : entries) {
        if (FileStatus.isRegularFile(entry)) {
          names.add(entry.getFileName().toString());
        }
      }
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
    return names.stream().sorted().toList();
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    checkPath();
    return new FileSystemFile(path.resolve(name));
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    checkPath();
    Files.move(path.resolve(source), path.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    checkPath();
    Files.deleteIfExists(path.resolve(name));
  }

  /** Frees the blocks in steps, because a device serves no sync while it discards them. */
  @Override
  public void deleteUnusedFile(String name) throws IOException {
    checkPath();
    Path filePath = path.resolve(name);
    try (FileChannel channel = FileChannel.open(filePath, StandardOpenOption.WRITE)) {
      // An operator's copy may be a link to the same blocks.
      boolean linked =
          FileStatus.isSymbolicLink(filePath)
              || (int) Files.getAttribute(filePath, "unix:nlink") > 1;
      Files.delete(filePath);
      for (long size = linked ? 0 : channel.size(); size > DELETION_STEP_BYTES; ) {
        long startNanos = System.nanoTime();
        size -= DELETION_STEP_BYTES;
        channel.truncate(size);
        LockSupport.parkNanos(System.nanoTime() - startNanos);
      }
    } catch (FileSystemException _) {
      deleteFile(name);
    }
  }

  @Override
  public void evictFile(String name) {
    FileCache cache = new LinuxFileCache(path.resolve(name));
    cache.evictRange(0, Long.MAX_VALUE);
    cache.close();
  }

  @Override
  public void sync() throws IOException {
    syncDirectory(path);
    checkPath(); // Otherwise another directory may have been synced.
  }

  @Override
  public long getFreeBytes() throws IOException {
    return fileStore.getUsableSpace();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return fileStore.getTotalSpace();
  }

  @Override
  public long getVolumeId() throws IOException {
    return (Long) Files.getAttribute(path, "unix:dev");
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private static void createDirectoryDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !FileStatus.isDirectory(directory)) {
      createDirectoryDurably(parent);
      Files.createDirectories(directory);
    }
    // Whoever created an existing directory may not have synced its entry.
    if (parent != null && FileStatus.isAccessible(parent, AccessMode.READ, AccessMode.WRITE)) {
      syncDirectory(parent);
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
