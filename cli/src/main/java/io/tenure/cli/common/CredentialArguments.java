package io.tenure.cli.common;

import io.tenure.client.Credentials;
import io.tenure.client.system.ClientNetworks;
import io.tenure.runtime.Network;
import io.tenure.server.security.AccessTokens;
import io.tenure.storage.disk.FileStatus;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that connect a command to a secure cluster. Use it as a {@code @Mixin}. */
public final class CredentialArguments {
  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The cluster's ca.pem; enables TLS. Default: TENURE_CA_FILE.")
  @Nullable Path caFile;

  @Option(
      names = "--certificate-file",
      paramLabel = "FILE",
      description = "A client certificate with its key. Default: TENURE_CERTIFICATE_FILE.")
  @Nullable Path certificateFile;

  @Option(
      names = "--access-token-file",
      paramLabel = "FILE",
      description =
          "A file with an access token. Default: TENURE_ACCESS_TOKEN_FILE, or the token in"
              + " TENURE_ACCESS_TOKEN.")
  @Nullable Path tokenFile;

  /**
   * Returns the credentials, or null for plaintext. A credential option overrides every credential
   * in the environment.
   */
  public @Nullable Credentials loadCredentials() {
    return certificateFile != null || tokenFile != null
        ? loadCredentials(certificateFile, tokenFile, null)
        : loadCredentials(
            findPathVariable("TENURE_CERTIFICATE_FILE"),
            findPathVariable("TENURE_ACCESS_TOKEN_FILE"),
            findVariable("TENURE_ACCESS_TOKEN").orElse(null));
  }

  private @Nullable Credentials loadCredentials(
      @Nullable Path certificatePath, @Nullable Path tokenPath, @Nullable String defaultToken) {
    String token = tokenPath == null ? defaultToken : readToken(tokenPath);
    Path caPath = caFile == null ? findPathVariable("TENURE_CA_FILE") : caFile;
    if (caPath == null && (certificatePath != null || token != null)) {
      throw new IllegalArgumentException(
          "a certificate or access token needs --ca-file or TENURE_CA_FILE to verify the server");
    }
    return caPath == null ? null : ClientNetworks.loadCredentials(caPath, certificatePath, token);
  }

  public Network createNetwork(NettyEventLoop loop) {
    return ClientNetworks.createNetwork(loop, loadCredentials());
  }

  private static String readToken(Path file) {
    try {
      if (file.toString().startsWith(AccessTokens.PREFIX) && !FileStatus.exists(file)) {
        throw new IllegalArgumentException(
            "the access token file does not exist; pass a token itself in TENURE_ACCESS_TOKEN");
      }
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static @Nullable Path findPathVariable(String name) {
    return findVariable(name).map(PathArguments::parsePath).orElse(null);
  }

  private static Optional<String> findVariable(String name) {
    return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isBlank());
  }
}
