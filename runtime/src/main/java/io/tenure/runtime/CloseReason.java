package io.tenure.runtime;

/** Why a connection ended. The ordinal is the wire value. */
public enum CloseReason {
  /** The host answered that nothing listens on the port. No frame was delivered. */
  REFUSED,
  /** The connection could not be established for another reason. No frame was delivered. */
  UNREACHABLE,
  /** The peer closed or reset an established connection. */
  RESET,
  /** The peer sent a frame that could not be decoded. */
  MALFORMED,
  /** One side rejected the other's certificate, or only one side uses TLS. The peer is running. */
  TLS_FAILURE
}
