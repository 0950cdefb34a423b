package io.tenure.core.state.rows;

import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Invariants;
import java.util.Arrays;

/**
 * An immutable state of a key. The value is a range of a log record or of a stored row.
 *
 * @param valueLength -1 if the key is absent
 * @param changeIndex the index of the last change, or 0 for an absent key that was loaded from the
 *     store
 * @param leaseField as in the effect: a key with a TTL has no lease, so it may be the {@link
 *     #getDeadlineIndex deadline's index}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Row(
    byte[] array,
    int valueOffset,
    int valueLength,
    long changeIndex,
    long leaseField,
    long deadlineMicros) {
  /** A row that only a write needs keeps a value up to this length, which covers every counter. */
  private static final int MAX_KEPT_VALUE_BYTES = 256;

  private static final byte[] EMPTY = {};

  public static Row createAbsent(long changeIndex) {
    return new Row(EMPTY, 0, -1, changeIndex, LeaseIds.NONE, 0);
  }

  public static boolean isKeyEffect(EffectKind kind) {
    return kind == EffectKind.PUT || kind == EffectKind.DELETE || kind == EffectKind.KEY_EXPIRE;
  }

  /** Returns the row that the current effect of the record at {@code index} produces. */
  public static Row fromEffect(EffectReader effect, long index) {
    if (effect.getKind() != EffectKind.PUT) {
      return createAbsent(index);
    }
    return new Row(
        effect.getArray(),
        effect.getValueOffset(),
        effect.getValueLength(),
        index,
        effect.getLeaseField(),
        effect.getDeadlineMicros());
  }

  public static Row decode(byte[] stored) {
    ByteReader reader = new ByteReader(stored);
    long version = reader.readVarLong();
    long leaseField = reader.readVarLong();
    long deadlineMicros = reader.readVarLong();
    return new Row(
        stored, reader.getOffset(), reader.getRemaining(), version, leaseField, deadlineMicros);
  }

  void encode(ByteWriter writer) {
    writer.writeVarLong(changeIndex);
    writer.writeVarLong(leaseField);
    writer.writeVarLong(deadlineMicros);
    writer.writeRaw(array, valueOffset, valueLength);
  }

  /** Returns this row without a large value. Its length, version, lease and deadline remain. */
  Row withoutLargeValue() {
    return valueLength > MAX_KEPT_VALUE_BYTES && hasValue()
        ? new Row(EMPTY, 0, valueLength, changeIndex, leaseField, deadlineMicros)
        : this;
  }

  /** Returns false if {@link #withoutLargeValue} has removed the value. */
  public boolean hasValue() {
    return valueLength <= array.length;
  }

  @Override
  public byte[] array() {
    Invariants.checkInvariant(hasValue(), "the value of a row is not loaded");
    return array;
  }

  public boolean isPresent() {
    return valueLength >= 0;
  }

  public long getVersion() {
    return isPresent() ? changeIndex : 0;
  }

  /** Returns the key's lease, one of {@code Origins}, or 0. */
  public long leaseId() {
    return Effect.Put.isDeadlineIndex(leaseField, deadlineMicros) ? LeaseIds.NONE : leaseField;
  }

  /** Returns the index of the record that set the deadline, which an increment keeps (R11). */
  public long getDeadlineIndex() {
    return Effect.Put.isDeadlineIndex(leaseField, deadlineMicros) ? leaseField : getVersion();
  }

  public boolean isTtlExpired(long timeMicros) {
    return deadlineMicros != 0 && deadlineMicros <= timeMicros;
  }

  public long getRemainingTtlMillis(long timeMicros) {
    return deadlineMicros == 0 ? 0 : Math.max(1, (deadlineMicros - timeMicros) / 1000);
  }

  public boolean hasValueEqualTo(byte[] value) {
    return valueLength == value.length
        && Arrays.equals(array(), valueOffset, valueOffset + valueLength, value, 0, value.length);
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(array(), valueOffset, valueOffset + valueLength);
  }
}
