package io.tenure.verification.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A key or a lock: its states in the order of the final feed, and what calls observed. State 0 is
 * the initial absence, and state {@code n} follows the {@code n}th change.
 */
final class Register {
  static final int NO_STATE = -1;

  final List<FeedEntry> changes = new ArrayList<>();
  final List<Observation> observations = new ArrayList<>();
  private final Map<Long, Integer> statesByVersion = new HashMap<>();
  private final NavigableMap<Long, Integer> firstStatesByIndex = new TreeMap<>();

  enum Claim {
    /** The version, which is 0 for absence, was the operand. */
    VERSION_IS,
    VERSION_IS_NOT,
    /** The number of the state was the operand. */
    STATE_IS,
    /** The call created the state whose number is the operand. */
    CREATED_STATE
  }

  /** A claim that must be true at an instant between the two times. */
  record Observation(
      Claim claim, long operand, long startNanos, long endNanos, Check check, Event source) {}

  private record Placement(Observation observation, int state) {}

  void addChange(FeedEntry change) {
    changes.add(change);
    firstStatesByIndex.putIfAbsent(change.index(), changes.size());
    if (change.computeVersion() != 0) {
      statesByVersion.put(change.computeVersion(), changes.size());
    }
  }

  boolean isLock() {
    return !changes.isEmpty() && changes.getFirst().kind().startsWith("lock_");
  }

  int findStateOfVersion(long version) {
    return statesByVersion.getOrDefault(version, NO_STATE);
  }

  /** Returns the first state that the record at {@code index} created. */
  int findStateAtIndex(long index) {
    return firstStatesByIndex.getOrDefault(index, NO_STATE);
  }

  /** Returns the change that created {@code state}. */
  @Nullable FeedEntry findChange(int state) {
    return state < 1 || state > changes.size() ? null : changes.get(state - 1);
  }

  long getVersionBefore(long index) {
    Map.Entry<Long, Integer> next = firstStatesByIndex.ceilingEntry(index);
    return getVersion(next == null ? changes.size() : next.getValue() - 1);
  }

  /**
   * Gives each observation the earliest state that agrees with it and with the calls that ended
   * before it started. A later state would only restrict later calls more, so no search is needed.
   */
  void checkLinearizability(Findings findings) {
    observations.sort(Comparator.comparingLong(Observation::startNanos));
    PriorityQueue<Placement> running =
        new PriorityQueue<>(Comparator.comparingLong(placed -> placed.observation().endNanos()));
    Placement latest = null;
    for (Observation observation : observations) {
      while (!running.isEmpty()
          && running.element().observation().endNanos() < observation.startNanos()) {
        Placement ended = running.remove();
        latest = latest == null || ended.state() > latest.state() ? ended : latest;
      }
      int state = findEarliestState(observation, latest == null ? 0 : latest.state());
      boolean missesFencedWrite =
          state == NO_STATE
              && latest != null
              && latest.observation().check() == Check.FENCED_WRITES;
      findings.expect(
          missesFencedWrite ? Check.FENCED_WRITES : observation.check(),
          state != NO_STATE,
          "a state that agrees with the result and is not older than an earlier call's",
          changes.isEmpty() ? "" : changes.getFirst().key(),
          observation,
          latest == null ? "" : latest);
      if (state != NO_STATE) {
        running.add(new Placement(observation, state));
      }
    }
  }

  private int findEarliestState(Observation observation, int minimumState) {
    long operand = observation.operand();
    if (observation.claim() == Claim.CREATED_STATE) {
      return operand > minimumState ? (int) operand : NO_STATE;
    }
    if (observation.claim() == Claim.STATE_IS) {
      return operand >= minimumState ? (int) operand : NO_STATE;
    }
    boolean expectsEqual = observation.claim() == Claim.VERSION_IS;
    if (expectsEqual && operand != 0) {
      return findStateOfVersion(operand) >= minimumState ? findStateOfVersion(operand) : NO_STATE;
    }
    for (int state = minimumState; state <= changes.size(); state++) {
      if ((getVersion(state) == operand) == expectsEqual) {
        return state;
      }
    }
    return NO_STATE;
  }

  private long getVersion(int state) {
    return state == 0 ? 0 : changes.get(state - 1).computeVersion();
  }
}
