package io.tenure.gateway.forward;

import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.access.DelegationRequest;
import io.tenure.protocol.channel.ChannelOpen;
import io.tenure.protocol.channel.SecurePeer;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of a gateway's callers. The gateway has authenticated each, but the nodes verify
 * it again and never trust a gateway's word: a token is passed on, and a certificate's holder is
 * asked for a {@link Delegation}. Only a node may vouch for a certificate without one.
 */
final class CredentialTable {
  private static final long RENEWAL_INTERVAL_NANOS = Delegation.VALIDITY.dividedBy(4).toNanos();
  private static final long RENEWAL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Limits the handshakes of holders whose certificate a node keeps refusing. */
  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final NodeConnections nodes;
  private final Map<Object, CallerCredential> credentialsByKey = new LinkedHashMap<>();
  private final Map<Object, Long> nextReconnectNanosByKey = new HashMap<>();
  private final BitSet usedIndexes = new BitSet();

  CredentialTable(EventLoop loop, NodeConnections nodes) {
    this.loop = loop;
    this.nodes = nodes;
  }

  int getSize() {
    return credentialsByKey.size();
  }

  /**
   * Returns the credential of an accepted connection, or null if its peer must first delegate.
   * {@link #removeHolder} follows a result that is not null.
   */
  @Nullable CallerCredential addHolder(Connection connection) {
    if (!(connection instanceof SecurePeer peer)) {
      return CallerCredential.OWN;
    }
    CallerCredential credential = credentialsByKey.get(getKey(peer));
    if (credential == null) {
      Authenticate frame = peer.findForwardedCredential();
      if (frame == null) {
        return null;
      }
      credential = createCredential(getKey(peer), frame);
    }
    credential.holders.add(connection);
    return credential;
  }

  /**
   * Takes the answer to a {@link DelegationRequest}.
   *
   * @throws AuthenticationException if the nodes would refuse it
   */
  void addDelegation(Connection connection, Delegation delegation) throws AuthenticationException {
    if (!(connection instanceof SecurePeer peer) || peer.findForwardedCredential() != null) {
      throw new MalformedDataException("this connection's credential needs no delegation");
    }
    CallerCredential credential = credentialsByKey.get(getKey(peer));
    long nowNanos = loop.getNanos();
    if (credential != null && nowNanos < credential.renewalNanos - RENEWAL_RETRY_NANOS) {
      return; // Another holder was first.
    }
    peer.checkDelegation(delegation);
    Authenticate frame = new Authenticate("", delegation);
    if (credential == null) {
      credential = createCredential(getKey(peer), frame);
    }
    credential.setFrame(frame);
    credential.renewalNanos = nowNanos + RENEWAL_INTERVAL_NANOS;
    updateBindings(credential.getIndex(), frame);
  }

  /**
   * Notes a node's refusal of {@code credential}, and returns whether its holders should reconnect
   * instead of getting the refusal. Only a new handshake presents a renewed certificate.
   */
  boolean tryStartReconnect(CallerCredential credential) {
    long nowNanos = loop.getNanos();
    if (credential.getFrame().delegation() == null
        || nowNanos < nextReconnectNanosByKey.getOrDefault(credential.key, Long.MIN_VALUE)) {
      return false;
    }
    nextReconnectNanosByKey.put(credential.key, nowNanos + RECONNECT_INTERVAL_NANOS);
    return true;
  }

  void removeHolder(CallerCredential credential, Connection connection) {
    if (credential.holders.remove(connection)) {
      removeIfUnused(credential);
    }
  }

  /** Returns the credential of a caller inside this process, until {@link #removeLocalHolder}. */
  CallerCredential addLocalHolder(Authenticate frame) {
    if (frame.isEmpty()) {
      return CallerCredential.OWN;
    }
    Delegation delegation = frame.delegation();
    Object key = delegation == null ? frame.token() : ByteBuffer.wrap(delegation.certificate());
    CallerCredential credential = credentialsByKey.get(key);
    if (credential == null) {
      credential = createCredential(key, frame);
    }
    credential.localHolderCount++;
    return credential;
  }

  void removeLocalHolder(CallerCredential credential) {
    if (credential.getIndex() != ChannelOpen.OWN_CREDENTIAL) {
      credential.localHolderCount--;
      removeIfUnused(credential);
    }
  }

  private void removeIfUnused(CallerCredential credential) {
    if (credential.holders.isEmpty() && credential.localHolderCount == 0) {
      credentialsByKey.remove(credential.key);
      usedIndexes.clear(credential.getIndex());
      updateBindings(credential.getIndex(), Authenticate.BY_CERTIFICATE);
    }
  }

  /** Asks for the delegations that are due, each time from another holder. */
  void requestRenewals() {
    long nowNanos = loop.getNanos();
    nextReconnectNanosByKey.values().removeIf(nanos -> nanos <= nowNanos);
    for (CallerCredential credential : credentialsByKey.values()) {
      if (nowNanos >= credential.renewalNanos) {
        credential.renewalNanos = nowNanos + RENEWAL_RETRY_NANOS;
        Connection holder = credential.holders.getFirst();
        credential.holders.addLast(holder);
        holder.send(new DelegationRequest());
      }
    }
  }

  private CallerCredential createCredential(Object key, Authenticate frame) {
    int index = usedIndexes.nextClearBit(ChannelOpen.OWN_CREDENTIAL + 1);
    usedIndexes.set(index);
    CallerCredential credential = new CallerCredential(key, index, frame);
    credentialsByKey.put(key, credential);
    return credential;
  }

  private void updateBindings(int credentialIndex, Authenticate frame) {
    nodes.streamConnections().forEach(node -> node.updateBinding(credentialIndex, frame));
  }

  private static Object getKey(SecurePeer peer) {
    return peer.getToken().isEmpty()
        ? Objects.requireNonNull(peer.getPeerCertificate())
        : peer.getToken();
  }
}
