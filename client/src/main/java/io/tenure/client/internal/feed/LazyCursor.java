package io.tenure.client.internal.feed;

import io.tenure.protocol.feed.FeedFilter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable cursor kept as a chain of advances on a full one, so that a batch costs no copy of
 * every partition's position.
 */
final class LazyCursor {
  private final PositionCursor base;
  private final @Nullable LazyCursor previous;
  private final List<Advance> advances;
  private final int chainedAdvanceCount;

  LazyCursor(PositionCursor base) {
    this(base, null, List.of());
  }

  private LazyCursor(PositionCursor base, @Nullable LazyCursor previous, List<Advance> advances) {
    this.base = base;
    this.previous = previous;
    this.advances = advances;
    this.chainedAdvanceCount =
        advances.size() + (previous == null ? 0 : previous.chainedAdvanceCount);
  }

  /**
   * Returns the cursor after {@code newAdvances}. A chain longer than the cursor is collapsed, at a
   * constant amortized cost per advance.
   */
  LazyCursor addAdvances(List<Advance> newAdvances) {
    return chainedAdvanceCount > base.getSpan()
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
    Deque<List<Advance>> oldestFirst = new ArrayDeque<>();
    for (LazyCursor link = this; link != null; link = link.previous) {
      oldestFirst.addFirst(link.advances);
    }
    @Nullable Position[] positions = base.copyPositions();
    oldestFirst.forEach(
        linkAdvances ->
            linkAdvances.forEach(advance -> positions[advance.partition()] = advance.to()));
    return base.withPositions(positions);
  }
}
