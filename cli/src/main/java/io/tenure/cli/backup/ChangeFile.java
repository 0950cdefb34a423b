package io.tenure.cli.backup;

import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Sha256;
import io.tenure.storage.disk.FileStatus;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.IntConsumer;
import net.jpountz.lz4.LZ4FrameInputStream;

/**
 * A part of a snapshot or a segment of a log: an LZ4 frame with changes in the order to apply them.
 *
 * @param content its durable start; a segment may have further bytes from an interrupted write
 */
record ChangeFile(Path path, Manifest.Part content) {
  static Path getPartPath(Path directory, int partIndex) {
    return directory.resolve("part-" + partIndex + ".lz4");
  }

  static Path getSegmentPath(Path directory, int segmentIndex) {
    return directory.resolve(String.format(Locale.ROOT, "log-%06d.lz4", segmentIndex));
  }

  void verifySize() throws IOException {
    long size = FileStatus.exists(path) ? Files.size(path) : 0;
    if (size < content.bytes()) {
      throw new MalformedDataException(
          "%s is damaged: it is missing or truncated, with %d of %d bytes"
              .formatted(path, size, content.bytes()));
    }
  }

  void verifyChecksum(IntConsumer onBytesRead) throws IOException {
    verifySize();
    MessageDigest digest = Sha256.createDigest();
    try (DataInputStream input = new DataInputStream(Files.newInputStream(path))) {
      byte[] buffer = new byte[1 << 20];
      for (long offset = 0; offset < content.bytes(); offset += buffer.length) {
        int byteCount = (int) Math.min(buffer.length, content.bytes() - offset);
        input.readFully(buffer, 0, byteCount);
        digest.update(buffer, 0, byteCount);
        onBytesRead.accept(byteCount);
      }
    }
    String sha256 = HexFormat.of().formatHex(digest.digest());
    if (!sha256.equals(content.sha256())) {
      throw new MalformedDataException(
          "%s is damaged: its SHA-256 is %s; expected %s"
              .formatted(path, sha256, content.sha256()));
    }
  }

  DataInputStream openChanges() throws IOException {
    return new DataInputStream(
        new BufferedInputStream(new LZ4FrameInputStream(Files.newInputStream(path))));
  }
}
