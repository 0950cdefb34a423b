package io.tenure.http.server;

import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Passes its bytes to a blocking sender in chunks, so that a large event is never held encoded. */
final class ChunkOutput extends OutputStream {
  private static final int MIN_CHUNK_BYTES = 32 << 10;

  private final Consumer<byte[][]> sender;
  private final List<byte[]> parts = new ArrayList<>();
  private int bufferedBytes;
  private int writtenBytes;

  /** {@code prefix} starts the first chunk. */
  ChunkOutput(byte[] prefix, Consumer<byte[][]> sender) {
    this.sender = sender;
    parts.add(prefix);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    if (bufferedBytes >= MIN_CHUNK_BYTES) {
      sendChunk();
    }
    parts.add(Arrays.copyOfRange(bytes, offset, offset + length));
    bufferedBytes += length;
    writtenBytes += length;
  }

  /** Sends the remainder with {@code suffix}. Returns the size without prefix and suffix. */
  int sendLastChunk(byte[] suffix) {
    parts.add(suffix);
    sendChunk();
    return writtenBytes;
  }

  private void sendChunk() {
    sender.accept(parts.toArray(byte[][]::new));
    parts.clear();
    bufferedBytes = 0;
  }
}
