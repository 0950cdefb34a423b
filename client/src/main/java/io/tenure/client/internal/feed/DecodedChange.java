package io.tenure.client.internal.feed;

import io.tenure.client.Change;
import io.tenure.client.LockMode;
import io.tenure.client.internal.call.Results;
import io.tenure.protocol.Origins;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.log.EffectKind;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/** The implementation of {@link Change}. */
final class DecodedChange extends EncodedChange implements Change {
  private final int partition;
  private final boolean snapshot;

  private final boolean keepsVersion1Id;

  DecodedChange(ByteReader reader, int partition, boolean snapshot, boolean keepsVersion1Id) {
    super(reader);
    this.partition = partition;
    this.snapshot = snapshot;
    this.keepsVersion1Id = keepsVersion1Id;
  }

  /** Encodes a {@link Kind#HISTORY_GAP} for a snapshot's delivery, which has no other deletion. */
  static FeedChanges encodeGap(long index) {
    ByteWriter writer = new ByteWriter();
    writeHeader(writer, index, 0, EffectKind.DELETE, 0, 0, 0);
    writer.writeBytes(new byte[0]);
    writer.writeBytes(new byte[0]);
    return new FeedChanges(List.of(), writer.getSize(), writer.toByteArray());
  }

  boolean isGap() {
    return snapshot && getEffectKind() == EffectKind.DELETE;
  }

  static Kind toKind(EffectKind kind) {
    return switch (kind) {
      case PUT -> Kind.PUT;
      case DELETE, KEY_EXPIRE -> Kind.DELETE;
      case LOCK_GRANT -> Kind.LOCK_GRANT;
      case LOCK_RELEASE -> Kind.LOCK_RELEASE;
      case LOCK_EXPIRE -> Kind.LOCK_EXPIRE;
      case WAITER_ADD -> Kind.WAITER_ADD;
      case WAITER_REMOVE -> Kind.WAITER_REMOVE;
      case LEASE_GRANT -> Kind.LEASE_GRANT;
      case LEASE_RENEW -> Kind.LEASE_RENEW;
      case LEASE_REVOKE -> Kind.LEASE_REVOKE;
      case LEASE_RELEASE -> Kind.LEASE_RELEASE;
      case LEASE_EXPIRE -> Kind.LEASE_EXPIRE;
    };
  }

  /**
   * A stored row has no ordinal, but a record writes each key and grants each lock at most once.
   * Release 0.1.0 used the ordinal for all changes of the log, so its readers still get that for
   * its records.
   */
  @Override
  public String id() {
    long origin = getOrigin();
    return (origin == 0
            ? partition + "." + index()
            : Origins.getPartition(origin) + "." + Origins.getIndex(origin))
        + "."
        + (SnapshotBound.writesRow(this) && !(keepsVersion1Id && isVersion1())
            ? (kind() == Kind.PUT ? "k" : "l")
                + Base64.getUrlEncoder().withoutPadding().encodeToString(copyKeyBytes())
            : isGap() ? "gap" : String.valueOf(ordinal()));
  }

  @Override
  public int partition() {
    return partition;
  }

  @Override
  public Kind kind() {
    if (isShared()) {
      return switch (getEffectKind()) {
        case LOCK_GRANT -> Kind.SHARED_LOCK_GRANT;
        case LOCK_RELEASE -> Kind.SHARED_LOCK_RELEASE;
        case LOCK_EXPIRE -> Kind.SHARED_LOCK_EXPIRE;
        case WAITER_ADD -> Kind.SHARED_WAITER_ADD;
        default -> Kind.SHARED_WAITER_REMOVE;
      };
    }
    return isGap() ? Kind.HISTORY_GAP : toKind(getEffectKind());
  }

  @Override
  public LockMode lockMode() {
    return Results.toLockMode(getShare());
  }

  @Override
  public boolean isExpiry() {
    return switch (getEffectKind()) {
      case KEY_EXPIRE, LOCK_EXPIRE, LEASE_EXPIRE -> true;
      default -> false;
    };
  }

  /** A call's record also holds the expiries that the call found due. */
  @Override
  public Optional<String> principal() {
    return Optional.of(getRecordPrincipal()).filter(name -> !name.isEmpty() && !isExpiry());
  }

  @Override
  public boolean isSnapshot() {
    return snapshot && !isGap();
  }

  @Override
  public String toString() {
    return "Change[id=%s, kind=%s, key=%s]".formatted(id(), kind(), key());
  }
}
