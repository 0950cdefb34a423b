package io.tenure.protocol.request;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;

/**
 * A held lock. A {@link Result.Conflict} leaves the last three fields empty.
 *
 * @param remainingMillis the time until the holder's lease expires unless it is renewed
 * @param principal the owner of the holder's lease
 * @param address that of the request that created the holder's lease
 * @param waiters the head of the queue in the result of {@link Operation.ShowLock}, otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record LockStatus(
    byte[] name,
    String holder,
    long token,
    long leaseId,
    long remainingMillis,
    int waiterCount,
    String principal,
    String address,
    List<Waiter> waiters) {
  public static final int MAX_LISTED_WAITERS = 100;

  /** A lease in the lock's queue, with the same fields as the holder. */
  public record Waiter(String holder, long leaseId, String principal, String address) {
    private void encode(ByteWriter writer) {
      writer.writeString(holder);
      writer.writeVarLong(leaseId);
      writer.writeString(principal);
      writer.writeString(address);
    }

    private static Waiter decode(ByteReader reader) {
      return new Waiter(
          reader.readString(), reader.readVarLong(), reader.readString(), reader.readString());
    }
  }

  public LockStatus(
      byte[] name, String holder, long token, long leaseId, long remainingMillis, int waiterCount) {
    this(name, holder, token, leaseId, remainingMillis, waiterCount, "", "", List.of());
  }

  public LockStatus withCallers(String newPrincipal, String newAddress, List<Waiter> newWaiters) {
    return new LockStatus(
        name,
        holder,
        token,
        leaseId,
        remainingMillis,
        waiterCount,
        newPrincipal,
        newAddress,
        newWaiters);
  }

  void encode(ByteWriter writer) {
    writer.writeBytes(name);
    writer.writeString(holder);
    writer.writeVarLong(token);
    writer.writeVarLong(leaseId);
    writer.writeVarLong(remainingMillis);
    writer.writeVarInt(waiterCount);
    if (!principal.isEmpty() || !address.isEmpty() || !waiters.isEmpty()) {
      writer.writeString(principal);
      writer.writeString(address);
      writer.writeStructures(waiters, Waiter::encode);
    }
  }

  static LockStatus decode(ByteReader reader) {
    LockStatus status =
        new LockStatus(
            reader.readBytes(),
            reader.readString(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarLong(),
            reader.readVarInt());
    return reader.getRemaining() == 0
        ? status
        : status.withCallers(
            reader.readString(), reader.readString(), reader.readStructures(Waiter::decode));
  }
}
