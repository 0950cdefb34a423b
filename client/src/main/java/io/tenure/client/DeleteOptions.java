package io.tenure.client;

import io.tenure.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Immutable options of a delete. */
public final class DeleteOptions {
  private static final DeleteOptions DEFAULTS = new DeleteOptions(0, null);

  private final long expectedVersion;
  private final @Nullable Fence fence;

  private DeleteOptions(long expectedVersion, @Nullable Fence fence) {
    this.expectedVersion = expectedVersion;
    this.fence = fence;
  }

  /** Returns the options of an unconditional delete. */
  public static DeleteOptions defaults() {
    return DEFAULTS;
  }

  /** Requires that the key exists at {@code version}. */
  public DeleteOptions ifVersion(long version) {
    Limits.checkRange("expected version", version, 1, Long.MAX_VALUE);
    return new DeleteOptions(version, fence);
  }

  /** Fences the delete as {@link PutOptions#fencedBy(Lock)} fences a put. */
  public DeleteOptions fencedBy(Lock lock) {
    return fencedBy(lock.name(), lock.fencingToken());
  }

  public DeleteOptions fencedBy(String lockName, long fencingToken) {
    return new DeleteOptions(
        expectedVersion, new Fence(lockName, fencingToken).replaceFence(fence));
  }

  /** Returns the required version, or 0 if there is none. */
  public long getExpectedVersion() {
    return expectedVersion;
  }

  public @Nullable Fence getFence() {
    return fence;
  }
}
