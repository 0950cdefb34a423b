package io.tenure.client.internal.feed;

import io.tenure.client.FeedCursor;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.protocol.feed.FeedFilter;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link FeedCursor}. */
public final class PositionCursor implements FeedCursor {
  private static final long UNUSED_PRIMARY_EPOCH = Long.MAX_VALUE;

  private final UUID clusterId;
  private final FeedFilter filter;

  private final int partitionCount;

  /** Only the covered partitions, ascending, so that the cursor of a shard or a watch is cheap. */
  private final int[] partitions;

  /** The position of each of {@link #partitions}. */
  private final Position[] positions;

  private final boolean keepsVersion1Ids;

  PositionCursor(UUID clusterId, FeedFilter filter, @Nullable Position[] positions) {
    this(clusterId, filter, positions, /* keepsVersion1Ids= */ false);
  }

  /** {@code positionsByPartition} is null where the cursor does not cover the partition. */
  PositionCursor(
      UUID clusterId,
      FeedFilter filter,
      @Nullable Position[] positionsByPartition,
      boolean keepsVersion1Ids) {
    this.keepsVersion1Ids = keepsVersion1Ids;
    this.filter = filter;
    this.clusterId = clusterId;
    this.partitionCount = positionsByPartition.length;
    BitSet covered = new BitSet();
    for (int partition = 0; partition < partitionCount; partition++) {
      if (positionsByPartition[partition] != null) {
        covered.set(partition);
      }
    }
    this.partitions = covered.stream().toArray();

    this.positions = new Position[partitions.length];
    Arrays.setAll(positions, slot -> positionsByPartition[partitions[slot]]);
  }

  private PositionCursor(PositionCursor template, int[] partitions, Position[] positions) {
    this.keepsVersion1Ids = template.keepsVersion1Ids;
    this.filter = template.filter;
    this.clusterId = template.clusterId;
    this.partitionCount = template.partitionCount;
    this.partitions = partitions;
    this.positions = positions;
  }

  /** Returns a cursor at the start of the first partition, in place of an unreadable one. */
  public static PositionCursor createPlaceholder(UUID clusterId, int partitionCount) {
    @Nullable Position[] positions = new Position[partitionCount];
    positions[0] = Position.UNREAD;
    return new PositionCursor(clusterId, FeedFilter.ALL, positions);
  }

  public static PositionCursor of(FeedCursor cursor) {
    return cursor instanceof PositionCursor known ? known : decode(cursor.toBytes());
  }

  public UUID getClusterId() {
    return clusterId;
  }

  /**
   * Returns whether this cursor continues one of release 0.1.0, whose reader may have stored its
   * ids.
   */
  boolean keepsVersion1Ids() {
    return keepsVersion1Ids;
  }

  public FeedFilter getFilter() {
    return filter;
  }

  /** Returns false if a reader would still have to resolve the start of a partition. */
  public boolean isResolved() {
    return Arrays.stream(positions).allMatch(Position::isResolved);
  }

  /** Returns whether every position is resolved, outside a snapshot and between two records. */
  public boolean hasOnlyIndexes() {
    return Arrays.stream(positions)
        .allMatch(
            position ->
                position.isResolved()
                    && position.nextOrdinal() == 0
                    && position.snapshotBound() == null);
  }

  /** Returns the highest index that this cursor has passed in any partition. */
  public long getHighestIndex() {
    return Arrays.stream(listIndexes()).max().orElse(0);
  }

  public long[] listIndexes() {
    return Arrays.stream(positions).mapToLong(Position::index).toArray();
  }

  PositionCursor withPositions(@Nullable Position[] newPositions) {
    return new PositionCursor(clusterId, filter, newPositions, keepsVersion1Ids);
  }

  /** Returns this cursor with some partitions moved back to the indexes of their records. */
  public PositionCursor rewindTo(Map<Integer, Long> indexesByPartition) {
    @Nullable Position[] rewound = copyPositions();
    indexesByPartition.forEach(
        (partition, index) ->
            rewound[partition] = getPosition(partition).advanceTo(index, /* newPrimaryEpoch= */ 0));
    return withPositions(rewound);
  }

