package io.tenure.history;

import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Writes one recorder's file of a {@link HistoryDirectory}. */
public final class HistoryWriter implements HistorySink, Closeable {
  private static final int BLOCK_BYTES = 64 << 10;

  private final DataOutputStream output;
  private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
  private @Nullable IOException failure;
  private boolean closed;

  /** Creates {@code directory/name.history}, which must not exist. */
  public HistoryWriter(Path directory, String name, HistoryHeader header) throws IOException {
    Files.createDirectories(directory);
    Path file = directory.resolve(name + HistoryCodec.FILE_SUFFIX);
    output =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)));
    output.writeInt(HistoryCodec.MAGIC);
    output.writeInt(HistoryCodec.FORMAT_VERSION);
    HistoryCodec.encodeHeader(header, block);
    writeBlock();
  }

  /**
   * Appends {@code event}. Callers are completion callbacks, so {@link #close} reports an I/O error
   * instead.
   */
  @Override
  public synchronized void append(HistoryEvent event) {
    if (closed || failure != null) {
      return;
    }
    HistoryCodec.encodeEvent(event, block);
    if (block.getSize() >= BLOCK_BYTES) {
      try {
        writeBlock();
      } catch (IOException e) {
        failure = e;
      }
    }
  }

  /** Marks the file as complete. */
  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    try (output) {
      if (failure != null) {
        throw failure;
      }
      if (block.getSize() > 0) {
        writeBlock();
      }
      writeBlock();
    }
  }

  private void writeBlock() throws IOException {
    output.writeInt(block.getSize());
    output.writeInt(Checksums.computeChecksum(block.getArray(), 0, block.getSize()));
    output.write(block.getArray(), 0, block.getSize());
    block.truncate(0);
  }
}
