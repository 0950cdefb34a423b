package io.tenure.client.internal.feed;

import io.tenure.client.FeedCursor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** Encodes a cursor relative to an earlier one of the same cluster, in a few bits per partition. */
public final class CursorDifference {
  private CursorDifference() {}

  /** Returns null if {@code cursor} is behind {@code base} in a partition. */
  public static byte @Nullable [] encodeDifference(FeedCursor cursor, FeedCursor base) {
    PositionCursor difference = addIndexes(PositionCursor.of(cursor), PositionCursor.of(base), -1);
    if (difference == null) {
      return null;
    }
    try (InputStream input =
        new DeflaterInputStream(new ByteArrayInputStream(difference.toBytes()))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The caller bounds the size of {@code difference}, which can expand a thousandfold. */
  public static FeedCursor applyDifference(byte[] difference, FeedCursor base) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(difference))) {
      PositionCursor cursor =
          addIndexes(PositionCursor.decode(input.readAllBytes()), PositionCursor.of(base), 1);
      if (cursor == null) {
        throw new IllegalArgumentException("cursor does not match its base cursor");
      }
      return cursor;
    } catch (IOException e) {
      throw new IllegalArgumentException("cursor is truncated or altered: " + e.getMessage(), e);
    }
  }

  /** Adds {@code sign} times the indexes of {@code base}. Epochs are combined by exclusive or. */
  private static @Nullable PositionCursor addIndexes(
      PositionCursor cursor, PositionCursor base, int sign) {
    @Nullable Position[] positions = cursor.copyPositions();
    @Nullable Position[] basePositions = base.copyPositions();
    if (positions.length != basePositions.length) {
      return null;
    }
    for (int partition = 0; partition < positions.length; partition++) {
      Position position = positions[partition];
      Position basePosition = basePositions[partition];
      if (position != null && basePosition != null) {
        long index = position.index() + sign * basePosition.index();
        if (index < 0) {
          return null;
        }
        positions[partition] =
            new Position(
                index,
                position.primaryEpoch() ^ basePosition.primaryEpoch(),
                position.nextOrdinal(),
                position.snapshotBound(),
                position.pendingRowHashes());
      }
    }
    return cursor.withPositions(positions);
  }
}
