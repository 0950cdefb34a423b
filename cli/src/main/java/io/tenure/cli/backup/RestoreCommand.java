package io.tenure.cli.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.system.Backups;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.RestoreChange;
import io.tenure.protocol.map.PartitionConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure restore}. */
@Command(
    name = "restore",
    description = "Load a backup into an empty cluster that was created with --for-restore.")
public final class RestoreCommand implements Callable<Integer> {

  @Parameters(paramLabel = "DIR", description = "The backup.")
  Path directory;

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description =
          "Restore a continuous backup as of this time, such as 2026-03-01T08:00:00Z. Default:"
              + " every change that it has.")
  @Nullable String timeText;

  @Option(
      names = "--list",
      description = "Print the times that the backup covers, and contact no cluster.")
  boolean listOnly;

  @Option(
      names = "--verify-only",
      description = "Check the files that this restore would read, and contact no cluster.")
  boolean verifyOnly;

  @Mixin ClientArguments arguments;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Chain> chains =
        listOnly || timeText != null
            ? Chain.readIntactChains(directory)
            : Chain.readChains(directory);
    if (listOnly) {
      printChains(chains);
      return ExitCodes.SUCCESS;
    }
    RestorePoint point =
        timeText == null
            ? RestorePoint.selectLatest(chains)
            : RestorePoint.selectTime(chains, parseTime(timeText));
    String action = verifyOnly ? "verified" : "restored";
    long changeCount;
    if (verifyOnly) {
      verifyFiles(point);
      changeCount =
          runParts(
              point,
              "read",
              (partIndex, progress) -> point.readChanges(partIndex, progress, _ -> {}));
    } else {
      changeCount =
          restoreKeys(point, chains.stream().mapToLong(Chain::getHighestIndex).max().orElseThrow());
    }
    ObjectNode json =
        JsonLines.createObject().put("changes", changeCount).put("restored", !verifyOnly);
    String text = "%s %d keys and changes".formatted(action, changeCount);
    if (point.getNewestChain().checkpoint() != null) {
      json.put("time", point.getTime().toString());
      text += ", complete up to " + point.getTime();
    }
    spec.commandLine().getOut().println(arguments.isJson() ? json : text);
    return ExitCodes.SUCCESS;
  }

  private static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          "--time is '%.100s'; expected a time with its offset such as 2026-03-01T08:00:00Z"
              .formatted(text),
          exception);
    }
  }

  private void printChains(List<Chain> chains) {
    PrintWriter out = spec.commandLine().getOut();
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("DIRECTORY", "FROM", "TO", "AGE (S)", "BYTES"));
    for (Chain chain : chains) {
      long byteCount =
          chain.listFiles(Long.MAX_VALUE).stream().mapToLong(file -> file.content().bytes()).sum();
      Duration age = Duration.between(chain.getEndTime(), Instant.now());
      rows.add(
          List.of(
              chain.directory(),
              chain.getFirstRestoreTime(),
              chain.coversTime(chain.getEndTime()) ? chain.getEndTime() : "not caught up",
              age.toSeconds(),
              byteCount));
      if (arguments.isJson()) {
        out.println(
            JsonLines.createObject()
                .put("directory", chain.directory().toString())
                .put("from", chain.getFirstRestoreTime().toString())
                .put("to", chain.getEndTime().toString())
                .put("age_ms", age.toMillis())
                .put("bytes", byteCount));
      }
    }
    if (!arguments.isJson()) {
      PlainText.printTable(out, rows);
    }
  }

  private long restoreKeys(RestorePoint point, long highestIndex)
      throws IOException, InterruptedException {
    ClusterConnector cluster = new ClusterConnector(arguments);
    if (BaseIndexes.fetchBaseIndexes(cluster, PartitionConfig::generationIndex).getMin()
        <= highestIndex) {
      throw new IllegalArgumentException(
          "this cluster would repeat fencing tokens of the backup's cluster; create a new one with 'tenure init --for-restore %s'"
              .formatted(directory));
    }
    long previousId = cluster.fetchMap().getMode().restoreId();
    if (previousId == 0) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "the cluster already serves applications, whose writes a restore would overwrite; create a new one with 'tenure init --for-restore %s'"
              .formatted(directory));
    }
    verifyFiles(point);
    long restoreId = previousId + new SecureRandom().nextLong(1, 1L << 32);
    byte[] hash = point.computeHash();
    changeRestoreId(cluster, hash, previousId, restoreId);
    try (TenureClient client =
        cluster.connectClient(options -> Backups.connectForRestore(options, restoreId))) {
      new Consumers(client).importDefinitions(point.getNewestChain().manifest().consumers());
    }
    long changeCount =
        runParts(
            point,
            "restored",
            (partIndex, progress) -> loadPart(cluster, point, partIndex, restoreId, progress));
    changeRestoreId(cluster, hash, restoreId, 0);
    return changeCount;
  }

  static void changeRestoreId(ClusterConnector cluster, byte[] hash, long expectedId, long nextId)
      throws InterruptedException {
    AdminRequest.Builder request =
        AdminRequest.newBuilder()
            .setRestore(
                RestoreChange.newBuilder()
                    .setExpectedId(expectedId)
                    .setNextId(nextId)
                    .setManifestHash(ByteString.copyFrom(hash)));
    AtomicInteger attemptCount = new AtomicInteger();
    try {
      cluster.callAdmin(
          admin -> {
            attemptCount.incrementAndGet();
            return admin.sendRequest(request);
          });
    } catch (TenureException exception) {
      // The repetition of a change that has taken effect is refused.
      if (exception.getCode() != TenureException.Code.CONDITION_FAILED
          || attemptCount.get() == 1
          || cluster.fetchMap().getMode().restoreId() != nextId) {
        throw exception;
      }
    }
  }

  private void verifyFiles(RestorePoint point) throws IOException, InterruptedException {
    List<ChangeFile> files = point.listFiles();
    long byteCount = files.stream().mapToLong(file -> file.content().bytes()).sum();
    PartTasks.runTasks(
        files.size(),
        (fileIndex, progress) -> {
          files.get(fileIndex).verifyChecksum(progress::add);
          return fileIndex;
        },
        spec.commandLine().getErr(),
        count -> "verified %d of %d bytes".formatted(count, byteCount));
  }

  /** Returns the sum of the tasks' results. */
  private long runParts(RestorePoint point, String action, PartTasks.Task<Long> task)
      throws IOException, InterruptedException {
    long entryCount = point.countEntries();
    return PartTasks.runTasks(
            point.getNewestChain().listParts().size(),
            task,
            spec.commandLine().getErr(),
            count -> "%s %d of %d keys and changes".formatted(action, count, entryCount))
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private long loadPart(
      ClusterConnector cluster,
      RestorePoint point,
      int partIndex,
      long restoreId,
      LongAdder progress)
      throws IOException, InterruptedException {
    try (TenureClient client =
        cluster.connectClient(options -> Backups.connectForRestore(options, restoreId))) {
      ChangeLoader loader =
          new ChangeLoader(
              change -> sendChange(client, change), arguments.getTimeout(), /* soleWriter= */ true);
      long changeCount = point.readChanges(partIndex, progress, loader::addChange);
      loader.flushChanges();
      return changeCount;
    }
  }

  private static CompletableFuture<?> sendChange(TenureClient client, KeyChange change) {
    byte[] value = change.value();
    return value == null
        ? Backups.deleteRestoredKey(client, change.key())
        : Backups.putRestoredKey(client, change.key(), value, change.ttlMillis(), change.origin());
  }
}
