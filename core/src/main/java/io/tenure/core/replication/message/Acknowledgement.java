package io.tenure.core.replication.message;

import io.tenure.core.store.AgeSample;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.Message;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A follower's answer. {@code epoch} and {@code primaryEpoch} are the highest it has seen, so a
 * higher primary epoch deposes the receiver.
 *
 * @param timeMicros the follower's partition time (R11)
 * @param clockNanos the follower's node clock at that time
 * @param replacementCount how many {@link Append.TimeOrder#REPLACE} orders this round has brought
 * @param appendTimeMicros the primary's time in the last append that the follower has received
 * @param timeProof null unless the follower's partition time has missed a freeze. It is encoded
 *     last and only if present, so an earlier version ignores it.
 * @param storedTime null from a listed follower or an earlier version. It follows {@code
 *     timeProof}, which is then encoded as zeros if absent.
 * @param ageSamples by how much earlier records are older than {@code timeMicros} shows. They
 *     follow {@code storedTime} in the same way.
 */
public record Acknowledgement(
    int partition,
    long epoch,
    long primaryEpoch,
    long round,
    Status status,
    long index,
    long timeMicros,
    long clockNanos,
    long replacementCount,
    long appendTimeMicros,
    @Nullable TimeProof timeProof,
    @Nullable StoredTime storedTime,
    List<AgeSample> ageSamples)
    implements Message {
  private static final int AGE_SAMPLES_TAG = 1;
  private static final Status[] STATUSES = Status.values();
  private static final TimeProof EMPTY_PROOF = new TimeProof(0, 0, 0);
  private static final StoredTime EMPTY_STORED_TIME = new StoredTime(0, 0);

  /** The meaning of {@code index}. The ordinal is the wire value. */
  public enum Status {
    /** The log matches the primary's and is durable up to the index. */
    SYNCED,
    /** The same, while older history is still being copied. */
    SYNCED_WITHOUT_HISTORY,
    /** The follower needs the records after the index, which is its commit index. */
    RESEND
  }

  /**
   * The primary of {@code primaryEpoch} had the records up to {@code index}, and its clock would
   * show at least {@code provenMicros} had it kept running since then (R11).
   */
  public record TimeProof(long primaryEpoch, long index, long provenMicros) {}

  /**
   * The follower's journal has synced {@code counterSequence} (R19), and no copy with at least that
   * counter would restore a time above {@code maxTimeMicros} now (R11).
   */
  public record StoredTime(long counterSequence, long maxTimeMicros) {}

  /** Returns the follower's partition time at a later reading of its node clock. */
  public long extrapolateTimeMicros(long laterClockNanos) {
    return timeMicros + (laterClockNanos - clockNanos) / 1000;
  }

  @Override
  public int getType() {
    return FrameTypes.ACKNOWLEDGEMENT;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarInt(partition);
    writer.writeVarLong(epoch);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(round);
    writer.writeEnum(status);
    writer.writeVarLong(index);
    writer.writeVarLong(timeMicros);
    writer.writeLong(clockNanos);
    writer.writeVarLong(replacementCount);
    writer.writeVarLong(appendTimeMicros);
    boolean writesStoredTime = storedTime != null || !ageSamples.isEmpty();
    if (timeProof != null || writesStoredTime) {
      TimeProof proof = timeProof == null ? EMPTY_PROOF : timeProof;
      writer.writeVarLong(proof.primaryEpoch);
      writer.writeVarLong(proof.index);
      writer.writeVarLong(proof.provenMicros);
    }
    if (writesStoredTime) {
      StoredTime stored = storedTime == null ? EMPTY_STORED_TIME : storedTime;
      writer.writeVarLong(stored.counterSequence);
      writer.writeVarLong(stored.maxTimeMicros);
    }
    if (!ageSamples.isEmpty()) {
      Extensions.writeValue(writer, AGE_SAMPLES_TAG, ageSamples, AgeSample::encodeList);
    }
  }

  public static Acknowledgement decode(ByteReader reader) {
    return new Acknowledgement(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readEnum(STATUSES),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.getRemaining() == 0 ? null : decodeTimeProof(reader),
        reader.getRemaining() == 0 ? null : decodeStoredTime(reader),
        Objects.requireNonNullElse(
            Extensions.decode(reader).findValue(AGE_SAMPLES_TAG, AgeSample::decodeList),
            List.of()));
  }

  private static @Nullable TimeProof decodeTimeProof(ByteReader reader) {
    TimeProof proof =
        new TimeProof(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    return proof.equals(EMPTY_PROOF) ? null : proof;
  }

  private static @Nullable StoredTime decodeStoredTime(ByteReader reader) {
    StoredTime stored = new StoredTime(reader.readVarLong(), reader.readVarLong());
    return stored.equals(EMPTY_STORED_TIME) ? null : stored;
  }
}
