package io.tenure.runtime;

import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. A frame is a 4-byte length, a 1-byte type and a body. Use it on the
 * event loop only.
 */
public interface Connection {
  /** The upper limit of a frame's type and body. */
  int MAX_FRAME_BYTES = 16 << 20;

  /** {@link #isWritable} is false while more than this many bytes are queued. */
  int WRITABLE_LIMIT_BYTES = 1 << 20;

  /** The steps of an outbound connection. */
  enum Phase {
    /** Waits for this process's other handshakes, so that its delay says nothing about the peer. */
    QUEUED,

    /** The transport connects or encrypts, and reports a failure by its own timeouts. */
    CONNECTING,

    ESTABLISHED
  }

  /**
   * Encodes {@code message} now and writes it by the end of the iteration. Does nothing once
   * closed.
   */
  void send(Message message);

  /** Returns false once the connection is known to be closed, so that nothing sent can arrive. */
  boolean isOpen();

  /** Returns how far an open connection has got. */
  default Phase getPhase() {
    return Phase.ESTABLISHED;
  }

  /** Returns the bytes sent that the operating system has not accepted yet. */
  long getQueuedBytes();

  /**
   * After this has been false, {@link ConnectionHandler#onWritable} reports that the queue has
   * drained.
   */
  default boolean isWritable() {
    return getQueuedBytes() <= WRITABLE_LIMIT_BYTES;
  }

  /** Returns how many bytes of an incomplete inbound frame have arrived. */
  default int getPartialFrameBytes() {
    return 0;
  }

  /** Stops or resumes reading from the socket. Frames that were already read may still arrive. */
  void setReading(boolean reading);

  /**
   * Raises the limit of input per iteration, and writes output as early as possible, for a
   * connection that must keep up with the sum of many others.
   */
  default void prioritizeInput() {}

  /** Counts the frames of a prioritized connection as requests, by whose rate a loop is paced. */
  default void countInputAsRequests() {}

  /**
   * Lets another thread do the socket calls and the encryption of an accepted connection with bulk
   * output. Events still arrive on the event loop.
   */
  default void offloadSocket() {}

  /**
   * Closes the connection with {@link CloseReason#MALFORMED} if a later frame announces more than
   * {@code maxFrameBytes}.
   */
  void setMaxInboundFrameBytes(int maxFrameBytes);

  /**
   * Makes an outbound connection share the accepted ones' limit on incomplete frames. Its handler
   * may then get a {@link ConnectionHandler#DISCARDED_FRAME}.
   */
  default void limitPartialFrames() {}

  /** Directs all later events to {@code handler}. */
  void setHandler(ConnectionHandler handler);

  /** Returns an accepted connection's peer in the format of {@link PeerAddresses}, or "". */
  default String getPeerAddress() {
    return "";
  }

  /** Returns whether the host has another IP address, which the next connection to it prefers. */
  default boolean hasAlternativeAddress() {
    return false;
  }

  /** Returns the certificate that the TLS handshake verified, or null if there is none yet. */
  default @Nullable X509Certificate getPeerCertificate() {
    return null;
  }

  /**
   * Closes after a best-effort write of queued frames. The local handler gets no further event, not
   * even {@code onClose}.
   */
  void close();
}
