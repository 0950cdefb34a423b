package io.tenure.transport;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/** The frames and tasks that one thread passes to another at once, in their order. */
final class FrameBatch {
  /** Receives a frame, whose body is valid only during the call. */
  interface FrameConsumer {
    void acceptFrame(MovableConnection connection, int type, ByteReader body);
  }

  private final ByteWriter frames = new ByteWriter(4 << 10);

  /** A task, or the connection of the next frame. */
  private final List<Object> entries = new ArrayList<>();

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int getFrameBytes() {
    return frames.getSize();
  }

  /** Returns the bytes of the encoded frame. */
  int addFrame(MovableConnection connection, Message message) {
    int offset = frames.getSize();
    EncodedFrame.writeFrame(message, frames);
    entries.add(connection);
    return frames.getSize() - offset;
  }

  void addTask(Runnable task) {
    entries.add(task);
  }

  /** Runs the tasks, passes the frames to {@code consumer}, and empties the batch. */
  void drainEntries(FrameConsumer consumer) {
    ByteReader reader = new ByteReader(frames.getArray(), 0, frames.getSize());
    for (Object entry : entries) {
      if (entry instanceof MovableConnection connection) {
        ByteReader frame = reader.readStructure();
        consumer.acceptFrame(connection, frame.readByte(), frame);
      } else {
        ((Runnable) entry).run();
      }
    }
    entries.clear();
    frames.truncate(0);
  }
}
