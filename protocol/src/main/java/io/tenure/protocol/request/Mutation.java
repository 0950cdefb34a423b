package io.tenure.protocol.request;

import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.LockShare;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A change to one key or lock, sent by itself or in an {@link Operation.Transaction}. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Mutation extends Operation {
  /** Returns the key, or null for a change of a lock. */
  default byte @Nullable [] findKey() {
    if (this instanceof Put put) {
      return put.key();
    } else if (this instanceof Delete delete) {
      return delete.key();
    } else if (this instanceof Increment increment) {
      return increment.key();
    }
    return this instanceof Delay delay ? delay.key() : null;
  }

  /** Decodes the fields that follow {@code type}. */
  static Mutation decodeFields(int type, ByteReader reader) {
    return switch (type) {
      case Put.TYPE ->
          new Put(
              reader.readBytes(), reader.readBytes(), reader.readVarLong(), reader.readVarLong());
      case Delete.TYPE -> new Delete(reader.readBytes());
      case Increment.TYPE -> new Increment(reader.readBytes(), reader.readLong());
      case Increment.BOUNDED_TYPE ->
          new Increment(
              reader.readBytes(), reader.readLong(), reader.readLong(), reader.readLong());
      case Delay.TYPE -> new Delay(reader.readBytes(), reader.readVarLong());
      case Acquire.TYPE, Acquire.SHARED_TYPE ->
          new Acquire(
              reader.readBytes(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readString(),
              reader.readBoolean(),
              ReleaseSecret.decode(reader),
              type == Acquire.TYPE ? LockShare.EXCLUSIVE : LockShare.decode(reader));
      case Release.TYPE ->
          new Release(reader.readBytes(), reader.readVarLong(), ReleaseSecret.decode(reader));
      default -> throw new UnsupportedOperationTypeException("operation", type);
    };
  }

  /**
   * Replaces a key's value, TTL and lease. Gets {@link Result.Written}.
   *
   * @param ttlMillis the time after which the key expires, or 0
   * @param leaseId the lease with which the key ends, or 0; excludes {@code ttlMillis}. A restore
   *     sends one of {@link io.tenure.protocol.Origins} instead
   */
  record Put(byte[] key, byte[] value, long ttlMillis, long leaseId) implements Mutation {
    static final int TYPE = 0;

    public Put(byte[] key, byte[] value) {
      this(key, value, 0, LeaseIds.NONE);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
      writer.writeBytes(value);
      writer.writeVarLong(ttlMillis);
      writer.writeVarLong(leaseId);
    }
  }

  /** Deletes a key. Gets {@link Result.Written}. Deleting an absent key has no effect. */
  record Delete(byte[] key) implements Mutation {
    static final int TYPE = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
    }
  }

  /**
   * Adds {@code delta} to a key's decimal value, which is 0 for an absent key, and keeps its TTL
   * and lease. Gets {@link Result.Written}, or a {@link Result.Conflict} with {@code
   * CONDITION_FAILED} unless the value is a 64-bit integer, and the sum is from {@code minimum} to
   * {@code maximum}.
   */
  record Increment(byte[] key, long delta, long minimum, long maximum) implements Mutation {
    static final int TYPE = 17;
    static final int BOUNDED_TYPE = 24;

    public Increment(byte[] key, long delta) {
      this(key, delta, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    private boolean isBounded() {
      return minimum != Long.MIN_VALUE || maximum != Long.MAX_VALUE;
    }

    @Override
    public @Nullable String findLevel3Feature() {
      return isBounded() ? "an increment with bounds" : null;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(isBounded() ? BOUNDED_TYPE : TYPE);
      writer.writeBytes(key);
      writer.writeLong(delta);
      if (isBounded()) {
        writer.writeLong(minimum);
        writer.writeLong(maximum);
      }
    }
  }

  /**
   * Keeps claims from a job for {@code delayMillis}, or until its key is written again. 0 ends a
   * delay. It takes effect after the transaction's write of the key, if any, and has no effect on
   * an absent key. Gets {@link Result.Written}.
   */
  record Delay(byte[] key, long delayMillis) implements Mutation {
    static final int TYPE = 27;

    @Override
    public String findLevel3Feature() {
      return "the delay of a job";
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
      writer.writeVarLong(delayMillis);
    }
  }

  /**
   * Acquires a lock. By itself it gets {@link Result.LockGranted}, {@link Result.Queued} or a
   * {@link Result.Conflict} with {@code LOCK_HELD}. A lease that already holds or waits for the
   * lock always gets the conflict. A capacity other than that of the lock's holders and waiters
   * gets one with {@code CONDITION_FAILED}.
   *
   * @param leaseId an existing lease, whose deadline does not change, or 0 to create one that ends
   *     when it no longer holds or waits for a lock
   * @param periodMillis the period of the new lease, which also runs while it waits; ignored with a
   *     {@code leaseId}
   * @param holder a label that other clients see
   * @param queue whether to join the lock's FIFO queue if it is held
   * @param secret the release secret of the new lease (R20); with a {@code leaseId}, none or that
   *     of the lease
   */
  record Acquire(
      byte[] name,
      long leaseId,
      long periodMillis,
      String holder,
      boolean queue,
      ReleaseSecret secret,
      LockShare share)
      implements Mutation {
    static final int TYPE = 2;

    /** With a share, which an earlier release must refuse rather than skip. */
    static final int SHARED_TYPE = 20;

    public Acquire(
        byte[] name,
        long leaseId,
        long periodMillis,
        String holder,
        boolean queue,
        ReleaseSecret secret) {
      this(name, leaseId, periodMillis, holder, queue, secret, LockShare.EXCLUSIVE);
    }

    public Acquire(byte[] name, long leaseId, long periodMillis, String holder, boolean queue) {
      this(name, leaseId, periodMillis, holder, queue, ReleaseSecret.NONE);
    }

    /** Returns the lease under which the record at {@code index} granted the lock. */
    public long getGrantLeaseId(int partition, long index) {
      return leaseId != LeaseIds.NONE ? leaseId : LeaseIds.createLeaseId(partition, index);
    }

    @Override
    public @Nullable String findLevel3Feature() {
      return share.isExclusive() ? null : "a shared lock or permit";
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(share.isExclusive() ? TYPE : SHARED_TYPE);
      writer.writeBytes(name);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(periodMillis);
      writer.writeString(holder);
      writer.writeBoolean(queue);
      secret.encode(writer);
      if (!share.isExclusive()) {
        share.encode(writer);
      }
    }
  }

  /**
   * Releases a lock and grants it to the next waiter. Gets {@link Result.Written} or a {@link
   * Result.Conflict} with {@code STALE_TOKEN}. If the grant's lease has another secret than {@code
   * secret}, that lease is revoked instead (R20).
   */
  record Release(byte[] name, long token, ReleaseSecret secret) implements Mutation {
    static final int TYPE = 3;

    public Release(byte[] name, long token) {
      this(name, token, ReleaseSecret.NONE);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(name);
      writer.writeVarLong(token);
      secret.encode(writer);
    }
  }
}
