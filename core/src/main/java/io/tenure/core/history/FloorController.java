package io.tenure.core.history;

import io.tenure.core.Counters;
import io.tenure.core.replication.Primary;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary's part of R23: it polls the assigned nodes, raises the floor and confirms deletions. No
 * floor can pass the primary's own log, so it polls only while that starts above the floor, or for
 * a request.
 */
final class FloorController {
  private static final Logger LOGGER = LoggerFactory.getLogger(FloorController.class);

  /** {@code unassignedReport} is null for a learner, which answers the poll. */
  private record Deletion(@Nullable HistoryReport unassignedReport, Consumer<Boolean> callback) {}

  /** One round of queries, and the requests that preceded it. */
  private static final class Poll {
    final Map<Member, Deletion> deletionsByRequester = new LinkedHashMap<>();
    final List<Consumer<Boolean>> declarations = new ArrayList<>();
    final Map<Member, HistoryReport> reportsBySender = new LinkedHashMap<>();
    int unansweredCount;

    boolean hasRequests() {
      return !deletionsByRequester.isEmpty() || !declarations.isEmpty();
    }

    List<HistoryReport> listUnassignedReports() {
      return deletionsByRequester.values().stream()
          .flatMap(deletion -> Optional.ofNullable(deletion.unassignedReport).stream())
          .toList();
    }

    void refuseRequests() {
      deletionsByRequester.values().forEach(deletion -> deletion.callback.accept(false));
      declarations.forEach(callback -> callback.accept(false));
    }
  }

  private final HistoryService service;
  private final ReplicaHistory history;
  private final Primary primary;
  private Poll nextPoll = new Poll();
  private @Nullable Poll activePoll;

  /** The configuration in which {@link #activePoll} started. */
  private PartitionConfig config;

  private long nextPollNanos;

  /** This primary's last floor record, and the first one since a record of another kind. */
  private long lastFloorRecordIndex;

  private long firstFloorRecordIndex;

  FloorController(HistoryService service, ReplicaHistory history, Primary primary) {
    this.service = service;
    this.history = history;
    this.primary = primary;
    this.config = primary.getMembership().getConfig();
  }

  boolean belongsTo(@Nullable Primary other) {
    return primary.equals(other);
  }

  /** Skips the wait between two polls. */
  void requestPoll() {
    nextPollNanos = Long.MIN_VALUE;
  }

  /** Asks the members whether {@code requester} may delete its log. */
  void confirmDeletion(
      Member requester, @Nullable HistoryReport unassignedReport, Consumer<Boolean> callback) {
    Deletion replaced =
        nextPoll.deletionsByRequester.put(requester, new Deletion(unassignedReport, callback));
    if (replaced != null) {
      replaced.callback.accept(false);
    }
  }

  /** {@code callback} gets true once the floor has passed every gap of the members' history. */
  void declareLoss(Consumer<Boolean> callback) {
    nextPoll.declarations.add(callback);
  }

  void close() {
    if (activePoll != null) {
      activePoll.refuseRequests();
      activePoll = null;
    }
    nextPoll.refuseRequests();
    nextPoll = new Poll();
  }

  /** Runs a few times per second. */
  void reviewFloor(long nowNanos) {
    if (!isActing() || primary.isStalled()) {
      close();
      return;
    }
    if (primary.getLog().getAppliedIndex() < lastFloorRecordIndex) {
      return;
    }
    if (activePoll != null && activePoll.unansweredCount == 0) {
      answerRequests(activePoll);
    }
    if (activePoll == null
        && (nextPoll.hasRequests()
            || (nowNanos >= nextPollNanos && primary.isServing() && history.mayRaiseFloor()))) {
      nextPollNanos = nowNanos + service.getPollIntervalNanos();
      startPoll();
    }
  }

  /**
   * The primary of a standby or a retired site confirms deletions, but raises no floor (S1, S4).
   */
  private boolean isActing() {
    return primary.isServing()
        || (service.getMap().getMode().site().isPassive() && primary.isEstablished());
  }

  private void startPoll() {
    Poll poll = nextPoll;
    nextPoll = new Poll();
    activePoll = poll;
    config = primary.getMembership().getConfig();
    List<HistoryReport> unassignedReports = poll.listUnassignedReports();
    poll.unansweredCount = config.assigned().size();
    for (int nodeId : config.assigned()) {
      service.queryNode(
          nodeId, config.partition(), unassignedReports, report -> handleAnswer(poll, report));
    }
  }

