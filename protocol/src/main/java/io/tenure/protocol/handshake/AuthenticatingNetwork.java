package io.tenure.protocol.handshake;

import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;

/** A server's network with TLS. Its other connections run as the server itself. */
public interface AuthenticatingNetwork extends Network {
  /** Opens a connection that runs with a caller's {@code credential}. */
  Connection connect(Address address, Authenticate credential, ConnectionHandler handler);
}
