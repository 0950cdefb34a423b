package io.tenure.client.system;

import io.tenure.client.Credentials;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.runtime.Network;
import io.tenure.transport.NettyEventLoop;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Authenticated connections without a client, for admin requests. */
public final class ClientNetworks {
  private ClientNetworks() {}

  /** Like the factories of {@link Credentials}, with any of the two proofs of identity or none. */
  public static Credentials loadCredentials(
      Path caFile, @Nullable Path certificateFile, @Nullable String token) {
    return TlsCredentials.load(caFile, certificateFile, token);
  }

  /** Returns a network that presents {@code credentials}, or uses plaintext if that is null. */
  public static Network createNetwork(NettyEventLoop loop, @Nullable Credentials credentials) {
    return TlsCredentials.createNetwork(loop, credentials);
  }
}
