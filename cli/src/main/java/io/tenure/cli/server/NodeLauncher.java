package io.tenure.cli.server;

import io.tenure.gateway.forward.Forwarder;
import io.tenure.http.HttpConfig;
import io.tenure.http.HttpService;
import io.tenure.http.server.HttpServer;
import io.tenure.server.process.NodeConfig;
import io.tenure.server.process.NodeProcess;
import io.tenure.server.process.SecurityConfig;
import java.io.IOException;
import java.util.Optional;

/** The steps that start one node of {@code tenure node run}, in their order. */
record NodeLauncher(NodeConfig config, SecurityConfig security, HttpOptions httpOptions) {
  /** Returns an empty result if HTTP is off. */
  Optional<HttpConfig> checkAddresses() {
    return httpOptions.toConfig(config.listenAddress(), security);
  }

  NodeProcess startNode() throws IOException {
    return NodeProcess.start(
        config,
        security,
        parts -> Forwarder.attachToNode(parts.assembly().node(), parts.context()));
  }

  Optional<HttpServer> serveHttp(Optional<HttpConfig> http, NodeProcess process) {
    return http.map(httpConfig -> HttpService.serveNode(httpConfig, process, config));
  }
}
