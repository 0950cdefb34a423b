package io.tenure.cli.backup;

import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.TenureClient;
import io.tenure.client.system.Backups;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.BackupStart;
import io.tenure.protocol.Limits;
import io.tenure.server.process.DataDirectory;
import io.tenure.storage.disk.FileStatus;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tenure backup}. */
@Command(
    name = "backup",
    description = "Copy the keys of a running cluster into a directory, once or continuously.")
public final class BackupCommand implements Callable<Integer> {
  /** The root directory of a volume has lost+found. */
  private static final String COMMON_FILES = "tenure\\.lock|pid(\\.tmp)?|lost\\+found|";

  /** The files that exist before the manifest does. */
  private static final String INCOMPLETE_BACKUP_FILES =
      COMMON_FILES + "part-\\d+\\.lz4|manifest\\.json\\.tmp";

  private static final String CONTINUOUS_BACKUP_FILES =
      COMMON_FILES + Chain.NAME_PATTERN + "|" + ContinuousBackup.DELETED_NAME;

  @Parameters(
      paramLabel = "DIR",
      description = "A directory that is new, empty, or holds an interrupted backup.")
  Path directory;

  @Option(
      names = "--continuous",
      description = "Keep copying every change until stopped, so that any time can be restored.")
  boolean continuous;

  @Option(
      names = "--snapshot-interval",
      paramLabel = "DURATION",
      defaultValue = "24h",
      description =
          "How often a continuous backup copies all keys again, which bounds the log that a restore"
              + " replays. Default: ${DEFAULT-VALUE}.")
  Duration snapshotInterval;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      defaultValue = "168h",
      description = "How far back a continuous backup stays restorable. Default: ${DEFAULT-VALUE}.")
  Duration retention;

  @Mixin ClientArguments arguments;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateArguments();
    checkDirectoryReusable();
    try (TenureClient client = arguments.connect();
        DataDirectory _ = DataDirectory.lockDirectory(directory)) {
      // Another backup may have completed before the lock was taken.
      checkDirectoryReusable();
      Backups.includeJobRows(client); // For the log. A snapshot has clients of its own.
      ClusterConnector cluster = new ClusterConnector(arguments);
      cluster.fetchMap(); // A continuous backup may take its first snapshot much later.
      sendAuditEvent(cluster);
      SnapshotWriter snapshotWriter =
          new SnapshotWriter(cluster, new ClusterClock(client), spec.commandLine().getErr());
      if (continuous) {
        runContinuously(client, snapshotWriter);
      } else {
        Manifest manifest = snapshotWriter.writeParts(client, directory).manifest();
        manifest.writeFile(directory);
        printResult(manifest);
      }
    } catch (FileSystemException exception) {
      throw exception;
    } catch (IOException exception) {
      throw new IOException(
          "the backup to %s failed: %s".formatted(directory, exception.getMessage()), exception);
    }
    return ExitCodes.SUCCESS;
  }

  private void sendAuditEvent(ClusterConnector cluster) throws InterruptedException {
    cluster.callAdmin(
        admin ->
            admin.sendRequest(
                AdminRequest.newBuilder()
                    .setStartBackup(
                        BackupStart.newBuilder()
                            .setDirectory(directory.toAbsolutePath().toString())
                            .setContinuous(continuous))));
  }

  private void validateArguments() {
    Limits.checkRange(
        "--snapshot-interval in ms", snapshotInterval.toMillis(), 1_000, Limits.MAX_KEY_TTL_MILLIS);
    Limits.checkRange("--retention in ms", retention.toMillis(), 1_000, Limits.MAX_KEY_TTL_MILLIS);
    if (!continuous
        && Stream.of("--snapshot-interval", "--retention")
            .anyMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
      throw new IllegalArgumentException("--snapshot-interval and --retention need --continuous");
    }
  }

  private void runContinuously(TenureClient client, SnapshotWriter snapshotWriter)
      throws IOException, InterruptedException {
    LagReporter reporter =
        new LagReporter(
            () -> Instant.ofEpochMilli(snapshotWriter.clock().estimateMillis()),
            spec.commandLine().getOut(),
            spec.commandLine().getErr(),
            arguments.isJson());
    Runtime.getRuntime().addShutdownHook(new Thread(reporter::awaitCurrentTime));
    try {
      new ContinuousBackup(client, snapshotWriter, directory, snapshotInterval, retention)
          .runBackup(reporter::reportTime);
    } finally {
      reporter.markEnded();
    }
  }

  private void printResult(Manifest manifest) {
    spec.commandLine()
        .getOut()
        .println(
            arguments.isJson()
                ? JsonLines.createObject()
                    .put("directory", directory.toString())
                    .put("changes", manifest.countChanges())
                    .put("bytes", manifest.countBytes())
                : "backed up %d keys and changes to %s (%d bytes)"
                    .formatted(manifest.countChanges(), directory, manifest.countBytes()));
  }

  private void checkDirectoryReusable() throws IOException {
    if (FileStatus.exists(directory)) {
      String pattern = continuous ? CONTINUOUS_BACKUP_FILES : INCOMPLETE_BACKUP_FILES;
      try (Stream<Path> entries = Files.list(directory)) {
        if (!entries.allMatch(entry -> entry.getFileName().toString().matches(pattern))) {
          throw new IllegalArgumentException("directory %s is not empty".formatted(directory));
        }
      }
    }
  }
}
