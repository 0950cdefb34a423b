package io.tenure.transport;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection as its main loop sees it, while its socket is on that loop, on a {@link
 * SocketThread}, or between two of them.
 */
final class MovableConnection implements Connection, ConnectionHandler {
  /** Used only on the thread that has it. */
  final NettyConnection socket;

  // The output that has reached a socket thread, and that it has flushed. That thread uses them.
  long receivedBytes;
  long flushedBytes;

  /** The part of {@link #sentBytes} that the operating system has accepted. */
  private volatile long writtenBytes;

  private final SocketThreads threads;
  private final NettyEventLoop loop;
  private @Nullable ConnectionHandler handler;

  /** Null while the socket is on the main loop. */
  private @Nullable SocketThread thread;

  /** What must wait for the end of a move, or null without one. */
  private @Nullable List<Runnable> postponedActions;

  private long postponedBytes;

  /** The output that was passed to socket threads. */
  private long sentBytes;

  /** The {@link SocketThreads#getGeneration} at the last check of the socket's thread. */
  private int generation;

  private int connectionNumber;
  private boolean open = true;

  // They are read before the first move.
  private @Nullable String peerAddress;
  private @Nullable X509Certificate peerCertificate;

  MovableConnection(SocketThreads threads, NettyEventLoop loop, NettyConnection socket) {
    this.threads = threads;
    this.loop = loop;
    this.socket = socket;
  }

  @Override
  public void send(Message message) {
    if (!open) {
      return;
    }
    moveIfDue();
    if (postponedActions != null) {
      EncodedFrame frame = new EncodedFrame(message, new ByteWriter());
      postponedBytes += frame.getBytes().length;
      postponedActions.add(() -> writeFrame(frame));
    } else {
      writeFrame(message);
    }
    noteWritability();
  }

  private void writeFrame(Message message) {
    if (thread == null) {
      socket.send(message);
    } else {
      sentBytes += thread.output.addFrame(this, message);
    }
  }

  @Override
  public boolean isOpen() {
    return open && (thread != null || socket.isOpen());
  }

  @Override
  public long getQueuedBytes() {
    return postponedBytes + (thread == null ? socket.getQueuedBytes() : sentBytes - writtenBytes);
  }

  @Override
  public boolean isWritable() {
    return noteWritability();
  }

  /** Returns whether the connection is writable, and otherwise schedules the event for that. */
  private boolean noteWritability() {
    if (thread == null && postponedActions == null) {
      return socket.isWritable();
    }
    boolean writable = Connection.super.isWritable();
    if (!writable && open) {
      threads.awaitWritable(this);
    }
    return writable;
  }

  boolean isOnSocketThread() {
    return thread != null;
  }

  void reportIfWritable() {
    if (open && isWritable()) {
      onWritable();
    }
  }

  /** Returns whether output is left. Call it on the socket thread, after a flush. */
  boolean publishWrittenBytes() {
    long queuedBytes = socket.isOpen() ? socket.getQueuedBytes() : 0;
    writtenBytes = receivedBytes - queuedBytes;
    return queuedBytes > 0;
  }

  @Override
  public void setReading(boolean reading) {
    runOnSocket(() -> socket.setReading(reading));
  }

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {
    runOnSocket(() -> socket.setMaxInboundFrameBytes(maxFrameBytes));
  }

  @Override
  public void prioritizeInput() {
    runOnSocket(socket::prioritizeInput);
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    if (open || this.handler != null) {
      this.handler = handler;
      if (thread == null) {
        socket.setHandler(this);
      }
    }
  }

  @Override
  public String getPeerAddress() {
    return peerAddress == null ? socket.getPeerAddress() : peerAddress;
  }

  @Override
  public @Nullable X509Certificate getPeerCertificate() {
    return peerAddress == null ? socket.getPeerCertificate() : peerCertificate;
  }

  @Override
  public void close() {
    handler = null;
    closeSocket();
  }

  private void closeSocket() {
    if (open && !loop.isStopped()) {
      open = false;
      runOnSocket(socket::close);
    }
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (open && handler != null) {
      handler.onFrame(type, body);
      moveIfDue();
    }
  }

  /** Handles a frame from a socket thread, and its failures as the socket would. */
  void deliverFrame(int type, ByteReader body) {
    if (loop.isStopped()) {
      return;
    }
    loop.getPacer().countRequest();
    try {
      onFrame(type, body);
    } catch (MalformedDataException exception) {
      closeSocket();
      loop.runTask(() -> onClose(CloseReason.MALFORMED, String.valueOf(exception.getMessage())));
    } catch (Throwable exception) {
      loop.reportException(exception);
      closeSocket();
      loop.runTask(() -> onClose(CloseReason.RESET, "frame handler failed: " + exception));
    }
  }

  @Override
  public void onWritable() {
    if (handler != null) {
      handler.onWritable();
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    open = false;
    ConnectionHandler lastHandler = handler;
    handler = null;
    if (lastHandler != null) {
      lastHandler.onClose(reason, detail);
    }
  }

  private void runOnSocket(Runnable action) {
    if (postponedActions != null) {
      postponedActions.add(() -> runOnSocket(action));
    } else if (thread == null) {
      action.run();
    } else {
      thread.output.addTask(action);
    }
  }

  private void moveIfDue() {
    if (generation == threads.getGeneration() || postponedActions != null || !open) {
      return;
    }
    generation = threads.getGeneration();
    if (peerAddress == null) {
      connectionNumber = threads.createConnectionNumber();
      peerCertificate = socket.getPeerCertificate();
      peerAddress = socket.getPeerAddress();
    }
    SocketThread source = thread;
    SocketThread target = threads.findThread(connectionNumber);
    if (Objects.equals(source, target)) {
      return;
    }
    postponedActions = new ArrayList<>();
    if (source == null) {
      loop.enqueueTask(() -> socket.detachFromLoop(detached -> completeMove(detached, target)));
    } else {
      source.output.addTask(() -> detachSocket(source, target));
    }
  }

  /** Runs on {@code source}, whose earlier frames reach the main loop before the result. */
  private void detachSocket(SocketThread source, @Nullable SocketThread target) {
    source.flushConnections();
    socket.detachFromLoop(
        detached -> {
          if (detached) {
            source.releaseSocket(this);
          }
          source.input.addTask(() -> completeMove(detached, target));
        });
  }

  private void completeMove(boolean detached, @Nullable SocketThread target) {
    List<Runnable> actions = Objects.requireNonNull(postponedActions);
    postponedActions = null;
    postponedBytes = 0;
    if (detached && target == null) {
      thread = null;
      socket.setHandler(this);
      loop.getBaseNetwork().attachConnection(socket, null);
    } else if (detached && target != null) {
      thread = target;
      target.output.addTask(() -> target.attachSocket(this));
    }
    actions.forEach(Runnable::run);
  }
}
