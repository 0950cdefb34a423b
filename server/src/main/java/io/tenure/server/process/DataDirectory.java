package io.tenure.server.process;

import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.FileSystemDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A directory that one process has locked, with that process's id in the file {@code pid}. */
public final class DataDirectory implements Closeable {
  public static final String PID_FILE = "pid";

  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileSystemDirectory directory;
  private final LockFile lock;

  private DataDirectory(Path path, FileSystemDirectory directory, LockFile lock) {
    this.path = path;
    this.directory = directory;
    this.lock = lock;
  }

  /**
   * Locks {@code path}, and creates it if it is absent.
   *
   * @throws ConfigurationException if it is locked already
   */
  public static DataDirectory lockDirectory(Path path) throws IOException {
    checkLinks(path);
    if (FileStatus.exists(path) && !FileStatus.isDirectory(path)) {
      throw new ConfigurationException("data directory %s is not a directory".formatted(path));
    }
    FileSystemDirectory directory = FileSystemDirectory.open(path);
    Path realPath = path.toRealPath();
    LockFile lock = LockFile.tryLock(path);
    if (lock == null) {
      throw createLockedError(path);
    }
    DataDirectory dataDirectory = new DataDirectory(realPath, directory, lock);
    try {
      String pid = ProcessHandle.current().pid() + "\n";
      dataDirectory.replaceFile(PID_FILE, pid.getBytes(StandardCharsets.UTF_8));
    } catch (IOException | RuntimeException exception) {
      lock.close();
      throw exception;
    }
    LOCKED_PATHS.add(realPath);
    return dataDirectory;
  }

  /**
   * Deletes the {@code pid} file of every directory that is still locked, before this JVM halts.
   */
  public static void deletePidFiles() throws IOException {
    for (Path path : LOCKED_PATHS) {
      Files.deleteIfExists(path.resolve(PID_FILE));
    }
  }

  public Path getPath() {
    return path;
  }

  /** See {@link FileSystemDirectory#checkPath}. Thread-safe. */
  public void checkPath() throws IOException {
    directory.checkPath();
  }

  /** Creates or replaces the file {@code name} atomically and durably. */
  public void replaceFile(String name, byte[] content) throws IOException {
    checkPath();
    FileOperations.replaceFile(path.resolve(name), name + ".tmp", content);
  }

  @Override
  public void close() throws IOException {
    if (!lock.isLocked()) {
      return;
    }
    try (lock) {
      LOCKED_PATHS.remove(path);
      directory.deleteFile(PID_FILE);
    }
  }

  /** A missing target is no error of the configuration, so a supervisor tries again. */
  private static void checkLinks(Path path) throws IOException {
    for (Path part = path.toAbsolutePath(); part != null; part = part.getParent()) {
      if (FileStatus.isSymbolicLink(part) && !FileStatus.exists(part)) {
        throw new IOException(
            "%s links to %s, which is missing; mount its volume"
                .formatted(part, Files.readSymbolicLink(part)));
      }
    }
  }

  private static ConfigurationException createLockedError(Path path) throws IOException {
    Path pidFile = path.resolve(PID_FILE);
    String owner =
        FileStatus.exists(pidFile)
            ? "process " + Files.readString(pidFile).strip()
            : "another process";
    return new ConfigurationException("data directory %s is in use by %s".formatted(path, owner));
  }
}
