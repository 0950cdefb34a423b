package io.tenure.http.server;

import io.tenure.client.TenureClient;
import io.tenure.protocol.handshake.Authenticate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive requests of one connection that present one credential: the unit of the nodes'
 * fair shares. It ends when the connection has moved on and its last handler has returned.
 */
public final class HttpCaller {
  private final @Nullable Authenticate credential;
  private @Nullable TenureClient client;
  private int referenceCount = 1;

  /** {@code credential} is null for a certificate that this process cannot vouch for. */
  HttpCaller(@Nullable Authenticate credential) {
    this.credential = credential;
  }

  /** Returns the caller's view of the client engine, which {@code factory} creates at first use. */
  public synchronized TenureClient getClient(Function<Authenticate, TenureClient> factory) {
    if (credential == null) {
      throw new ApiException(
          ApiError.NOT_AUTHENTICATED,
          "a gateway cannot pass on an HTTP caller's certificate; send an access token, or call a"
              + " node");
    }
    if (client == null) {
      client = factory.apply(credential);
    }
    return client;
  }

  /** A connection's certificate never changes, so only the tokens are compared. */
  boolean hasCredential(@Nullable Authenticate other) {
    return credential != null && other != null && credential.token().equals(other.token());
  }

  synchronized void retain() {
    referenceCount++;
  }

  synchronized void release() {
    if (--referenceCount == 0 && client != null) {
      var _ = client.closeAsync();
    }
  }
}
