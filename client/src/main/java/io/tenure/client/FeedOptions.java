package io.tenure.client;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Immutable options of a {@link FeedReader}. By default it follows every change of every partition.
 * A start is resolved to a position when the reader opens.
 */
public sealed interface FeedOptions permits FeedOptionValues {
  /** Where a reader starts. */
  enum Start {
    EARLIEST,
    LATEST,
    SNAPSHOT,
    CURSOR,
    TIME
  }

  /** Starts at the oldest retained change. */
  static FeedOptions fromEarliest() {
    return new FeedOptionValues(Start.EARLIEST, null, null);
  }

  /**
   * Starts after every change acknowledged before the call that opens the reader, and before every
   * change requested after that call returns.
   */
  static FeedOptions fromLatest() {
    return new FeedOptionValues(Start.LATEST, null, null);
  }

  /**
   * Starts with the existing keys and held locks. Applying the rows and changes in the order of
   * delivery reproduces the store.
   */
  static FeedOptions fromSnapshot() {
    return new FeedOptionValues(Start.SNAPSHOT, null, null);
  }

  /**
   * Starts in each partition at the first change whose {@link Change#time} is not before {@code
   * time}, or at the partition's end if there is none yet. Opening fails with {@code
   * CURSOR_EXPIRED} if the history does not reach back that far.
   */
  static FeedOptions fromTime(Instant time) {
    if (time.isBefore(Instant.EPOCH) || time.isAfter(Instant.parse("9999-12-31T23:59:59Z"))) {
      throw new IllegalArgumentException(
          "time is %s; expected the years 1970 to 9999".formatted(time));
    }
    return new FeedOptionValues(Start.TIME, null, time);
  }

  /**
   * Returns the start that {@code text} names: {@code earliest}, {@code latest}, {@code snapshot},
   * or an ISO 8601 time with its offset.
   */
  static FeedOptions parseStart(String text) {
    try {
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "earliest" -> fromEarliest();
        case "latest" -> fromLatest();
        case "snapshot" -> fromSnapshot();
        default -> fromTime(OffsetDateTime.parse(text).toInstant());
      };
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          "the start is '%.100s'; expected earliest, latest, snapshot, or a time with its offset such as 2026-03-01T08:00:00Z"
              .formatted(text),
          exception);
    }
  }

  /**
   * Resumes the partitions of {@code cursor}. Set the prefix and the kinds that it was read with,
   * or narrower ones: opening throws {@link IllegalArgumentException} for any others.
   */
  static FeedOptions from(FeedCursor cursor) {
    return new FeedOptionValues(Start.CURSOR, Objects.requireNonNull(cursor, "cursor"), null);
  }

  /**
   * Delivers only keys and lock names that start with {@code prefix}. Any prefix but the empty one
   * excludes changes of leases.
   */
  FeedOptions prefix(String prefix);

  /**
   * Like {@link #prefix}, for any of up to 64 prefixes of 1 KiB in total. It replaces that prefix.
   */
  FeedOptions prefixes(Collection<String> alternatives);

  /** Delivers only changes of {@code kinds}. */
  FeedOptions kinds(Change.Kind... kinds);

  /** Reads only {@code partitions}. */
  FeedOptions partitions(Collection<Integer> partitions);

  /**
   * Finishes once every change acknowledged before the reader was opened, and any snapshot, has
   * been delivered. Later changes may be delivered too.
   */
  FeedOptions untilCaughtUp();

  /**
   * Replaces history that has expired by a snapshot of the keys and locks that were written after
   * the cursor, instead of failing with {@code CURSOR_EXPIRED}. Nothing that the cursor covers is
   * delivered again, unless a recovery lost its last record. The removals and the overwritten
   * values of that history are lost, so a {@link Change.Kind#HISTORY_GAP} precedes the rows, unless
   * the reader takes only puts and grants.
   */
  FeedOptions snapshotIfExpired();

  Start getStart();

  Optional<FeedCursor> getCursor();

  Optional<Instant> getTime();

  /** Returns the only prefix, or an empty string if there are several. */
  String getPrefix();

  /** Returns the prefixes in byte order, without those that start with another. */
  List<String> getPrefixes();

  Set<Change.Kind> getKinds();

  /** Returns the selected partitions, or an empty list for all of them. */
  List<Integer> getPartitions();

  boolean isUntilCaughtUp();

  boolean isSnapshotIfExpired();
}
