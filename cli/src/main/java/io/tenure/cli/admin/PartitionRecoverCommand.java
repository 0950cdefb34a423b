package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.MemberId;
import io.tenure.core.manager.proto.RecoveryCandidates;
import io.tenure.core.manager.proto.RecoveryCandidates.Candidate;
import io.tenure.core.manager.proto.StateCheck;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.map.ClockIndex;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = {
      "Restart partitions that cannot recover by themselves, each from one replica.",
      "Acknowledged writes that the replica lacks are lost. Without --accept-data-loss it only"
          + " lists the candidates, or with --all the cost."
    })
final class PartitionRecoverCommand extends AdminCommand {
  /** Half of the requests that a node lets wait for the manager. */
  private static final int MAX_PENDING_RECOVERIES = 32;

  private static final String TRANSACTIONS_HINT =
      "Then `tenure partition recover --list-transactions` lists the transactions across partitions"
          + " that may have lost a part.";

  @Parameters(
      arity = "0..1",
      paramLabel = "PARTITION",
      description = "The partition's number, as `tenure status` shows it.")
  int partition;

  @Option(
      names = "--all",
      description =
          "Recover every partition that needs it, from the replica with the newest record.")
  boolean all;

  @Option(names = "--node", paramLabel = "NAME", description = "The candidate to promote.")
  @Nullable String nodeName;

  @Option(names = "--accept-data-loss", description = "Confirm the recovery.")
  boolean dataLossAccepted;

  @Option(
      names = "--holders-stopped",
      description =
          "Confirm that the holders of the partition's locks are stopped, so that locks are granted"
              + " at once.")
  boolean holdersStopped;

  @Option(
      names = "--list-transactions",
      description =
          "After a recovery, list the transactions across partitions that may have lost a part. It"
              + " changes nothing.")
  boolean listsTransactions;

