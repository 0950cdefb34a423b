package io.tenure.cli.server;

import io.tenure.http.HttpConfig;
import io.tenure.runtime.Address;
import io.tenure.server.process.ConfigurationException;
import io.tenure.server.process.Ports;
import io.tenure.server.process.SecurityConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The HTTP options of a node or manager. */
final class HttpOptions {
  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description = "The address of HTTP and metrics. Default: --listen, with its port plus 500.")
  @Nullable Address listenAddress;

  @Option(
      names = "--http-allowed-host",
      paramLabel = "NAME",
      split = ",",
      description = "A further host name under which HTTP without TLS is served. Repeatable.")
  List<String> allowedHosts = new ArrayList<>();

  @Option(names = "--no-http", description = "Serve no HTTP, metrics or probes.")
  boolean disabled;

  /** Returns the options of the node whose ports are {@code portOffset} higher. */
  HttpOptions addPortOffset(int portOffset) {
    HttpOptions options = new HttpOptions();
    options.listenAddress = listenAddress == null ? null : listenAddress.addPortOffset(portOffset);
    options.allowedHosts = allowedHosts;
    options.disabled = disabled;
    return options;
  }

  /** Checks that no HTTP port of {@code nodeCount} nodes is the main port of one of them. */
  void checkPortRanges(Address mainAddress, int nodeCount) {
    if (!disabled
        && listenAddress != null
        && Math.abs(listenAddress.port() - mainAddress.port()) < nodeCount) {
      throw new IllegalArgumentException(
          "the ports of --http-listen and --listen, %d and %d, must differ by at least --nodes, which is %d"
              .formatted(listenAddress.port(), mainAddress.port(), nodeCount));
    }
  }

  /** Checks the address before any slow start-up work. Returns an empty result if HTTP is off. */
  Optional<HttpConfig> toConfig(Address mainAddress, SecurityConfig security) {
    if (disabled) {
      return Optional.empty();
    }
    // A process that is started twice, or on a wrong address, reports its main address first.
    security.checkListenAddress(mainAddress);
    Ports.checkAvailable(mainAddress);
    Address address =
        listenAddress != null ? listenAddress : HttpConfig.getDefaultAddress(mainAddress);
    if (address.port() == mainAddress.port()) {
      throw new IllegalArgumentException(
          "--http-listen and --listen both have port " + address.port());
    }
    try {
      security.checkListenAddress(address);
      Ports.checkAvailable(address);
    } catch (ConfigurationException exception) {
      throw new ConfigurationException("--http-listen: " + exception.getMessage());
    }
    return Optional.of(new HttpConfig(address, allowedHosts));
  }
}
