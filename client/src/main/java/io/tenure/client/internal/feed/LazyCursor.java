package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.FeedFilter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable cursor kept as a chain of advances on a full one, so that a batch costs no copy of
 * every partition's position.
 */
final class LazyCursor {
  /** A chain is collapsed at this many advances per partition. */
  private static final int MAX_CHAIN_FACTOR = 2;

  private final PositionCursor base;
  private final @Nullable LazyCursor previous;
  private final List<Advances> advances;
  private final int chainedAdvanceCount;

  /** The result of {@link #toCursor}, on which the next cursor is then based. */
  private volatile @Nullable PositionCursor collapsed;

  LazyCursor(PositionCursor base) {
    this(base, null, List.of());
    collapsed = base;
  }

  private LazyCursor(PositionCursor base, @Nullable LazyCursor previous, List<Advances> advances) {
    this.base = base;
    this.previous = previous;
    this.advances = advances;
    int advanceCount = previous == null ? 0 : previous.chainedAdvanceCount;
    for (Advances part : advances) {
      advanceCount += part.getSize();
    }
    this.chainedAdvanceCount = advanceCount;
  }

  /** Returns the cursor after {@code newAdvances}, at a constant amortized cost per advance. */
  LazyCursor addAdvances(List<Advances> newAdvances) {
    return collapsed != null || chainedAdvanceCount > MAX_CHAIN_FACTOR * base.getSlotCount()
        ? new LazyCursor(toCursor(), null, newAdvances)
        : new LazyCursor(base, this, newAdvances);
  }

  boolean keepsVersion1Ids() {
    return base.keepsVersion1Ids();
  }

  FeedFilter getFilter() {
    return base.getFilter();
  }

  PositionCursor toCursor() {
    PositionCursor cursor = collapsed;
    if (cursor == null) {
      List<Advances> newestFirst = new ArrayList<>();
      for (LazyCursor link = this; link != null; link = link.previous) {
        for (int index = link.advances.size() - 1; index >= 0; index--) {
          newestFirst.add(link.advances.get(index));
        }
      }
      cursor = base.applyAdvances(newestFirst);

      collapsed = cursor;
    }
    return cursor;
  }
}
