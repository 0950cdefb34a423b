package io.tenure.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * A name of a directory for a JNI library. JNI encodes a string as modified UTF-8 and the JDK in
 * the locale's encoding, so only an ASCII name denotes the same directory in both.
 */
public final class AsciiPath implements AutoCloseable {
  private final String name;

  /** Is -1 if the directory's own path is the name. */
  private int descriptor;

  private AsciiPath(String name, int descriptor) {
    this.name = name;
    this.descriptor = descriptor;
  }

  public static AsciiPath open(Path directory) throws IOException {
    byte[] bytes = FileOperations.getPathBytes(directory);
    if (IntStream.range(0, bytes.length).allMatch(index -> bytes[index] >= 0)) {
      return new AsciiPath(directory.toAbsolutePath().toString(), -1);
    }
    int descriptor = NativeCalls.openFile(directory);
    if (descriptor < 0) {
      throw new IOException("cannot open directory " + directory);
    }
    return new AsciiPath("/proc/self/fd/" + descriptor, descriptor);
  }

  /** Returns a name that is valid until {@link #close}. */
  public String getName() {
    return name;
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      NativeCalls.closeFile(descriptor);
      descriptor = -1;
    }
  }
}
