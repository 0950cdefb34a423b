package io.tenure.transport;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The certificates and the private key in a PEM file, in any order. Invalid content causes {@link
 * IllegalArgumentException}.
 */
public final class PemFile {
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----(.*?)(-----END \\1-----|\\z)", Pattern.DOTALL);
  private static final List<String> KEY_LABELS =
      List.of("PRIVATE KEY", "RSA PRIVATE KEY", "EC PRIVATE KEY");

  private final Path path;
  private final List<MatchResult> blocks;

  public PemFile(Path path, byte[] content) {
    this.path = path;
    // Without its zero bytes, the UTF-16 that Windows PowerShell writes is ASCII.
    String text = new String(content, StandardCharsets.ISO_8859_1).replace("\0", "");
    this.blocks = BLOCK.matcher(text).results().toList();
  }

  /** Returns at least one certificate. */
  public List<X509Certificate> parseCertificates() {
    List<X509Certificate> certificates = new ArrayList<>();
    for (MatchResult block : blocks) {
      if (block.group(1).matches("(TRUSTED |X509 )?CERTIFICATE")) {
        try {
          certificates.add(
              (X509Certificate)
                  CertificateFactory.getInstance("X.509")
                      .generateCertificate(new ByteArrayInputStream(decodeBlock(block))));
        } catch (GeneralSecurityException exception) {
          throw createError("has an invalid certificate: " + exception.getMessage());
        }
      }
    }
    if (certificates.isEmpty()) {
      throw createError(
          "has no PEM block 'BEGIN CERTIFICATE'; convert DER with 'openssl x509 -inform der', PKCS"
              + " #7 with 'openssl pkcs7 -print_certs' and PKCS #12 with 'openssl pkcs12 -nodes'");
    }
    return certificates;
  }

  /**
   * Returns the unencrypted key, in PKCS #8, PKCS #1 or SEC 1, with its certificate and that one's
   * issuers. Of several certificates for the key, it takes the one that expires last.
   */
  public KeyStore.PrivateKeyEntry parseKeyWithChain() {
    List<X509Certificate> certificates = parseCertificates();
    MatchResult keyBlock = findKeyBlock();
    X509Certificate leaf = null;
    PrivateKey key = null;
    for (X509Certificate certificate : certificates) {
      PrivateKey candidate = tryParseKey(keyBlock, certificate.getPublicKey());
      if (candidate != null
          && (leaf == null
              || certificate.getNotAfter().toInstant().isAfter(leaf.getNotAfter().toInstant()))) {
        leaf = certificate;
        key = candidate;
      }
    }

    checkKeyType((leaf == null ? certificates.get(0) : leaf).getPublicKey());
    if (leaf == null) {
      throw createError("has a private key that does not match any of its certificates");
    }
    return new KeyStore.PrivateKeyEntry(
        Objects.requireNonNull(key), buildChain(leaf, certificates));
  }

  private MatchResult findKeyBlock() {
    for (MatchResult block : blocks) {
      if (KEY_LABELS.contains(block.group(1)) && !block.group(2).contains("ENCRYPTED")) {
        return block;
      }
      if (block.group(1).endsWith("PRIVATE KEY")) {
        throw createError(
            "has an encrypted or unsupported block 'BEGIN %s'; convert it with 'openssl pkey'"
                .formatted(block.group(1)));
      }
    }
    throw createError("has no PEM block 'BEGIN PRIVATE KEY'; append the key to its certificate");
  }

  /** Other keys would load, and then fail every handshake. */
  private void checkKeyType(PublicKey key) {
    int bitCount =
        key instanceof ECPublicKey ec
            ? ec.getParams().getOrder().bitLength()
            : key instanceof RSAPublicKey rsa ? rsa.getModulus().bitLength() : 0;
    boolean supported =
        key instanceof ECPublicKey ec
            ? ec.getParams().toString().matches("secp(256|384)r1.*")
            : key.getAlgorithm().equals("RSA") && bitCount >= 2048;
    if (!supported) {
      throw createError(
          "has a certificate for a key of type %s%s; expected EC P-256, EC P-384, or RSA with at least 2048 bits"
              .formatted(key.getAlgorithm(), bitCount == 0 ? "" : " with " + bitCount + " bits"));
    }
  }

  /** Returns null unless {@code block} holds the private part of {@code publicKey}. */
  private @Nullable PrivateKey tryParseKey(MatchResult block, PublicKey publicKey) {
    byte[] encoded = decodeBlock(block);
    try {
      PrivateKey key =
          KeyFactory.getInstance(publicKey.getAlgorithm())
              .generatePrivate(
                  new PKCS8EncodedKeySpec(
                      block.group(1).equals("PRIVATE KEY")
                          ? encoded
                          : convertToPkcs8(encoded, publicKey)));
      Signature signature =
          Signature.getInstance(
              key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      signature.initSign(key);
      byte[] signatureBytes = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(signatureBytes) ? key : null;
    } catch (GeneralSecurityException exception) {
      return null;
    }
  }

  /** PKCS #8 adds a version and the algorithm, which is the first field of the public key's DER. */
  private static byte[] convertToPkcs8(byte[] key, PublicKey publicKey) {
    byte[] publicKeyInfo = publicKey.getEncoded();
    int algorithmOffset = 2 + (publicKeyInfo[1] < 0 ? publicKeyInfo[1] & 0x7F : 0);
    int algorithmBytes = 2 + (publicKeyInfo[algorithmOffset + 1] & 0x7F);
    int contentBytes = 3 + algorithmBytes + 4 + key.length;
    return ByteBuffer.allocate(4 + contentBytes)
        .put(new byte[] {0x30, (byte) 0x82})
        .putShort((short) contentBytes)
        .put(new byte[] {0x02, 1, 0})
        .put(publicKeyInfo, algorithmOffset, algorithmBytes)
        .put(new byte[] {0x04, (byte) 0x82})
        .putShort((short) key.length)
        .put(key)
        .array();
  }

  private static X509Certificate[] buildChain(
      X509Certificate leaf, List<X509Certificate> certificates) {
    List<X509Certificate> chain = new ArrayList<>(List.of(leaf));
    for (int index = 0; index < chain.size(); index++) {
      X509Certificate last = chain.get(index);
      certificates.stream()
          .filter(issuer -> issuer.getSubjectX500Principal().equals(last.getIssuerX500Principal()))
          .filter(issuer -> !chain.contains(issuer))
          .findFirst()
          .ifPresent(chain::add);
    }
    return chain.toArray(X509Certificate[]::new);
  }

  private byte[] decodeBlock(MatchResult block) {
    if (block.group(3).isEmpty() || block.group(2).contains("-----")) {
      throw createError("has a truncated block 'BEGIN %s'".formatted(block.group(1)));
    }
    try {
      return Base64.getMimeDecoder().decode(block.group(2));
    } catch (IllegalArgumentException exception) {
      throw createError("has invalid Base64 in the block 'BEGIN %s'".formatted(block.group(1)));
    }
  }

  private IllegalArgumentException createError(String predicate) {
    return new IllegalArgumentException(path + " " + predicate);
  }
}
