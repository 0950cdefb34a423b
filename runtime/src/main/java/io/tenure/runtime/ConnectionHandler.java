package io.tenure.runtime;

/** Receives one connection's events. */
public interface ConnectionHandler {
  /**
   * The type with which an accepted connection reports a frame for which it had no memory. The body
   * is the first {@link #DISCARDED_PREFIX_BYTES} of that frame, from its type on.
   */
  int DISCARDED_FRAME = 255;

  int DISCARDED_PREFIX_BYTES = 64;

  /**
   * Handles a frame. {@code body} is valid only during the call.
   *
   * @throws MalformedDataException to close the connection with {@link CloseReason#MALFORMED}; any
   *     other exception ends a server process
   */
  void onFrame(int type, ByteReader body);

  /** Reports, at most once, a close that {@link Connection#close} did not request. */
  void onClose(CloseReason reason, String detail);

  default void onWritable() {}
}
