package io.tenure.gateway.relay;

import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;

/** A reader's connection, together with its own connection to one node. */
public interface ReaderStream {
  /** Returns whether the reader keeps up, and has memory for a frame of {@code frameBytes}. */
  boolean canTakeFrame(int frameBytes);

  void sendToReader(Message frame);

  void sendToNode(Message frame);

  /** Opens another feed connection to the node with this reader's credential, and sends a hello. */
  Connection openNodeConnection(ConnectionHandler handler);
}
