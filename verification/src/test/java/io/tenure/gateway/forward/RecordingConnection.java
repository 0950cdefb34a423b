package io.tenure.gateway.forward;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/** A connection that keeps the frames sent on it, and whose backlog the test sets. */
public class RecordingConnection implements Connection {
  public final List<EncodedFrame> frames = new ArrayList<>();
  public long queuedBytes;

  @Override
  public void send(Message message) {
    frames.add(new EncodedFrame(message, new ByteWriter()));
    queuedBytes += frames.getLast().getBytes().length;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public void setReading(boolean reading) {}

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {}

  @Override
  public void setHandler(ConnectionHandler handler) {}

  @Override
  public void close() {}

  public static ByteReader readBody(EncodedFrame frame) {
    ByteReader body = new ByteReader(frame.getBytes());
    body.skip(Integer.BYTES + 1);
    return body;
  }
}
