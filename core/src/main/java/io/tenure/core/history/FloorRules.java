package io.tenure.core.history;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the answers to one poll allow: a higher history floor, and the deletion of a log (R23).
 * verification/models/expiry checks these rules.
 *
 * @param members the reports of all in-sync replicas, in one epoch
 * @param learners the reports of the other assigned nodes that have answered and keep their logs
 * @param requesters the reports of the stores that ask to delete their logs
 */
record FloorRules(
    List<HistoryReport> members, List<HistoryReport> learners, List<HistoryReport> requesters) {
  /** Returns the highest floor that space and age justify. */
  long computeFloor() {
    return Math.min(findLowestStart(), Math.max(findSharedTrimIndex(), findExpiredIndex()));
  }

  /** Returns the floor that gives up every gap, or 0 while a member may still close one. */
  long computeFloorAfterLoss() {
    return members.stream().anyMatch(HistoryReport::copying) ? 0 : findLowestStart();
  }

  /**
   * Returns the first floor of a partition that has run at feature level 2, or 0 until the search
   * of that level would have ended.
   */
  long computeFloorAfterUpgrade(int assignedCount) {
    if (members.stream().anyMatch(HistoryReport::startConfirmed)) {
      return findLowestStart();
    }
    return members.size() + learners.size() == assignedCount ? computeFloorAfterLoss() : 0;
  }

  /**
   * Returns whether one member has all the promised records of {@code requester}, and a second has
   * those that it has not trimmed. With one such member, a single trim would leave a gap with one
   * trim mark, which no raise for space passes. For the same reason a requester with a trim mark
   * needs a member with the whole history, unless it is nearly full: it may trim all its records,
   * so its deletion only must not take a last copy.
   */
  boolean confirmsDeletion(HistoryReport requester, long floorIndex) {
    long neededIndex =
        requester.nearlyFull() || requester.bounds().trimIndex() <= floorIndex
            ? Math.max(floorIndex, requester.bounds().intactIndex())
            : floorIndex;
    if (requester.nearlyFull() && neededIndex > requester.lastIndex()) {
      return true;
    }
    long keeperCount =
        members.stream()
            .filter(
                member ->
                    member.keepsRecordsFrom(Math.max(neededIndex, member.bounds().trimIndex())))
            .count();
    return keeperCount >= 2
        && members.stream().anyMatch(member -> member.keepsRecordsFrom(neededIndex));
  }

  /** Returns the start of the longest log. A learner's counts only if it reaches the members'. */
  private long findLowestStart() {
    long memberIndex =
        members.stream().mapToLong(member -> member.bounds().getStartIndex()).min().orElseThrow();
    return learners.stream()
        .filter(learner -> learner.lastIndex() > 0 && learner.lastIndex() + 1 >= memberIndex)
        .mapToLong(learner -> learner.bounds().getStartIndex())
        .reduce(memberIndex, Math::min);
  }

  /** Returns the second highest trim mark, because one full disk must not shorten the history. */
  private long findSharedTrimIndex() {
    return Stream.of(members, learners, requesters)
        .flatMap(List::stream)
        .map(report -> report.bounds().trimIndex())
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  /** Returns the index below which all records are older than the members' longest retention. */
  private long findExpiredIndex() {
    long retentionMillis =
        members.stream().mapToLong(HistoryReport::retentionMillis).max().orElseThrow();
    return members.stream()
        .filter(member -> member.missingAgeMillis() >= retentionMillis)
        .mapToLong(member -> member.bounds().firstIndex())
        .max()
        .orElse(0);
  }
}
