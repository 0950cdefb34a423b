package io.tenure.cli.security;

import static io.tenure.cli.security.SecureCluster.DISTANT_EXPIRY;
import static io.tenure.cli.security.SecureCluster.assertNotAuthorized;
import static io.tenure.cli.security.SecureCluster.tryHandshake;
import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.local.LocalProcess;
import io.tenure.client.Credentials;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.support.TlsCredentials;
import io.tenure.protocol.Role;
import io.tenure.server.security.AccessFile;
import io.tenure.server.security.AccessTokens;
import io.tenure.server.security.CertificateKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Checks credentials and their reloading on every port of a real cluster. */
@Timeout(120)
class AuthenticationTest {
  private static SecureCluster cluster;

  @TempDir Path otherDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesWrongExpiredAndMissingCredentialsOnEveryPort() throws Exception {
    SecurityDirectory foreign = new SecurityDirectory(otherDirectory);
    foreign.initialize(List.of(), DISTANT_EXPIRY);
    Instant past = Instant.now().minusSeconds(60);
    String expiredToken = AccessTokens.createToken();
    String unknownToken = AccessTokens.createToken();
    Path expiredNode = otherDirectory.resolve("expired-node.pem");
    cluster.security.issueServerCertificate(
        CertificateKind.NODE, "expired", List.of(), past, expiredNode);
    Path revokedNode = otherDirectory.resolve("revoked-node.pem");
    String serialNumber =
        cluster.security.issueServerCertificate(
            CertificateKind.NODE, "revoked", List.of(), DISTANT_EXPIRY, revokedNode);
    cluster.security.updateAccess(file -> file.revokedCertificates.add(serialNumber));

    Map<Credentials, String> expectedErrors = new LinkedHashMap<>();
    expectedErrors.put(null, "TLS_FAILURE: the peer requires TLS");
    expectedErrors.put(
        TlsCredentials.load(cluster.security.getCaFile(), null, null),
        "NOT_AUTHORIZED: .* is required");
    expectedErrors.put(cluster.loadToken(unknownToken), "NOT_AUTHORIZED: .* unknown or revoked");
    expectedErrors.put(
        cluster.loadToken(
            AccessTokens.hashToken(
                cluster.security.createToken("admin", List.of(), DISTANT_EXPIRY))),
        "NOT_AUTHORIZED: .* unknown or revoked");
    expectedErrors.put(cluster.loadToken(expiredToken), "NOT_AUTHORIZED: .* expired at");
    expectedErrors.put(
        cluster.loadCertificate(cluster.issueCertificate("expired", "admin", past)),
        "TLS_FAILURE: .*expired");
    expectedErrors.put(cluster.loadCertificate(expiredNode), "TLS_FAILURE: .*expired");
    expectedErrors.put(cluster.loadCertificate(revokedNode), "NOT_AUTHORIZED: .* is revoked");
    expectedErrors.put(
        cluster.loadCertificate(foreign.getCertificateFile("admin")),
        "NOT_AUTHORIZED: .* this cluster's authority");
    expectedErrors.put(
        cluster.loadCertificate(foreign.getCertificateFile("node")),
        "NOT_AUTHORIZED: .* this cluster's authority");
    expectedErrors.put(
        Credentials.certificate(foreign.getCaFile(), cluster.security.getCertificateFile("admin")),
        "TLS_FAILURE: .* not issued by an authority in the CA file");
    // A command would remove the expired token.
    Path accessFile = cluster.security.getAccessFile();
    AccessFile access = AccessFile.parse(accessFile, Files.readAllBytes(accessFile));
    access
        .principals
        .get("admin")
        .tokens
        .add(new AccessFile.TokenEntry(AccessTokens.hashToken(expiredToken), past.toString()));
    Files.write(accessFile, access.toBytes());
    String check =
        "security check --security-dir %s --endpoints %s"
            .formatted(cluster.security.path(), cluster.processes.getEndpoints());
    waitUntil(() -> CommandRunner.executeCommand(check).exitCode() == 0);

    for (LocalProcess process : cluster.processes.getProcesses()) {
      for (Map.Entry<Credentials, String> expected : expectedErrors.entrySet()) {
        assertThat(
                tryHandshake(
                    process.getAddress(), expected.getKey(), cluster.getOperatorRole(process)))
            .containsPattern("^" + expected.getValue());
      }
      assertThat(Files.readString(process.getLogFile()))
          .contains("unknown or revoked")
          .doesNotContain(expiredToken, unknownToken);
    }
  }

  @Test
  void limitsEachCredentialToItsConnectionRoles() throws Exception {
    cluster.createPrincipal("plain-client", role -> role.read = List.of(""));
    Credentials token =
        cluster.loadToken(cluster.createPrincipal("token-admin", role -> role.admin = true));
    assertThat(listAcceptedRoles(token))
        .containsExactly(Role.CLIENT, Role.FEED, Role.FORWARDING, Role.FORWARDED_FEED);
    assertThat(
            listAcceptedRoles(
                cluster.loadCertificate(
                    cluster.issueCertificate("plain-client", "plain-client", DISTANT_EXPIRY))))
        .containsExactly(Role.CLIENT, Role.FEED, Role.FORWARDING, Role.FORWARDED_FEED);
    assertThat(listAcceptedRoles(loadCertificate("admin")))
        .containsExactly(
            Role.CLIENT, Role.FEED, Role.BOOTSTRAP, Role.FORWARDING, Role.FORWARDED_FEED);
    assertThat(listAcceptedRoles(loadCertificate("gateway")))
        .containsExactly(Role.CLIENT, Role.GATEWAY);
    assertThat(listAcceptedRoles(loadCertificate("manager")))
        .containsExactly(Role.NODE, Role.MANAGER, Role.SITE);
    assertThat(listAcceptedRoles(loadCertificate("node")))
        .contains(Role.NODE)
        .doesNotContain(Role.MANAGER, Role.BOOTSTRAP);
  }

