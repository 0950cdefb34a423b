package io.tenure.protocol.request;

import io.tenure.protocol.LockShare;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import java.util.List;
import java.util.Objects;

/**
 * A held lock, with its oldest grant. A {@link Result.Conflict} leaves the last four fields empty.
 *
 * @param remainingMillis the time until the holder's lease expires unless it is renewed
 * @param principal the owner of the holder's lease
 * @param address that of the request that created the holder's lease
 * @param waiters the head of the queue in the result of {@link Operation.ShowLock}, otherwise empty
 * @param sharedGrants all grants in order of token, or none if the lock is held exclusively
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
    List<Waiter> waiters,
    List<Grant> sharedGrants) {
  public static final int MAX_LISTED_WAITERS = 100;

  private static final int SHARED_GRANTS_TAG = 40;

  /** A lease in the lock's queue, with the same fields as the holder. */
  public record Waiter(
      String holder, long leaseId, String principal, String address, LockShare share) {
    private static final int SHARE_TAG = 40;

    public Waiter(String holder, long leaseId, String principal, String address) {
      this(holder, leaseId, principal, address, LockShare.EXCLUSIVE);
    }

    private void encode(ByteWriter writer) {
      writer.writeString(holder);
      writer.writeVarLong(leaseId);
      writer.writeString(principal);
      writer.writeString(address);
      Extensions.writeValue(
          writer, SHARE_TAG, share.isExclusive() ? null : share, LockShare::encode);
    }

    private static Waiter decode(ByteReader reader) {
      return new Waiter(
          reader.readString(),
          reader.readVarLong(),
          reader.readString(),
          reader.readString(),
          Objects.requireNonNullElse(
              Extensions.decode(reader).findValue(SHARE_TAG, LockShare::decode),
              LockShare.EXCLUSIVE));
    }
  }

  /** One grant of a lock. */
  public record Grant(
      String holder,
      long token,
      long leaseId,
      long remainingMillis,
      String principal,
      String address,
      LockShare share) {
    private void encode(ByteWriter writer) {
      writer.writeString(holder);
      writer.writeVarLong(token);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(remainingMillis);
      writer.writeString(principal);
      writer.writeString(address);
      share.encode(writer);
    }

    private static Grant decode(ByteReader reader) {
      return new Grant(
          reader.readString(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readString(),
          reader.readString(),
          LockShare.decode(reader));
    }
  }

  public LockStatus(
      byte[] name, String holder, long token, long leaseId, long remainingMillis, int waiterCount) {
    this(name, holder, token, leaseId, remainingMillis, waiterCount, "", "", List.of(), List.of());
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
        newWaiters,
        sharedGrants);
  }

  public LockStatus withSharedGrants(List<Grant> grants) {
    return new LockStatus(
        name,
        holder,
        token,
        leaseId,
        remainingMillis,
        waiterCount,
        principal,
        address,
        waiters,
        grants);
  }

  /** Returns the exclusive grant, or the shared ones. */
  public List<Grant> listGrants() {
    return sharedGrants.isEmpty()
        ? List.of(
            new Grant(
                holder, token, leaseId, remainingMillis, principal, address, LockShare.EXCLUSIVE))
        : sharedGrants;
  }

  void encode(ByteWriter writer) {
    writer.writeBytes(name);
    writer.writeString(holder);
    writer.writeVarLong(token);
    writer.writeVarLong(leaseId);
    writer.writeVarLong(remainingMillis);
    writer.writeVarInt(waiterCount);
    if (!principal.isEmpty()
        || !address.isEmpty()
        || !waiters.isEmpty()
        || !sharedGrants.isEmpty()) {
      writer.writeString(principal);
      writer.writeString(address);
      writer.writeStructures(waiters, Waiter::encode);
      Extensions.writeValue(
          writer,
          SHARED_GRANTS_TAG,
          sharedGrants.isEmpty() ? null : sharedGrants,
          (grants, content) -> content.writeStructures(grants, Grant::encode));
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
    if (reader.getRemaining() == 0) {
      return status;
    }
    status =
        status.withCallers(
            reader.readString(), reader.readString(), reader.readStructures(Waiter::decode));
    List<Grant> grants =
        Extensions.decode(reader)
            .findValue(SHARED_GRANTS_TAG, content -> content.readStructures(Grant::decode));
    return grants == null ? status : status.withSharedGrants(grants);
  }
}
