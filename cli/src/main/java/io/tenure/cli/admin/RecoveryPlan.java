package io.tenure.cli.admin;

import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.AffectedPartitions;
import io.tenure.core.manager.proto.RecoveryCandidates;
import io.tenure.core.manager.proto.RecoveryCandidates.Candidate;
import io.tenure.core.manager.proto.StateCheck;
import io.tenure.protocol.log.LogPosition;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a forced recovery of every affected partition would do, and what that costs. */
record RecoveryPlan(List<Step> steps, int partitionCount) {
  /** What becomes of a partition. */
  enum Outcome {
    LOSES_ALL_KEYS,
    LOSES_RECENT_WRITES,
    /** R7 recovers it once the absent stores of its running nodes are declared lost. */
    DECLARES_STORES_LOST,
    /** It is left alone, because another action costs less or must come first. */
    SKIPPED
  }

  /** The recovery of one partition from its first candidate, which has the newest record. */
  record Step(RecoveryCandidates partition, Outcome outcome, String description) {}

  static RecoveryPlan fetchPlan(AdminClient client, Duration timeout) throws InterruptedException {
    List<Step> steps = new ArrayList<>();
    int firstPartition = 0;
    do {
      AffectedPartitions page =
          fetchListing(
                  client,
                  AdminRequest.newBuilder().setListAffectedPartitions(firstPartition),
                  timeout)
              .getAffectedPartitions();
      page.getPartitionsList().forEach(partition -> steps.add(createStep(partition)));
      firstPartition = page.getNextPartition();
    } while (firstPartition > 0);
    return new RecoveryPlan(steps, client.fetchMap().getPartitionCount());
  }

