package io.tenure.cli.security;

import static io.tenure.cli.security.SecureCluster.DISTANT_EXPIRY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.server.security.AccessTokens;
import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SecurityCommandTest {
  @TempDir Path directory;

  @BeforeEach
  void initializeDirectory() {
    runCommand(0, "init --hosts 10.0.0.1,*.example.com");
  }

  @Test
  void protectsPrivateKeysAndOverwritesNothing() throws IOException {
    for (String name : List.of("ca-key.pem", "node.pem", "manager.pem", "admin.pem")) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .isEqualTo("rw-------");
    }
    assertThat(directory.resolve("ca.pem")).content().doesNotContain("PRIVATE");
    Files.delete(directory.resolve("node.pem"));
    Map<Path, String> files = readFiles();
    assertThat(runCommand(2, "init --hosts a")).contains("file exists");
    assertThat(runCommand(2, "certificate admin")).contains("admin.pem: file exists");
    assertThat(readFiles()).isEqualTo(files);
  }

  @Test
  void issuesNoCertificateFromAnAuthorityThatWasReplaced(@TempDir Path newDirectory)
      throws IOException {
    CommandRunner.runCommand(0, "security init --hosts a --security-dir " + newDirectory);
    String newAuthority = Files.readString(newDirectory.resolve("ca.pem"));
    Path caFile = directory.resolve("ca.pem");
    Files.writeString(caFile, newAuthority + Files.readString(caFile));
    runCommand(0, "certificate during --role admin");
    Files.writeString(caFile, newAuthority);
    assertThat(runCommand(2, "certificate after --role admin")).contains("is not in " + caFile);
  }

  @Test
  void namesEveryKindOfServerThatNeedsTheAccessFile() {
    assertThat(runCommand(0, "role reader --read order/"))
        .contains("copy it to every node, manager and gateway");
  }

  @Test
  void reportsRevocationsThatTheManagersCannotSpread() throws IOException {
    SecurityDirectory security = new SecurityDirectory(directory);
    security.updateAccess(
        access -> {
          for (int index = 0; index < 30_000; index++) {
            access.revokedCertificates.add(Integer.toHexString(index));
          }
        });
    assertThat(readWarnings("check")).isEmpty();

    assertThat(readWarnings("revoke --serial-number abcdef")).contains("30001 certificates");

    assertThat(readWarnings("check")).contains("30001 certificates");
    assertThat(security.getAccessFile()).content().contains("abcdef");
  }

  @Test
  void storesOnlyTheHashOfAToken() {
    runCommand(0, "role reader --read 007 --read= --consumer billing");
    String token = runCommand(0, "token reports --role reader");
    assertThat(directory.resolve("access.yaml"))
        .content()
        .contains(AccessTokens.hashToken(token), "\"007\"", "- \"\"")
        .doesNotContain(token);
    assertThat(CommandRunner.runCommand(2, "get a --access-token-file " + token))
        .doesNotContain(token);
    assertThat(runCommand(2, "revoke --token-hash " + token)).doesNotContain(token);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          token reports | needs a --role
          token reports --role raeder | unknown role 'raeder'
          certificate reports --role raeder | unknown role 'raeder'
          certificate a,OU=node --role admin | name 'a,OU=node' must have
          certificate ../a --role admin | name '../a' must have
          certificate a --kind node | needs --hosts
          certificate a --kind node --hosts a:7400 | takes no port
          token admin --valid-for 0s | --valid-for
          role empty | needs one of
          role a --consumer x/y | consumer name 'x/y'
          revoke --serial-number xyz | not hexadecimal
          """)
  void rejectsInvalidInputAndChangesNothing(String commandLine, String expectedError)
      throws IOException {
    Map<Path, String> files = readFiles();
    assertThat(runCommand(2, commandLine)).contains(expectedError);
    assertThat(readFiles()).isEqualTo(files);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          "" | access.yaml is invalid
          roles: {a: {raed: [x]}} | unknown key roles.a.raed
          roles: {a: {read: [x]}, a: {}} | Duplicate field 'a'
          roles:%n  a:%n    read:%n    - | line 4
          roles:%n  a:%n    read: | line 3
          principals: {a: {tokens: [{sha256: tenure_0123456789abcdefghijklmnop, expires: x}]}} | not 64 hexadecimal digits
          principals: {a: {tokens: [tenure_0123456789abcdefghijklmnop]}} | line 1
          """)
  void namesTheCauseOfAnInvalidAccessFile(String content, String expectedError) throws IOException {
    Files.writeString(directory.resolve("access.yaml"), content.replace("%n", "\n"));
    assertThat(runCommand(2, "role b --admin"))
        .contains(expectedError)
        .doesNotContain("0123456789abcdef");
  }

  @Test
  void readsAnAccessFileAsAnEditorSavesIt() throws IOException {
    Files.writeString(
        directory.resolve("access.yaml"),
        "\uFEFFroles:\r\n  a:\r\n    read: [é/, 007, no, 1.10]\r\n");
    runCommand(0, "token b --role a");
    assertThat(Files.readString(directory.resolve("access.yaml")))
        .contains("\"é/\"", "\"007\"", "\"no\"", "\"1.10\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"manager run", "node run --name a --managers 127.0.0.1:1 --advertise 127.0.0.1:2"})
  void refusesToExposeAnUnprotectedPort(String command) throws IOException {
    // The port is taken, so no server starts even if the check passes.
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String commandLine =
          "%s --listen 0.0.0.0:%d --data-dir %s"
              .formatted(command, socket.getLocalPort(), directory.resolve("data"));
      assertThat(CommandRunner.runCommand(2, commandLine))
          .contains("not a loopback address", "--security-dir", "--insecure");
      assertThat(CommandRunner.runCommand(2, commandLine + " --insecure"))
          .contains("already in use");
      assertThat(CommandRunner.runCommand(2, commandLine + " --security-dir " + directory))
          .contains("already in use");
    }
  }

  @Test
  void rejectsAServerCertificateOfAnotherKindAuthorityOrKey() throws IOException {
    Path nodeFile = directory.resolve("node.pem");
    String node = Files.readString(nodeFile);
    String manager = Files.readString(directory.resolve("manager.pem"));
    new SecurityDirectory(directory.resolve("other")).initialize(List.of(), DISTANT_EXPIRY);
    String keyHeader = "-----BEGIN PRIVATE";
    Map<String, String> expectedErrors =
        Map.of(
            manager,
            "expected OU=node",
            Files.readString(directory.resolve("other/node.pem")),
            "is not in",
            node.substring(0, node.indexOf(keyHeader))
                + manager.substring(manager.indexOf(keyHeader)),
            "does not match");
    for (Map.Entry<String, String> expected : expectedErrors.entrySet()) {
      Files.writeString(nodeFile, expected.getKey());
      assertThatThrownBy(() -> new ServerSecurity(directory, CertificateKind.NODE))
          .hasMessageContaining(expected.getValue());
    }
  }

  private String runCommand(int expectedExitCode, String commandLine) {
    return CommandRunner.runCommand(
        expectedExitCode, "security " + commandLine + " --security-dir " + directory);
  }

  private Map<Path, String> readFiles() throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    try (var files = Files.newDirectoryStream(directory, "*.{pem,yaml}")) {
      for (Path file : files) {
        contents.put(file, Files.readString(file));
      }
    }
    return contents;
  }

  private String readWarnings(String arguments) {
    return CommandRunner.executeCommand("security " + arguments + " --security-dir " + directory)
        .requireExitCode(0)
        .errorOutput();
  }
}
