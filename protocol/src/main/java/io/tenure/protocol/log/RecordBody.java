package io.tenure.protocol.log;

import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The body of an {@code EFFECTS} record is optional {@link RecordMetadata}, an optional {@link
 * TransactionEntry}, a {@link Cause}, then any number of {@link Effect}s.
 */
public final class RecordBody {
  private RecordBody() {}

  /** Returns a reader of the effects of a record of any kind. There may be none. */
  public static EffectReader openEffects(LogRecord record) {
    return new EffectReader().openRecord(record);
  }

  /** Returns whether {@code effect} is a put or a grant, and release 0.1.0 wrote {@code record}. */
  public static boolean isVersion1(LogRecord record, EffectReader effect) {
    EffectKind kind = effect.getKind();
    if ((kind != EffectKind.PUT && kind != EffectKind.LOCK_GRANT) || effect.isShared()) {
      return false;
    }
    int causeType = record.openBody().readByte();
    // Since version 2, every grant that no call caused has a claim id.
    return causeType == Call.VERSION_1_TYPE || (causeType == Expiry.TYPE && !effect.hasClaimId());
  }

  /** Why a record was written. */
  public sealed interface Cause {
    void encode(ByteWriter writer);

    /** Decodes the cause at the start of a body, after any metadata and transaction entry. */
    static Cause decode(ByteReader reader) {
      RecordMetadata.skipIfPresent(reader);
      TransactionEntry.readBlock(reader);
      int type = reader.readByte();
      return switch (type) {
        case Call.VERSION_1_TYPE, Call.TYPE -> Call.decodeFields(type, reader);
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
   * @param ordered whether the request counts for its client's write order (R22)
   * @param clockMillis the primary's monotonic clock, or {@link #NO_CLOCK} in format version 1
   */
  public record Call(
      long clientId,
      long sequence,
      long firstIncompleteSequence,
      @Nullable Result result,
      boolean ordered,
      long clockMillis)
      implements Cause {
    public static final long NO_CLOCK = -1;

    static final int VERSION_1_TYPE = 0;
    static final int TYPE = 2;

    private static Call decodeFields(int type, ByteReader reader) {
      return new Call(
          reader.readLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          StoredResult.decodeOptional(reader),
          type == TYPE && reader.readBoolean(),
          type == TYPE ? reader.readVarLong() : NO_CLOCK);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeLong(clientId);
      writer.writeVarLong(sequence);
      writer.writeVarLong(firstIncompleteSequence);
      StoredResult.encodeOptional(result, writer);
      writer.writeBoolean(ordered);
      writer.writeVarLong(clockMillis);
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
