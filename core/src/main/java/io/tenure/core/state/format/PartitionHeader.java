package io.tenure.core.state.format;

import io.tenure.protocol.log.SiteHoldoff;
import io.tenure.protocol.request.CallOrigin;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scalar part of a partition's committed state. */
public final class PartitionHeader {
  /**
   * Precedes the extension list and its length. In a snapshot the header is followed by a row,
   * which starts with a section number.
   */
  private static final byte EXTENSIONS_MARKER = -1;

  private static final int AGES_INDEX_TAG = 1;
  private static final int HISTORY_FLOOR_TAG = 10;
  private static final int CHANGELESS_RUNS_TAG = 11;
  private static final int EPOCH_ENDS_TAG = 12;
  private static final int SEAL_ID_TAG = 90;
  private static final int SITE_HOLDOFF_TAG = 91;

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

  /** The index of the record from which deadlines are judged by ages (R11), or 0. */
  public long agesIndex;

  /** The first index that the feed promises, or 0 until a record has set it (R23). */
  public long historyFloor;

  /** Empty while {@link #historyFloor} is 0. */
  public ChangelessRuns changelessRuns = new ChangelessRuns();

  /** Differs between replicas, so only {@link #toStoredBytes} includes it. */
  public EpochEnds epochEnds = new EpochEnds();

  /** The id of the last applied record if that is a seal (S4), or 0. */
  public long sealId;

  public SiteHoldoff siteHoldoff = SiteHoldoff.NONE;

  /** Returns the fields that are equal on all replicas. */
  public byte[] toByteArray() {
    return encodeFields(null);
  }

  /** Returns all fields, for this replica's own store. */
  public byte[] toStoredBytes() {
    return encodeFields(epochEnds.isEmpty() ? null : epochEnds);
  }

  private byte[] encodeFields(@Nullable EpochEnds storedEnds) {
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
    ByteWriter extensions = new ByteWriter(16);
    Extensions.writeVarLong(extensions, AGES_INDEX_TAG, agesIndex);
    Extensions.writeVarLong(extensions, HISTORY_FLOOR_TAG, historyFloor);
    Extensions.writeValue(
        extensions,
        CHANGELESS_RUNS_TAG,
        changelessRuns.isEmpty() ? null : changelessRuns,
        ChangelessRuns::encode);
    Extensions.writeValue(extensions, EPOCH_ENDS_TAG, storedEnds, EpochEnds::encode);
    Extensions.writeVarLong(extensions, SEAL_ID_TAG, sealId);
    Extensions.writeValue(
        extensions,
        SITE_HOLDOFF_TAG,
        siteHoldoff.promotionIndex() == 0 ? null : siteHoldoff,
        SiteHoldoff::encode);
    if (extensions.getSize() > 0) {
      writer.writeByte(EXTENSIONS_MARKER);
      writer.writeBytes(extensions.toByteArray());
    }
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
    if (reader.getRemaining() > 0 && reader.getArray()[reader.getOffset()] == EXTENSIONS_MARKER) {
      reader.skip(1);
      Extensions extensions = Extensions.decode(new ByteReader(reader.readBytes()));
      agesIndex = extensions.getVarLong(AGES_INDEX_TAG);
      historyFloor = extensions.getVarLong(HISTORY_FLOOR_TAG);
      sealId = extensions.getVarLong(SEAL_ID_TAG);
      siteHoldoff =
          Objects.requireNonNullElse(
              extensions.findValue(SITE_HOLDOFF_TAG, SiteHoldoff::decode), SiteHoldoff.NONE);
      changelessRuns =
          Objects.requireNonNullElseGet(
              extensions.findValue(CHANGELESS_RUNS_TAG, ChangelessRuns::decode),
              ChangelessRuns::new);
      epochEnds =
          Objects.requireNonNullElseGet(
              extensions.findValue(EPOCH_ENDS_TAG, EpochEnds::decode), EpochEnds::new);
    }
  }
}
