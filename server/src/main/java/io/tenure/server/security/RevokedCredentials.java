package io.tenure.server.security;

import io.tenure.core.manager.proto.Revocations;
import io.tenure.protocol.access.AuthenticationException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tokens and certificates that an access file, or any node of the cluster, revokes. */
record RevokedCredentials(Set<String> tokenHashes, Set<String> serialNumbers) {
  static RevokedCredentials create(Revocations revocations) {
    return new RevokedCredentials(
        Set.copyOf(revocations.getTokenHashesList()),
        Set.copyOf(revocations.getCertificateSerialNumbersList()));
  }

  void checkCredential(PeerCredential credential) throws AuthenticationException {
    checkCertificate(credential.certificate());
    checkCertificate(credential.delegator());
    if (tokenHashes.contains(credential.tokenHash())) {
      throw new AuthenticationException("the access token is expired, unknown or revoked");
    }
  }

  private void checkCertificate(@Nullable CertificateIdentity certificate)
      throws AuthenticationException {
    if (certificate != null && serialNumbers.contains(certificate.serialNumber().toString(16))) {
      throw new AuthenticationException(certificate + " is revoked");
    }
  }
}
