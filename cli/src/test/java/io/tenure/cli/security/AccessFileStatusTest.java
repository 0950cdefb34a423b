package io.tenure.cli.security;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.protocol.handshake.Authenticate;
import io.tenure.server.security.AccessFile;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.PeerCredential;
import io.tenure.server.security.ServerSecurity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How an access file that the servers do not enforce shows in commands. */
class AccessFileStatusTest {
  @TempDir Path directory;

  @Test
  void showsAnInvalidOrDifferingAccessFile() throws Exception {
    try (SecureCluster cluster = new SecureCluster(directory.resolve("cluster"))) {
      SecurityDirectory security = cluster.security;
      String endpoints = " --endpoints " + cluster.processes.getEndpoints();
      String status =
          "status --ca-file %s --certificate-file %s%s"
              .formatted(security.getCaFile(), security.getCertificateFile("admin"), endpoints);
      String check = "security check --security-dir " + security.path() + endpoints;
      cluster.createPrincipal("shop", role -> role.metrics = true);
      assertThat(CommandRunner.runCommand(0, check)).contains("every node and manager enforces it");
      assertThat(CommandRunner.runCommand(0, status)).doesNotContain("access.yaml");

      byte[] validContent = Files.readAllBytes(security.getAccessFile());
      Files.writeString(security.getAccessFile(), "roles: {}\nprincipals:\n\tshop: {}\n");
      waitUntil(
          () ->
              CommandRunner.runCommand(0, status)
                  .matches(
                      "(?s).*in force on manager \\S+, node-0, node-1, node-2: .*TAB.*line 3.*"));
      assertThat(CommandRunner.runCommand(0, status + " --json"))
          .contains("access.yaml is invalid");
      assertThat(CommandRunner.runCommand(2, check)).contains("access.yaml is invalid", "line 3");
      Files.write(security.getAccessFile(), validContent);
      waitUntil(() -> !CommandRunner.runCommand(0, status).contains("access.yaml"));

      // The operator's copy is edited, and has not reached the servers.
      Path copy = Files.createDirectory(directory.resolve("copy"));
      for (String name : new String[] {"ca.pem", "admin.pem", "access.yaml"}) {
        Files.copy(security.path().resolve(name), copy.resolve(name));
      }
      String revocation = "security revoke --principal shop" + endpoints + " --security-dir ";
      assertThat(CommandRunner.executeCommand(revocation + copy).requireExitCode(0).errorOutput())
          .contains("servers enforce a different version", AccessFile.computeHash(validContent));
      assertThat(CommandRunner.runCommand(1, "security check --security-dir " + copy + endpoints))
          .contains("node-0, node-1, node-2");
    }
  }

  @Test
  void refusesTokenThatOnlyAnotherNodesFileRevokes() throws Exception {
    Path path = directory.resolve("security");
    CommandRunner.runCommand(0, "security init --hosts 127.0.0.1 --security-dir " + path);
    String token =
        new SecurityDirectory(path)
            .createToken("shop", List.of("admin"), SecureCluster.DISTANT_EXPIRY);
    ServerSecurity stale = new ServerSecurity(path, CertificateKind.NODE);
    PeerCredential credential = stale.verifyCredential(null, new Authenticate(token, null));
    CommandRunner.runCommand(0, "security revoke --principal shop --security-dir " + path);
    assertThat(stale.authenticate(credential).getName()).isEqualTo("shop");

    stale.setClusterRevocations(new ServerSecurity(path, CertificateKind.NODE).getRevocations());
    assertThatThrownBy(() -> stale.authenticate(credential)).hasMessageContaining("revoked");
  }
}
