package io.tenure.server.security;

import org.jspecify.annotations.Nullable;

/**
 * What a peer presented, in a form that holds no secret and is cheap to check repeatedly.
 *
 * @param certificate the one that the TLS handshake verified, if any
 * @param tokenHash empty without a token
 * @param delegator the client certificate on whose behalf the peer connects, if any. Its expiry is
 *     the delegation's if that is earlier
 */
public record PeerCredential(
    @Nullable CertificateIdentity certificate,
    String tokenHash,
    @Nullable CertificateIdentity delegator) {}
