package io.tenure.protocol.handshake;

/** What accepted a connection. The ordinal is the wire value. */
public enum EndpointKind {
  /** A node or a manager, which handles the connection's frames itself. */
  SERVER,
  /** A gateway, or a node that acts as one. Nodes are reached through channels. */
  GATEWAY
}
