package io.tenure.protocol.log;

import io.tenure.protocol.JobRow;
import io.tenure.protocol.Keys;
import io.tenure.protocol.LockShare;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Iterates over encoded effects without copying keys or values. Offsets refer to {@link #getArray}.
 */
public final class EffectReader {
  private static final EffectKind[] KINDS = EffectKind.values();
  private static final byte[] NO_BYTES = {};

  private final ByteReader reader;
  private EffectKind kind = EffectKind.PUT;
  private boolean shared;
  private int effectOffset;
  private int keyOffset;
  private int keyLength;
  private long leaseId;
  private long deadlineOrToken;
  private int payloadOffset;
  private int payloadLength;

  /**
   * Reads the effects that fill the remainder of {@code reader}. For a record, use {@link
   * RecordBody#openEffects}.
   */
  public EffectReader(ByteReader reader) {
    this.reader = reader;
  }

  /** Creates a reader for {@link #openRecord}. */
  public EffectReader() {
    this(new ByteReader(NO_BYTES));
  }

  /** Moves before the first effect of a record of any kind, and returns this reader. */
  public EffectReader openRecord(LogRecord record) {
    int offset = record.getEffectsOffset();
    reader.setRange(record.getBytes(), offset, record.getSize() - offset);
    return this;
  }

  /** Moves to the next effect, or returns false at the end. */
  public boolean readNext() {
    if (reader.getRemaining() == 0) {
      return false;
    }
    effectOffset = reader.getOffset();
    int kindCode = reader.readByte();
    shared = (kindCode & EffectKind.SHARED_FLAG) != 0;
    if ((kindCode & ~EffectKind.SHARED_FLAG) >= KINDS.length) {
      throw new MalformedDataException(kindCode + " is not a valid EffectKind");
    }
    kind = KINDS[kindCode & ~EffectKind.SHARED_FLAG];
    keyLength = reader.readVarInt();
    keyOffset = reader.getOffset();
    reader.skip(keyLength);
    leaseId = reader.readVarLong();
    deadlineOrToken = reader.readVarLong();
    payloadLength = reader.readVarInt();
    payloadOffset = reader.getOffset();
    reader.skip(payloadLength);
    return true;
  }

  /** Returns whether the next effect has {@code nextKind}, and is not one of a shared lock. */
  public boolean isFollowedBy(EffectKind nextKind) {
    return reader.getRemaining() > 0 && getArray()[reader.getOffset()] == nextKind.getCode(false);
  }

  public EffectKind getKind() {
    return kind;
  }

  /** Returns the share of a lock's or a waiter's effect. That of any other is exclusive. */
  public LockShare getShare() {
    return shared
        ? LockShare.decode(new ByteReader(getArray(), payloadOffset, payloadLength))
        : LockShare.EXCLUSIVE;
  }

  public byte[] getArray() {
    return reader.getArray();
  }

  /**
   * Returns the start of the encoded effect, which is self-contained and can be copied to another
   * buffer.
   */
  public int getEffectOffset() {
    return effectOffset;
  }

  public int getEffectLength() {
    return payloadOffset + payloadLength - effectOffset;
  }

  public boolean hasKeyPrefix(byte[] prefix) {
    return Keys.hasPrefix(getArray(), keyOffset, keyLength, prefix);
  }

  /** Returns whether the key or lock name starts with {@link Keys#INTERNAL_PREFIX}. */
  public boolean hasInternalKey() {
    return Keys.isInternal(getArray(), keyOffset, keyLength);
  }

  public boolean isJobRow() {
    return JobRow.isJobRow(getArray(), keyOffset, keyLength);
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(getArray(), keyOffset, keyOffset + keyLength);
  }

  public long getLeaseId() {
    return getDeadlineIndex() != 0 ? 0 : leaseId;
  }

  /** Returns the lease id as encoded, which in a put may be a deadline's index. */
  public long getLeaseField() {
    return leaseId;
  }

  private long getDeadlineIndex() {
    return kind == EffectKind.PUT && Effect.Put.isDeadlineIndex(leaseId, deadlineOrToken)
        ? leaseId
        : 0;
  }

  /** Returns the deadline of a put or a lease. */
  public long getDeadlineMicros() {
    return deadlineOrToken;
  }

  /** Returns the start of a put's value. */
  public int getValueOffset() {
    return payloadOffset;
  }

  public int getValueLength() {
    return payloadLength;
  }

  /** Decodes the current effect, copying its key and value. */
  public Effect toEffect() {
    ByteReader payload = new ByteReader(getArray(), payloadOffset, payloadLength);
    return switch (kind) {
      case PUT ->
          new Effect.Put(
              copyKey(),
              payload.readRaw(payloadLength),
              getLeaseId(),
              deadlineOrToken,
              getDeadlineIndex());
      case DELETE, KEY_EXPIRE -> new Effect.KeyRemoval(kind, copyKey(), leaseId);
      case LEASE_GRANT, LEASE_RENEW, LEASE_REVOKE, LEASE_RELEASE, LEASE_EXPIRE ->
          new Effect.LeaseChange(
              kind,
              leaseId,
              deadlineOrToken,
              payload.readVarLong(),
              payload.readBoolean(),
              payload.readString(),
              payload.getRemaining() == 0 ? 0 : payload.readLong(),
              payload.getRemaining() == 0 ? "" : payload.readString());
      case LOCK_GRANT, LOCK_RELEASE, LOCK_EXPIRE, WAITER_ADD, WAITER_REMOVE ->
          toLockChange(payload);
    };
  }

  boolean isShared() {
    return shared;
  }

  boolean hasClaimId() {
    return payloadLength > 0 && getArray()[payloadOffset] == Effect.LockChange.CLAIM_ID_MARKER;
  }

  private Effect toLockChange(ByteReader payload) {
    if (shared) {
      LockShare share = LockShare.decode(payload);
      return new Effect.LockChange(
          kind,
          copyKey(),
          leaseId,
          deadlineOrToken,
          payload.readString(),
          payload.readVarLong(),
          payload.readBoolean(),
          share);
    }
    long claimId = 0;
    if (hasClaimId()) {
      payload.skip(1);
      claimId = payload.readLong();
    }
    String holder =
        new String(getArray(), payload.getOffset(), payload.getRemaining(), StandardCharsets.UTF_8);
    return new Effect.LockChange(
        kind,
        copyKey(),
        leaseId,
        deadlineOrToken,
        holder,
        Math.abs(claimId),
        /* provisional= */ claimId < 0,
        LockShare.EXCLUSIVE);
  }
}
