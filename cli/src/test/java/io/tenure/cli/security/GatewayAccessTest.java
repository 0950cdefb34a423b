package io.tenure.cli.security;

import static io.tenure.cli.security.SecureCluster.DISTANT_EXPIRY;
import static io.tenure.cli.security.SecureCluster.assertNotAuthorized;
import static io.tenure.testing.Polling.waitUntil;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.Change;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.gateway.GatewayProcess;
import io.tenure.gateway.forward.GatewayCounters;
import io.tenure.http.HttpConfig;
import io.tenure.http.HttpService;
import io.tenure.http.server.HttpServer;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.access.Delegation;
import io.tenure.protocol.channel.BindCredential;
import io.tenure.protocol.channel.Multiplexer;
import io.tenure.protocol.handshake.Authenticate;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Network;
import io.tenure.server.process.SecurityConfig;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.PeerCredential;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.NettyEventLoop;
import io.tenure.transport.PemFile;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway never widens access: the nodes judge each call by its own caller's credential. */
@Timeout(120)
class GatewayAccessTest {
  private static final List<String> SHOP = List.of("shop/");

  private static SecureCluster cluster;
  private static String shopToken;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 1);
    shopToken =
        cluster.createPrincipal(
            "shop", role -> role.read = role.write = role.lock = role.feed = SHOP);
    cluster.admin.put("bank/balance", "confidential");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest(name = "byCertificate={0}")
  @ValueSource(booleans = {true, false})
  void runsEachCallWithItsCallersPermissions(boolean byCertificate) throws Exception {
    Credentials credentials =
        byCertificate
            ? cluster.loadCertificate(issueShopCertificate("till"))
            : cluster.loadToken(shopToken);
    try (TenureClient shop = connectToGateway(credentials);
        TenureClient admin = connectToGateway(loadOwnCertificate("admin"))) {
      long version = shop.put("shop/" + byCertificate, "1");
      assertThat(admin.get("bank/balance")).isPresent();
      assertNotAuthorized(() -> shop.get("bank/balance"));
      assertThat(readFeed(shop, "shop/" + byCertificate)).containsExactly(version);
      assertNotAuthorized(() -> readFeed(shop, "bank/"));
    }
  }

  @Test
  void runsEachHttpRequestWithItsOwnToken() throws Exception {
    String bankToken = cluster.createPrincipal("bank", role -> role.read = List.of("bank/"));
    try (HttpClient http = cluster.createHttpClient()) {
      for (int round = 0; round < 2; round++) {
        assertThat(getStatus(http, "/v1/keys/bank/balance", bankToken)).isEqualTo(200);
        assertThat(getStatus(http, "/v1/keys/bank/balance", shopToken)).isEqualTo(403);
        assertThat(getStatus(http, "/v1/keys?prefix=bank/", bankToken)).isEqualTo(200);
        assertThat(getStatus(http, "/v1/keys?prefix=bank/", shopToken)).isEqualTo(403);
      }
      assertThat(getStatus(http, "/v1/feed?prefix=shop/&until_caught_up=true", shopToken))
          .isEqualTo(200);
      assertThat(getStatus(http, "/v1/keys/bank/balance", "unknown")).isEqualTo(401);
    }
  }

  @Test
  void answers401WhileOnlyTheGatewayKnowsAToken(@TempDir Path directory) throws Exception {
    copyGatewayFiles(directory);
    String token =
        new SecurityDirectory(directory).createToken("shop", List.of("shop"), DISTANT_EXPIRY);
    Address address = reserveGatewayAddress();
    try (HttpClient http = cluster.createHttpClient();
        GatewayProcess gateway = startGateway(address, directory)) {
      HttpServer server =
          HttpService.serveGateway(
              new HttpConfig(HttpConfig.getDefaultAddress(address), List.of()), gateway, address);

      assertThat(getStatus(http, address, "/v1/keys/shop/absent", token)).isEqualTo(401);
      assertThat(getStatus(http, address, "/v1/keys/shop/absent", shopToken)).isEqualTo(404);
      assertThat(getStatus(http, address, "/v1/keys/bank/balance", shopToken)).isEqualTo(403);
      server.drain(CompletableFuture.completedFuture(null));
    }
  }

  @Test
  void servesCertificatesAfterItsOwnGetsANewSubject(@TempDir Path directory) throws Exception {
    Credentials earlier = cluster.loadCertificate(issueShopCertificate("before-renewal"));
    Credentials later = cluster.loadCertificate(issueShopCertificate("after-renewal"));
    copyGatewayFiles(directory);
    Address address = reserveGatewayAddress();
    try (GatewayProcess gateway = startGateway(address, directory);
        TenureClient connected = connectTo(address, earlier)) {
      long version = connected.put("shop/renewal", "1");
      assertThat(connected.scan("shop/renewal")).hasSize(1); // It connects to every primary.

      Path renewed = directory.resolve("renewed.pem");
      cluster.security.issueServerCertificate(
          CertificateKind.GATEWAY, "renewed", List.of(), DISTANT_EXPIRY, renewed);
      X509Certificate expected = readCertificate(renewed);
      Files.move(renewed, directory.resolve("gateway.pem"), ATOMIC_MOVE);
      waitUntil(
          () ->
              gateway
                  .findSecurity()
                  .getTlsContexts()
                  .getOwnKey()
                  .getCertificate()
                  .equals(expected));

      // Calls use the gateway's earlier node connections, and a feed stream opens a new one.
      try (TenureClient client = connectTo(address, later)) {
        assertThat(client.scan("shop/renewal")).hasSize(1);
      }
      assertThat(readFeed(connected, "shop/renewal")).containsExactly(version);
      assertThat(connected.scan("shop/renewal")).hasSize(1);
    }
  }

  @Test
  void reconnectsAClientWhoseEarlierCertificateOnlyTheNodesRefuse(@TempDir Path directory)
      throws Exception {
    Path file = issueShopCertificate("replaced");
    Path renewed = directory.resolve("renewed.pem");
    cluster.security.issueClientCertificate("replaced", List.of(), DISTANT_EXPIRY, renewed);
    copyGatewayFiles(directory);
    Address address = reserveGatewayAddress();
    try (GatewayProcess gateway = startGateway(address, directory);
        TenureClient client = connectTo(address, cluster.loadCertificate(file))) {
      // As while the managers have no leader, the gateway hears of no revocation.
      waitUntil(() -> gateway.findParts() != null);
      GatewayProcess.Parts parts = gateway.findParts();
      parts.loop().execute(() -> parts.gateway().setRevocationListener(_ -> {}));
      assertThat(client.scan("shop/absent")).isEmpty();
      X509Certificate earlier = readCertificate(file);
      Files.copy(renewed, file, REPLACE_EXISTING);
      Thread.sleep(200); // A client reads its files at most every 100 ms.

      Map<String, Long> connectionCounts = client.getStatistics().connectionsOpened();
      revokeOnNodes(earlier);
      waitUntil(
          () -> {
            assertThat(client.get("shop/absent")).isEmpty();
            return !client.getStatistics().connectionsOpened().equals(connectionCounts);
          });

      revokeOnNodes(readCertificate(file));
      waitUntil(() -> catchThrowable(() -> client.get("shop/absent")) != null);
      assertNotAuthorized(() -> client.get("shop/absent"));
    }
  }

  @Test
  void gatewayWithStaleFileRefusesRevokedCertificateItself(@TempDir Path directory)
      throws Exception {
    X509Certificate certificate = readCertificate(issueShopCertificate("spread"));
    copyGatewayFiles(directory);
    try (GatewayProcess gateway = startGateway(reserveGatewayAddress(), directory)) {
      ServerSecurity security = gateway.findSecurity();
      PeerCredential credential =
          security.verifyCredential(certificate, new Authenticate("", null));
      assertThat(security.authenticate(credential).getName()).isEqualTo("spread");

      revokeOnNodes(certificate);

      waitUntil(() -> catchThrowable(() -> security.authenticate(credential)) != null);
      assertThat(catchThrowable(() -> security.authenticate(credential)))
          .hasMessageContaining("is revoked");
    }
  }

  /** The test acts as a gateway whose copy of the access file is never updated. */
  @ParameterizedTest(name = "byCertificate={0}")
  @ValueSource(booleans = {true, false})
  void nodeEndsTheChannelOfARevokedCredential(boolean byCertificate) throws Exception {
    String name = "revoked-" + byCertificate;
    Authenticate credential =
        byCertificate
            ? signDelegation(issueShopCertificate(name), "gateway", Duration.ofHours(1))
            : new Authenticate(cluster.createPrincipal(name, role -> role.read = SHOP), null);
    try (FakeGateway gateway = new FakeGateway()) {
      assertThat(gateway.openChannel(credential)).isEqualTo("welcome");

      cluster.security.updateAccess(access -> access.principals.remove(name));

      assertThat(gateway.takeEvent()).contains("the credential or its permissions changed");
      assertThat(gateway.openChannel(credential)).startsWith("NOT_AUTHENTICATED");
    }
  }

  @Test
  void endsOnlyTheRevokedReadersOfASharedFeed(@TempDir Path directory) throws Exception {
    List<String> names = List.of("first-reader", "second-reader", "third-reader");
    List<String> tokens = new ArrayList<>();
    for (String name : names) {
      tokens.add(cluster.createPrincipal(name, role -> role.feed = SHOP));
    }
    copyGatewayFiles(directory);
    Address address = reserveGatewayAddress();
    FeedOptions options = FeedOptions.fromLatest().prefix("shop/{shared}");
    try (GatewayProcess gateway = startGateway(address, directory);
        TenureClient first = connectTo(address, cluster.loadToken(tokens.get(0)));
        TenureClient second = connectTo(address, cluster.loadToken(tokens.get(1)));
        TenureClient third = connectTo(address, cluster.loadToken(tokens.get(2)))) {
      List<FeedReader> readers = new ArrayList<>();
      Stream.of(first, second, third).forEach(client -> readers.add(client.openFeed(options)));
      assertNotAuthorized(() -> readFeed(first, "bank/"));

      // The shared stream runs with the credential of one of the first two.
      for (String name : names.subList(0, 2)) {
        waitUntil(() -> countRelayedCopies(gateway, readers) == readers.size());
        cluster.security.updateAccess(access -> access.principals.remove(name));
        cluster.awaitReload();
        FeedReader revoked = readers.removeFirst();
        assertNotAuthorized(() -> revoked.forEach(batch -> assertThat(batch.changes()).isEmpty()));
      }
      countRelayedCopies(gateway, readers);
    }
  }

  /** Writes a key, expects it from each reader, and returns how many frames were shared ones. */
  private static long countRelayedCopies(GatewayProcess gateway, List<FeedReader> readers) {
    long earlierCount = getRelayedFrameCount(gateway);
    long version = cluster.admin.put("shop/{shared}", "1");
    for (FeedReader reader : readers) {
      List<Change> changes = List.of();
      while (changes.isEmpty()) {
        changes = reader.poll(Duration.ofSeconds(30)).orElseThrow().changes();
      }
      assertThat(changes).map(Change::index).containsExactly(version);
    }
    return getRelayedFrameCount(gateway) - earlierCount;
  }

  private static long getRelayedFrameCount(GatewayProcess gateway) {
    GatewayProcess.Parts parts = gateway.findParts();
    return CompletableFuture.supplyAsync(
            () -> parts.gateway().getCounters().copyCounts(), parts.loop())
        .join()
        .get(GatewayCounters.Event.RELAYED_FEED_FRAMES);
  }

  @Test
  void disconnectsAClientWhoseTokenIsRevoked() throws Exception {
    String token = cluster.createPrincipal("temporary", role -> role.read = SHOP);
    try (TenureClient client = connectToGateway(cluster.loadToken(token))) {
      assertThat(client.get("shop/absent")).isEmpty();
      FeedReader watch = client.watch(WatchOptions.key("shop/absent"));
      assertThat(watch.poll(Duration.ofMinutes(1))).isPresent();
      cluster.security.updateAccess(access -> access.principals.remove("temporary"));
      cluster.awaitReload();
      assertNotAuthorized(() -> watch.poll(Duration.ofSeconds(45)));
      waitUntil(() -> catchThrowable(() -> client.get("shop/absent")) != null);
      assertNotAuthorized(() -> client.get("shop/absent"));
    }
  }

  @Test
  void readsNothingWithTheGatewaysOwnCertificate() throws Exception {
    try (TenureClient client = cluster.connect(loadOwnCertificate("gateway"))) {
      assertNotAuthorized(() -> client.get("bank/balance"));
      assertNotAuthorized(() -> client.scan("").iterator().hasNext());
      assertNotAuthorized(() -> client.put("bank/balance", "0"));
      assertNotAuthorized(() -> readFeed(client, ""));
    }
    assertNotAuthorized(() -> connectToGateway(loadOwnCertificate("gateway")));
  }

  @Test
  void nodeRefusesADelegationThatTheHolderDidNotGiveThisGateway() throws Exception {
    Path admin = cluster.security.getCertificateFile("admin");
    Delegation valid = signDelegation(admin, "gateway", Duration.ofHours(1)).delegation();
    Delegation extended =
        new Delegation(
            valid.certificate(),
            valid.gatewaySubject(),
            valid.expiryMillis() + 1,
            valid.signature());
    try (FakeGateway gateway = new FakeGateway()) {
      assertThat(gateway.openChannel(new Authenticate("", extended))).contains("is not signed by");
      assertThat(
              gateway.openChannel(
                  new Authenticate("", Delegation.createUnsigned(readCertificate(admin)))))
          .startsWith("NOT_AUTHENTICATED");
      assertThat(gateway.openChannel(signDelegation(admin, "node", Duration.ofHours(1))))
          .contains("the delegation names");
      assertThat(gateway.openChannel(signDelegation(admin, "gateway", Duration.ofSeconds(-1))))
          .contains("the delegation expires at");
      assertThat(gateway.openChannel(signDelegation(admin, "gateway", Duration.ofDays(2))))
          .contains("the delegation expires at");
      assertThat(
              gateway.openChannel(
                  signDelegation(
                      cluster.security.getCertificateFile("node"), "gateway", Duration.ofHours(1))))
          .contains("cannot delegate");
      assertThat(gateway.openChannel(new Authenticate("", valid))).isEqualTo("welcome");
    }
  }

  private static void copyGatewayFiles(Path directory) throws IOException {
    SecurityDirectory security = cluster.security;
    for (Path file :
        List.of(
            security.getCaFile(),
            security.getAccessFile(),
            security.getCertificateFile("gateway"))) {
      Files.copy(file, directory.resolve(file.getFileName()));
    }
  }

  private static Address reserveGatewayAddress() throws IOException {
    return ClusterLayout.createOnFreePorts(3, 1, 1).listGatewayAddresses(1).getFirst();
  }

  /** Starts a gateway that does not see later changes of the cluster's security directory. */
  private static GatewayProcess startGateway(Address address, Path directory) throws IOException {
    List<Address> nodes =
        cluster.processes.getNodes().stream().map(LocalProcess::getAddress).toList();
    GatewayProcess gateway =
        GatewayProcess.start(address, nodes, new SecurityConfig(directory, false), () -> {});
    gateway.getClusterId().join();
    return gateway;
  }

  private static void revokeOnNodes(X509Certificate certificate) throws Exception {
    cluster.security.updateAccess(
        access -> access.revokedCertificates.add(certificate.getSerialNumber().toString(16)));
    cluster.awaitReload();
  }

  private static TenureClient connectTo(Address gateway, Credentials credentials) {
    return TenureClient.connect(
        ClientOptions.endpoints(gateway.toString()).credentials(credentials));
  }

  private static Path issueShopCertificate(String name) throws Exception {
    Path file = cluster.issueCertificate(name, "shop", DISTANT_EXPIRY);
    cluster.awaitReload();
    return file;
  }

  private static Credentials loadOwnCertificate(String name) {
    return cluster.loadCertificate(cluster.security.getCertificateFile(name));
  }

  private static TenureClient connectToGateway(Credentials credentials) {
    return TenureClient.connect(
        ClientOptions.endpoints(cluster.processes.getGatewayEndpoints()).credentials(credentials));
  }

  private static List<Long> readFeed(TenureClient client, String prefix) {
    List<Long> indexes = new ArrayList<>();
    try (FeedReader reader =
        client.openFeed(FeedOptions.fromEarliest().prefix(prefix).untilCaughtUp())) {
      reader.forEach(batch -> batch.changes().forEach(change -> indexes.add(change.index())));
    }
    return indexes;
  }

  private static X509Certificate readCertificate(Path file) throws IOException {
    return new PemFile(file, Files.readAllBytes(file)).parseCertificates().getFirst();
  }

  private static Authenticate signDelegation(Path holderFile, String gatewayName, Duration validity)
      throws Exception {
    return new Authenticate(
        "",
        Delegation.sign(
            readCertificate(holderFile),
            new PemFile(holderFile, Files.readAllBytes(holderFile))
                .parseKeyWithChain()
                .getPrivateKey(),
            readCertificate(cluster.security.getCertificateFile(gatewayName)),
            Instant.now().plus(validity)));
  }

  private static int getStatus(HttpClient http, String target, String token) throws Exception {
    return getStatus(http, cluster.processes.getGateways().getFirst().getAddress(), target, token);
  }

  private static int getStatus(HttpClient http, Address gateway, String target, String token)
      throws Exception {
    return SecureCluster.sendGet(http, gateway, target, token).statusCode();
  }

  /** One connection to a node with the gateway's certificate, and the events of its channels. */
  private static final class FakeGateway implements ConnectionHandler, AutoCloseable {
    private final NettyEventLoop loop = NettyEventLoop.start("test-gateway");
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    private Connection connection;
    private Multiplexer multiplexer;
    private int lastIndex;

    FakeGateway() {
      Network network = TlsCredentials.createNetwork(loop, loadOwnCertificate("gateway"));
      loop.execute(
          () -> {
            connection =
                network.connect(cluster.processes.getNodes().getFirst().getAddress(), this);
            connection.send(new Hello(Hello.ANY_CLUSTER, Role.GATEWAY, Member.NONE));
            multiplexer = new Multiplexer(loop, connection);
          });
    }

    /** Returns the node's answer to the hello of a channel with {@code credential}. */
    String openChannel(Authenticate credential) throws InterruptedException {
      loop.execute(
          () -> {
            connection.send(new BindCredential(++lastIndex, credential));
            multiplexer
                .openChannel(0, lastIndex, false, new ChannelEvents())
                .send(new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE));
          });
      return takeEvent();
    }

    String takeEvent() throws InterruptedException {
      return events.take();
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      multiplexer.handleFrame(type, body);
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      events.add("the connection closed: " + detail);
    }

    @Override
    public void close() {
      loop.close();
    }

    private final class ChannelEvents implements ConnectionHandler {
      private boolean refused;

      @Override
      public void onFrame(int type, ByteReader body) {
        if (type == FrameTypes.REFUSAL) {
          Refusal refusal = Refusal.decode(body);
          refused = true;
          events.add(refusal.code() + ": " + refusal.message());
        } else if (type == FrameTypes.WELCOME) {
          events.add("welcome");
        }
      }

      @Override
      public void onClose(CloseReason reason, String detail) {
        if (!refused) {
          events.add(detail);
        }
      }
    }
  }
}
