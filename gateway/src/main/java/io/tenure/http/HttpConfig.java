package io.tenure.http;

import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import java.util.List;

/**
 * Where a process serves HTTP.
 *
 * @param allowedHosts the host names, besides its own, under which a process without TLS answers
 */
public record HttpConfig(Address listenAddress, List<String> allowedHosts) {
  /** By default, the HTTP port is this much higher than the process's main port. */
  public static final int DEFAULT_PORT_OFFSET = 500;

  public static Address getDefaultAddress(Address mainAddress) {
    Limits.checkRange(
        "the default port of --http-listen",
        (long) mainAddress.port() + DEFAULT_PORT_OFFSET,
        1,
        65_535);
    return new Address(mainAddress.host(), mainAddress.port() + DEFAULT_PORT_OFFSET);
  }
}
