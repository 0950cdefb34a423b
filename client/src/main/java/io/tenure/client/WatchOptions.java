package io.tenure.client;

import io.tenure.client.internal.support.Operations;
import io.tenure.protocol.Keys;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Slots;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Immutable options of {@link TenureClient#watch}. */
public final class WatchOptions {
  private static final Set<Change.Kind> KEY_KINDS = Set.of(Change.Kind.PUT, Change.Kind.DELETE);
  private static final Set<Change.Kind> LOCK_KINDS =
      Set.of(Change.Kind.LOCK_GRANT, Change.Kind.LOCK_RELEASE, Change.Kind.LOCK_EXPIRE);
  private static final Set<Change.Kind> ALL_KINDS =
      Stream.concat(KEY_KINDS.stream(), LOCK_KINDS.stream())
          .collect(Collectors.toUnmodifiableSet());

  private final String name;
  private final boolean prefix;
  private final Set<Change.Kind> kinds;
  private final @Nullable FeedCursor cursor;

  private WatchOptions(
      String name, boolean prefix, Set<Change.Kind> kinds, @Nullable FeedCursor cursor) {
    byte[] bytes = Operations.encodeText("watched name", name);
    Limits.checkRange("watched name's length in bytes", bytes.length, 1, Limits.MAX_KEY_BYTES);
    if (prefix && Keys.isInternal(bytes)) {
      throw new IllegalArgumentException(
          "prefix %s is internal to Tenure, and cannot be watched"
              .formatted(Keys.formatKey(bytes)));
    }
    if (prefix && !Slots.hasHashTag(bytes)) {
      throw new IllegalArgumentException(
          "prefix %s has no complete {hash tag}, so its keys are in many partitions; read the feed with that prefix instead"
              .formatted(Keys.formatKey(bytes)));
    }
    this.name = name;
    this.prefix = prefix;
    this.kinds = kinds;
    this.cursor = cursor;
  }

  /** Watches the puts and deletes of {@code key}. */
  public static WatchOptions key(String key) {
    return new WatchOptions(key, false, KEY_KINDS, null);
  }

  /** Watches the grants of the lock {@code name}, and their ends. */
  public static WatchOptions lock(String name) {
    return new WatchOptions(name, false, LOCK_KINDS, null);
  }

  /** Watches both the key and the lock that are called {@code name}. */
  public static WatchOptions keyAndLock(String name) {
    return new WatchOptions(name, false, ALL_KINDS, null);
  }

  /**
   * Watches the keys and locks that start with {@code prefix}, which must contain a {@code {hash
   * tag}}.
   */
  public static WatchOptions prefix(String prefix) {
    return new WatchOptions(prefix, true, ALL_KINDS, null);
  }

  /**
   * Continues after {@code cursor} of an equal watch, instead of starting with the current state.
   */
  public WatchOptions resumeAfter(FeedCursor cursor) {
    return new WatchOptions(name, prefix, kinds, Objects.requireNonNull(cursor, "cursor"));
  }

  /** Returns the key, the lock name or the prefix. */
  public String getName() {
    return name;
  }

  public boolean isPrefix() {
    return prefix;
  }

  public Set<Change.Kind> getKinds() {
    return kinds;
  }

  public Optional<FeedCursor> getCursor() {
    return Optional.ofNullable(cursor);
  }
}
