package io.tenure.core.state.format;

import io.tenure.protocol.request.CallOrigin;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/** The scalar part of a partition's committed state. */
public final class PartitionHeader {
  public long appliedPrimaryEpoch;
  public long appliedIndex;
  public long appliedTimeMicros;

  public long lockHoldoffEndMicros;

  /** No key has a TTL deadline below this. */
  public long sweptMicros;

  /** No key has a TTL deadline at or above this. */
  public long deadlineLimitMicros;

  /** The highest primary epoch and clock among the records of discarded request ids (R10). */
  public CallOrigin discardFloor = CallOrigin.NONE;

  public byte[] toByteArray() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(appliedPrimaryEpoch);
    writer.writeVarLong(appliedIndex);
    writer.writeVarLong(appliedTimeMicros);
    writer.writeVarLong(0); // Only format version 1 uses these two fields.
    writer.writeVarLong(0);
    writer.writeVarLong(lockHoldoffEndMicros);
    writer.writeVarLong(sweptMicros);
    writer.writeVarLong(deadlineLimitMicros);
    discardFloor.encode(writer);
    return writer.toByteArray();
  }

  public void readFields(ByteReader reader) {
    appliedPrimaryEpoch = reader.readVarLong();
    appliedIndex = reader.readVarLong();
    appliedTimeMicros = reader.readVarLong();
    reader.readVarLong();
    reader.readVarLong();
    lockHoldoffEndMicros = reader.readVarLong();
    sweptMicros = reader.readVarLong();
    deadlineLimitMicros = reader.readVarLong();
    if (reader.getRemaining() > 0) { // A row of format version 1 ends here.
      discardFloor = CallOrigin.decode(reader);
    }
  }
}
