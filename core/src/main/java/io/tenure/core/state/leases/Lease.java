package io.tenure.core.state.leases;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.state.format.Keyspace;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A lease that has not ended in the log. */
public final class Lease extends MetadataRow<Lease> {
  private static final int DEADLINE_INDEX_TAG = 1;

  public final long id;
  public final int periodMillis;
  public final boolean endsWithLocks;
  public final String owner;

  /** Where the request that created this lease came from. Empty if release 0.1.0 created it. */
  public final String address;

  /** The hash of the secret that ends this lease and its grants at once (R20), or 0. */
  public final long secretHash;

  // As of the last appended record.

  /** As its record states it. {@link LeaseIndex#getDueMicros} tells when it is due. */
  public long deadlineMicros;

  /** The index of that record. It may be 0 for one before the start of the ages. */
  public long deadlineIndex;

  public boolean revoked;

  /** As of the last applied record, or 0 if that precedes the lease's grant. */
  public long committedDeadlineMicros;

  public long committedDeadlineIndex;

  public boolean committedRevoked;

  // The position in the DeadlineQueue.
  @Nullable Lease earlier;
  @Nullable Lease later;
  int heapIndex;

  private final short textBytes;
  private @Nullable Claim newestClaim;
  private @Nullable Attachment newestAttachment;
  private int claimCount;
  private int keyCount;

  Lease(
      Effect.LeaseChange change,
      int hash,
      String owner,
      String address,
      int textBytes,
      MemoryAccount account) {
    super(hash, account);
    this.id = change.leaseId();
    this.periodMillis = Math.toIntExact(change.periodMillis());
    this.endsWithLocks = change.endsWithLocks();
    this.owner = owner;
    this.address = address;
    this.textBytes = (short) Math.min(Short.MAX_VALUE, textBytes);
    this.secretHash = change.secretHash();
    this.deadlineMicros = change.deadlineMicros();
    this.revoked = change.kind() == EffectKind.LEASE_REVOKE;
  }

  public int getKeyCount() {
    return keyCount;
  }

  /** Returns a copy of the attached keys. */
  public List<byte[]> listKeys() {
    return keyCount == 0
        ? List.of()
        : LeaseMember.listMembers(newestAttachment).stream()
            .map(attachment -> attachment.name)
            .toList();
  }

  void addAttachment(Attachment attachment) {
    keyCount++;
    newestAttachment = LeaseMember.linkMember(newestAttachment, attachment);
  }

  void removeAttachment(Attachment attachment) {
    keyCount--;
    newestAttachment = LeaseMember.unlinkMember(newestAttachment, attachment);
  }

  public int getClaimCount() {
    return claimCount;
  }

  /** Returns a copy of the claims. */
  public List<Claim> listClaims() {
    return LeaseMember.listMembers(newestClaim);
  }

  @Nullable Claim findClaim(byte[] name, int nameHash) {
    Claim claim = newestClaim;
    while (claim != null && (claim.hash != nameHash || !Arrays.equals(claim.name, name))) {
      claim = claim.older;
    }
    return claim;
  }

  void addClaim(Claim claim) {
    claimCount++;
    newestClaim = LeaseMember.linkMember(newestClaim, claim);
  }

  void removeClaim(Claim claim) {
    claimCount--;
    newestClaim = LeaseMember.unlinkMember(newestClaim, claim);
  }

  public Effect createEffect(EffectKind kind, long newDeadlineMicros) {
    boolean storedAsRow = kind == EffectKind.LEASE_GRANT || kind == EffectKind.LEASE_REVOKE;
    return new Effect.LeaseChange(
        kind,
        id,
        newDeadlineMicros,
        periodMillis,
        endsWithLocks,
        owner,
        storedAsRow ? secretHash : 0,
        storedAsRow ? address : "");
  }

  @Override
  byte[] createStoreKey(Keyspace keyspace) {
    return keyspace.createOrderedKey(Keyspace.LEASES, id);
  }

  @Override
  Effect toEffect() {
    return createEffect(
        committedRevoked ? EffectKind.LEASE_REVOKE : EffectKind.LEASE_GRANT,
        committedDeadlineMicros);
  }

  /** Replicas agree only on the indexes after {@code agesIndex}, and need no others. */
  @Override
  long getStoredDeadlineIndex(long agesIndex) {
    return agesIndex != 0 && committedDeadlineIndex > agesIndex ? committedDeadlineIndex : 0;
  }

  /** Writes what follows the effect in a stored row. */
  static void encodeDeadlineIndex(long index, ByteWriter writer) {
    Extensions.writeVarLong(writer, DEADLINE_INDEX_TAG, index);
  }

  public static long decodeDeadlineIndex(ByteReader reader) {
    return Extensions.decode(reader).getVarLong(DEADLINE_INDEX_TAG);
  }

  @Override
  int estimateStoredBytes() {
    return 64 + owner.length();
  }

  @Override
  int estimateBytes() {
    return 168 + textBytes;
  }
}
