package io.tenure.protocol.log;

import io.tenure.protocol.LockShare;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One change in a record. A record lists every change explicitly: a lease's end follows one effect
 * for each of its keys, locks and waits.
 *
 * <p>All effects share one layout, so that {@link EffectReader} can skip them: kind, key, lease id,
 * a deadline or token, and a payload with its length. Deadlines are partition time.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Effect {
  EffectKind kind();

  /** Returns the key or lock name, which is empty for a {@link LeaseChange}. */
  byte[] key();

  /** Returns the lease concerned, or 0. */
  long leaseId();

  void encode(ByteWriter writer);

  static Effect decode(ByteReader reader) {
    EffectReader effects = new EffectReader(reader);
    if (!effects.readNext()) {
      throw new MalformedDataException("expected an effect, but 0 bytes remain");
    }
    return effects.toEffect();
  }

  private static void encodeHeader(Effect effect, long deadlineOrToken, ByteWriter writer) {
    encodeHeader(effect, effect.leaseId(), deadlineOrToken, writer);
  }

  private static void encodeHeader(
      Effect effect, long leaseField, long deadlineOrToken, ByteWriter writer) {
    writer.writeByte(
        effect.kind().getCode(effect instanceof LockChange change && !change.share.isExclusive()));
    writer.writeBytes(effect.key());
    writer.writeVarLong(leaseField);
    writer.writeVarLong(deadlineOrToken);
  }

  /**
   * A key's new value, whose version is the record's index. {@code deadlineMicros} is 0 without a
   * TTL.
   *
   * @param deadlineIndex the index of the earlier record whose deadline this put keeps, or 0. A key
   *     with a TTL has no lease, so it is encoded as the lease id. It needs feature level 3.
   */
  record Put(byte[] key, byte[] value, long leaseId, long deadlineMicros, long deadlineIndex)
      implements Effect {
    public Put(byte[] key, byte[] value, long leaseId, long deadlineMicros) {
      this(key, value, leaseId, deadlineMicros, 0);
    }

    /** Returns whether the encoded {@code leaseField} of a put is a deadline's index. */
    public static boolean isDeadlineIndex(long leaseField, long deadlineMicros) {
      return deadlineMicros != 0 && leaseField > 0;
    }

    @Override
    public EffectKind kind() {
      return EffectKind.PUT;
    }

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(this, deadlineIndex != 0 ? deadlineIndex : leaseId, deadlineMicros, writer);
      writer.writeBytes(value);
    }
  }

  /**
   * A {@code DELETE} or {@code KEY_EXPIRE}. {@code leaseId} is set if the key ended with its lease.
   */
  record KeyRemoval(EffectKind kind, byte[] key, long leaseId) implements Effect {
    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(this, 0, writer);
      writer.writeVarInt(0);
    }
  }

  /**
   * One of the {@code LEASE_} kinds, with the lease's whole state.
   *
   * @param endsWithLocks whether an acquisition created the lease, so that it ends once it neither
   *     holds nor waits for a lock
   * @param owner the principal that created the lease
   * @param secretHash the hash of the release secret (R20) in a grant or revocation, otherwise 0
   * @param address that of the lease's creator in a grant or revocation, otherwise empty
   */
  record LeaseChange(
      EffectKind kind,
      long leaseId,
      long deadlineMicros,
      long periodMillis,
      boolean endsWithLocks,
      String owner,
      long secretHash,
      String address)
      implements Effect {
    private static final byte[] NO_KEY = {};

    @Override
    public byte[] key() {
      return NO_KEY;
    }

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(this, deadlineMicros, writer);
      int lengthOffset = writer.getSize();
      writer.writeByte(0);
      writer.writeVarLong(periodMillis);
      writer.writeBoolean(endsWithLocks);
      writer.writeString(owner);
      if (secretHash != 0 || !address.isEmpty()) {
        writer.writeLong(secretHash);
      }
      if (!address.isEmpty()) {
        writer.writeString(address);
      }
      int length = writer.getSize() - lengthOffset - 1;
      if (length <= Byte.MAX_VALUE) {
        writer.getArray()[lengthOffset] = (byte) length;
      } else {
        byte[] payload = Arrays.copyOfRange(writer.getArray(), lengthOffset + 1, writer.getSize());
        writer.truncate(lengthOffset);
        writer.writeBytes(payload);
      }
    }
  }

  /**
   * One of the {@code LOCK_} and {@code WAITER_} kinds, for the lock named {@code key}.
   *
   * @param token the token of the grant that starts or ends, or 0 for a waiter
   * @param claimId in a grant that continues an earlier claim, the index of the record that created
   *     the claim; otherwise 0
   * @param provisional whether this is a grant with a {@code claimId} that no primary may announce
   */
  record LockChange(
      EffectKind kind,
      byte[] key,
      long leaseId,
      long token,
      String holder,
      long claimId,
      boolean provisional,
      LockShare share)
      implements Effect {
    /** Precedes a claim id in the payload. No UTF-8 text has this byte. */
    static final byte CLAIM_ID_MARKER = (byte) 0xFF;

    public LockChange(EffectKind kind, byte[] key, long leaseId, long token, String holder) {
      this(kind, key, leaseId, token, holder, 0, /* provisional= */ false, LockShare.EXCLUSIVE);
    }

    @Override
    public void encode(ByteWriter writer) {
      encodeHeader(this, token, writer);
      if (!share.isExclusive()) {
        writer.writeBytes(encodeSharedPayload());
        return;
      }
      if (claimId == 0) {
        writer.writeString(holder);
        return;
      }
      byte[] label = holder.getBytes(StandardCharsets.UTF_8);
      writer.writeVarInt(1 + Long.BYTES + label.length);
      writer.writeByte(CLAIM_ID_MARKER);
      writer.writeLong(provisional ? -claimId : claimId);
      writer.writeRaw(label, 0, label.length);
    }

    private byte[] encodeSharedPayload() {
      ByteWriter payload = new ByteWriter(64);
      share.encode(payload);
      payload.writeString(holder);
      payload.writeVarLong(claimId);
      payload.writeBoolean(provisional);
      return payload.toByteArray();
    }
  }
}
