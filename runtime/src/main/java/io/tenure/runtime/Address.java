package io.tenure.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A TCP endpoint. */
public record Address(String host, int port) {
  private static final Pattern PORT_PATTERN = Pattern.compile("[0-9]{1,5}");

  public Address {
    if (host.isBlank() || port < 0 || port > 65_535) {
      throw new IllegalArgumentException(
          "address '%s:%d' needs a host and a port from 0 to 65535".formatted(host, port));
    }
  }

  /** Parses {@code HOST:PORT}. */
  public static Address parse(String text) {
    String stripped = text.strip();
    int separatorIndex = stripped.lastIndexOf(':');
    String port = stripped.substring(separatorIndex + 1);
    if (separatorIndex < 1 || stripped.contains("/") || !PORT_PATTERN.matcher(port).matches()) {
      throw new IllegalArgumentException("address '%s' is not HOST:PORT".formatted(text));
    }
    return new Address(stripped.substring(0, separatorIndex), Integer.parseInt(port));
  }

  /** Parses {@code HOST:PORT,HOST:PORT,...}. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(Address::parse).toList();
  }

  /** Returns whether a socket that binds this address listens on every interface. */
  public boolean isWildcard() {
    return List.of("0.0.0.0", "::", "[::]").contains(host);
  }

  public Address addPortOffset(int portOffset) {
    return new Address(host, port + portOffset);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }

  /** The JDK would cache a generated method, and with it the application's class loader. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address that && host.equals(that.host) && port == that.port;
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port;
  }
}
