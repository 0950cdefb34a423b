package io.tenure.protocol.log;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * The primary's wall clock and the caller's principal, which precede a record's cause. They are for
 * feed readers only: no state depends on them.
 */
public final class RecordMetadata {
  /** Differs from the type of every {@link RecordBody.Cause}. */
  private static final int TYPE = 3;

  /**
   * The limit of an application's principal. With it, a change's header fits its one-byte length.
   */
  private static final int MAX_PRINCIPAL_LENGTH = 64;

  private RecordMetadata() {}

  /** {@code principal} is empty without authentication, and if no call caused the record. */
  public static void encode(ByteWriter writer, long wallMillis, String principal) {
    writer.writeByte(TYPE);
    writer.writeVarLong(wallMillis);
    writer.writeString(principal.substring(0, Math.min(principal.length(), MAX_PRINCIPAL_LENGTH)));
  }

  /** Returns the wall-clock time of a record of any kind in ms since 1970, or 0 if it has none. */
  public static long findWallMillis(LogRecord record) {
    ByteReader body = record.openBody();
    return record.getKind() == LogRecord.Kind.EFFECTS && body.readByte() == TYPE
        ? body.readVarLong()
        : 0;
  }

  /**
   * Moves {@code body} to the cause. Returns the size of the encoded time and principal, which end
   * there, or 0 if the record has none.
   */
  public static int skipIfPresent(ByteReader body) {
    if (body.getRemaining() == 0 || body.getArray()[body.getOffset()] != TYPE) {
      return 0;
    }
    body.skip(1);
    int fieldsOffset = body.getOffset();
    body.readVarLong();
    body.skip(body.readVarInt());
    return body.getOffset() - fieldsOffset;
  }
}
