package io.tenure.runtime;

import java.security.cert.X509Certificate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands between a connection and its handler. It passes on whatever a subclass does not take. */
public abstract class ConnectionFilter implements Connection, ConnectionHandler {
  private final Connection connection;
  private @Nullable ConnectionHandler handler;

  /** Becomes the handler of {@code connection}. */
  protected ConnectionFilter(Connection connection) {
    this.connection = connection;
    connection.setHandler(this);
  }

  @Override
  public void send(Message message) {
    connection.send(message);
  }

  @Override
  public boolean isOpen() {
    return connection.isOpen();
  }

  @Override
  public Phase getPhase() {
    return connection.getPhase();
  }

  @Override
  public long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  @Override
  public boolean isWritable() {
    return connection.isWritable();
  }

  @Override
  public int getPartialFrameBytes() {
    return connection.getPartialFrameBytes();
  }

  @Override
  public void setReading(boolean reading) {
    connection.setReading(reading);
  }

  @Override
  public void prioritizeInput() {
    connection.prioritizeInput();
  }

  @Override
  public void countInputAsRequests() {
    connection.countInputAsRequests();
  }

  @Override
  public void offloadSocket() {
    connection.offloadSocket();
  }

  @Override
  public void limitPartialFrames() {
    connection.limitPartialFrames();
  }

  @Override
  public void setMaxInboundFrameBytes(int maxFrameBytes) {
    connection.setMaxInboundFrameBytes(maxFrameBytes);
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public String getPeerAddress() {
    return connection.getPeerAddress();
  }

  @Override
  public boolean hasAlternativeAddress() {
    return connection.hasAlternativeAddress();
  }

  @Override
  public @Nullable X509Certificate getPeerCertificate() {
    return connection.getPeerCertificate();
  }

  @Override
  public void close() {
    connection.close();
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    Objects.requireNonNull(handler).onFrame(type, body);
  }

  @Override
  public void onWritable() {
    Objects.requireNonNull(handler).onWritable();
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    Objects.requireNonNull(handler).onClose(reason, detail);
  }
}
