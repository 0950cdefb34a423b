package io.tenure.protocol.handshake;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.Message;
import java.util.UUID;

/**
 * Accepts a {@link Hello}.
 *
 * @param sender the accepting node, or {@link Member#NONE} from a manager or a gateway
 * @param clockNanos the sender's monotonic clock
 * @param wireVersion with {@code features}, what both ends use on this connection
 * @param isolated whether the sender is a node that reaches neither a manager leader nor a primary
 * @param siteTerm the term of the node's site, in a client's handshake
 */
public record Welcome(
    UUID clusterId,
    Member sender,
    long clockNanos,
    int wireVersion,
    long features,
    EndpointKind endpointKind,
    boolean isolated,
    long siteTerm)
    implements Message {
  private static final int SITE_TERM_TAG = 95;

  public Welcome(UUID clusterId, Member sender, long clockNanos, int wireVersion, long features) {
    this(
        clusterId,
        sender,
        clockNanos,
        wireVersion,
        features,
        EndpointKind.SERVER,
        /* isolated= */ false,
        /* siteTerm= */ 0);
  }

  @Override
  public int getType() {
    return FrameTypes.WELCOME;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeUuid(clusterId);
    sender.encode(writer);
    writer.writeLong(clockNanos);
    writer.writeVarInt(wireVersion);
    writer.writeVarLong(features);
    writer.writeEnum(endpointKind);
    if (isolated || siteTerm != 0) {
      writer.writeBoolean(isolated);
      Extensions.writeVarLong(writer, SITE_TERM_TAG, siteTerm);
    }
  }

  public static Welcome decode(ByteReader reader) {
    return new Welcome(
        reader.readUuid(),
        Member.decode(reader),
        reader.readLong(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readEnum(EndpointKind.values()),
        reader.getRemaining() > 0 && reader.readBoolean(),
        Extensions.decode(reader).getVarLong(SITE_TERM_TAG));
  }
}
