package io.tenure.storage.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.DiskFile;
import io.tenure.storage.FileHeader;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Two pre-written files that receive the manifest alternately, so that history can be deleted on a
 * full disk. Blocks.
 *
 * <p>If the newer one is torn or damaged, recovery uses the older one. That is either complete or
 * names a missing file, which is reported as damage.
 */
final class ManifestFiles {
  static final List<String> NAMES = List.of("manifest-0", "manifest-1");
  private static final int MAGIC = 0x544E4D46; // "TNMF"

  private final LogDirectory directory;
  private long sequence;
  private int formatVersion = FileHeader.FORMAT_VERSION;

  ManifestFiles(LogDirectory directory) {
    this.directory = directory;
  }

  /** Returns the newest intact manifest among {@code existingNames}, synced, or null. */
  @Nullable Manifest readManifest(Set<String> existingNames) throws IOException {
    Manifest newest = null;
    for (String name : NAMES) {
      if (!existingNames.contains(name)) {
        continue;
      }
      try (DiskFile file = directory.openFile(name)) {
        byte[] content = LogDirectory.readBytes(file, name, 0, Math.toIntExact(file.getSize()));
        ByteReader body = FileHeader.decode(name, MAGIC, directory.clusterId(), content);
        directory.writeBytes(file, 0, content, content.length); // See JournalSegment.rewriteRange.

        file.sync();
        long fileSequence = body == null ? 0 : body.readLong();
        if (body != null && fileSequence > sequence) {
          sequence = fileSequence;
          formatVersion = FileHeader.getVersion(content);
          newest = Manifest.decode(body, formatVersion);
        }
      }
    }
    return newest;
  }

  /**
   * Rewrites {@code manifest}, which was just read, if it has an earlier format version. An earlier
   * release then refuses the store, instead of taking its new journal entries for damage.
   */
  void upgradeFormat(Manifest manifest) throws IOException {
    if (formatVersion < FileHeader.FORMAT_VERSION) {
      writeManifest(manifest);
    }
  }

  /** Durably replaces the older manifest, and keeps room in both files for a larger one. */
  void writeManifest(Manifest manifest) throws IOException {
    ByteWriter body = new ByteWriter();
    body.writeLong(sequence + 1);
    manifest.encode(body);
    byte[] content = FileHeader.encode(MAGIC, directory.clusterId(), body);
    long reservedBytes = Math.max(1024, 4L * Integer.highestOneBit(content.length));
    try (DiskFile newer = directory.openFile(NAMES.get((int) (sequence % 2)));
        DiskFile older = directory.openFile(NAMES.get((int) ((sequence + 1) % 2)))) {
      directory.writeBytes(older, 0, content, content.length);
      directory.extendFile(older, 0, reservedBytes);
      directory.extendFile(newer, 0, reservedBytes);
      older.sync();
    }
    sequence++;
  }
}
