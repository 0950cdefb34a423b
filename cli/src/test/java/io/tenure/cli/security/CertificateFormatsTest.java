package io.tenure.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.server.security.CertificateKind;
import io.tenure.server.security.ServerSecurity;
import io.tenure.transport.TlsContexts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads what OpenSSL writes. A server's load includes a handshake with itself. */
class CertificateFormatsTest {
  /** Leaves a valid {@code node.pem}, and its parts in {@code key} and {@code leaf}. */
  private static final String FUNCTIONS =
      """
      set -e
      create_key() { openssl genpkey -algorithm "$1" ${2:+-pkeyopt "$2"} -out key; }
      create_authority() {
        openssl req -x509 -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \\
          -subj "/CN=$1" -keyout "$1.key" -out "$1" ${2:+-CA $2 -CAkey $2.key} \\
          -addext basicConstraints=critical,CA:TRUE
      }
      issue() {
        openssl req -x509 -config /dev/null -key key -subj /OU=node/CN=node -out leaf \\
          -CA issuer -CAkey issuer.key -addext extendedKeyUsage=serverAuth,clientAuth \\
          -addext "subjectAltName=${names:-IP:127.0.0.1}" "$@"
        cat leaf key >node.pem
      }
      create_authority root
      create_authority issuer root
      cat root issuer >ca.pem
      create_key EC ec_paramgen_curve:P-256
      issue
      """;

  @TempDir Path directory;

  @BeforeEach
  void writeAccessFile() throws IOException {
    Files.writeString(directory.resolve(ServerSecurity.ACCESS_FILE), "roles: {}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openssl ecparam -genkey -name prime256v1 -out key; issue",
        "openssl ecparam -genkey -name secp384r1 -out key; issue",
        "openssl genrsa -traditional -out key 2048; issue",
        "cat leaf issuer root key >node.pem",
        "cat key root issuer leaf issuer >node.pem",
        "cat leaf issuer key >node.pem; cp issuer ca.pem",
        "openssl x509 -in issuer -trustout -addtrust serverAuth -text >ca.pem",
        "cat leaf key | iconv -t UTF-16 >node.pem",
        "openssl pkcs12 -export -in leaf -inkey key -certfile issuer -passout pass:"
            + " | openssl pkcs12 -nodes -passin pass: >node.pem"
      })
  void loadsValidFiles(String script) throws Exception {
    runScript(script);
    TlsContexts client =
        TlsContexts.loadForClient(directory.resolve("ca.pem"), directory.resolve("node.pem"));
    assertThat(loadServer().getTlsContexts().getOwnKey().getCertificate())
        .isEqualTo(client.getOwnKey().getCertificate());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          cat leaf issuer key >node.pem; cp root ca.pem => the issuer 'CN=issuer'
          cp leaf node.pem => append the key
          openssl x509 -in leaf -outform der >node.pem => convert DER
          (cat leaf; openssl pkey -in key -aes128 -passout pass:secret) >node.pem => encrypted
          (cat leaf; openssl ec -in key -aes128 -passout pass:secret) >node.pem => encrypted
          (head -n 3 issuer; cat leaf key) >node.pem => truncated
          cat leaf root.key >node.pem => does not match
          create_key ED25519; issue => type EdDSA
          create_key EC ec_paramgen_curve:P-521; issue => EC with 521 bits
          create_key RSA rsa_keygen_bits:1024; issue => RSA with 1024 bits
          issue -addext keyUsage=keyEncipherment => digital signature
          names=DNS:other.example; issue => 127.0.0.1
          """)
  void namesTheCauseOfUnusableFiles(String script, String expectedMessage) throws Exception {
    runScript(script);
    assertThatThrownBy(this::loadServer)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  /** A supervisor restarts a server after an I/O error, but not after invalid input. */
  @Test
  void reportsValidityPeriodAsTransientFailure() throws Exception {
    CertifiedKey authority = CertificateAuthority.createAuthority();
    CertifiedKey node =
        CertificateAuthority.issueCertificate(
            authority,
            CertificateKind.NODE,
            "node",
            List.of("127.0.0.1"),
            Instant.now().minusSeconds(60));
    Files.writeString(directory.resolve("ca.pem"), authority.encodeCertificate());
    Files.writeString(
        directory.resolve("node.pem"), node.encodeCertificate() + node.encodePrivateKey());

    assertThatThrownBy(this::loadServer)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("this machine's clock reads");
  }

  private ServerSecurity loadServer() throws IOException {
    return new ServerSecurity(directory, CertificateKind.NODE, "127.0.0.1");
  }

  private void runScript(String script) throws Exception {
    Process shell =
        new ProcessBuilder("bash", "-c", FUNCTIONS + script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = shell.inputReader().readAllAsString();
    assertThat(shell.waitFor()).as(output).isZero();
  }
}
