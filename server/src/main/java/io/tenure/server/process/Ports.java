package io.tenure.server.process;

import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import io.tenure.transport.HostAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;

/** Detects a port conflict before any slow start-up work. */
public final class Ports {
  private Ports() {}

  /**
   * Throws unless {@code address} can be bound now.
   *
   * @throws ConfigurationException if the port is in use
   * @throws UncheckedIOException if the host is not an address of this machine, which may change
   */
  public static void checkAvailable(Address address) {
    Limits.checkRange("the listen port", address.port(), 1, 65_535);
    InetAddress localAddress = findListenAddress(address).getAddress();
    try {
      new ServerSocket(address.port(), 1, localAddress).close();
    } catch (IOException exception) {
      throw new ConfigurationException(
          "cannot listen on %s: %s".formatted(address, exception.getMessage()));
    }
  }

  /** Like {@link HostAddresses#findListenAddress}, with an unchecked exception. */
  public static InetSocketAddress findListenAddress(Address address) {
    try {
      return HostAddresses.findListenAddress(address);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
