package io.tenure.client;

import io.tenure.protocol.Limits;
import io.tenure.protocol.feed.FeedFilter;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link FeedOptions}. */
final class FeedOptionValues implements FeedOptions {

  private final Start start;
  private final @Nullable FeedCursor cursor;
  private final @Nullable Instant time;
  private final List<String> prefixes;
  private final Set<Change.Kind> kinds;
  private final List<Integer> partitions;
  private final boolean untilCaughtUp;
  private final boolean snapshotIfExpired;

  FeedOptionValues(Start start, @Nullable FeedCursor cursor, @Nullable Instant time) {
    this(
        start,
        cursor,
        time,
        List.of(""),
        toSelectors(EnumSet.complementOf(EnumSet.of(Change.Kind.HISTORY_GAP))),
        List.of(),
        false,
        false);
  }

  private FeedOptionValues(
      Start start,
      @Nullable FeedCursor cursor,
      @Nullable Instant time,
      List<String> prefixes,
      Set<Change.Kind> kinds,
      List<Integer> partitions,
      boolean untilCaughtUp,
      boolean snapshotIfExpired) {
    this.start = start;
    this.cursor = cursor;
    this.time = time;
    this.prefixes = prefixes;
    this.kinds = kinds;
    this.partitions = partitions;
    this.untilCaughtUp = untilCaughtUp;
    this.snapshotIfExpired = snapshotIfExpired;
  }

  @Override
  public FeedOptions prefix(String prefix) {
    return prefixes(List.of(prefix));
  }

  @Override
  public FeedOptions prefixes(Collection<String> alternatives) {
    Limits.checkRange("prefix count", alternatives.size(), 1, FeedFilter.MAX_PREFIX_COUNT);
    Limits.checkRange(
        alternatives.size() == 1 ? "prefix length in bytes" : "total prefix length in bytes",
        String.join("", alternatives).getBytes(StandardCharsets.UTF_8).length,
        0,
        Limits.MAX_KEY_BYTES);
    for (String prefix : alternatives) {
      if (!StandardCharsets.UTF_8.newEncoder().canEncode(prefix)) {
        throw new IllegalArgumentException(
            "prefix '%s' has an unpaired surrogate".formatted(prefix));
      }
    }
    List<String> prefixes = FeedFilter.ofPrefixes(alternatives, 0).listPrefixes();
    return new FeedOptionValues(
        start, cursor, time, prefixes, kinds, partitions, untilCaughtUp, snapshotIfExpired);
  }

  @Override
  public FeedOptions kinds(Change.Kind... kinds) {
    Set<Change.Kind> selectedKinds = toSelectors(List.of(kinds));
    // Stored consumers and cursors have no such kind, so only their other kinds can imply it.
    if (selectedKinds.remove(Change.Kind.HISTORY_GAP)
        && Set.of(Change.Kind.PUT, Change.Kind.LOCK_GRANT).containsAll(selectedKinds)) {
      throw new IllegalArgumentException(
          "kinds has history_gap, which needs a kind other than put and lock_grant; add delete");
    }
    if (selectedKinds.isEmpty()) {
      throw new IllegalArgumentException("kinds is empty; name at least one kind");
    }
    return new FeedOptionValues(
        start, cursor, time, prefixes, selectedKinds, partitions, untilCaughtUp, snapshotIfExpired);
  }

  @Override
  public FeedOptions partitions(Collection<Integer> partitions) {
    if (partitions.isEmpty()) {
      throw new IllegalArgumentException("partitions is empty; name at least one partition");
    }
    return new FeedOptionValues(
        start,
        cursor,
        time,
        prefixes,
        kinds,
        List.copyOf(partitions),
        untilCaughtUp,
        snapshotIfExpired);
  }

  @Override
  public FeedOptions untilCaughtUp() {
    return new FeedOptionValues(
        start, cursor, time, prefixes, kinds, partitions, true, snapshotIfExpired);
  }

  @Override
  public FeedOptions snapshotIfExpired() {
    return new FeedOptionValues(
        start, cursor, time, prefixes, kinds, partitions, untilCaughtUp, true);
  }

  @Override
  public Start getStart() {
    return start;
  }

  @Override
  public Optional<FeedCursor> getCursor() {
    return Optional.ofNullable(cursor);
  }

  @Override
  public Optional<Instant> getTime() {
    return Optional.ofNullable(time);
  }

  @Override
  public String getPrefix() {
    return prefixes.size() == 1 ? prefixes.get(0) : "";
  }

  @Override
  public List<String> getPrefixes() {
    return prefixes;
  }

  @Override
  public Set<Change.Kind> getKinds() {
    return Collections.unmodifiableSet(kinds);
  }

  @Override
  public List<Integer> getPartitions() {
    return partitions;
  }

  @Override
  public boolean isUntilCaughtUp() {
    return untilCaughtUp;
  }

  @Override
  public boolean isSnapshotIfExpired() {
    return snapshotIfExpired;
  }

  /** Filters, cursors and stored consumers name a shared kind by its exclusive counterpart. */
  private static Set<Change.Kind> toSelectors(Collection<Change.Kind> kinds) {
    Set<Change.Kind> selectors = EnumSet.noneOf(Change.Kind.class);
    kinds.forEach(kind -> selectors.add(kind.toExclusive()));
    return selectors;
  }
}
