package io.tenure.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Values that an experiment changes in all processes at once, through a mapped file. */
public final class Switches {
  private static final ByteBuffer VALUES = mapValues().order(ByteOrder.LITTLE_ENDIAN);

  private Switches() {}

  public static long getValue(int index) {
    return VALUES.getLong(8 * index);
  }

  private static ByteBuffer mapValues() {
    String path = System.getenv("TENURE_SWITCHES");
    if (path == null) {
      return ByteBuffer.allocateDirect(256);
    }
    try (FileChannel channel = FileChannel.open(Path.of(path))) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, 256);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
