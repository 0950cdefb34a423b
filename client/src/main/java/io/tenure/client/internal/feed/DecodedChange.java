package io.tenure.client.internal.feed;

import io.tenure.client.Change;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.log.EffectKind;
import io.tenure.runtime.ByteReader;
import java.util.Base64;

/** The implementation of {@link Change}. */
final class DecodedChange extends EncodedChange implements Change {
  private final int partition;
  private final boolean snapshot;

  DecodedChange(ByteReader reader, int partition, boolean snapshot) {
    super(reader);
    this.partition = partition;
    this.snapshot = snapshot;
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
   */
  @Override
  public String id() {
    return partition
        + "."
        + index()
        + "."
        + (SnapshotBound.writesRow(this)
            ? (kind() == Kind.PUT ? "k" : "l")
                + Base64.getUrlEncoder().withoutPadding().encodeToString(copyKeyBytes())
            : String.valueOf(ordinal()));
  }

  @Override
  public int partition() {
    return partition;
  }

  @Override
  public Kind kind() {
    return toKind(getEffectKind());
  }

  @Override
  public boolean isExpiry() {
    return switch (getEffectKind()) {
      case KEY_EXPIRE, LOCK_EXPIRE, LEASE_EXPIRE -> true;
      default -> false;
    };
  }

  @Override
  public boolean isSnapshot() {
    return snapshot;
  }

  @Override
  public String toString() {
    return "Change[id=%s, kind=%s, key=%s]".formatted(id(), kind(), key());
  }
}
