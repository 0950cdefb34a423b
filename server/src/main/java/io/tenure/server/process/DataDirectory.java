package io.tenure.server.process;

import io.tenure.runtime.Directory;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileSystemDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A directory that one process has locked, with that process's id in the file {@code pid}. */
public final class DataDirectory implements Closeable {
  public static final String PID_FILE = "pid";
  static final String LOCK_FILE = "tenure.lock";

  /** Closing any descriptor of a file drops this JVM's lock on it, so none is opened twice. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final Directory directory;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, Directory directory, FileChannel lockChannel) {
    this.path = path;
    this.directory = directory;
    this.lockChannel = lockChannel;
  }

  /**
   * Locks {@code path}, and creates it if it is absent.
   *
   * @throws ConfigurationException if it is locked already
   */
  public static synchronized DataDirectory lockDirectory(Path path) throws IOException {
    checkLinks(path);
    if (Files.exists(path) && !Files.isDirectory(path)) {
      throw new ConfigurationException("data directory %s is not a directory".formatted(path));
    }
    Directory directory = FileSystemDirectory.open(path);
    Path realPath = path.toRealPath();
    if (LOCKED_PATHS.contains(realPath)) {
      throw createLockedError(path);
    }
    FileChannel lockChannel =
        FileChannel.open(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    DataDirectory dataDirectory = new DataDirectory(realPath, directory, lockChannel);
    try {
      if (lockChannel.tryLock() == null) {
        throw createLockedError(path);
      }
      String pid = ProcessHandle.current().pid() + "\n";
      dataDirectory.replaceFile(PID_FILE, pid.getBytes(StandardCharsets.UTF_8));
    } catch (IOException | RuntimeException exception) {
      lockChannel.close();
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

  /** Creates or replaces the file {@code name} atomically and durably. */
  public void replaceFile(String name, byte[] content) throws IOException {
    FileOperations.replaceFile(path.resolve(name), name + ".tmp", content);
  }

  @Override
  public void close() throws IOException {
    if (!lockChannel.isOpen()) {
      return;
    }
    try (lockChannel) {
      directory.deleteFile(PID_FILE);
    } finally {
      LOCKED_PATHS.remove(path);
    }
  }

  /** A missing target is no error of the configuration, so a supervisor tries again. */
  private static void checkLinks(Path path) throws IOException {
    for (Path part = path.toAbsolutePath(); part != null; part = part.getParent()) {
      if (Files.isSymbolicLink(part) && !Files.exists(part)) {
        throw new IOException(
            "%s links to %s, which is missing; mount its volume"
                .formatted(part, Files.readSymbolicLink(part)));
      }
    }
  }

  private static ConfigurationException createLockedError(Path path) throws IOException {
    Path pidFile = path.resolve(PID_FILE);
    String owner =
        Files.exists(pidFile) ? "process " + Files.readString(pidFile).strip() : "another process";
    return new ConfigurationException("data directory %s is in use by %s".formatted(path, owner));
  }
}