  @Test
  void passesALockOverAWaiterWhosePrincipalIsRevoked() throws Exception {
    String token = cluster.createPrincipal("waiter", role -> role.lock = List.of("job"));
    LockOptions options = LockOptions.ttl(Duration.ofHours(1)).waitUpTo(Duration.ofSeconds(60));
    Lock lock = cluster.admin.acquireLock("job", options);
    try (TenureClient waiter = cluster.connect(cluster.loadToken(token))) {
      CompletableFuture<Lock> wait = waiter.acquireLockAsync("job", options);
      waitUntil(() -> cluster.admin.getLockInfo("job").orElseThrow().waiterCount() == 1);
      CommandRunner.runCommand(
          0, "security revoke --principal waiter --security-dir " + cluster.security.path());
      waitUntil(wait::isCompletedExceptionally);
      lock.release();
      cluster.admin.acquireLock("job", options).release();
    }
  }

  @Test
  void appliesRevocationsExpiryAndRoleChangesToOpenConnections() throws Exception {
    Consumer<AccessFile.RoleEntry> grants = role -> role.read = role.feed = List.of("a", "b");
    String revokedToken = cluster.createPrincipal("revoked", grants);
    String expiringToken = cluster.createPrincipal("expiring", grants);
    String narrowedToken = cluster.createPrincipal("narrowed", grants);
    Path certificate = cluster.issueCertificate("recreated", "revoked", DISTANT_EXPIRY);
    cluster.awaitReload();
    List<TenureClient> clients =
        Stream.of(
                cluster.loadToken(revokedToken),
                cluster.loadToken(expiringToken),
                cluster.loadCertificate(certificate),
                cluster.loadToken(narrowedToken))
            .map(cluster::connect)
            .toList();
    List<FeedReader> readers =
        clients.stream()
            .map(client -> client.openFeed(FeedOptions.fromLatest().prefix("a")))
            .toList();
    clients.forEach(client -> assertThat(client.get("a")).isEmpty());

    String revoke = "security revoke --security-dir " + cluster.security.path();
    CommandRunner.runCommand(
        0, revoke + " --token-hash " + AccessTokens.hashToken(revokedToken).substring(0, 12));
    CommandRunner.runCommand(0, revoke + " --principal recreated");
    cluster.security.createToken("recreated", List.of("revoked"), DISTANT_EXPIRY);
    cluster.security.updateAccess(
        access -> {
          access.roles.get("narrowed").read = access.roles.get("narrowed").feed = List.of("b");
          access
              .principals
              .get("expiring")
              .tokens
              .replaceAll(
                  token ->
                      new AccessFile.TokenEntry(
                          token.sha256(), Instant.now().plusSeconds(3).toString()));
        });

    for (FeedReader reader : readers) {
      assertNotAuthorized(() -> reader.forEach(batch -> assertThat(batch.changes()).isEmpty()));
    }
    // A node checks its open connections between two reloads.
    cluster.awaitReload();
    cluster.awaitReload();
    clients.forEach(client -> assertNotAuthorized(() -> client.get("a")));
    assertThat(clients.getLast().get("b")).isEmpty();
    clients.forEach(TenureClient::close);
  }

  @Test
  void keepsThePreviousFilesWhenTheNewOnesAreInvalid() throws Exception {
    Path nodeFile = cluster.security.getCertificateFile("node");
    byte[] certificate = Files.readAllBytes(nodeFile);
    byte[] access = Files.readAllBytes(cluster.security.getAccessFile());
    try {
      Files.write(nodeFile, Arrays.copyOf(certificate, certificate.length - 40));
      Files.writeString(cluster.security.getAccessFile(), "rolez: {}\n");
      for (LocalProcess node : cluster.processes.getNodes()) {
        waitUntil(() -> Files.readString(node.getLogFile()).contains("unknown key rolez"));
        waitUntil(
            () -> Files.readString(node.getLogFile()).contains("node.pem has a truncated block"));
        assertThat(tryHandshake(node.getAddress(), loadCertificate("admin"), Role.CLIENT))
            .isEqualTo("welcome");
      }
    } finally {
      Files.write(nodeFile, certificate);
      Files.write(cluster.security.getAccessFile(), access);
    }
  }

  private static Credentials loadCertificate(String name) {
    return cluster.loadCertificate(cluster.security.getCertificateFile(name));
  }

  private static Set<Role> listAcceptedRoles(Credentials credentials) throws Exception {
    Set<Role> roles = new TreeSet<>();
    for (LocalProcess process :
        List.of(
            cluster.processes.getNodes().getFirst(), cluster.processes.getManagers().getFirst())) {
      for (Role role : Role.values()) {
        if (!tryHandshake(process.getAddress(), credentials, role).startsWith("NOT_AUTHORIZED")) {
          roles.add(role);
        }
      }
    }
    return roles;
  }
}
