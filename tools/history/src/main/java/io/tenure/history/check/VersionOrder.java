package io.tenure.history.check;

import io.tenure.history.HistoryEvent;
import io.tenure.history.check.KeyOperation.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;

/**
 * Sorts one key's operations into an order that is a linearization if any order is.
 *
 * <p>Write {@code n} in version order has rank {@code 3n}, reads of its result have {@code 3n + 1},
 * and reads that need an expiry or an unobserved write after it have {@code 3n + 2}. A read that
 * names no version gets the lowest possible rank that is not below that of any operation that ended
 * before it started.
 */
final class VersionOrder {
  private static final int RANKS_PER_WRITE = 3;

  private final KeyModel model;
  private final State initialState;

  private record Ranked(int rank, KeyOperation operation) {}

  VersionOrder(KeyModel model, State initialState) {
    this.model = model;
    this.initialState = initialState;
  }

  List<KeyOperation> sortOperations() {
    List<Ranked> ranked = new ArrayList<>();
    model.writes.forEach(
        write -> ranked.add(new Ranked(RANKS_PER_WRITE * (ranked.size() + 1), write)));
    PriorityQueue<Ranked> pending =
        new PriorityQueue<>(Comparator.comparingLong(entry -> entry.operation().endNanos()));
    pending.addAll(ranked);
    int minimumRank = 0;
    for (KeyOperation read : model.reads) {
      while (!pending.isEmpty() && pending.element().operation().endNanos() < read.startNanos()) {
        minimumRank = Math.max(minimumRank, pending.remove().rank());
      }
      ranked.add(new Ranked(rankRead(read, minimumRank), read));
      pending.add(ranked.getLast());
    }
    // The sort is stable, so reads of one rank stay in order of start time.
    return ranked.stream()
        .sorted(Comparator.comparingInt(Ranked::rank))
        .map(Ranked::operation)
        .toList();
  }

  private int rankRead(KeyOperation read, int minimumRank) {
    if (read.getReadVersion() != HistoryEvent.ABSENT) {
      return RANKS_PER_WRITE
              * SortedLists.countBelow(
                  model.writes, KeyModel::getWriteVersion, read.getReadVersion() + 1)
          + 1;
    }
    for (int writeCount = minimumRank / RANKS_PER_WRITE; ; writeCount++) {
      State state =
          writeCount == 0
              ? initialState
              : Objects.requireNonNull(model.writes.get(writeCount - 1).result());
      int rank = RANKS_PER_WRITE * writeCount + 1;
      if (rank >= minimumRank && read.isPossibleIn(state)) {
        return rank;
      }
      KeyOperation nextWrite =
          writeCount == model.writes.size() ? null : model.writes.get(writeCount);
      State unobserved = model.findUnobservedState(state, read);
      if (unobserved != null
          && (nextWrite == null || model.applyOperation(unobserved, nextWrite) != null)) {
        return rank + 1;
      }
      if (nextWrite == null || nextWrite.startNanos() > read.endNanos()) {
        return minimumRank;
      }
    }
  }
}
