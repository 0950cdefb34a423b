package io.tenure.transport;

import io.tenure.runtime.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;

/** Resolves the host of an {@link Address}, which may have several IP addresses. It blocks. */
public final class HostAddresses {
  private HostAddresses() {}

  /** Returns the addresses in the resolver's order, or none for an unknown host. */
  public static List<InetSocketAddress> resolveAddresses(Address address) {
    try {
      return Arrays.stream(InetAddress.getAllByName(address.host()))
          .distinct()
          .map(ip -> new InetSocketAddress(ip, address.port()))
          .toList();
    } catch (UnknownHostException exception) {
      return List.of();
    }
  }

  /**
   * Returns the first address that belongs to this machine.
   *
   * @throws BindException if there is none, which may change when the network is up
   */
  public static InetSocketAddress findListenAddress(Address address) throws IOException {
    List<InetSocketAddress> candidates = resolveAddresses(address);
    String reason = "unknown host";
    for (InetSocketAddress candidate : candidates) {
      try {
        new ServerSocket(0, 1, candidate.getAddress()).close();
        return candidate;
      } catch (SocketException exception) {
        reason =
            "%s: %s".formatted(candidate.getAddress().getHostAddress(), exception.getMessage());
      }
    }
    throw new BindException("cannot listen on %s: %s".formatted(address, reason));
  }
}
