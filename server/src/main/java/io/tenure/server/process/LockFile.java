package io.tenure.server.process;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** An exclusive lock on the empty file {@code tenure.lock} of a directory. */
final class LockFile implements Closeable {
  static final String NAME = "tenure.lock";

  /**
   * Closing any descriptor of a file drops this JVM's lock on it, so none is opened twice. No
   * monitor is held during I/O, because one node's hung disk must not block the others.
   */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel channel;

  private LockFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Locks {@code directory}, which must exist, or returns null if it is locked already. */
  static @Nullable LockFile tryLock(Path directory) throws IOException {
    Path path = directory.toRealPath().resolve(NAME);
    if (!LOCKED_PATHS.add(path)) {
      return null;
    }
    LockFile lock = null;
    try {
      FileChannel channel =
          FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      try {
        lock = channel.tryLock() == null ? null : new LockFile(path, channel);
      } finally {
        if (lock == null) {
          channel.close();
        }
      }
    } finally {
      if (lock == null) {
        LOCKED_PATHS.remove(path);
      }
    }
    return lock;
  }

  boolean isLocked() {
    return channel.isOpen();
  }

  @Override
  public synchronized void close() throws IOException {
    if (isLocked()) {
      try {
        channel.close();
      } finally {
        LOCKED_PATHS.remove(path);
      }
    }
  }
}
