package io.tenure.http.server;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.AuthenticationException;
import io.tenure.protocol.access.Principal;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.server.security.ServerSecurity;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Identifies a caller by its access token or client certificate. */
final class Authenticator {
  private Authenticator() {}

  /** Reads what the request presents, and throws unless it identifies a client. */
  static HttpCredential readCredential(
      @Nullable ServerSecurity security, Channel channel, @Nullable String authorization) {
    if (security == null) {
      return new HttpCredential(Authenticate.BY_CERTIFICATE, () -> Principal.UNRESTRICTED);
    }
    X509Certificate certificate = findCertificate(channel);
    String token = authorization == null ? "" : parseToken(authorization);
    Supplier<Principal> principal =
        () -> authenticate(security, certificate, new Authenticate(token, null));
    var _ = principal.get();
    return new HttpCredential(security.findForwardedCredential(certificate, token), principal);
  }

  private static Principal authenticate(
      ServerSecurity security, @Nullable X509Certificate certificate, Authenticate frame) {
    try {
      Principal principal = security.authenticate(security.verifyCredential(certificate, frame));
      if (!principal.canConnectAs(Role.FEED)) {
        throw new ApiException(
            ApiError.NOT_AUTHORIZED,
            "principal '%s' is not a client".formatted(principal.getName()));
      }
      return principal;
    } catch (AuthenticationException exception) {
      throw new ApiException(ApiError.NOT_AUTHENTICATED, exception.getMessage());
    }
  }

  /** A browser sends the token as the password of the Basic scheme. */
  private static String parseToken(String authorization) {
    String[] parts = authorization.split(" ", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1].strip();
    }
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
      String userAndPassword =
          new String(Base64.getDecoder().decode(parts[1].strip()), StandardCharsets.UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1).strip();
    }
    throw new ApiException(
        ApiError.NOT_AUTHENTICATED,
        "Authorization must be 'Bearer TOKEN', or Basic with the token as the password");
  }

  private static @Nullable X509Certificate findCertificate(Channel channel) {
    try {
      return (X509Certificate)
          channel.pipeline().get(SslHandler.class).engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException exception) {
      return null;
    }
  }
}
