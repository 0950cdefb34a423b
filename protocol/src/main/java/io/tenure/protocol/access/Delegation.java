package io.tenure.protocol.access;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;

/**
 * Lets a gateway act for the holder of a client certificate, until it expires. A node needs no
 * signature for the callers that it has authenticated itself.
 *
 * @param certificate the holder's, in DER
 * @param gatewaySubject the subject of the certificate that may present this delegation
 * @param expiryMillis since 1970
 */
@SuppressWarnings("ArrayRecordComponent")
public record Delegation(
    byte[] certificate, String gatewaySubject, long expiryMillis, byte[] signature)
    implements Message {
  /** How long a client's delegation lasts. A node accepts up to twice this, for wrong clocks. */
  public static final Duration VALIDITY = Duration.ofHours(12);

  private static final String SIGNATURE_CONTEXT = "Tenure delegation";

  /** Creates the delegation of the holder of {@code key}. */
  public static Delegation sign(
      X509Certificate holder, PrivateKey key, X509Certificate gateway, Instant expiry)
      throws GeneralSecurityException {
    byte[] certificate = holder.getEncoded();
    String subject = gateway.getSubjectX500Principal().getName();
    Signature signer = createSignature(key);
    signer.initSign(key);
    signer.update(encodeSignedFields(certificate, subject, expiry.toEpochMilli()));
    return new Delegation(certificate, subject, expiry.toEpochMilli(), signer.sign());
  }

  /** Creates what a node presents for a caller whose certificate it has verified. */
  public static Delegation createUnsigned(X509Certificate holder) {
    try {
      return new Delegation(holder.getEncoded(), "", Long.MAX_VALUE, new byte[0]);
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException("the certificate has no encoding", exception);
    }
  }

  public X509Certificate parseCertificate() throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(certificate));
  }

  public boolean isSignedBy(PublicKey key) throws GeneralSecurityException {
    Signature verifier = createSignature(key);
    verifier.initVerify(key);
    verifier.update(encodeSignedFields(certificate, gatewaySubject, expiryMillis));
    return verifier.verify(signature);
  }

  @Override
  public int getType() {
    return FrameTypes.DELEGATION;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeBytes(certificate);
    writer.writeString(gatewaySubject);
    writer.writeVarLong(expiryMillis);
    writer.writeBytes(signature);
  }

  public static Delegation decode(ByteReader reader) {
    return new Delegation(
        reader.readBytes(), reader.readString(), reader.readVarLong(), reader.readBytes());
  }

  private static Signature createSignature(Key key) throws GeneralSecurityException {
    return Signature.getInstance(
        key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
  }

  private static byte[] encodeSignedFields(byte[] certificate, String subject, long expiryMillis) {
    ByteWriter writer = new ByteWriter();
    writer.writeString(SIGNATURE_CONTEXT);
    new Delegation(certificate, subject, expiryMillis, new byte[0]).encode(writer);
    return writer.toByteArray();
  }
}
