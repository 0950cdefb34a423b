package io.tenure.server.security;

import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Delegation;
import io.tenure.transport.TlsContexts;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Verifies that a client lets a gateway or a node act for it. */
final class Delegations {
  private Delegations() {}

  /**
   * Returns the identity of the delegating certificate, which expires with the delegation. A node
   * is an admin, so its word needs no proof.
   */
  static CertificateIdentity verifyDelegation(
      Delegation delegation, @Nullable X509Certificate presenter, TlsContexts contexts, Instant now)
      throws AuthenticationException {
    CertificateKind presenterKind =
        presenter == null ? CertificateKind.CLIENT : CertificateIdentity.parse(presenter).kind();
    if (presenter == null
        || (presenterKind != CertificateKind.GATEWAY && presenterKind != CertificateKind.NODE)) {
      throw new AuthenticationException(
          "only a gateway's or a node's certificate may act on behalf of another principal");
    }
    try {
      X509Certificate certificate = delegation.parseCertificate();
      CertificateIdentity identity = CertificateIdentity.parse(certificate);
      if (identity.kind() != CertificateKind.CLIENT) {
        throw new AuthenticationException(identity + " cannot delegate; expected a client's");
      }
      if (presenterKind == CertificateKind.NODE) {
        return identity;
      }
      Instant expiry = Instant.ofEpochMilli(delegation.expiryMillis());
      checkScope(delegation, presenter, expiry, now);
      contexts.checkClientCertificate(certificate);
      if (!delegation.isSignedBy(certificate.getPublicKey())) {
        throw new AuthenticationException("the delegation is not signed by " + identity);
      }
      return identity.limitExpiry(expiry);
    } catch (GeneralSecurityException exception) {
      throw new AuthenticationException(
          "the delegation is invalid: %.200s".formatted(exception.getMessage()));
    }
  }

  private static void checkScope(
      Delegation delegation, X509Certificate gateway, Instant expiry, Instant now)
      throws AuthenticationException {
    String subject = gateway.getSubjectX500Principal().getName();
    if (!delegation.gatewaySubject().equals(subject)) {
      throw new AuthenticationException(
          "the delegation names '%.200s'; this gateway is '%s'"
              .formatted(delegation.gatewaySubject(), subject));
    }
    Instant latestExpiry = now.plus(Delegation.VALIDITY.multipliedBy(2));
    if (expiry.isBefore(now) || expiry.isAfter(latestExpiry)) {
      throw new AuthenticationException(
          "the delegation expires at %s; expected %s to %s, so check the client's clock"
              .formatted(expiry, now, latestExpiry));
    }
  }
}
