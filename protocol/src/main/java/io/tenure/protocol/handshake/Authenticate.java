package io.tenure.protocol.handshake;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.access.Delegation;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * The first frame on a TLS connection, ahead of {@link Hello}. Only a failure is answered, with a
 * {@link Refusal}.
 *
 * @param token an access token, or empty if a certificate is the credential
 * @param delegation names that certificate, if it is not the one of the TLS handshake
 */
public record Authenticate(String token, @Nullable Delegation delegation) implements Message {
  public static final Authenticate BY_CERTIFICATE = new Authenticate("", null);

  public boolean isEmpty() {
    return token.isEmpty() && delegation == null;
  }

  @Override
  public int getType() {
    return FrameTypes.AUTHENTICATE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeString(token);
    writer.writeBoolean(delegation != null);
    if (delegation != null) {
      writer.writeStructure(delegation, Delegation::encode);
    }
  }

  public static Authenticate decode(ByteReader reader) {
    return new Authenticate(
        reader.readString(),
        reader.readBoolean() ? Delegation.decode(reader.readStructure()) : null);
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "Authenticate[delegated=" + (delegation != null) + "]";
  }
}
