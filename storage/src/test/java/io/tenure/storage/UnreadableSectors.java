package io.tenure.storage;

import io.tenure.core.store.UnreadableDataException;
import io.tenure.runtime.Directory;
import io.tenure.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** A directory in which the reads of one range of one file fail, until that file is replaced. */
public final class UnreadableSectors implements Directory {
  private final Directory directory;
  private String faultyName = "";
  private long startOffset;
  private long endOffset;

  public UnreadableSectors(Directory directory) {
    this.directory = directory;
  }

  public void failReads(String name, long fromOffset, long toOffset) {
    faultyName = name;
    startOffset = fromOffset;
    endOffset = toOffset;
  }

  public void clearFault() {
    faultyName = "";
  }

  @Override
  public DiskFile openFile(String name) throws IOException {
    DiskFile file = directory.openFile(name);
    return new DiskFile() {
      @Override
      public void read(long offset, ByteBuffer target) throws IOException {
        if (name.equals(faultyName)
            && offset < endOffset
            && offset + target.remaining() > startOffset) {
          throw new UnreadableDataException(
              Path.of(name), name, new IOException("Input/output error"));
        }
        file.read(offset, target);
      }

      @Override
      public long getSize() throws IOException {
        return file.getSize();
      }

      @Override
      public void write(long offset, ByteBuffer source) throws IOException {
        file.write(offset, source);
      }

      @Override
      public void truncate(long size) throws IOException {
        file.truncate(size);
      }

      @Override
      public void sync() throws IOException {
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    directory.renameFile(source, target);
    if (target.equals(faultyName)) {
      clearFault();
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    return directory.listFiles();
  }

  @Override
  public void deleteFile(String name) throws IOException {
    directory.deleteFile(name);
  }

  @Override
  public void sync() throws IOException {
    directory.sync();
  }

  @Override
  public long getFreeBytes() throws IOException {
    return directory.getFreeBytes();
  }

  @Override
  public long getTotalBytes() throws IOException {
    return directory.getTotalBytes();
  }
}