  /** Repeats {@code request}, for up to {@code timeout}, while nodes check the listed replicas. */
  static AdminReply fetchListing(AdminClient client, AdminRequest.Builder request, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      AdminReply reply = client.sendRequest(request);
      boolean checking =
          Stream.concat(
                  Stream.of(reply.getCandidates()),
                  reply.getAffectedPartitions().getPartitionsList().stream())
              .flatMap(partition -> partition.getCandidatesList().stream())
              .anyMatch(
                  candidate -> candidate.getReport().getStateCheck() == StateCheck.STATE_CHECKING);
      if (!checking || System.nanoTime() - deadlineNanos >= 0) {
        return reply;
      }
    }
  }

  static Step createStep(RecoveryCandidates partition) {
    if (!partition.getRefusal().isEmpty()) {
      return new Step(partition, Outcome.SKIPPED, "skipped: " + partition.getRefusal());
    }
    List<Candidate> candidates = partition.getCandidatesList();
    Candidate newest = candidates.getFirst();
    String absentNames =
        joinNames(candidates.stream().filter(candidate -> !candidate.hasReport()).toList());
    String absentIntactNames =
        joinNames(
            candidates.stream()
                .filter(candidate -> !candidate.hasReport() && candidate.getInSync())
                .toList());
    if (!newest.hasReport()) {
      return new Step(
          partition,
          Outcome.SKIPPED,
          "skipped: no replica runs. Start one of %s, or run `tenure node declare-lost NAME` for each"
              .formatted(absentNames));
    }
    if (!absentIntactNames.isEmpty()
        && candidates.stream()
            .anyMatch(candidate -> candidate.hasReport() && candidate.getInSync())) {
      return new Step(
          partition,
          Outcome.SKIPPED,
          "skipped: an in-sync replica runs with its data. Start %s, or run `tenure node declare-lost NAME` for each, which keeps cursors and locks"
              .formatted(absentIntactNames));
    }
    List<Candidate> storelessCandidates = listStorelessCandidates(partition);
    if (partition.getAwaitsOnlyStores()) {
      return new Step(
          partition,
          Outcome.DECLARES_STORES_LOST,
          "the earlier data directory of %s is declared lost, and an in-sync replica continues with its cursors and locks. Starting on that directory instead loses nothing"
              .formatted(joinNames(storelessCandidates)));
    }
    boolean empty = newest.getReport().getIndex() == 0;
    String description =
        empty
            ? "ALL KEYS are lost: no running replica has a record"
            : "every write after the last record of %s is lost".formatted(newest.getNodeName());
    if (newest.getReport().getStateCheck() == StateCheck.STATE_DAMAGED) {
      description +=
          ", and so are the keys that are damaged on that node, which its log then names";
    }
    if (!absentIntactNames.isEmpty()) {
      description +=
          ". Starting %s with its data instead loses nothing".formatted(absentIntactNames);
    } else if (!absentNames.isEmpty()) {
      description += ". The data directory of %s may have more".formatted(absentNames);
    } else if (!storelessCandidates.isEmpty()) {
      description += ". An earlier data directory of these nodes may have more";
    }
    return new Step(
        partition, empty ? Outcome.LOSES_ALL_KEYS : Outcome.LOSES_RECENT_WRITES, description);
  }

  private static String joinNames(List<Candidate> candidates) {
    return candidates.stream()
        .map(Candidate::getNodeName)
        .sorted()
        .collect(Collectors.joining(", "));
  }

  static List<Candidate> listStorelessCandidates(RecoveryCandidates partition) {
    return partition.getCandidatesList().stream().filter(Candidate::getStoreAbsent).toList();
  }

  /** Returns the partitions that need a forced recovery. */
  List<RecoveryCandidates> listRecoverablePartitions() {
    return listPartitions(Outcome.LOSES_ALL_KEYS, Outcome.LOSES_RECENT_WRITES);
  }

  List<RecoveryCandidates> listPartitions(Outcome... outcomes) {
    return steps.stream()
        .filter(step -> List.of(outcomes).contains(step.outcome))
        .map(Step::partition)
        .toList();
  }

  /**
   * Returns the current candidates of those {@code planned} partitions that can be recovered from
   * the same record as planned, and so at the cost that was stated.
   */
  List<RecoveryCandidates> listEquivalentPartitions(List<RecoveryCandidates> planned) {
    Map<Integer, LogPosition> positionsByPartition =
        planned.stream()
            .collect(
                Collectors.toMap(
                    RecoveryCandidates::getPartition, RecoveryPlan::getNewestPosition));
    return listRecoverablePartitions().stream()
        .filter(
            partition ->
                getNewestPosition(partition)
                    .equals(positionsByPartition.get(partition.getPartition())))
        .toList();
  }

  private static LogPosition getNewestPosition(RecoveryCandidates partition) {
    return ManagerMessages.toPosition(partition.getCandidates(0).getReport());
  }

  void printJson(PrintWriter out) {
    for (Step step : steps) {
      var json =
          JsonLines.createObject()
              .put("partition", step.partition.getPartition())
              .put("outcome", PlainText.formatConstant(step.outcome))
              .put("description", step.description);
      if (step.outcome != Outcome.SKIPPED) {
        Candidate newest = step.partition.getCandidates(0);
        json.put("node", newest.getNodeName()).put("index", newest.getReport().getIndex());
      }
      out.println(json);
    }
  }

  void printText(PrintWriter out, boolean holdersStopped) {
    Map<String, List<Integer>> partitionsByDescription = new LinkedHashMap<>();
    for (Step step : steps) {
      partitionsByDescription
          .computeIfAbsent(step.description, _ -> new ArrayList<>())
          .add(step.partition.getPartition());
    }
    partitionsByDescription.forEach(
        (description, partitions) ->
            out.printf(
                "%d of %d partitions: %s%n  %s%n",
                partitions.size(), partitionCount, description, formatRanges(partitions)));
    int recoverableCount = listRecoverablePartitions().size();
    if (recoverableCount > 0) {
      out.printf(
          "%nAfter the recovery of %d partitions, their feed cursors into the lost history are"
              + " refused, lost consumers need `tenure consumer delete`, and %s. A ShedLock lock"
              + " is a key that can be lost, so stop its tasks first.%n",
          recoverableCount,
          holdersStopped
              ? "locks are granted at once, also those that were held"
              : "no lock is granted for up to an hour unless --holders-stopped is given");
    }
  }

  private static String formatRanges(List<Integer> partitions) {
    List<String> ranges = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index < partitions.size(); index++) {
      if (index + 1 == partitions.size() || partitions.get(index + 1) > partitions.get(index) + 1) {
        ranges.add(
            partitions.get(startIndex) + (index > startIndex ? "-" + partitions.get(index) : ""));
        startIndex = index + 1;
      }
    }
    return String.join(", ", ranges);
  }
}
