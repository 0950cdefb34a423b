package io.tenure.core.fence;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.Member;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * Asks {@code target}, a member of a lock's partition, for its part of a grant check (R18).
 *
 * @param sequence identifies the check among those of {@code origin}
 * @param askedMembers all members that get this query, the primary first
 */
@SuppressWarnings("ArrayRecordComponent")
public record GrantQuery(
    Member origin,
    long sequence,
    Member target,
    int partition,
    long primaryEpoch,
    List<Member> askedMembers,
    byte[] lockName,
    long token)
    implements Message {
  /** Returns whether the sender takes {@code target} for the primary. */
  public boolean isForPrimary() {
    return askedMembers.indexOf(target) == 0;
  }

  GrantAnswer createAnswer(boolean confirmed) {
    return new GrantAnswer(origin, sequence, target, confirmed);
  }

  @Override
  public int getType() {
    return FrameTypes.GRANT_QUERY;
  }

  @Override
  public void encode(ByteWriter writer) {
    origin.encode(writer);
    writer.writeVarLong(sequence);
    target.encode(writer);
    writer.writeVarInt(partition);
    writer.writeVarLong(primaryEpoch);
    writer.writeList(askedMembers, Member::encode);
    writer.writeBytes(lockName);
    writer.writeVarLong(token);
  }

  public static GrantQuery decode(ByteReader reader) {
    return new GrantQuery(
        Member.decode(reader),
        reader.readVarLong(),
        Member.decode(reader),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readList(Member::decode),
        reader.readBytes(),
        reader.readVarLong());
  }
}
