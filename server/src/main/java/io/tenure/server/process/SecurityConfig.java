package io.tenure.server.process;

import io.tenure.runtime.Address;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.HostAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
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
    List<InetSocketAddress> addresses = HostAddresses.resolveAddresses(address);
    if (addresses.isEmpty()) {
      throw new UncheckedIOException(
          new UnknownHostException("cannot listen on %s: unknown host".formatted(address)));
    }
    return addresses.stream().allMatch(resolved -> resolved.getAddress().isLoopbackAddress());
  }

  /** Returns the security of a process that listens on {@code address}, or null for plaintext. */
  public @Nullable ServerSecurity loadSecurity(CertificateKind kind, Address address)
      throws IOException {
    return loadSecurity(kind, address, null);
  }

  @Nullable ServerSecurity loadSecurity(
      CertificateKind kind, Address address, @Nullable String advertisedHost) throws IOException {
    checkListenAddress(address);
    return directory == null ? null : new ServerSecurity(directory, kind, advertisedHost);
  }
}
