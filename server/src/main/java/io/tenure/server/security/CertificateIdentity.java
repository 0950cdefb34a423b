package io.tenure.server.security;

import java.math.BigInteger;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/**
 * The fields of a certificate that decide access. {@code name} is the subject's common name (CN).
 */
public record CertificateIdentity(
    CertificateKind kind,
    String name,
    BigInteger serialNumber,
    X500Principal issuer,
    Instant expiry) {
  private static final String SERVER_AUTHENTICATION_OID = "1.3.6.1.5.5.7.3.1";

  /**
   * Parses {@code certificate}. Without the extended key usage {@code serverAuth} it is a client's,
   * whatever its OU.
   */
  public static CertificateIdentity parse(X509Certificate certificate) {
    try {
      List<Rdn> subject = new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
      List<String> usages = certificate.getExtendedKeyUsage();
      String unit =
          usages != null && usages.contains(SERVER_AUTHENTICATION_OID)
              ? getAttribute(subject, "OU")
              : "";
      return new CertificateIdentity(
          Arrays.stream(CertificateKind.values())
              .filter(kind -> kind.toString().equals(unit))
              .findFirst()
              .orElse(CertificateKind.CLIENT),
          getAttribute(subject, "CN"),
          certificate.getSerialNumber(),
          certificate.getIssuerX500Principal(),
          certificate.getNotAfter().toInstant());
    } catch (InvalidNameException | CertificateParsingException exception) {
      throw new IllegalArgumentException(
          "the certificate's subject or extended key usage is malformed", exception);
    }
  }

  CertificateIdentity limitExpiry(Instant limit) {
    return limit.isBefore(expiry)
        ? new CertificateIdentity(kind, name, serialNumber, issuer, limit)
        : this;
  }

  /** Returns the attribute's value, or the empty string unless it appears exactly once. */
  private static String getAttribute(List<Rdn> subject, String type) {
    List<Rdn> matches = subject.stream().filter(rdn -> rdn.getType().equals(type)).toList();
    return matches.size() == 1 && matches.getFirst().getValue() instanceof String value
        ? value
        : "";
  }

  @Override
  public String toString() {
    return "certificate %x of %s '%s'".formatted(serialNumber, kind, name);
  }
}