  @Override
  void validateArguments() {
    if (listsTransactions) {
      if (all || nodeName != null || dataLossAccepted || holdersStopped) {
        throw new IllegalArgumentException(
            "--list-transactions excludes --all, --node, --accept-data-loss and --holders-stopped");
      }
      return;
    }
    if (all == spec.commandLine().getParseResult().hasMatchedPositional(0)) {
      throw new IllegalArgumentException("pass exactly one of PARTITION and --all");
    }
    if (all && nodeName != null) {
      throw new IllegalArgumentException(
          "--node needs a PARTITION; --all selects the nodes itself");
    }
    if (nodeName != null && !dataLossAccepted) {
      throw new IllegalArgumentException(
          "recovery from '%s' loses the acknowledged writes that it lacks; confirm with --accept-data-loss"
              .formatted(nodeName));
    }
    if (!all && nodeName == null && (dataLossAccepted || holdersStopped)) {
      throw new IllegalArgumentException("--accept-data-loss and --holders-stopped need --node");
    }
  }

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    if (listsTransactions) {
      return listTransactions(client, out);
    }
    if (all) {
      return recoverAllPartitions(client, out);
    }
    RecoveryCandidates reply =
        RecoveryPlan.fetchListing(
                client,
                AdminRequest.newBuilder().setListCandidates(partition),
                arguments.getTimeout())
            .getCandidates();
    if (nodeName == null) {
      printCandidates(out, reply.getCandidatesList());
      return ExitCodes.SUCCESS;
    }
    List<Candidate> running =
        reply.getCandidatesList().stream().filter(Candidate::hasReport).toList();
    Candidate chosen =
        running.stream()
            .filter(candidate -> candidate.getNodeName().equals(nodeName))
            .findFirst()
            .orElseThrow(
                () ->
                    new CommandException(
                        ExitCodes.CONDITION_FAILED,
                        "node '%s' is not among the running replicas %s of partition %d"
                            .formatted(
                                nodeName,
                                running.stream().map(Candidate::getNodeName).toList(),
                                partition)));
    forceRecovery(client, reply.toBuilder().setPartition(partition).build(), chosen);
    if (arguments.isJson()) {
      out.println(toJson(chosen).put("recovered", true));
    } else {
      out.printf(
          "partition %d continues from index %d on %s, and serves once a second replica has"
              + " joined%n",
          partition, chosen.getReport().getIndex(), nodeName);
      out.println(TRANSACTIONS_HINT);
    }
    return ExitCodes.SUCCESS;
  }

  private int listTransactions(AdminClient admin, PrintWriter out) throws InterruptedException {
    LostTransactions search = new LostTransactions(admin.fetchMap().createUpdate(0).configs());
    Map<RecordId, SortedSet<Integer>> transactions;
    try (TenureClient client = arguments.connect()) {
      transactions = new LinkedHashMap<>(search.findTransactions(client, arguments.getTimeout()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    if (spec.commandLine().getParseResult().hasMatchedPositional(0)) {
      transactions.values().removeIf(partitions -> !partitions.contains(partition));
    }
    transactions.forEach(
        (id, partitions) -> {
          ObjectNode json = JsonLines.createObject().put("transaction_id", id.toString());
          partitions.forEach(json.putArray("lost_partitions")::add);
          out.println(
              arguments.isJson()
                  ? json
                  : "transaction %s may have lost its part in partitions %s"
                      .formatted(id, partitions));
        });
    if (transactions.isEmpty() && !arguments.isJson()) {
      out.println("no retained record depends on one that a forced recovery has lost");
    }
    if (search.getRecoveredPartitions().size() > 1) {
      spec.commandLine()
          .getErr()
          .printf(
              "warning: %d partitions were recovered, whose earlier logs cannot be read; a"
                  + " transaction among only those is not listed%n",
              search.getRecoveredPartitions().size());
    }
    return ExitCodes.SUCCESS;
  }

  private void forceRecovery(AdminClient client, RecoveryCandidates candidates, Candidate chosen)
      throws InterruptedException {
    client.sendRequest(
        AdminRequest.newBuilder()
            .setRecover(
                ForcedRecovery.newBuilder()
                    .setPartition(candidates.getPartition())
                    .setBaseEpoch(candidates.getEpoch())
                    .setMember(chosen.getReport().getSender())
                    .addAllComparedMembers(all ? listRunningMembers(candidates) : List.of())
                    .setHighestIndex(
                        candidates.getCandidatesList().stream()
                            .mapToLong(candidate -> candidate.getReport().getIndex())
                            .max()
                            .orElseThrow())
                    .setClockIndex(ClockIndex.toIndex(Instant.now()))
                    .setHoldersStopped(holdersStopped)));
  }

  private static List<MemberId> listRunningMembers(RecoveryCandidates candidates) {
    return candidates.getCandidatesList().stream()
        .filter(Candidate::hasReport)
        .map(candidate -> candidate.getReport().getSender())
        .toList();
  }

  private int recoverAllPartitions(AdminClient client, PrintWriter out)
      throws InterruptedException {
    RecoveryPlan plan = RecoveryPlan.fetchPlan(client, arguments.getTimeout());
    List<RecoveryCandidates> partitions = plan.listRecoverablePartitions();
    if (arguments.isJson()) {
      plan.printJson(out);
    } else {
      plan.printText(out, holdersStopped);
    }
    List<RecoveryCandidates> waitingPartitions =
        plan.listPartitions(RecoveryPlan.Outcome.DECLARES_STORES_LOST);
    int recoveredCount = 0;
    if (dataLossAccepted) {
      declareStoresLost(client, waitingPartitions);
      recoveredCount = waitingPartitions.size() + recoverPartitions(client, partitions);
    }
    if (arguments.isJson()) {
      out.println(
          JsonLines.createObject()
              .put("affected", plan.steps().size())
              .put("recovered", recoveredCount));
    } else if (plan.steps().isEmpty()) {
      out.println("no partition needs a forced recovery");
    } else if (dataLossAccepted) {
      out.printf(
          "recovered %d of %d affected partitions; each serves once a second replica has joined%n",
          recoveredCount, plan.steps().size());
      out.println(TRANSACTIONS_HINT);
    } else {
      out.println(
          "Nothing has changed."
              + (partitions.isEmpty() && waitingPartitions.isEmpty()
                  ? ""
                  : " To recover, add --accept-data-loss."));
    }
    return dataLossAccepted && recoveredCount < plan.steps().size()
        ? ExitCodes.CONDITION_FAILED
        : ExitCodes.SUCCESS;
  }

  private static void declareStoresLost(AdminClient client, List<RecoveryCandidates> partitions)
      throws InterruptedException {
    Set<String> nodeNames = new TreeSet<>();
    for (RecoveryCandidates candidates : partitions) {
      RecoveryPlan.listStorelessCandidates(candidates)
          .forEach(candidate -> nodeNames.add(candidate.getNodeName()));
    }
    for (String name : nodeNames) {
      client.sendRequest(AdminRequest.newBuilder().setDeclareStoresLost(name));
    }
  }

  /** Returns the number of recovered partitions. One that the manager refuses is tried again. */
  private int recoverPartitions(AdminClient client, List<RecoveryCandidates> planned)
      throws InterruptedException {
    List<RecoveryCandidates> remaining = new ArrayList<>(planned);
    Set<Integer> recovered = forceRecoveries(client, planned);
    long deadlineNanos = System.nanoTime() + arguments.getTimeout().toNanos();
    while (recovered.size() < planned.size() && System.nanoTime() - deadlineNanos < 0) {
      remaining.removeIf(candidates -> recovered.contains(candidates.getPartition()));
      recovered.addAll(
          forceRecoveries(
              client,
              RecoveryPlan.fetchPlan(client, arguments.getTimeout())
                  .listEquivalentPartitions(remaining)));
    }
    if (recovered.size() < planned.size()) {
      spec.commandLine()
          .getErr()
          .printf(
              "warning: %d partitions have changed since they were listed; repeat the command%n",
              planned.size() - recovered.size());
    }
    return recovered.size();
  }

  /** Returns the partitions whose recovery took effect. */
  private Set<Integer> forceRecoveries(AdminClient client, List<RecoveryCandidates> partitions)
      throws InterruptedException {
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_PENDING_RECOVERIES)) {
      List<Future<Integer>> results = new ArrayList<>();
      for (RecoveryCandidates candidates : partitions) {
        results.add(
            executor.submit(
                () -> {
                  forceRecovery(client, candidates, candidates.getCandidates(0));
                  return candidates.getPartition();
                }));
      }
      Set<Integer> recovered = new HashSet<>();
      for (Future<Integer> result : results) {
        try {
          recovered.add(result.get());
        } catch (ExecutionException exception) {
          if (!(exception.getCause() instanceof ConditionFailedException
              || exception.getCause() instanceof UnavailableException)) {
            executor.shutdownNow();
            throw new CompletionException(exception);
          }
        }
      }
      return recovered;
    }
  }

  private void printCandidates(PrintWriter out, List<Candidate> candidates) {
    if (arguments.isJson()) {
      candidates.forEach(candidate -> out.println(toJson(candidate)));
      return;
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "WAS IN SYNC", "LAST RECORD"));
    for (Candidate candidate : candidates) {
      String position =
          "primary epoch %d, index %d"
              .formatted(candidate.getReport().getPrimaryEpoch(), candidate.getReport().getIndex());
      rows.add(
          List.of(
              candidate.getNodeName(),
              candidate.getInSync() ? "yes" : "no",
              candidate.hasReport()
                  ? position + (isDamaged(candidate) ? "; has damaged keys" : "")
                  : "no answer"));
    }
    PlainText.printTable(out, rows);
    if (candidates.stream().anyMatch(candidate -> candidate.getInSync() && candidate.hasReport())
        && candidates.stream()
            .anyMatch(candidate -> !candidate.hasReport() || candidate.getStoreAbsent())) {
      out.printf(
          "%nAn in-sync replica has kept its data. `tenure node declare-lost NAME` for each node"
              + " whose data is gone keeps cursors and locks; a forced recovery does not.%n");
    }
    if (candidates.getFirst().hasReport()) {
      out.printf(
          "%nNothing has changed. The first candidate has the newest record. To recover from a"
              + " candidate:%n  tenure partition recover %d --node NAME --accept-data-loss%n",
          partition);
    } else {
      out.printf(
          "%nNo replica answered. Start one of these nodes. If none will return, run `tenure node"
              + " declare-lost NAME` for each and repeat this command, which then lists a node"
              + " with an empty replica.%n");
    }
  }

  private ObjectNode toJson(Candidate candidate) {
    ObjectNode json =
        JsonLines.createObject()
            .put("partition", partition)
            .put("node", candidate.getNodeName())
            .put("in_sync", candidate.getInSync())
            .put("running", candidate.hasReport());
    return candidate.hasReport()
        ? json.put("primary_epoch", candidate.getReport().getPrimaryEpoch())
            .put("index", candidate.getReport().getIndex())
            .put("damaged", isDamaged(candidate))
        : json;
  }

  private static boolean isDamaged(Candidate candidate) {
    return candidate.getReport().getStateCheck() == StateCheck.STATE_DAMAGED;
  }
}
