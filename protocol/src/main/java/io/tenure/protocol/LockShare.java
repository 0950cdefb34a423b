package io.tenure.protocol;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The part of a lock that a claim takes: {@code weight} of {@code capacity}. Both are 0 for an
 * exclusive claim, which takes the whole lock whatever the capacity of the others.
 */
public record LockShare(int capacity, int weight) {
  public static final LockShare EXCLUSIVE = new LockShare(0, 0);

  /** Returns a share that is not exclusive, after checking the limits. */
  public static LockShare of(long capacity, long weight) {
    Limits.checkRange("permits", capacity, 1, Limits.MAX_LOCK_CAPACITY);
    Limits.checkRange("weight", weight, 1, capacity);
    return new LockShare((int) capacity, (int) weight);
  }

  public boolean isExclusive() {
    return capacity == 0 && weight == 0;
  }

  public void encode(ByteWriter writer) {
    writer.writeVarInt(capacity);
    writer.writeVarInt(weight);
  }

  public static LockShare decode(ByteReader reader) {
    return new LockShare(reader.readVarInt(), reader.readVarInt());
  }

  /** The JDK would cache a generated method, and with it the application's class loader. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LockShare that && capacity == that.capacity && weight == that.weight;
  }

  @Override
  public int hashCode() {
    return 31 * capacity + weight;
  }
}
