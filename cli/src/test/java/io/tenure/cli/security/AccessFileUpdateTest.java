package io.tenure.cli.security;

import static io.tenure.cli.security.SecureCluster.DISTANT_EXPIRY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tenure.server.security.AccessFile;
import io.tenure.server.security.AccessTokens;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.ReloadingFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands that rewrite the access file keep, remove and refuse. */
class AccessFileUpdateTest {
  private static final int SERVICE_ID = 65_534;

  @TempDir Path directory;
  private SecurityDirectory security;

  @BeforeEach
  void initializeDirectory() throws IOException {
    security = new SecurityDirectory(directory);
    security.initialize(List.of(), DISTANT_EXPIRY);
  }

  @Test
  void refusesAnAliasInsteadOfGrantingItsName() throws IOException {
    Files.writeString(
        security.getAccessFile(), "roles:\n  a: {write: [&o order/]}\n  b: {read: [*o]}\n");
    assertThat(runCommand(2, "token shop --role b")).contains("&o is not supported", "line 2");
  }

  @Test
  void leavesEveryFileToTheServersUserAfterCommandsOfRoot() throws IOException {
    assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "changing an owner needs root");
    for (Path file : List.of(directory, security.getAccessFile())) {
      Files.setAttribute(file, "unix:uid", SERVICE_ID);
      Files.setAttribute(file, "unix:gid", SERVICE_ID);
    }
    runCommand(0, "certificate shop --role admin");
    runCommand(0, "revoke --principal shop");
    for (String name : List.of("access.yaml", ".access.lock", "shop.pem")) {
      assertThat(Files.readAttributes(directory.resolve(name), "unix:uid,gid").values())
          .as(name)
          .containsOnly(SERVICE_ID);
    }
  }

  @Test
  void keepsTheModeOfTheAccessFile() throws IOException {
    var mode = PosixFilePermissions.fromString("r--r-----");
    Files.setPosixFilePermissions(security.getAccessFile(), mode);
    runCommand(0, "role reader --read a");
    assertThat(Files.getPosixFilePermissions(security.getAccessFile())).isEqualTo(mode);
  }

  @Test
  void removesExpiredTokens() throws IOException {
    AccessFile access = new AccessFile();
    access.roles.put("worker", new AccessFile.RoleEntry());
    var principal = new AccessFile.PrincipalEntry();
    principal.tokens.add(createEntry("old", "2020-01-31 00:00:00+0100"));
    principal.tokens.add(createEntry("new", DISTANT_EXPIRY.toString()));
    access.principals.put("shop", principal);
    Files.write(security.getAccessFile(), access.toBytes());
    runCommand(0, "role reader --read a");
    assertThat(security.getAccessFile())
        .content()
        .contains(AccessTokens.hashToken("new"))
        .doesNotContain(AccessTokens.hashToken("old"));
  }

  @Test
  void refusesATokenButStillRevokesNearTheSizeLimit() throws IOException {
    AccessFile access = AccessFile.parse(directory, Files.readAllBytes(security.getAccessFile()));
    access.roles.get("admin").read =
        Collections.nCopies((ReloadingFiles.MAX_FILE_BYTES - 500_000) / 1009, "x".repeat(1000));
    Files.write(security.getAccessFile(), access.toBytes());
    assertThat(runCommand(2, "token admin")).contains("the limit is");
    runCommand(0, "revoke --serial-number abc123");
    assertThat(new ServerSecurity(directory, CertificateKind.NODE).getStatus().getAccessFileHash())
        .isEqualTo(AccessFile.computeHash(Files.readAllBytes(security.getAccessFile())));
  }

  private static AccessFile.TokenEntry createEntry(String token, String expiry) {
    return new AccessFile.TokenEntry(AccessTokens.hashToken(token), expiry);
  }

  private String runCommand(int expectedExitCode, String commandLine) {
    return CommandRunner.runCommand(
        expectedExitCode, "security " + commandLine + " --security-dir " + directory);
  }
}
