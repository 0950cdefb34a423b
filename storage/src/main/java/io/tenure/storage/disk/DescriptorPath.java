package io.tenure.storage.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A name of a directory for a JNI library, through an open descriptor. It denotes the same
 * directory after a volume is mounted over it. It is also ASCII, which JNI and the JDK encode
 * alike.
 */
public final class DescriptorPath implements AutoCloseable {
  private static final String PREFIX = "/proc/self/fd/";
  private static final Pattern NAME_PATTERN = Pattern.compile(PREFIX + "[0-9]+");

  /** Is -1 after {@link #close}. */
  private int descriptor;

  private DescriptorPath(int descriptor) {
    this.descriptor = descriptor;
  }

  public static DescriptorPath open(Path directory) throws IOException {
    int descriptor = NativeCalls.openFile(directory);
    if (descriptor < 0) {
      throw new IOException("cannot open directory " + directory);
    }
    return new DescriptorPath(descriptor);
  }

  /** Returns {@code message} with the real path in place of each name that is still open. */
  public static String resolveNames(String message) {
    return NAME_PATTERN
        .matcher(message)
        .replaceAll(name -> Matcher.quoteReplacement(resolveName(name.group()).toString()));
  }

  /** Returns the real path of the directory {@code name}, if that is still open. */
  public static Path resolveName(String name) {
    try {
      return Files.readSymbolicLink(Path.of(name));
    } catch (IOException _) {
      return Path.of(name);
    }
  }

  /** Returns a name that is valid until {@link #close}. */
  public String getName() {
    return PREFIX + descriptor;
  }

  @Override
  public void close() {
    if (descriptor >= 0) {
      NativeCalls.closeFile(descriptor);
      descriptor = -1;
    }
  }
}