  private void handleAnswer(Poll poll, Optional<HistoryReport> answer) {
    answer.ifPresent(report -> poll.reportsBySender.put(report.sender(), report));
    if (--poll.unansweredCount > 0 || !poll.equals(activePoll)) {
      return;
    }
    FloorRules rules = findRules(poll);
    if (rules == null || !raiseFloor(rules, /* declared= */ !poll.declarations.isEmpty())) {
      answerRequests(poll);
    }
  }

  /** Returns null unless every member has answered in the epoch that is still current. */
  private @Nullable FloorRules findRules(Poll poll) {
    List<HistoryReport> members = new ArrayList<>();
    List<HistoryReport> learners = new ArrayList<>();
    List<HistoryReport> requesters = new ArrayList<>();
    for (HistoryReport report : poll.reportsBySender.values()) {
      if (config.inSync().contains(report.sender())) {
        members.add(report);
      } else if (poll.deletionsByRequester.containsKey(report.sender())) {
        requesters.add(report);
      } else {
        learners.add(report);
      }
    }
    poll.listUnassignedReports().stream()
        .filter(report -> !config.assigned().contains(report.sender().nodeId()))
        .forEach(requesters::add);
    boolean valid =
        isActing()
            && primary.getMembership().getConfig().epoch() == config.epoch()
            && members.size() == config.inSync().size()
            && members.stream().allMatch(member -> member.epoch() == config.epoch());
    return valid ? new FloorRules(members, learners, requesters) : null;
  }

  /** Returns whether it has appended a record. */
  private boolean raiseFloor(FloorRules rules, boolean declared) {
    long floorIndex = rules.computeFloor();
    long currentIndex = history.getFloor();
    if (!history.hasStoredFloor()) {
      long firstIndex = rules.computeFloorAfterUpgrade(config.assigned().size());
      floorIndex = Math.max(floorIndex, firstIndex);
      currentIndex = firstIndex > 0 ? 0 : currentIndex;
    }
    if (declared
        && primary.isServing()
        && rules.computeFloorAfterLoss() > Math.max(floorIndex, currentIndex)) {
      floorIndex = rules.computeFloorAfterLoss();
      service.getCounters().increment(Counters.Event.HISTORY_LOSSES_DECLARED);
      LOGGER.warn(
          "Partition {} gives up its history from index {} to {}, which an operator declared lost",
          config.partition(),
          currentIndex,
          floorIndex - 1);
    }
    if (floorIndex <= currentIndex || !primary.isServing()) {
      return false;
    }
    if (primary.getLastIndex() != lastFloorRecordIndex) {
      firstFloorRecordIndex = primary.getLastIndex() + 1;
    }
    lastFloorRecordIndex = primary.getLastIndex() + 1;
    // Otherwise the expiry of each floor record of an idle partition would cause another one.
    primary.appendHistoryFloor(
        floorIndex >= firstFloorRecordIndex ? lastFloorRecordIndex + 1 : floorIndex);
    service.getCounters().increment(Counters.Event.HISTORY_FLOOR_RAISES);
    return true;
  }

  /** Answers by the applied floor, because a failover can truncate a floor record. */
  private void answerRequests(Poll poll) {
    activePoll = null;
    FloorRules rules = findRules(poll);
    if (rules == null) {
      poll.refuseRequests();
      return;
    }
    long floorIndex = history.getFloor();
    long floorAfterLoss = rules.computeFloorAfterLoss();
    poll.declarations.forEach(
        callback -> callback.accept(floorAfterLoss > 0 && floorAfterLoss <= floorIndex));
    poll.deletionsByRequester.forEach(
        (requester, deletion) -> {
          boolean assigned = config.assigned().contains(requester.nodeId());
          // A store that takes itself for unassigned must not rely on an older configuration.
          boolean expected = assigned == (deletion.unassignedReport == null);
          deletion.callback.accept(
              expected
                  && rules.requesters().stream()
                      .filter(report -> report.sender().equals(requester))
                      .anyMatch(report -> rules.confirmsDeletion(report, floorIndex)));
        });
  }
}
