package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.ForcedRecovery;
import io.tenure.core.manager.proto.RecoveryCandidates;
import io.tenure.core.manager.proto.RecoveryCandidates.Candidate;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recover",
    description = {
      "Restart a partition that cannot recover by itself from one replica.",
      "Acknowledged writes that the replica lacks are lost. Without --node it only lists the"
          + " candidates."
    })
final class PartitionRecoverCommand extends AdminCommand {
  @Parameters(
      paramLabel = "PARTITION",
      description = "The partition's number, as `tenure status` shows it.")
  int partition;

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

  @Override
  void validateArguments() {
    if (nodeName != null && !dataLossAccepted) {
      throw new IllegalArgumentException(
          "recovery from '%s' loses the acknowledged writes that it lacks; confirm with --accept-data-loss"
              .formatted(nodeName));
    }
    if (nodeName == null && (dataLossAccepted || holdersStopped)) {
      throw new IllegalArgumentException("--accept-data-loss and --holders-stopped need --node");
    }
  }

  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    RecoveryCandidates reply =
        client.sendQuery(AdminRequest.newBuilder().setListCandidates(partition)).getCandidates();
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
    client.sendRequest(
        AdminRequest.newBuilder()
            .setRecover(
                ForcedRecovery.newBuilder()
                    .setPartition(partition)
                    .setBaseEpoch(reply.getEpoch())
                    .setMember(chosen.getReport().getSender())
                    .setHighestIndex(
                        running.stream()
                            .mapToLong(candidate -> candidate.getReport().getIndex())
                            .max()
                            .orElseThrow())
                    .setClockIndex(ClockIndex.toIndex(Instant.now()))
                    .setHoldersStopped(holdersStopped)));
    if (arguments.isJson()) {
      out.println(toJson(chosen).put("recovered", true));
    } else {
      out.printf(
          "partition %d continues from index %d on %s, and serves once a second replica has"
              + " joined%n",
          partition, chosen.getReport().getIndex(), nodeName);
    }
    return ExitCodes.SUCCESS;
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
              candidate.hasReport() ? position : "no answer"));
    }
    PlainText.printTable(out, rows);
    if (candidates.stream().anyMatch(candidate -> candidate.getInSync() && candidate.hasReport())
        && !candidates.stream().allMatch(Candidate::hasReport)) {
      out.printf(
          "%nAn in-sync replica has kept its data. `tenure node declare-lost NAME` for each node"
              + " that will not return keeps cursors and locks; a forced recovery does not.%n");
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
        : json;
  }
}
