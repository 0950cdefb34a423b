package io.tenure.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A file's content on the medium, the changes that only the page cache holds, and the view that
 * includes the incomplete calls of workers.
 */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  private final FileContent durableContent;
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private FileContent view;

  /** The clean pages, if a failed sync has made them differ from the medium. */
  private @Nullable FileContent cleanContent;

  /**
   * A write of {@code bytes} at {@code offset} or, without bytes, a truncation to {@code offset}.
   */
  static final class Change {
    private final int offset;
    private final byte @Nullable [] bytes;

    Change(int offset, byte @Nullable [] bytes) {
      this.offset = offset;
      this.bytes = bytes;
    }

    void applyTo(FileContent content) {
      if (bytes == null) {
        content.resize(Math.min(offset, content.getSize()));
      } else {
        content.write(offset, bytes);
      }
    }
  }

  Inode() {
    this(new byte[0]);
  }

  Inode(byte[] content) {
    durableContent = new FileContent(content.clone());
    view = new FileContent(content.clone());
  }

  FileContent getView() {
    return view;
  }

  void addUnsyncedChange(Change change) {
    unsyncedChanges.add(change);
  }

  /** As Linux does, leaves the unwritten pages readable and clean, so no later sync writes them. */
  void failSync() {
    cleanContent = copyCachedContent();
    unsyncedChanges.removeIf(change -> change.bytes != null);
    unsyncedChanges.forEach(truncation -> truncation.applyTo(durableContent));
    unsyncedChanges.clear();
  }

  void sync() {
    if (cleanContent != null) {
      for (Change change : unsyncedChanges) {
        change.applyTo(cleanContent);
      }
    }

    unsyncedChanges.forEach(change -> change.applyTo(durableContent));
    unsyncedChanges.clear();
  }

  FileContent copyCachedContent() {
    FileContent content =
        new FileContent(Objects.requireNonNullElse(cleanContent, durableContent).toByteArray());
    unsyncedChanges.forEach(change -> change.applyTo(content));
    return content;
  }

  void resetView() {
    view = copyCachedContent();
  }

  void flipBit(int offset, int bitIndex) {
    view.flipBit(Objects.checkIndex(offset, view.getSize()), bitIndex);
    durableContent.flipBit(offset, bitIndex);
    if (cleanContent != null) {
      cleanContent.flipBit(offset, bitIndex);
    }
  }

  /**
   * Leaves each sector in one of the states that it had since the last sync. With {@code keepSize},
   * a file that grew keeps its size, and lost sectors read as zero.
   */
  void losePower(BooleanSupplier survival, boolean keepSize) {
    cleanContent = null;
    if (unsyncedChanges.isEmpty()) {
      return;
    }
    FileContent cachedContent = new FileContent(durableContent.toByteArray());
    for (Change change : unsyncedChanges) {
      change.applyTo(cachedContent);
      if (change.bytes != null) {
        int endOffset = change.offset + change.bytes.length;
        for (int offset = change.offset / SECTOR_BYTES * SECTOR_BYTES;
            offset < endOffset;
            offset += SECTOR_BYTES) {
          if (survival.getAsBoolean()) {
            durableContent.write(offset, cachedContent.copyRange(offset, SECTOR_BYTES));
          }
        }
      } else if (survival.getAsBoolean()) {
        change.applyTo(durableContent);
      }
    }
    if (keepSize) {
      durableContent.resize(Math.max(durableContent.getSize(), cachedContent.getSize()));
    }
    unsyncedChanges.clear();
  }
}
