package io.tenure.transport;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** One of the {@link SocketThreads}: a loop of its own, and a pipe in each direction. */
final class SocketThread {
  /** How often the threads compare the output that a socket has not accepted at once. */
  static final long BACKLOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  final NettyEventLoop loop;

  /** Used on the main loop. Its handlers stop sending to a connection that is unwritable. */
  final BatchPipe output;

  /** Used on this thread, like the fields below. It stops reading while the main loop is behind. */
  final BatchPipe input;

  /** Two threads have the budget of the main loop, whose connections they share. */
  private final PartialFrameBudget partialFrames;

  private final ReceivedFrame frame = new ReceivedFrame();
  private final List<MovableConnection> unflushedConnections = new ArrayList<>();
  private final Set<MovableConnection> backloggedConnections = new LinkedHashSet<>();
  private boolean pollScheduled;

  SocketThread(NettyEventLoop mainLoop, String name) {
    loop = NettyEventLoop.start(name, mainLoop::getNanos, mainLoop::reportException);
    loop.execute(loop::enablePacing);
    partialFrames =
        new PartialFrameBudget(PartialFrameBudget.DEFAULT_CAPACITY_BYTES / 2, loop::getNanos);
    output = new BatchPipe(mainLoop, loop, this::writeFrame, this::flushConnections, false);
    input = new BatchPipe(loop, mainLoop, MovableConnection::deliverFrame, () -> {}, true);
  }

  long getCpuNanos() {
    return loop.getCpuNanos();
  }

  void close() {
    loop.close();
  }

  /** Takes over the detached socket of {@code connection}. */
  void attachSocket(MovableConnection connection) {
    connection.socket.setHandler(
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            input.addFrame(connection, frame.wrapBody(type, body));
          }

          @Override
          public void onClose(CloseReason reason, String detail) {
            input.addTask(() -> connection.onClose(reason, detail));
          }
        });
    loop.getBaseNetwork().attachConnection(connection.socket, partialFrames);
    backloggedConnections.add(connection); // It may have output from before the move.
  }

  /** Stops the polls of a connection that leaves this thread. */
  void releaseSocket(MovableConnection connection) {
    backloggedConnections.remove(connection);
  }

  private void writeFrame(MovableConnection connection, int type, ByteReader body) {
    if (connection.receivedBytes == connection.flushedBytes) {
      unflushedConnections.add(connection);
    }
    connection.receivedBytes += Integer.BYTES + 1 + body.getRemaining();
    connection.socket.send(frame.wrapBody(type, body));
  }

  void flushConnections() {
    for (MovableConnection connection : unflushedConnections) {
      connection.flushedBytes = connection.receivedBytes;
      connection.socket.flushFrames();
      if (connection.publishWrittenBytes()) {
        backloggedConnections.add(connection);
      }
    }
    unflushedConnections.clear();
    schedulePoll();
  }

  private void schedulePoll() {
    if (!pollScheduled && !backloggedConnections.isEmpty()) {
      pollScheduled = true;
      loop.schedule(BACKLOG_POLL_NANOS, this::pollBacklogs);
    }
  }

  private void pollBacklogs() {
    pollScheduled = false;
    backloggedConnections.removeIf(connection -> !connection.publishWrittenBytes());
    schedulePoll();
  }

  /** One instance serves every frame, because each is encoded at once. */
  private static final class ReceivedFrame implements Message {
    private int type;
    private ByteReader body = new ByteReader(new byte[0]);

    Message wrapBody(int frameType, ByteReader frameBody) {
      type = frameType;
      body = frameBody;
      return this;
    }

    @Override
    public int getType() {
      return type;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(body.getArray(), body.getOffset(), body.getRemaining());
    }
  }
}
