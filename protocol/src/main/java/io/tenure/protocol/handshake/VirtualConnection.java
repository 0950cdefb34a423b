package io.tenure.protocol.handshake;

import io.tenure.protocol.access.AuthenticatedConnection;

/** A connection that shares a socket with others, and so takes no file descriptor. */
public interface VirtualConnection extends AuthenticatedConnection {}
