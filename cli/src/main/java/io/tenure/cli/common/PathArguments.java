package io.tenure.cli.common;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Parses every path that a user passes to a command. */
public final class PathArguments {
  /** {@code SCHEME://...}, or {@code HOST:/PATH} as for scp. */
  private static final Pattern REMOTE_PREFIX = Pattern.compile("[^/]+:/");

  private PathArguments() {}

  /**
   * Refuses text that the kernel would take for a relative path although the user means something
   * else: a URL, {@code -} for a standard stream, or the empty value of an unset variable.
   */
  public static Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException("the path is empty");
    }
    if (text.equals("-") || REMOTE_PREFIX.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          "'%s' is not a local path; write ./ before it if a file or directory has that name"
              .formatted(PlainText.escapeText(text)));
    }
    return Path.of(text);
  }
}
