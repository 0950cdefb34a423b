package io.tenure.cli.security;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.local.ClusterLayout;
import io.tenure.cli.local.LocalCluster;
import io.tenure.cli.local.LocalProcess;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.http.HttpConfig;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.Response;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import io.tenure.server.security.AccessFile;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A secure cluster of real processes for one test class. */
final class SecureCluster implements AutoCloseable {
  static final Instant DISTANT_EXPIRY = Instant.parse("2200-01-01T00:00:00Z");

  final LocalCluster processes;
  final SecurityDirectory security;
  final TenureClient admin;

  SecureCluster(Path directory) throws IOException {
    this(directory, 0);
  }

  SecureCluster(Path directory, int gatewayCount) throws IOException {
    ClusterLayout layout = ClusterLayout.createOnFreePorts(3, 1, 8);
    processes = LocalCluster.open(directory, layout, Map.of(), List.of(), /* secure= */ true);
    processes.addGateways(gatewayCount);
    processes.start();
    security = processes.findSecurityDirectory();
    admin = TenureClient.connect(processes.createClientOptions());
  }

  /**
   * Creates a principal with a role of its own, and returns its token once every node accepts it.
   */
  String createPrincipal(String name, Consumer<AccessFile.RoleEntry> grants) throws Exception {
    security.updateAccess(
        access ->
            grants.accept(access.roles.computeIfAbsent(name, _ -> new AccessFile.RoleEntry())));
    String token = security.createToken(name, List.of(name), DISTANT_EXPIRY);
    awaitReload();
    return token;
  }

  /** Waits until every process has loaded the current access file. */
  void awaitReload() throws Exception {
    Credentials marker =
        loadCertificate(issueCertificate("marker-" + UUID.randomUUID(), "admin", DISTANT_EXPIRY));
    for (LocalProcess process : processes.getProcesses()) {
      waitUntil(
          () ->
              tryHandshake(process.getAddress(), marker, getOperatorRole(process))
                  .equals("welcome"));
    }
  }

  Role getOperatorRole(LocalProcess process) {
    return processes.getManagers().contains(process) ? Role.BOOTSTRAP : Role.CLIENT;
  }

  Path issueCertificate(String name, String role, Instant expiry) throws IOException {
    security.issueClientCertificate(name, List.of(role), expiry, security.getCertificateFile(name));
    return security.getCertificateFile(name);
  }

  Credentials loadCertificate(Path file) {
    return Credentials.certificate(security.getCaFile(), file);
  }

  Credentials loadToken(String token) {
    return Credentials.token(security.getCaFile(), token);
  }

  TenureClient connect(Credentials credentials) {
    return TenureClient.connect(
        ClientOptions.endpoints(processes.getEndpoints()).credentials(credentials));
  }

  HttpClient createHttpClient() throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(security.getCaFile())) {
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(context).build();
  }

  static HttpResponse<String> sendGet(
      HttpClient http, LocalProcess server, String target, String token) throws Exception {
    return sendGet(http, server.getAddress(), target, token);
  }

  static HttpResponse<String> sendGet(HttpClient http, Address server, String target, String token)
      throws Exception {
    return http.send(
        HttpRequest.newBuilder(
                URI.create("https://" + HttpConfig.getDefaultAddress(server) + target))
            .header("Authorization", "Bearer " + token)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  /** Returns {@code welcome}, or the refusal's code or the close reason with its message. */
  static String tryHandshake(Address address, Credentials credentials, Role role) throws Exception {
    return exchangeFrames(address, credentials, new Hello(Hello.ANY_CLUSTER, role, Member.NONE));
  }

  /**
   * Sends {@code frames} at once, and describes the answer to the last one or the end of the
   * connection.
   */
  static String exchangeFrames(Address address, Credentials credentials, Message... frames)
      throws Exception {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            if (type == FrameTypes.REFUSAL) {
              Refusal refusal = Refusal.decode(body);
              outcome.complete(refusal.code() + ": " + refusal.message());
            } else if (type == FrameTypes.RESPONSE) {
              outcome.complete(Response.decode(body).result().toString());
            } else if (type != FrameTypes.WELCOME) {
              outcome.complete("frame of type " + type);
            } else if (frames.length == 1) {
              outcome.complete("welcome");
            }
          }

          @Override
          public void onClose(CloseReason reason, String detail) {
            outcome.complete(reason + ": " + detail);
          }
        };
    try (NettyEventLoop loop = NettyEventLoop.start("test-client")) {
      loop.execute(
          () ->
              List.of(frames)
                  .forEach(
                      TlsCredentials.createNetwork(loop, credentials).connect(address, handler)
                          ::send));
      return outcome.get(1, TimeUnit.MINUTES);
    }
  }

  static void assertNotAuthorized(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            TenureException.class,
            exception ->
                assertThat(exception.getCode())
                    .as(exception.getMessage())
                    .isEqualTo(TenureException.Code.NOT_AUTHORIZED))
        .hasMessageNotContaining("confidential");
  }

  @Override
  public void close() {
    admin.close();
    processes.close();
  }
}