  PositionCursor withFilter(FeedFilter newFilter) {
    return new PositionCursor(clusterId, newFilter, copyPositions(), keepsVersion1Ids);
  }

  int getPartitionCount() {
    return partitionCount;
  }

  /** Returns the number of covered partitions, whose slots are in ascending order of partitions. */
  int getSlotCount() {
    return positions.length;
  }

  int getPartitionAt(int slot) {
    return partitions[slot];
  }

  Position getPositionAt(int slot) {
    return positions[slot];
  }

  /** Returns a negative number if {@code partition} is not covered. */
  private int findSlot(int partition) {
    return partitions.length == partitionCount
        ? partition
        : Arrays.binarySearch(partitions, partition);
  }

  private @Nullable Position findPosition(int partition) {
    int slot = findSlot(partition);
    return slot >= 0 ? positions[slot] : null;
  }

  /** Returns this cursor after the advances of covered partitions in {@code newestFirst}. */
  PositionCursor applyAdvances(List<Advances> newestFirst) {
    Position[] advanced = positions.clone();
    BitSet advancedSlots = new BitSet(positions.length);
    for (Advances advances : newestFirst) {
      for (int index = advances.getSize() - 1; index >= 0; index--) {
        int slot = findSlot(advances.getPartition(index));
        if (!advancedSlots.get(slot)) {
          advancedSlots.set(slot);
          advanced[slot] = advances.getEnd(index);
        }
      }
    }

    return new PositionCursor(this, partitions, advanced);
  }

  /**
   * Returns the covered partitions that can have changes for the filter. The others are never read.
   */
  List<Integer> listReadPartitions() {
    List<Integer> tagged = filter.listTaggedPartitions(partitionCount);
    return tagged.isEmpty()
        ? partitions()
        : tagged.stream().filter(partition -> findPosition(partition) != null).toList();
  }

  /** Throws unless this is a cursor of the cluster of {@code client}. */
  public void checkCluster(ClientEngine client) {
    if (!clusterId.equals(client.getClusterId())
        || partitionCount != client.getRoutes().getPartitionCount()) {
      throw Errors.toException(
          ErrorCode.WRONG_CLUSTER,
          "the cursor belongs to cluster %s; this is cluster %s"
              .formatted(clusterId, client.getClusterId()));
    }
  }

  Position getPosition(int partition) {
    Limits.checkRange("partition", partition, 0, partitionCount - 1L);
    Position position = findPosition(partition);
    if (position == null) {
      throw new IllegalArgumentException("cursor does not cover partition " + partition);
    }
    return position;
  }

  @Nullable Position[] copyPositions() {
    Position[] all = new Position[partitionCount];
    for (int slot = 0; slot < positions.length; slot++) {
      all[partitions[slot]] = positions[slot];
    }
    return all;
  }

  @Override
  public List<Integer> partitions() {
    return Arrays.stream(partitions).boxed().toList();
  }

  @Override
  public PositionCursor selectPartitions(Collection<Integer> selection) {
    if (selection.isEmpty()) {
      throw new IllegalArgumentException("partitions is empty; name at least one partition");
    }
    BitSet selected = new BitSet(partitionCount);
    for (int partition : selection) {
      Limits.checkRange("partition", partition, 0, partitionCount - 1L);
      selected.set(partition);
    }
    int[] selectedPartitions = selected.stream().toArray();
    Position[] selectedPositions = new Position[selectedPartitions.length];
    Arrays.setAll(selectedPositions, slot -> getPosition(selectedPartitions[slot]));
    return new PositionCursor(this, selectedPartitions, selectedPositions);
  }

  /**
   * Returns the partitions in which this cursor is beyond {@code other}, which must cover them all.
   */
  public List<Integer> listAdvancedPartitions(FeedCursor other) {
    PositionCursor base = requireSameCluster(other);
    return partitions().stream()
        .filter(partition -> getPosition(partition).index() > base.getPosition(partition).index())
        .toList();
  }

