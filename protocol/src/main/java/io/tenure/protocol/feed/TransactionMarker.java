package io.tenure.protocol.feed;

import io.tenure.protocol.Keys;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;

/**
 * A record's {@link TransactionEntry} as the value of a put of {@link #KEY}, which only the feed of
 * a backup has (T11, T12). It precedes the record's changes. An intent has no keys or values here.
 *
 * @param changeCount the number of the record's effects
 */
public record TransactionMarker(long index, int changeCount, TransactionEntry entry) {
  public static final String KEY = Keys.INTERNAL_PREFIX + "transaction";

  /** Returns the encoded marker of {@code record}, which has {@code entry}. */
  static byte[] encodeValue(LogRecord record, TransactionEntry entry) {
    int changeCount = 0;
    for (EffectReader effects = RecordBody.openEffects(record); effects.readNext(); ) {
      changeCount++;
    }
    return new TransactionMarker(
            record.getIndex(),
            changeCount,
            entry instanceof TransactionEntry.Intent intent
                ? new TransactionEntry.Intent(
                    intent.attempt(),
                    intent.changedPartitions(),
                    "",
                    List.of(),
                    List.of(),
                    List.of(),
                    0)
                : entry)
        .toByteArray();
  }

  public byte[] toByteArray() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(index);
    writer.writeVarInt(changeCount);
    entry.encode(writer);
    return writer.toByteArray();
  }

  public static TransactionMarker decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new TransactionMarker(
        reader.readVarLong(), reader.readVarInt(), TransactionEntry.decode(reader));
  }
}
