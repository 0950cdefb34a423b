package io.tenure.gateway.forward;

import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Message;
import org.jspecify.annotations.Nullable;

/** A connection that could not be started. Its handler is told in a later task. */
final class FailedConnection implements Connection {
  private @Nullable ConnectionHandler handler;

  FailedConnection(EventLoop loop, ConnectionHandler handler, CloseReason reason, String detail) {
    this.handler = handler;
    loop.execute(
        () -> {
          if (this.handler != null) {
            this.handler.onClose(reason, detail);
          }
        });
  }

  @Override
  public void send(Message message) {}

  @Override
  public boolean isOpen() {
    return false;
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void setReading(boolean reading) {}

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {}

  @Override
  public void setHandler(ConnectionHandler newHandler) {
    if (handler != null) {
      handler = newHandler;
    }
  }

  @Override
  public void close() {
    handler = null;
  }
}
