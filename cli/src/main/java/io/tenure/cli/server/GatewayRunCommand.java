package io.tenure.cli.server;

import io.tenure.gateway.GatewayProcess;
import io.tenure.http.HttpConfig;
import io.tenure.http.HttpService;
import io.tenure.http.server.HttpServer;
import io.tenure.runtime.Address;
import io.tenure.server.process.DataDirectory;
import io.tenure.server.process.SecurityConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tenure gateway run}. */
@Command(
    name = "run",
    description = {
      "Run a gateway, which carries many clients on a few connections to each node.",
      "On SIGTERM it asks its clients to move to another gateway, and exits."
    },
    sortOptions = false)
final class GatewayRunCommand implements ServerCommand {
  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7450",
      paramLabel = "HOST:PORT",
      description = "The address to bind. Default: ${DEFAULT-VALUE}.")
  Address listenAddress;

  @Option(
      names = "--endpoints",
      required = true,
      defaultValue = "${env:TENURE_ENDPOINTS}",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The addresses of some nodes. Default: TENURE_ENDPOINTS.")
  List<Address> endpoints;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "A directory for the pid file. A gateway stores nothing else.")
  @Nullable Path dataDirectory;

  @Mixin ServerSecurityOptions securityOptions;
  @Mixin HttpOptions httpOptions;
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    // Its clients depend on a moved node's address as soon as one other node knows that.
    Security.setProperty("networkaddress.cache.ttl", "1");
    if (endpoints.contains(listenAddress)) {
      throw new IllegalArgumentException(
          "--endpoints has the gateway's own address %s; expected nodes".formatted(listenAddress));
    }
    LogQueue.installQueues();
    SecurityConfig security = securityOptions.toConfig();
    Optional<HttpConfig> http = httpOptions.toConfig(listenAddress, security);
    GatewayProcess process =
        GatewayProcess.start(
            listenAddress,
            endpoints,
            security,
            dataDirectory == null ? () -> {} : DataDirectory.lockDirectory(dataDirectory));
    return ForegroundServer.runUntilTerminated(
        process,
        () -> {
          Optional<HttpServer> server =
              http.map(config -> HttpService.serveGateway(config, process, listenAddress));
          var _ =
              process
                  .getClusterId()
                  .thenRunAsync(
                      () ->
                          spec.commandLine()
                              .getOut()
                              .printf("ready endpoints=%s%n", listenAddress));
          return server;
        });
  }
}
