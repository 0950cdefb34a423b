package io.tenure.client.internal.support;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.Delegation;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionFilter;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.transport.TlsContexts;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** Answers gateways' requests for a delegation, for all clients that share a certificate. */
final class DelegationSigner {
  /** A delegation is sent again for this long, so that many connections cost one signature. */
  private static final Duration REUSE_PERIOD = Duration.ofMinutes(1);

  private record Signed(
      Certificate holder, X500Principal gateway, Instant time, Delegation delegation) {}

  private final TlsContexts contexts;
  private @Nullable Signed last;

  DelegationSigner(TlsContexts contexts) {
    this.contexts = contexts;
  }

  /** Returns {@code connection} behind a filter that answers the requests. */
  Connection attachTo(Connection connection, ConnectionHandler handler) {
    ConnectionFilter filter =
        new ConnectionFilter(connection) {
          @Override
          public void onFrame(int type, ByteReader body) {
            if (type == FrameTypes.DELEGATION_REQUEST) {
              send(getDelegation(Objects.requireNonNull(getPeerCertificate())));
            } else {
              super.onFrame(type, body);
            }
          }
        };
    filter.setHandler(handler);
    return filter;
  }

  private synchronized Delegation getDelegation(X509Certificate gateway) {
    KeyStore.PrivateKeyEntry key = contexts.getOwnKey();
    Instant now = Instant.now();
    if (last == null
        || !last.holder.equals(key.getCertificate())
        || !last.gateway.equals(gateway.getSubjectX500Principal())
        || Duration.between(last.time, now).abs().compareTo(REUSE_PERIOD) > 0) {
      try {
        X509Certificate holder = (X509Certificate) key.getCertificate();
        last =
            new Signed(
                holder,
                gateway.getSubjectX500Principal(),
                now,
                Delegation.sign(
                    holder, key.getPrivateKey(), gateway, now.plus(Delegation.VALIDITY)));
      } catch (GeneralSecurityException exception) {
        throw new IllegalStateException("cannot sign with the certificate's key", exception);
      }
    }
    return last.delegation;
  }
}
