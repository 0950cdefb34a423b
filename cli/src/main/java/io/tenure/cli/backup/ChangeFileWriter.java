package io.tenure.cli.backup;

import io.tenure.runtime.Sha256;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Set;
import net.jpountz.lz4.LZ4FrameOutputStream;

/** Writes a {@link ChangeFile}, readable by its owner only. */
final class ChangeFileWriter implements Closeable {
  private final FileChannel channel;
  private final MessageDigest digest = Sha256.createDigest();
  private final DataOutputStream output;
  private long changeCount;

  /** Replaces the file of an interrupted run. */
  ChangeFileWriter(Path path) throws IOException {
    Files.deleteIfExists(path);
    channel =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    output =
        new DataOutputStream(
            new BufferedOutputStream(
                new LZ4FrameOutputStream(
                    new DigestOutputStream(Channels.newOutputStream(channel), digest) {
                      @Override
                      public void close() {} // The channel is synced after the frame's end.
                    })));
  }

  /** Returns the output for one further change. */
  DataOutput startChange() {
    changeCount++;
    return output;
  }

  /** Makes the changes so far durable, and describes them. */
  Manifest.Part syncChanges() throws IOException {
    output.flush();
    channel.force(true);
    try {
      byte[] sha256 = ((MessageDigest) digest.clone()).digest();
      return new Manifest.Part(channel.size(), changeCount, HexFormat.of().formatHex(sha256));
    } catch (CloneNotSupportedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Ends the LZ4 frame. Only {@link #syncChanges} may follow. */
  void endFrame() throws IOException {
    output.close();
  }

  /** Discards the changes that were not synced. */
  @Override
  public void close() throws IOException {
    channel.close();
  }
}
