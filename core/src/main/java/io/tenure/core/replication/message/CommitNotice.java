package io.tenure.core.replication.message;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.util.List;

/**
 * The commit indexes of any number of partitions, for a secondary that gets no append with them.
 */
public record CommitNotice(List<Entry> entries) implements Message {
  /** The commit index of one partition, for the stream's {@code round} on this connection. */
  public record Entry(int partition, long round, long commitIndex) {
    private void encode(ByteWriter writer) {
      writer.writeVarInt(partition);
      writer.writeVarLong(round);
      writer.writeVarLong(commitIndex);
    }

    private static Entry decode(ByteReader reader) {
      return new Entry(reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
  }

  @Override
  public int getType() {
    return FrameTypes.COMMIT_NOTICE;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeList(entries, Entry::encode);
  }

  public static CommitNotice decode(ByteReader reader) {
    return new CommitNotice(reader.readList(Entry::decode));
  }
}
