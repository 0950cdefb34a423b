package io.tenure.http;

import io.tenure.gateway.GatewayProcess;
import io.tenure.http.api.BatchApi;
import io.tenure.http.api.ConsumerApi;
import io.tenure.http.api.FeedApi;
import io.tenure.http.api.GatewayClients;
import io.tenure.http.api.KeyApi;
import io.tenure.http.api.LeaseApi;
import io.tenure.http.api.ListingApi;
import io.tenure.http.api.LockApi;
import io.tenure.http.api.LockSetApi;
import io.tenure.http.api.TopApi;
import io.tenure.http.monitor.ConsumerMonitor;
import io.tenure.http.monitor.GatewayMonitor;
import io.tenure.http.monitor.ManagerMonitor;
import io.tenure.http.monitor.NodeMonitor;
import io.tenure.http.monitor.StatusApi;
import io.tenure.http.server.HttpServer;
import io.tenure.http.server.Route;
import io.tenure.runtime.Address;
import io.tenure.server.process.BootClock;
import io.tenure.server.process.ManagerConfig;
import io.tenure.server.process.ManagerProcess;
import io.tenure.server.process.NodeConfig;
import io.tenure.server.process.NodeProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Assembles the HTTP server of a node, a manager or a gateway. */
public final class HttpService {
  private static final int MANAGER_HEADER_BYTES = 8 << 10;
  private static final int NODE_HEADER_BYTES = 16 << 10;

  /** The room that a feed cursor needs in the URL or in {@code Last-Event-ID}. */
  private static final int HEADER_BYTES_PER_PARTITION = 16;

  private static final Map<String, String> PAGE_HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src"
              + " data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'");

  private HttpService() {}

  /** Serves the API, the status page, metrics and probes . */
  public static HttpServer serveNode(HttpConfig http, NodeProcess process, NodeConfig config) {
    GatewayClients clients =
        new GatewayClients(
            () -> List.of(config.advertisedAddress()),
            process.findSecurity(),
            /* insideNode= */ true);
    ConsumerMonitor consumers = new ConsumerMonitor(clients);
    NodeMonitor monitor = new NodeMonitor(process, config, consumers, clients);
    return new HttpServer(
            listNodeRoutes(monitor, consumers, clients, config),
            process.findSecurity(),
            listHosts(http, config.advertisedAddress()),
            () -> NODE_HEADER_BYTES + HEADER_BYTES_PER_PARTITION * monitor.getMaxPartitionCount(),
            monitor,
            BootClock::getNanos)
        .addCloseAction(clients::closeEngine)
        .addCloseAction(monitor::closeMetrics)
        .listen(http.listenAddress());
  }

  /** Serves the API, metrics and probes . */
  public static HttpServer serveGateway(
      HttpConfig http, GatewayProcess process, Address mainAddress) {
    GatewayClients clients =
        new GatewayClients(
            process::listNodeAddresses, process.findSecurity(), /* insideNode= */ false);
    GatewayMonitor monitor = new GatewayMonitor(process);
    return new HttpServer(
            Stream.of(
                    listApiRoutes(clients),
                    new ConsumerMonitor(clients).listRoutes(),
                    monitor.listRoutes())
                .flatMap(List::stream)
                .toList(),
            process.findSecurity(),
            listHosts(http, mainAddress),
            () -> NODE_HEADER_BYTES + HEADER_BYTES_PER_PARTITION * process.getPartitionCount(),
            monitor,
            BootClock::getNanos)
        .listen(http.listenAddress());
  }

  /** Serves metrics and probes. */
  public static HttpServer serveManager(
      HttpConfig http, ManagerProcess process, ManagerConfig config) {
    ManagerMonitor monitor = new ManagerMonitor(process, config.dataDirectory());
    return new HttpServer(
            monitor.listRoutes(),
            process.findSecurity(),
            listHosts(http, config.listenAddress()),
            () -> MANAGER_HEADER_BYTES,
            monitor,
            BootClock::getNanos)
        .listen(http.listenAddress());
  }

  private static List<Route> listNodeRoutes(
      NodeMonitor monitor, ConsumerMonitor consumers, GatewayClients clients, NodeConfig config) {
    return Stream.of(
            listApiRoutes(clients),
            new StatusApi(monitor, new ListingApi(clients), config).listRoutes(),
            consumers.listRoutes(),
            monitor.listRoutes(),
            List.of(
                monitor.createSyncRoute(),
                createResourceRoute("/", "status.html", "text/html").withAccess(Route.Access.ADMIN),
                createResourceRoute("/status.js", "status.js", "text/javascript"),
                createResourceRoute("/status-dom.js", "status-dom.js", "text/javascript"),
                createResourceRoute("/status-locks.js", "status-locks.js", "text/javascript"),
                createResourceRoute("/status.css", "status.css", "text/css")))
        .flatMap(List::stream)
        .toList();
  }

  private static List<Route> listApiRoutes(GatewayClients clients) {
    return Stream.of(
            new KeyApi(clients).listRoutes(),
            new BatchApi(clients).listRoutes(),
            new LockApi(clients).listRoutes(),
            new LockSetApi(clients).listRoutes(),
            new LeaseApi(clients).listRoutes(),
            new ListingApi(clients).listRoutes(),
            new FeedApi(clients).listRoutes(),
            new ConsumerApi(clients).listRoutes(),
            new TopApi(clients).listRoutes(),
            List.of(createResourceRoute("/openapi.yaml", "openapi.yaml", "application/yaml")))
        .flatMap(List::stream)
        .toList();
  }

  private static List<String> listHosts(HttpConfig http, Address mainAddress) {
    return Stream.concat(
            http.allowedHosts().stream(),
            Stream.of(http.listenAddress().host(), mainAddress.host()))
        .toList();
  }

  private static Route createResourceRoute(String path, String resourceName, String mediaType) {
    return Route.create(
        "GET",
        path,
        exchange -> {
          try (InputStream input =
              Objects.requireNonNull(HttpService.class.getResourceAsStream(resourceName))) {
            exchange.sendBytes(mediaType + "; charset=utf-8", input.readAllBytes(), PAGE_HEADERS);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }
}
