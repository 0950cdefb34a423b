package io.tenure.cli.server;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.LeaderRecord;
import io.tenure.server.process.DataDirectory;
import io.tenure.server.process.ManagerConfig;
import io.tenure.server.raft.StoreRecovery;
import io.tenure.storage.disk.FileStatus;
import io.tenure.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code tenure manager recover} command. */
@Command(
    name = "recover",
    description = {
      "Show which map versions a stopped manager holds, and with --force rebuild the manager group"
          + " from it.",
      "Use it only after a majority of the managers lost their disks or committed entries."
    })
final class ManagerRecoverCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_LEADERS = 20;

  @Spec CommandSpec spec;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The data directory of the stopped manager.")
  Path dataDirectory;

  @Option(
      names = "--force",
      description = "Make it the group's only voter. Stop every other manager first.")
  boolean force;

  @Override
  public Integer call() throws IOException {
    Path raftDirectory = dataDirectory.resolve(ManagerConfig.RAFT_DIRECTORY);
    if (!FileStatus.isDirectory(raftDirectory)) {
      throw new IllegalArgumentException(
          "--data-dir %s is not a manager's data directory".formatted(dataDirectory));
    }
    PrintWriter out = spec.commandLine().getOut();
    try (var _ = DataDirectory.lockDirectory(dataDirectory);
        StoreRecovery recovery = StoreRecovery.openStore(FileSystemDirectory.open(raftDirectory))) {
      ClusterState state = recovery.replayLog();
      if (state != null) {
        printHistory(out, state);
      }
      if (force) {
        recovery.removeOtherMembers();
        out.printf(
            "manager %s is now the only voter; start it, and the other managers with empty"
                + " data directories. It waits for %s; for each address that no manager can"
                + " run at, run `tenure manager declare-lost ADDRESS` once it has started%n",
            recovery.getAddress(), recovery.findRequiredPeers());
      } else {
        out.printf(
            "nothing was changed; --force makes manager %s the only voter%n",
            recovery.getAddress());
      }
    }
    return ExitCodes.SUCCESS;
  }

  private static void printHistory(PrintWriter out, ClusterState state) {
    List<List<?>> rows = new ArrayList<>();
    long lastVersion = state.getVersion();
    for (LeaderRecord record : state.getLeaderHistory().getRecords().reversed()) {
      rows.add(createRow(record.getFirstMapVersion(), lastVersion, record.getLeaderId()));
      lastVersion = record.getFirstMapVersion() - 1;
    }
    if (lastVersion > 0) {
      rows.add(createRow(1, lastVersion, 0));
    }
    rows.addFirst(List.of("MAP VERSIONS", "LEADER ID"));
    PlainText.printTable(out, rows.subList(0, Math.min(rows.size(), 1 + MAX_PRINTED_LEADERS)));
  }

  private static List<?> createRow(long firstVersion, long lastVersion, long leaderId) {
    return List.of(firstVersion + " to " + lastVersion, Long.toHexString(leaderId));
  }
}
