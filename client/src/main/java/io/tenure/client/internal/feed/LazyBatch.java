package io.tenure.client.internal.feed;

import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.protocol.Limits;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.runtime.ByteReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A batch that is decompressed and decoded by the first thread that asks for its changes. */
final class LazyBatch implements FeedBatch {
  private final List<Delivery> deliveries;
  private final LazyCursor start;
  private final LazyCursor end;

  /** For each advance, the number of changes up to its end. */
  private int[] endOffsets = {};

  private @Nullable List<DecodedChange> changes;

  LazyBatch(LazyCursor start, List<Delivery> deliveries) {
    this.deliveries = deliveries;
    this.start = start;
    this.end = start.addAdvances(deliveries.stream().map(Delivery::advances).toList());
  }

  LazyCursor getEnd() {
    return end;
  }

  @Override
  public List<Change> changes() {
    return Collections.unmodifiableList(decodeChanges());
  }

  private synchronized List<DecodedChange> decodeChanges() {
    if (changes != null) {
      return changes;
    }
    List<DecodedChange> decoded =
        new ArrayList<>(
            deliveries.stream().mapToInt(each -> each.advances().getTotalChangeCount()).sum());
    endOffsets = new int[deliveries.stream().mapToInt(each -> each.advances().getSize()).sum()];
    int advanceIndex = 0;
    for (Delivery delivery : deliveries) {
      ByteReader reader = delivery.frame().openChanges();
      for (int index = 0; index < delivery.advances().getSize(); index++) {
        decodeAdvance(delivery, index, reader, decoded);
        endOffsets[advanceIndex++] = decoded.size();
      }
    }
    changes = decoded;
    return decoded;
  }

  private void decodeAdvance(
      Delivery delivery, int index, ByteReader reader, List<DecodedChange> decoded) {
    Advances advances = delivery.advances();
    Advance advance = advances.findDetailed(index);
    for (int count = advances.getChangeCount(index); count > 0; count--) {
      DecodedChange change =
          new DecodedChange(
              reader, advances.getPartition(index), delivery.snapshot(), start.keepsVersion1Ids());
      if ((advance != null && delivery.snapshot())
          ? change.isGap() || advance.from().needsRow(change)
          : change.hasKnownKind()
              && matchesAlternatives(change)
              && (advance == null || advance.from().needsChange(change))) {
        decoded.add(change);
      }
    }
  }

  /** A node that does not know several prefixes sends the changes of all names. */
  private boolean matchesAlternatives(Change change) {
    FeedFilter filter = start.getFilter();
    return filter.alternatives().isEmpty() || filter.hasPrefixOf(change.key());
  }

  @Override
  public FeedCursor cursor() {
    return end.toCursor();
  }

  @Override
  public FeedCursor cursorAfter(int changeCount) {
    List<DecodedChange> decoded = decodeChanges();
    Limits.checkRange("changeCount", changeCount, 0, decoded.size());
    if (changeCount == decoded.size()) {
      return cursor();
    }
    List<Advance> advances = new ArrayList<>(endOffsets.length);
    for (Delivery delivery : deliveries) {
      for (int index = 0; index < delivery.advances().getSize(); index++) {
        advances.add(delivery.advances().getAdvance(index));
      }
    }
    List<Advance> passed = new ArrayList<>();
    int passedChangeCount = 0;
    while (passed.size() < advances.size() && endOffsets[passed.size()] <= changeCount) {
      passedChangeCount = endOffsets[passed.size()];
      passed.add(advances.get(passed.size()));
    }
    if (passedChangeCount < changeCount) {
      Advance split = advances.get(passed.size());
      DecodedChange next = decoded.get(changeCount);
      Position position =
          next.isSnapshot()
              ? split.from().withBound(SnapshotBound.of(decoded.get(changeCount - 1)))
              : new Position(
                  next.index() - 1,
                  split.to().primaryEpoch(),
                  next.ordinal(),
                  split.to().snapshotBound(),
                  findPendingRows(
                      split,
                      decoded.subList(passedChangeCount, endOffsets[passed.size()]),
                      changeCount - passedChangeCount));
      passed.add(
          new Advance(split.partition(), split.from(), position, changeCount - passedChangeCount));
    }
    return start.addAdvances(List.of(Advances.of(passed))).toCursor();
  }

  /**
   * Returns {@link Position#pendingRowHashes} after {@code passedCount} of the {@code changes} of
   * {@code split}.
   */
  private static @Nullable List<Long> findPendingRows(
      Advance split, List<DecodedChange> changes, int passedCount) {
    long index = changes.get(passedCount).index();
    Predicate<DecodedChange> isRowOfRecord =
        change -> change.index() == index && SnapshotBound.writesRow(change);
    boolean partlyDelivered =
        (split.from().pendingRowHashes() != null && split.from().index() == index - 1)
            || changes.subList(0, passedCount).stream().anyMatch(isRowOfRecord);
    return partlyDelivered
        ? changes.subList(passedCount, changes.size()).stream()
            .filter(isRowOfRecord)
            .map(CoveredRange::computeRowHash)
            .toList()
        : null;
  }
}
