package io.tenure.server.process;

import io.tenure.runtime.Address;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Whether a process uses TLS and authentication.
 *
 * @param directory holds the files of {@link ServerSecurity}; null for plaintext without
 *     authentication
 * @param insecure whether plaintext is permitted on an address other than loopback
 */
public record SecurityConfig(@Nullable Path directory, boolean insecure) {
  public static final SecurityConfig LOOPBACK_ONLY = new SecurityConfig(null, false);

  public SecurityConfig {
    if (directory != null && insecure) {
      throw new ConfigurationException("--security-dir and --insecure exclude each other");
    }
  }

  /**
   * Throws {@link ConfigurationException} if listening on {@code address} would expose an
   * unprotected port.
   */
  public void checkListenAddress(Address address) {
    if (directory == null && !insecure && !isLoopback(address)) {
      throw new ConfigurationException(
          "%s is not a loopback address, so it needs --security-dir (see 'tenure security init'), or --insecure to give everyone on the network full access"
              .formatted(address));
    }
  }

  private static boolean isLoopback(Address address) {
    try {
      return Arrays.stream(InetAddress.getAllByName(address.host()))
          .allMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException exception) {
      throw new ConfigurationException("cannot listen on %s: unknown host".formatted(address));
    }
  }

  /** Returns the security of a process that listens on {@code address}, or null for plaintext. */
  public @Nullable ServerSecurity loadSecurity(CertificateKind kind, Address address)
      throws IOException {
    checkListenAddress(address);
    return directory == null ? null : new ServerSecurity(directory, kind);
  }
}
