package io.tenure.server.process;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An exclusive lock on the empty file {@code tenure.lock} of a directory. */
final class LockFile implements Closeable {
  static final String NAME = "tenure.lock";

  /** Closing any descriptor of a file drops this JVM's lock on it, so none is opened twice. */
  private static final Set<Path> LOCKED_PATHS = new HashSet<>();

  private final Path path;
  private final FileChannel channel;

  private LockFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Locks {@code directory}, which must exist, or returns null if it is locked already. */
  static synchronized @Nullable LockFile tryLock(Path directory) throws IOException {
    Path path = directory.toRealPath().resolve(NAME);
    if (LOCKED_PATHS.contains(path)) {
      return null;
    }
    FileChannel channel =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean locked = false;
    try {
      locked = channel.tryLock() != null;
    } finally {
      if (!locked) {
        channel.close();
      }
    }
    if (!locked) {
      return null;
    }
    LOCKED_PATHS.add(path);
    return new LockFile(path, channel);
  }

  boolean isLocked() {
    return channel.isOpen();
  }

  @Override
  public void close() throws IOException {
    synchronized (LockFile.class) {
      if (isLocked()) {
        LOCKED_PATHS.remove(path);
        channel.close();
      }
    }
  }
}
