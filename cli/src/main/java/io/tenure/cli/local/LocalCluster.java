package io.tenure.cli.local;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.system.ClientNetworks;
import io.tenure.core.NodeSettings;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.ManagerSettings;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import io.tenure.runtime.Address;
import io.tenure.server.process.ConfigurationException;
import io.tenure.server.process.DataDirectory;
import io.tenure.server.process.Ports;
import io.tenure.server.raft.AlreadyInitializedException;
import io.tenure.server.raft.GroupClient;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.settings.SettingsBinder;
import io.tenure.storage.disk.FileStatus;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of real node and manager processes on loopback, started from this JVM's class path. */
public final class LocalCluster implements AutoCloseable {
  private static final String LAYOUT_FILE = "layout.json";
  private static final String SECURITY_DIRECTORY = "security";
  private static final Duration CERTIFICATE_VALIDITY = Duration.ofDays(3650);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);
  private static final List<String> MANAGER_JAVA_OPTIONS =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms64m", "-Xmx256m");
  static final List<String> NODE_JAVA_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          "-XX:FreqInlineSize=50", // The launcher explains the compiler's options.
          "-XX:InlineSmallCode=1000",
          "-XX:TypeProfileLevel=0",
          "-XX:MaxTenuringThreshold=1",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+AlwaysPreTouch",
          "-XX:InitialRAMPercentage=2",
          "-Xmx1536m");

  static final List<String> GATEWAY_JAVA_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+AlwaysPreTouch",
          "-Xms256m",
          "-Xmx1g");

  private final DataDirectory directory;
  private final ClusterLayout layout;
  private final @Nullable SecurityDirectory security;
  private final @Nullable PublishedHost publishedHost;
  private final List<LocalProcess> managers = new ArrayList<>();
  private final List<LocalProcess> nodes = new ArrayList<>();
  private final List<LocalProcess> gateways = new ArrayList<>();
  private boolean closed;

  private LocalCluster(
      DataDirectory directory,
      ClusterLayout layout,
      Map<String, String> settings,
      List<String> nodeJavaOptions,
      @Nullable SecurityDirectory security,
      @Nullable PublishedHost publishedHost) {
    this.directory = directory;
    this.publishedHost = publishedHost;
    this.security = security;
    this.layout = layout;
    List<String> securityArguments =
        security == null ? List.of() : List.of("--security-dir=" + security.path());
    for (Address address : layout.listManagerAddresses()) {
      List<String> arguments = new ArrayList<>(List.of("manager", "run"));
      arguments.addAll(formatSettings(settings, new ManagerSettings()));
      arguments.addAll(securityArguments);
      managers.add(
          new LocalProcess(
              directory.getPath().resolve("manager-" + managers.size()),
              address,
              MANAGER_JAVA_OPTIONS,
              arguments));
    }
    List<String> javaOptions = new ArrayList<>(NODE_JAVA_OPTIONS);
    javaOptions.add(formatCompilerOption(layout.listNodeAddresses().size()));
    javaOptions.addAll(listHeapOptions(1536L << 20));
    javaOptions.addAll(nodeJavaOptions);
    for (Address address :
        publishedHost == null
            ? layout.listNodeAddresses()
            : publishedHost.listNodeAddresses(layout)) {
      String name = "node-" + nodes.size();
      List<String> arguments =
          new ArrayList<>(List.of("node", "run", "--name", name, "--host", name));
      arguments.add("--managers=" + joinAddresses(layout.listManagerAddresses()));
      arguments.addAll(formatSettings(settings, new NodeSettings()));
      if (publishedHost != null && nodes.isEmpty()) {
        arguments.addAll(publishedHost.listFirstNodeArguments(layout));
        arguments.addAll(security == null ? List.of("--insecure") : List.of());
      }
      arguments.addAll(securityArguments);
      nodes.add(
          new LocalProcess(directory.getPath().resolve(name), address, javaOptions, arguments));
    }
    for (LocalProcess process : getProcesses()) {
      process.putEnvironment(Map.of(LocalProcess.EXIT_WITH_PARENT, "true"));
    }
  }

  /**
   * Divides the compiler threads among {@code nodeCount} nodes. Each JVM would start enough for the
   * whole machine, and together they would starve the event loops despite their lower priority.
   */
  static String formatCompilerOption(int nodeCount) {
    return "-XX:CICompilerCount="
        + Math.clamp(Runtime.getRuntime().availableProcessors() / (2L * nodeCount), 2, 12);
  }

  /**
   * Locks {@code path} for a new or existing cluster, and starts no process yet. The cluster is
   * closed when this JVM exits, at the latest.
   *
   * @param settings node and manager settings, by configuration key
   */
  public static LocalCluster open(
      Path path, ClusterLayout layout, Map<String, String> settings, List<String> nodeJavaOptions)
      throws IOException {
    return open(path, layout, settings, nodeJavaOptions, /* secure= */ false);
  }

  /**
   * Opens a cluster that requires TLS and credentials if {@code secure} is true now or ever was.
   */
  public static LocalCluster open(
      Path path,
      ClusterLayout layout,
      Map<String, String> settings,
      List<String> nodeJavaOptions,
      boolean secure)
      throws IOException {
    return open(path, layout, settings, nodeJavaOptions, secure, /* publishedHost= */ null);
  }

  /** Opens a cluster that also serves other machines, unless {@code publishedHost} is null. */
  public static LocalCluster open(
      Path path,
      ClusterLayout layout,
      Map<String, String> settings,
      List<String> nodeJavaOptions,
      boolean secure,
      @Nullable PublishedHost publishedHost)
      throws IOException {
    NodeSettings nodeSettings = new NodeSettings();
    ManagerSettings managerSettings = new ManagerSettings();
    SettingsBinder.bindValues(settings, nodeSettings, managerSettings);
    nodeSettings.validate();
    managerSettings.validate();
    ClusterLayout storedLayout = readLayout(path).orElse(layout);
    if (!layout.canResume(storedLayout)) {
      throw new ConfigurationException(
          "the cluster in %s has '%s' and cannot resume with '%s': only --nodes may grow, from 3 on. Use another --data-dir for a new cluster"
              .formatted(path, storedLayout, layout));
    }
    SecurityDirectory security = getSecurityDirectory(path);
    if (secure && !FileStatus.exists(security.path())) {
      try (var _ = DataDirectory.lockDirectory(path)) {
        security.initialize(
            publishedHost == null ? List.of() : publishedHost.listCertificateHosts(layout),
            Instant.now().plus(CERTIFICATE_VALIDITY));
      }
    }
    LocalCluster cluster =
        new LocalCluster(
            DataDirectory.lockDirectory(path),
            layout,
            settings,
            nodeJavaOptions,
            FileStatus.exists(security.path()) ? security : null,
            publishedHost);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "cluster-shutdown"));
    return cluster;
  }

  /**
   * Returns the directory of the certificates of the cluster in {@code path}, which may not exist.
   */
  public static SecurityDirectory getSecurityDirectory(Path path) {
    return new SecurityDirectory(path.toAbsolutePath().resolve(SECURITY_DIRECTORY));
  }

  /** Returns the layout of the cluster in {@code path}, if it holds one. */
  public static Optional<ClusterLayout> readLayout(Path path) throws IOException {
    Path file = path.resolve(LAYOUT_FILE);
    try {
      return FileStatus.exists(file)
          ? Optional.of(new ObjectMapper().readValue(file.toFile(), ClusterLayout.class))
          : Optional.empty();
    } catch (JsonProcessingException exception) {
      throw new ConfigurationException(
          "%s is invalid: %s".formatted(file, exception.getOriginalMessage()));
    }
  }

  /**
   * Adds {@code count} gateways, and that of a published host. Call it once, before {@link #start}.
   */
  public void addGateways(int count) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("gateway", "run", "--endpoints=" + getEndpoints()));
    if (security != null && (count > 0 || publishedHost != null)) {
      arguments.add("--security-dir=" + security.path());
      String name = CertificateKind.GATEWAY.toString();
      if (!FileStatus.exists(security.getCertificateFile(name))) { // Release 0.1.0 created none.
        security.issueServerCertificate(
            CertificateKind.GATEWAY,
            name,
            List.of(),
            Instant.now().plus(CERTIFICATE_VALIDITY),
            security.getCertificateFile(name));
      }
    }
    for (Address address : layout.listGatewayAddresses(count)) {
      addGateway("gateway-" + gateways.size(), address, arguments);
    }
    if (publishedHost != null) {
      arguments.add("--http-listen=" + publishedHost.getGatewayHttpAddress(layout));
      arguments.addAll(security == null ? List.of("--insecure") : List.of());
      addGateway("gateway", publishedHost.getListenAddress(layout), arguments);
    }
  }

  private List<String> listHeapOptions(long maxHeapBytes) {
    return publishedHost == null
        ? List.of()
        : PublishedHost.listHeapOptions(layout.nodeCount() + 1, maxHeapBytes);
  }

  private void addGateway(String name, Address address, List<String> arguments) {
    List<String> javaOptions = new ArrayList<>(GATEWAY_JAVA_OPTIONS);
    javaOptions.addAll(listHeapOptions(1L << 30));
    LocalProcess gateway =
        new LocalProcess(directory.getPath().resolve(name), address, javaOptions, arguments);
    gateway.putEnvironment(Map.of(LocalProcess.EXIT_WITH_PARENT, "true"));
    gateways.add(gateway);
  }

  /**
   * Has each node process run {@code nodesPerProcess} of the layout's nodes. Call it once, before
   * {@link #addGateways}.
   */
  public void groupNodes(int nodesPerProcess) {
    List<LocalProcess> singleNodes = List.copyOf(nodes);
    nodes.clear();
    for (int index = 0; index < singleNodes.size() / nodesPerProcess; index++) {
      nodes.add(
          singleNodes
              .get(index)
              .createNodeGroup(
                  nodesPerProcess, singleNodes.get(index * nodesPerProcess).getAddress()));
    }
  }

  /** Starts every process, initializes a new cluster, and waits until every partition serves. */
  public void start() throws IOException {
    start(new ClusterSettings(layout.partitionCount(), layout.nodeCount()));
  }

  /** Like {@link #start()}, with the {@code settings} of a new cluster. */
  public void start(ClusterSettings settings) throws IOException {
    try {
      start(new ClusterBootstrap(null, settings.toBootstrapCommand(), _ -> false), _ -> true);
    } catch (InterruptedException exception) {
      throw new InterruptedIOException("the cluster's start was interrupted");
    }
  }

  /** Waits for what a cluster needs before its partitions can be read. */
  public interface Readiness {
    /**
     * Returns whether the cluster will serve calls. It returns early once {@code cancellation} is
     * done.
     */
    boolean awaitReady(CompletableFuture<?> cancellation) throws InterruptedException;
  }

  /** Like {@link #start()}. With a null {@code bootstrap}, the managers must be initialized. */
  public void start(@Nullable ClusterBootstrap bootstrap, Readiness readiness)
      throws IOException, InterruptedException {
    // A process that was started from its command file outlives a killed owner of the directory.
    stopProcesses();
    for (LocalProcess process :
        Stream.of(nodes, managers, gateways).flatMap(List::stream).toList()) {
      Ports.checkAvailable(process.getAddress());
      Ports.checkAvailable(HttpConfig.getDefaultAddress(process.getAddress()));
    }
    directory.replaceFile(LAYOUT_FILE, new ObjectMapper().writeValueAsBytes(layout));
    CompletableFuture<LocalProcess> firstExit = new CompletableFuture<>();
    for (LocalProcess process : getProcesses()) {
      process.start();
      var _ = process.getExitCode().thenRun(() -> firstExit.complete(process));
    }
    try (NettyEventLoop loop = NettyEventLoop.start("bootstrap")) {
      CompletableFuture.anyOf(firstExit, bootstrapManagers(loop, bootstrap)).join();
    } catch (CompletionException exception) {
      if (!(exception.getCause() instanceof AlreadyInitializedException)) {
        throw exception;
      }
    }
    if (readiness.awaitReady(firstExit)) {
      awaitServing(getEndpoints(), START_TIMEOUT, firstExit);
      for (LocalProcess gateway : gateways) {
        awaitServing(gateway.getEndpoint().toString(), START_TIMEOUT, firstExit);
      }
    }
    if (firstExit.isDone()) {
      LocalProcess process = firstExit.join();

      throw new IOException(
          "%s exited during start-up; %s ends with:%n%s"
              .formatted(process.getName(), process.getLogFile(), process.readLogTail()));
    }
  }

  /** Waits until every partition has answered a read. */
  public void awaitServing(Duration timeout) throws IOException {
    awaitServing(getEndpoints(), timeout, new CompletableFuture<>());
  }

  private void awaitServing(String endpoints, Duration timeout, CompletableFuture<?> cancellation)
      throws IOException {
    long startNanos = System.nanoTime();
    Set<String> pendingKeys = createKeyPerPartition();
    ClientOptions options =
        createClientOptions(endpoints)
            .connectTimeout(PROBE_TIMEOUT)
            .callTimeout(PROBE_TIMEOUT)
            .maxCallsInFlight(Limits.MAX_PARTITIONS);
    while (!pendingKeys.isEmpty() && !cancellation.isDone()) {
      try (TenureClient client = TenureClient.connect(options)) {
        CompletableFuture.allOf(
                pendingKeys.stream()
                    .map(key -> client.getLockInfoAsync(key).thenRun(() -> pendingKeys.remove(key)))
                    .toArray(CompletableFuture[]::new))
            .join();
      } catch (TenureException | CompletionException exception) {
        checkPublishedCertificates(exception);
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new IOException(
              "%d of %d partitions do not serve after %d s (logs are in %s): %s"
                  .formatted(
                      pendingKeys.size(),
                      layout.partitionCount(),
                      timeout.toSeconds(),
                      directory.getPath(),
                      exception.getMessage()),
              exception);
        }
      }
    }
  }

  /** The certificates of an earlier start can lack the published host, and none is overwritten. */
  private void checkPublishedCertificates(RuntimeException failure) {
    if (publishedHost != null
        && security != null
        && failure instanceof TenureException refusal
        && refusal.getCode() == TenureException.Code.NOT_AUTHORIZED) {
      throw new ConfigurationException(
          "the certificates in %s do not fit --listen %s: %s. Issue node.pem and gateway.pem with 'tenure security certificate --hosts', or delete that directory and pass --secure, which replaces all credentials"
              .formatted(security.path(), publishedHost.host(), refusal.getMessage()));
    }
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  /** Returns the nodes' addresses in the form that a client takes. */
  public String getEndpoints() {
    return joinAddresses(nodes.stream().map(LocalProcess::getAddress).toList());
  }

  /** Returns the directory of the certificates and the access file, or null without security. */
  public @Nullable SecurityDirectory findSecurityDirectory() {
    return security;
  }

  /**
   * Creates the options of a client of this cluster, which is the admin if the cluster is secure.
   */
  public ClientOptions createClientOptions() {
    return createClientOptions(getEndpoints());
  }

  /** Like {@link #createClientOptions()}, for other endpoints of this cluster. */
  public ClientOptions createClientOptions(String endpoints) {
    return ClientOptions.endpoints(endpoints)
        .credentials(
            security == null
                ? null
                : Credentials.certificate(
                    security.getCaFile(), security.getCertificateFile(SecurityDirectory.ADMIN)));
  }

  public List<LocalProcess> getNodes() {
    return List.copyOf(nodes);
  }

  public List<LocalProcess> getManagers() {
    return List.copyOf(managers);
  }

  public List<LocalProcess> getProcesses() {
    return Stream.of(managers, nodes, gateways).flatMap(List::stream).toList();
  }

  public List<LocalProcess> getGateways() {
    return List.copyOf(gateways);
  }

  /** Returns the gateways' addresses in the form that a client takes. */
  public String getGatewayEndpoints() {
    return joinAddresses(gateways.stream().map(LocalProcess::getEndpoint).toList());
  }

  /** Stops every process and waits for that. The data stays. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (directory) {
      getProcesses().forEach(LocalProcess::preventRestart);
      stopProcesses();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** When all nodes stop, none can take over a primary, so the wait for handovers is short. */
  private void stopProcesses() throws IOException {
    LocalProcess.terminateAll(getProcesses(), STOP_TIMEOUT);
    for (LocalProcess process : getProcesses()) {
      if (process.isAlive()) {
        process.kill();
        Files.deleteIfExists(process.getDirectory().resolve(DataDirectory.PID_FILE));
      }
    }
  }

  private CompletableFuture<?> bootstrapManagers(
      NettyEventLoop loop, @Nullable ClusterBootstrap bootstrap) {
    return bootstrap == null
        ? CompletableFuture.completedFuture(null)
        : bootstrap.createGroup(
            new GroupClient(
                loop, ClientNetworks.createNetwork(loop, createClientOptions().getCredentials())),
            layout.listManagerAddresses(),
            START_TIMEOUT);
  }

  private Set<String> createKeyPerPartition() {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    Set<Integer> partitions = new HashSet<>();
    for (int i = 0; keys.size() < layout.partitionCount(); i++) {
      String key = "readiness-probe/" + i;
      if (partitions.add(
          Slots.getPartition(key.getBytes(StandardCharsets.UTF_8), layout.partitionCount()))) {
        keys.add(key);
      }
    }
    return keys;
  }

  static List<String> formatSettings(Map<String, String> settings, Object target) {
    return SettingsBinder.listKeys(target).stream()
        .filter(settings::containsKey)
        .map(key -> "--set=" + key + "=" + settings.get(key))
        .toList();
  }

  static String joinAddresses(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }
}
