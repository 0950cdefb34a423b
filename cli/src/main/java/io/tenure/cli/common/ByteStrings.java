package io.tenure.cli.common;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Arguments and environment variables as strings with one character for each byte. The JVM's own
 * decoding replaces the bytes that are no text in its locale.
 */
public final class ByteStrings {
  private ByteStrings() {}

  public static Charset getNativeCharset() {
    return Charset.forName(System.getProperty("native.encoding"));
  }

  public static String encodeText(String text) {
    return new String(text.getBytes(getNativeCharset()), StandardCharsets.ISO_8859_1);
  }

  /** Returns this process's command line, which starts with the JVM and its options. */
  public static List<String> readCommandLine() throws IOException {
    return readStrings(Path.of("/proc/self/cmdline"));
  }

  /** Returns this process's environment as {@code NAME=VALUE} entries. */
  public static List<String> readEnvironment() throws IOException {
    return readStrings(Path.of("/proc/self/environ"));
  }

  private static List<String> readStrings(Path file) throws IOException {
    List<String> strings =
        List.of(Files.readString(file, StandardCharsets.ISO_8859_1).split("\0", -1));
    return strings.subList(0, strings.size() - 1);
  }
}
