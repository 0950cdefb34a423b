package io.tenure.history;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.MalformedDataException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A history stored as one {@code .history} file per recorder. A missing, truncated or corrupt file
 * causes an {@link IllegalArgumentException}, because checking part of a history would report false
 * violations.
 */
public final class HistoryDirectory implements History {
  private final List<Path> files;
  private final HistoryHeader header;

  private HistoryDirectory(List<Path> files, HistoryHeader header) {
    this.files = files;
    this.header = header;
  }

  public static HistoryDirectory open(Path directory) throws IOException {
    List<Path> files = listFiles(directory);
    if (files.isEmpty()) {
      throw new IllegalArgumentException(
          "directory %s has no %s file; record one with tenure bench --history"
              .formatted(directory, HistoryCodec.FILE_SUFFIX));
    }
    List<HistoryHeader> headers =
        files.stream().map(file -> readFile(file, null)).distinct().toList();
    if (headers.size() > 1) {
      throw new IllegalArgumentException(
          "directory %s has history files of different runs: %s".formatted(directory, headers));
    }
    HistoryHeader header = headers.getFirst();
    if (header.fileCount() != files.size()) {
      throw new IllegalArgumentException(
          "directory %s has %d history files, but the run wrote %d"
              .formatted(directory, files.size(), header.fileCount()));
    }
    return new HistoryDirectory(files, header);
  }

  /** Returns this history with another bound on the difference between its recorders' clocks. */
  public HistoryDirectory withClockError(Duration clockError) {
    if (clockError.isNegative()) {
      throw new IllegalArgumentException(
          "clock error is %d ms; the minimum is 0".formatted(clockError.toMillis()));
    }
    return new HistoryDirectory(
        files,
        new HistoryHeader(
            clockError.toNanos(), header.startsEmpty(), header.keysSampled(), header.fileCount()));
  }

  /** Returns the history files in {@code directory} and its subdirectories. */
  private static List<Path> listFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException(
          "history directory %s does not exist".formatted(directory));
    }
    try (Stream<Path> paths = Files.walk(directory.toRealPath())) {
      return paths
          .filter(
              path ->
                  Files.isRegularFile(path) && path.toString().endsWith(HistoryCodec.FILE_SUFFIX))
          .sorted()
          .toList();
    }
  }

  @Override
  public HistoryHeader getHeader() {
    return header;
  }

  @Override
  public void forEachEvent(Consumer<HistoryEvent> action) {
    for (Path file : files) {
      readFile(file, action);
    }
  }

  /** Reads the header, and the events too unless {@code action} is null. */
  private static HistoryHeader readFile(Path file, @Nullable Consumer<HistoryEvent> action) {
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
      if (input.readInt() != HistoryCodec.MAGIC) {
        throw new MalformedDataException("the magic number is wrong");
      }
      int version = input.readInt();
      if (version < 1 || version > HistoryCodec.FORMAT_VERSION) {
        throw new MalformedDataException(
            "format version is %d; expected 1 to %d"
                .formatted(version, HistoryCodec.FORMAT_VERSION));
      }
      HistoryHeader header = HistoryCodec.decodeHeader(readBlock(input));
      if (action != null) {
        Map<String, String> names = new HashMap<>();
        for (ByteReader block = readBlock(input);
            block.getRemaining() > 0;
            block = readBlock(input)) {
          while (block.getRemaining() > 0) {
            action.accept(HistoryCodec.decodeEvent(block, version, names));
          }
        }
      }
      return header;
    } catch (EOFException e) {
      throw new IllegalArgumentException(
          "history file %s is truncated: its run did not finish".formatted(file), e);
    } catch (MalformedDataException e) {
      throw new IllegalArgumentException(
          "history file %s is invalid: %s".formatted(file, e.getMessage()), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteReader readBlock(DataInputStream input) throws IOException {
    int length = input.readInt();
    int checksum = input.readInt();
    if (length < 0) {
      throw new MalformedDataException("block length %d is negative".formatted(length));
    }
    byte[] payload = input.readNBytes(length);
    if (payload.length < length) {
      throw new EOFException();
    }
    if (Checksums.computeChecksum(payload, 0, length) != checksum) {
      throw new MalformedDataException("a block's checksum does not match");
    }
    return new ByteReader(payload);
  }
}
