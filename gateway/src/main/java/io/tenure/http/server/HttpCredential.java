package io.tenure.http.server;

import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.Authenticate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one request presented.
 *
 * @param forwarded what the nodes get, or null for a certificate that this process cannot vouch for
 * @param principal yields the current principal, and throws once the credential is no longer valid
 */
record HttpCredential(@Nullable Authenticate forwarded, Supplier<Principal> principal) {}