  /** Returns this cursor with those positions of {@code overlay} that are beyond its own. */
  public PositionCursor advanceTo(FeedCursor overlay) {
    PositionCursor other = requireSameCluster(overlay);
    @Nullable Position[] advanced = copyPositions();
    for (int partition : other.partitions()) {
      Position own = advanced[partition];
      if (own != null && other.getPosition(partition).index() > own.index()) {
        advanced[partition] = other.getPosition(partition);
      }
    }
    return withPositions(advanced);
  }

  public static PositionCursor mergeCursors(Collection<FeedCursor> cursors) {
    if (cursors.isEmpty()) {
      throw new IllegalArgumentException("cursors is empty; pass at least one cursor");
    }
    PositionCursor first = of(cursors.iterator().next());
    Position[] merged = new Position[first.partitionCount];
    FeedFilter mergedFilter = first.filter;
    boolean keepsVersion1Ids = false;
    for (FeedCursor cursor : cursors) {
      PositionCursor part = first.requireSameCluster(cursor);
      FeedFilter commonFilter = mergedFilter.intersectFilter(part.filter);
      if (commonFilter == null) {
        throw new IllegalArgumentException(
            "cursors have disjoint filters: %s, and %s"
                .formatted(Filters.formatFilter(mergedFilter), Filters.formatFilter(part.filter)));
      }
      mergedFilter = commonFilter;
      keepsVersion1Ids |= part.keepsVersion1Ids;
      for (int slot = 0; slot < part.positions.length; slot++) {
        int partition = part.partitions[slot];
        if (merged[partition] != null) {
          throw new IllegalArgumentException("two cursors cover partition " + partition);
        }
        merged[partition] = part.positions[slot];
      }
    }
    return new PositionCursor(first.clusterId, mergedFilter, merged, keepsVersion1Ids);
  }

  /**
   * Returns a cursor that lags at least as much as each of {@code cursors}, which must not be
   * empty. It is only for measuring lag. A higher position may be in a recovery's gap (R7), so each
   * position names a next record that does not exist, and counts as expired if a gap follows it.
   */
  public static PositionCursor computeLowerBound(List<FeedCursor> cursors) {
    PositionCursor first = of(cursors.get(0));
    Position[] lowest = new Position[first.partitionCount];
    for (FeedCursor cursor : cursors) {
      PositionCursor part = first.requireSameCluster(cursor);
      for (int partition : part.listReadPartitions()) {
        Position position = part.getPosition(partition);
        if (lowest[partition] == null || position.index() < lowest[partition].index()) {
          lowest[partition] =
              new Position(Math.max(0, position.index()), UNUSED_PRIMARY_EPOCH, 1, null);
        }
      }
    }
    return new PositionCursor(first.clusterId, FeedFilter.ALL, lowest);
  }

  @Override
  public boolean hasReached(FeedCursor other) {
    PositionCursor target = requireSameCluster(other);
    return target.listReadPartitions().stream()
        .allMatch(partition -> getPosition(partition).hasReached(target.getPosition(partition)));
  }

  private PositionCursor requireSameCluster(FeedCursor cursor) {
    PositionCursor other = of(cursor);
    if (!other.clusterId.equals(clusterId) || other.partitionCount != partitionCount) {
      throw new IllegalArgumentException(
          "cursors belong to different clusters: %s and %s".formatted(clusterId, other.clusterId));
    }
    return other;
  }

  @Override
  public boolean isSnapshotComplete() {
    return listReadPartitions().stream()
        .allMatch(partition -> getPosition(partition).snapshotBound() == null);
  }

  @Override
  public byte[] toBytes() {
    return CursorCodec.encodeCursor(this);
  }

  public static PositionCursor decode(byte[] bytes) {
    return CursorCodec.decodeCursor(bytes);
  }

  public static PositionCursor parseText(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text.replace("\uFEFF", "").strip());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("cursor is not URL-safe Base64: " + e.getMessage(), e);
    }
    return decode(bytes);
  }

  @Override
  public String toString() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(toBytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PositionCursor cursor && Arrays.equals(toBytes(), cursor.toBytes());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(toBytes());
  }
}
