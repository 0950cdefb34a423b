package io.tenure.protocol.log;

import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The body of an {@code EFFECTS} record is a {@link Cause}, then any number of {@link Effect}s. */
public final class RecordBody {
  private RecordBody() {}

  /** Returns a reader of the effects of a record of any kind. There may be none. */
  public static EffectReader openEffects(LogRecord record) {
    ByteReader body = record.openBody();
    if (record.getKind() == LogRecord.Kind.EFFECTS) {
      Cause.decode(body);
    }
    return new EffectReader(body);
  }

  /** Why a record was written. */
  public sealed interface Cause {
    void encode(ByteWriter writer);

    static Cause decode(ByteReader reader) {
      int type = reader.readByte();
      return switch (type) {
        case Call.TYPE ->
            new Call(
                reader.readLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                StoredResult.decodeOptional(reader));
        case Expiry.TYPE -> new Expiry(reader.readVarLong());
        default -> throw new MalformedDataException("unknown record cause " + type);
      };
    }
  }

  /**
   * A client's request (R10).
   *
   * @param result the result, or null for a {@link Result.Written} with the record's index and no
   *     deleted key
   */
  public record Call(
      long clientId, long sequence, long firstIncompleteSequence, @Nullable Result result)
      implements Cause {
    static final int TYPE = 0;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeLong(clientId);
      writer.writeVarLong(sequence);
      writer.writeVarLong(firstIncompleteSequence);
      StoredResult.encodeOptional(result, writer);
    }
  }

  /**
   * The passing of partition time.
   *
   * @param sweptMicros no key with a TTL deadline below this remains; 0 if the record makes no such
   *     claim
   */
  public record Expiry(long sweptMicros) implements Cause {
    static final int TYPE = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(sweptMicros);
    }
  }
}
