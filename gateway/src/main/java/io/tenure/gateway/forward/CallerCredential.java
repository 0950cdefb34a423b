package io.tenure.gateway.forward;

import io.tenure.protocol.channel.ChannelOpen;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.Connection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** One token or certificate, as the nodes get it. All connections that present it share it. */
final class CallerCredential {
  /** The credential of every caller in a cluster without security. */
  static final CallerCredential OWN =
      new CallerCredential("", ChannelOpen.OWN_CREDENTIAL, Authenticate.BY_CERTIFICATE);

  /** The token or the certificate. */
  final Object key;

  /** The open connections of its callers. */
  final SequencedSet<Connection> holders = new LinkedHashSet<>();

  /** The number of its callers inside this process. */
  int localHolderCount;

  /** When to ask a holder for a new delegation. */
  long renewalNanos = Long.MAX_VALUE;

  private final int index;
  private Authenticate frame;

  CallerCredential(Object key, int index, Authenticate frame) {
    this.key = key;
    this.index = index;
    this.frame = frame;
  }

  int getIndex() {
    return index;
  }

  Authenticate getFrame() {
    return frame;
  }

  void setFrame(Authenticate frame) {
    this.frame = frame;
  }
}
