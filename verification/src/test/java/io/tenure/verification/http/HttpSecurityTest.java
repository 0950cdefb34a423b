package io.tenure.verification.http;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.cli.security.SecurityDirectory;
import io.tenure.server.security.AccessFile;
import io.tenure.transport.PemFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class HttpSecurityTest {
  @RegisterExtension
  static final HttpCluster CLUSTER = new HttpCluster(16, Map.of(), /* secure= */ true);

  private static SecurityDirectory security;
  private static ApiClient anonymous;
  private static ApiClient admin;
  private static ApiClient worker;

  @BeforeAll
  static void createClients() throws Exception {
    security = CLUSTER.getCluster().findSecurityDirectory();
    anonymous = createClient(null);
    admin = createClient(security.getCertificateFile(SecurityDirectory.ADMIN));
    AccessFile.RoleEntry role = new AccessFile.RoleEntry();
    role.read = role.write = role.lock = role.feed = List.of("jobs/");
    security.updateAccess(access -> access.roles.put("jobs", role));
    worker = withToken(createToken("worker", "jobs"));
  }

  @Test
  void onlyProbesAreOpen() throws Exception {
    ApiClient manager =
        new ApiClient(anonymous.client(), "https://" + CLUSTER.getManagerAddress(), Map.of());
    for (ApiClient caller : List.of(anonymous, withToken("wrong"), manager)) {
      caller.getJson("/healthz");
      caller.getJson("/readyz");
      for (String path :
          List.of(
              "/",
              "/status.js",
              "/openapi.yaml",
              "/metrics",
              "/v1/status",
              "/v1/keys/a",
              "/v1/feed",
              "/unknown")) {
        caller.expectError(401, "not_authenticated", "GET", path, "");
      }
      caller.expectError(401, "not_authenticated", "PUT", "/v1/keys/a", "value");
    }
    assertThatThrownBy(() -> CLUSTER.getNode(0).getJson("/healthz"))
        .hasCauseInstanceOf(IOException.class);
    createClient(security.getCertificateFile("manager"))
        .expectError(403, "not_authorized", "GET", "/v1/keys/a", "");
  }

  @Test
  void roleSeesNothingOutsideItsPrefix() throws Exception {
    admin.expectSuccess("PUT", "/v1/keys/secret", "value");
    worker.expectSuccess("PUT", "/v1/keys/jobs/1", "value");
    assertThat(worker.getJson("/v1/keys?prefix=jobs/1").get("keys")).hasSize(1);
    for (String path :
        List.of(
            "/v1/keys/secret",
            "/v1/keys",
            "/v1/locks",
            "/v1/locks/secret",
            "/v1/grants/secret?token=1",
            "/v1/feed",
            "/v1/watch?key=secret",
            "/v1/watch?lock=secret",
            "/v1/watch?prefix=%7Bsecret%7D",
            "/v1/feed?from=earliest",
            "/v1/feed?from=snapshot",
            "/",
            "/metrics",
            "/v1/status",
            "/v1/consumers?fresh=true",
            "/v1/consumers")) {
      worker.expectError(403, "not_authorized", "GET", path, "");
    }
    worker.expectError(403, "not_authorized", "POST", "/v1/batch-gets", "{'keys': ['secret']}");
    worker.expectError(
        403,
        "not_authorized",
        "POST",
        "/v1/batch-writes",
        "{'operations': [{'put': 'jobs/batch', 'value': ''}, {'delete': 'secret'}]}");
    worker.expectError(404, "not_found", "GET", "/v1/keys/jobs/batch", "");
    worker.expectError(
        403,
        "not_authorized",
        "POST",
        "/v1/transactions",
        "{'operations': [{'delete': 'secret'}]}");
  }

  @Test
  void opensAFeedWhileAnotherPrincipalHasAllFeedStreams() throws Exception {
    List<InputStream> streams = new ArrayList<>();
    try {
      int status;
      do {
        HttpResponse<InputStream> response =
            admin
                .client()
                .send(
                    HttpRequest.newBuilder(URI.create(admin.baseUrl() + "/v1/feed?partitions=0"))
                        .build(),
                    HttpResponse.BodyHandlers.ofInputStream());
        streams.add(response.body());
        status = response.statusCode();
      } while (status == 200);
      assertThat(status).isEqualTo(429);
      worker.openEvents("GET", "/v1/feed?prefix=jobs/&partitions=1", "").close();
    } finally {
      for (InputStream stream : streams) {
        stream.close();
      }
    }
  }

  @Test
  void metricsPermissionGrantsOnlyMetrics() throws Exception {
    AccessFile.RoleEntry role = new AccessFile.RoleEntry();
    role.metrics = true;
    security.updateAccess(access -> access.roles.put("monitoring", role));
    ApiClient scraper =
        withToken(
            security.createToken(
                "scraper", List.of("monitoring"), Instant.now().plus(Duration.ofHours(1))));
    waitUntil(() -> scraper.getStatusCode("/metrics") == 200);
    // Each node loads the new token by itself, and the key's primary may be another one.
    waitUntil(() -> scraper.getStatusCode("/v1/keys/jobs/1") != 401);
    scraper.expectError(403, "not_authorized", "GET", "/v1/status", "");
    scraper.expectError(403, "not_authorized", "GET", "/v1/keys/jobs/1", "");
    assertThat(scraper.getMetric("tenure_security_files_valid")).isEqualTo(1);
    assertThat(scraper.getMetric("tenure_access_file_hash")).isPositive();
    assertThat(scraper.getMetric("tenure_certificate_expiry_timestamp_seconds"))
        .isEqualTo(
            (double)
                readPem(security.getCertificateFile("node"))
                    .parseCertificates()
                    .getFirst()
                    .getNotAfter()
                    .toInstant()
                    .getEpochSecond());
  }

  @Test
  void reportsInvalidAndChangedAccessFileInMetrics() throws Exception {
    Path accessFile = security.getAccessFile();
    byte[] validContent = Files.readAllBytes(accessFile);
    try {
      Files.writeString(accessFile, "roles: {}\nprincipals:\n\tworker: {}\n");
      waitUntil(() -> admin.getMetric("tenure_security_files_valid") == 0);
    } finally {
      Files.write(accessFile, validContent);
    }
    waitUntil(() -> admin.getMetric("tenure_security_files_valid") == 1);

    double previousHash = admin.getMetric("tenure_access_file_hash");
    security.updateAccess(access -> access.roles.put("unused", new AccessFile.RoleEntry()));
    waitUntil(() -> admin.getMetric("tenure_access_file_hash") != previousHash);
  }

  @Test
  void principalCannotUseAnothersLeaseOrIdempotencyKey() throws Exception {
    ApiClient contender = withToken(createToken("contender", "jobs"));
    JsonNode grant =
        worker
            .withIdempotencyKey("key")
            .expectSuccess("POST", "/v1/locks/jobs/lock", "{'ttl_ms': 600000}");
    contender
        .withIdempotencyKey("key")
        .expectError(409, "lock_held", "POST", "/v1/locks/jobs/lock", "{'ttl_ms': 600000}");
    contender.expectError(
        403, "not_authorized", "DELETE", "/v1/locks/jobs/lock?token=" + grant.get("token"), "");
    contender.expectError(
        403, "not_authorized", "DELETE", "/v1/leases/" + grant.get("lease").asText(), "");
  }

  @Test
  void watchesKeyAndResumesUntilItsTokenIsRevoked() throws Exception {
    ApiClient reader = withToken(createToken("watcher", "jobs"));
    worker.expectSuccess("PUT", "/v1/keys/jobs/watched", "first");
    String cursor;
    try (BufferedReader events = reader.openEvents("GET", "/v1/watch?key=jobs/watched", "")) {
      var current = ApiClient.readEvent(events);
      assertThat(current.data().toString()).contains("first", "snapshot");
      cursor = current.id();
      worker.expectSuccess("PUT", "/v1/keys/jobs/watched", "second");
      assertThat(ApiClient.readEvent(events).data().toString()).contains("second");
    }
    try (BufferedReader events =
        reader.openEvents("GET", "/v1/watch?key=jobs/watched&cursor=" + cursor, "")) {
      assertThat(ApiClient.readEvent(events).data().toString())
          .contains("second")
          .doesNotContain("first");
      security.updateAccess(access -> access.principals.get("watcher").tokens.clear());
      assertThatThrownBy(() -> events.transferTo(Writer.nullWriter()))
          .isInstanceOf(IOException.class);
    }
    worker.expectError(400, "invalid_argument", "GET", "/v1/watch?prefix=jobs/", "");
  }

  @Test
  void revokedTokenEndsItsFeedStream() throws Exception {
    ApiClient reader = withToken(createToken("reader", "jobs"));
    try (BufferedReader events = reader.openEvents("GET", "/v1/feed?prefix=jobs/", "")) {
      assertThat(ApiClient.readEvent(events).type()).isEqualTo("changes");
      security.updateAccess(access -> access.principals.get("reader").tokens.clear());
      assertThatThrownBy(() -> events.transferTo(Writer.nullWriter()))
          .isInstanceOf(IOException.class);
    }
    reader.expectError(401, "not_authenticated", "GET", "/v1/keys/jobs/1", "");
  }

  @Test
  void closesConnectionThatNeverAuthenticates() throws Exception {
    try (Socket socket =
        anonymous
            .client()
            .sslContext()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), CLUSTER.getAddress(0).port())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n".getBytes(StandardCharsets.UTF_8));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void browserOpensStatusPageWithTokenAsPassword() throws Exception {
    admin.expectSuccess("POST", "/v1/locks/visible", "{'ttl_ms': 600000}");
    try (Browser browser = Browser.start("--ignore-certificate-errors")) {
      browser
          .driver()
          .get("https://viewer:" + createToken("viewer", "jobs") + "@" + CLUSTER.getAddress(1));
      assertThat(browser.getText("error")).contains("viewer", "admin");

      browser
          .driver()
          .get(
              "https://operator:"
                  + createToken("operator", SecurityDirectory.ADMIN)
                  + "@"
                  + CLUSTER.getAddress(0));
      browser.waitForText("nodes", "node-2");
      browser.waitForText("locks", "visible");
    }
  }

  private static String createToken(String principalName, String roleName) throws Exception {
    String token =
        security.createToken(
            principalName, List.of(roleName), Instant.now().plus(Duration.ofHours(1)));
    // A listing succeeds once every primary has reloaded the access file.
    waitUntil(() -> withToken(token).getStatusCode("/v1/keys?prefix=jobs/") == 200);
    return token;
  }

  private static ApiClient withToken(String token) {
    return anonymous.withHeader("Authorization", "Bearer " + token);
  }

  private static ApiClient createClient(Path certificateFile) throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setCertificateEntry(
        "authority", readPem(security.getCaFile()).parseCertificates().getFirst());
    if (certificateFile != null) {
      PemFile pem = readPem(certificateFile);
      store.setKeyEntry(
          "client",
          pem.parseKeyWithChain().getPrivateKey(),
          new char[0],
          pem.parseCertificates().toArray(Certificate[]::new));
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, new char[0]);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return new ApiClient(
        HttpClient.newBuilder().sslContext(context).build(),
        "https://" + CLUSTER.getAddress(0),
        Map.of());
  }

  private static PemFile readPem(Path file) throws IOException {
    return new PemFile(file, Files.readAllBytes(file));
  }
}
