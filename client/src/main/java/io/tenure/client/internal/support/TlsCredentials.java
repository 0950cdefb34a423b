package io.tenure.client.internal.support;

import io.tenure.client.Credentials;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import io.tenure.transport.NettyEventLoop;
import io.tenure.transport.TlsContexts;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The only implementation of {@link Credentials}. */
public final class TlsCredentials implements Credentials {
  private final TlsContexts contexts;
  private final Authenticate firstFrame;
  private final DelegationSigner signer;

  private TlsCredentials(TlsContexts contexts, Authenticate firstFrame) {
    this.contexts = contexts;
    this.firstFrame = firstFrame;
    this.signer = new DelegationSigner(contexts);
  }

  /** Loads the files. White space and a byte order mark around {@code token} are ignored. */
  public static Credentials load(
      Path caFile, @Nullable Path certificateFile, @Nullable String token) {
    String strippedToken = token == null ? "" : token.replace("\uFEFF", "").strip();
    if (token != null && !strippedToken.matches("\\p{Graph}{1,256}")) {
      throw new IllegalArgumentException(
          "the access token has %d characters; expected 1 to 256 printable ASCII characters without spaces"
              .formatted(strippedToken.length()));
    }
    try {
      return new TlsCredentials(
          TlsContexts.loadForClient(caFile, certificateFile),
          new Authenticate(strippedToken, null));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns credentials with which a server presents {@code credential} over its own TLS. */
  public static Credentials createForServer(TlsContexts serverContexts, Authenticate credential) {
    return new TlsCredentials(serverContexts, credential);
  }

  /**
   * Returns a network whose connections present {@code credentials}, or use plaintext if that is
   * null.
   */
  public static Network createNetwork(NettyEventLoop loop, @Nullable Credentials credentials) {
    if (credentials == null) {
      return loop.getNetwork();
    }
    TlsCredentials tls = (TlsCredentials) credentials;
    Network network = loop.createTlsNetwork(tls.contexts, certificate -> null);
    return new Network() {
      @Override
      public Connection connect(Address address, ConnectionHandler handler) {
        Connection connection = network.connect(address, handler);
        connection.send(tls.firstFrame);
        return tls.firstFrame.isEmpty() ? tls.signer.attachTo(connection, handler) : connection;
      }

      @Override
      public Closeable listen(Address address, Function<Connection, ConnectionHandler> acceptor) {
        throw new UnsupportedOperationException("a client's credentials cannot accept connections");
      }
    };
  }
}
