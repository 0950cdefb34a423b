package io.tenure.transport;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is parsed from files, and parsed again when their content changes. Thread-safe. */
public final class ReloadingFiles<T> {
  public static final int MAX_FILE_BYTES = 16 << 20;

  /** Unchanged invalid content is parsed again this rarely: a certificate can become valid. */
  private static final int RETRY_INTERVAL_RELOADS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(ReloadingFiles.class);

  private final List<Path> files;
  private final Function<List<byte[]>, T> parser;
  private volatile T value;
  private volatile String error = "";

  /** The content that was parsed last, and why it is invalid, or an empty string. */
  private List<byte[]> contents;

  private String contentError = "";
  private int skippedReloadCount;

  /**
   * Loads the files.
   *
   * @param parser takes the content of each of {@code files}, and throws {@link
   *     IllegalArgumentException} if one is invalid
   */
  public ReloadingFiles(List<Path> files, Function<List<byte[]>, T> parser) throws IOException {
    this.files = files;
    this.parser = parser;
    contents = readFiles(files);
    value = parser.apply(contents);
  }

  public T getValue() {
    return value;
  }

  /** Returns why the value is from an earlier version of the files, or an empty string. */
  public String getError() {
    return error;
  }

  /**
   * Reads the files again. If one is missing or invalid, it keeps the value and logs the cause
   * once.
   */
  public synchronized void reloadFiles() {
    String newError;
    try {
      parseIfChanged(readFiles(files));
      newError = contentError;
    } catch (IOException | IllegalArgumentException exception) {
      newError = "cannot read a file: " + exception;
    }
    if (!newError.isEmpty() && !newError.equals(error)) {
      LOG.error("Keeping the previous version of {}: {}", files, newError);
    }
    error = newError;
  }

  private void parseIfChanged(List<byte[]> newContents) {
    if (Arrays.deepEquals(newContents.toArray(), contents.toArray())
        && (contentError.isEmpty() || ++skippedReloadCount < RETRY_INTERVAL_RELOADS)) {
      return;
    }
    skippedReloadCount = 0;
    try {
      value = parser.apply(newContents);
      contentError = "";
      LOG.info("Reloaded {}", files);
    } catch (RuntimeException exception) {
      contentError = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
    }
    contents = newContents;
  }

  /** Returns the content of {@code file}, which may have at most {@link #MAX_FILE_BYTES}. */
  public static byte[] readFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory; expected a file");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            "the size of %s exceeds the limit of %d bytes".formatted(file, MAX_FILE_BYTES));
      }
      return content;
    }
  }

  private static List<byte[]> readFiles(List<Path> files) throws IOException {
    List<byte[]> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(readFile(file));
    }
    return contents;
  }
}
