package io.tenure.simulation;

import io.tenure.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/** An open handle of an {@link Inode}. */
final class SimulatedFile implements DiskFile {
  private final SimulatedDisk disk;
  private final SimulatedDirectory directory;
  private final Inode inode;
  private boolean closed;

  SimulatedFile(SimulatedDisk disk, SimulatedDirectory directory, Inode inode) {
    this.disk = disk;
    this.directory = directory;
    this.inode = inode;
  }

  @Override
  public long getSize() throws IOException {
    checkOpen();
    return inode.getView().getSize();
  }

  @Override
  public void read(long offset, ByteBuffer target) throws IOException {
    long size = getSize();
    if (!target.hasRemaining()) {
      return;
    }
    if (offset + target.remaining() > size) {
      throw new EOFException(
          "read of %d bytes at offset %d exceeds the file size %d"
              .formatted(target.remaining(), offset, size));
    }
    inode.getView().read(Math.toIntExact(offset), target);
  }

  @Override
  public void write(long offset, ByteBuffer source) throws IOException {
    long growthBytes = offset + source.remaining() - getSize();
    long excessBytes = growthBytes <= 0 ? 0 : Math.max(0, growthBytes - disk.getFreeBytes());
    if (source.remaining() > excessBytes) {
      byte[] bytes = new byte[(int) (source.remaining() - excessBytes)];
      source.get(bytes);
      submitChange(new Inode.Change(Math.toIntExact(offset), bytes));
    }
    if (source.hasRemaining()) {
      throw new SimulatedIoException("No space left on device");
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    if (size < getSize()) {
      submitChange(new Inode.Change(Math.toIntExact(size), null));
    }
  }

  @Override
  public void sync() throws IOException {
    checkOpen();
    disk.syncFile(inode);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void submitChange(Inode.Change change) {
    disk.submitChange(
        () -> directory.updateView(inode, change), () -> inode.addUnsyncedChange(change));
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }
}
