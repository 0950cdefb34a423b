package io.tenure.protocol.channel;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;

/**
 * Opens a {@link Channel} to a node without a handshake. Both ends release the channel with the
 * answer to its first call, unless it is kept. See journal/calls-without-sessions.md.
 *
 * @param target the node process whose clock the caller's deadlines and origins refer to (R10)
 * @param features the optional features of the session
 * @param callerId the same for all channels of one caller of a gateway, which thus have one share
 * @param keep whether the channel lasts until it is closed. If it was released, it opens again.
 * @see ChannelOpen the other parameters
 */
public record ChannelStart(
    long channelId,
    Member target,
    long features,
    boolean urgent,
    int credentialIndex,
    long callerId,
    String callerAddress,
    boolean keep)
    implements Message {
  /** Creates the frame of a gateway's client. The multiplexer assigns the channel id. */
  public ChannelStart(Member target, long features, boolean urgent) {
    this(0, target, features, urgent, ChannelOpen.OWN_CREDENTIAL, 0, "", /* keep= */ false);
  }

  /** Returns the frame with which a gateway starts a channel for a caller. */
  public ChannelStart withCaller(int newCredentialIndex, long newCallerId, String newAddress) {
    return new ChannelStart(
        0, target, features, urgent, newCredentialIndex, newCallerId, newAddress, false);
  }

  ChannelStart withChannel(long newChannelId, boolean newKeep) {
    return new ChannelStart(
        newChannelId, target, features, urgent, credentialIndex, callerId, callerAddress, newKeep);
  }

  @Override
  public int getType() {
    return FrameTypes.CHANNEL_START;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarLong(channelId);
    target.encode(writer);
    writer.writeVarLong(features);
    writer.writeBoolean(urgent);
    writer.writeVarInt(credentialIndex);
    writer.writeVarLong(callerId);
    writer.writeString(callerAddress);
    writer.writeBoolean(keep);
  }

  public static ChannelStart decode(ByteReader reader) {
    return new ChannelStart(
        reader.readVarLong(),
        Member.decode(reader),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readString(),
        reader.readBoolean());
  }
}
