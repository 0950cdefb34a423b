package io.tenure.cli.backup;

import com.google.protobuf.ByteString;
import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.common.ClientArguments;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.internal.facade.Clients;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.RestoreChange;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Sha256;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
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
  /** Release 0.1.0 kept this key in a cluster whose restore was incomplete, and in its backups. */
  static final String MARKER_KEY = "tenure/restore-in-progress";

  @Parameters(paramLabel = "DIR", description = "The backup.")
  Path directory;

  @Option(
      names = "--verify-only",
      description = "Check the backup's checksums, and contact no cluster.")
  boolean verifyOnly;

  @Mixin ClientArguments arguments;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Manifest manifest = Manifest.readManifest(directory);
    if (verifyOnly) {
      verifyParts(manifest);
      PartTasks.runTasks(
          manifest.parts().size(),
          (partIndex, progress) -> readPart(manifest, partIndex, progress, _ -> {}),
          spec.commandLine().getErr(),
          count -> "read %d of %d keys and changes".formatted(count, manifest.countChanges()));
    } else {
      restoreKeys(manifest);
    }
    spec.commandLine()
        .getOut()
        .println(
            arguments.isJson()
                ? JsonLines.createObject()
                    .put("changes", manifest.countChanges())
                    .put("restored", !verifyOnly)
                : "%s %d keys and changes"
                    .formatted(verifyOnly ? "verified" : "restored", manifest.countChanges()));
    return ExitCodes.SUCCESS;
  }

  private void restoreKeys(Manifest manifest)
      throws IOException, InterruptedException, ExecutionException {
    if (BaseIndexes.fetchBaseIndexes(arguments, PartitionConfig::generationIndex).getMin()
        <= manifest.highestIndex()) {
      throw new IllegalArgumentException(
          "this cluster would repeat fencing tokens of the backup's cluster; create a new one with 'tenure init --for-restore %s'"
              .formatted(directory));
    }
    long previousId;
    try (AdminClient admin = AdminClient.connect(arguments)) {
      previousId = admin.fetchMap().getMode().restoreId();
    }
    if (previousId == 0) {
      throw new CommandException(
          ExitCodes.CONDITION_FAILED,
          "the cluster already serves applications, whose writes a restore would overwrite; create a new one with 'tenure init --for-restore %s'"
              .formatted(directory));
    }
    verifyParts(manifest);
    long restoreId = previousId + new SecureRandom().nextLong(1, 1L << 32);
    changeRestoreId(manifest, previousId, restoreId);
    try (TenureClient client = Clients.connectForRestore(arguments.createOptions(), restoreId)) {
      new Consumers(client).importDefinitions(manifest.consumers());
    }
    PartTasks.runTasks(
        manifest.parts().size(),
        (partIndex, progress) -> loadPart(manifest, partIndex, restoreId, progress),
        spec.commandLine().getErr(),
        count -> "restored %d of %d keys and changes".formatted(count, manifest.countChanges()));
    changeRestoreId(manifest, restoreId, 0);
  }

  void changeRestoreId(Manifest manifest, long expectedId, long nextId)
      throws IOException, InterruptedException {
    try (AdminClient admin = AdminClient.connect(arguments)) {
      admin.sendRequest(
          AdminRequest.newBuilder()
              .setRestore(
                  RestoreChange.newBuilder()
                      .setExpectedId(expectedId)
                      .setNextId(nextId)
                      .setManifestHash(
                          ByteString.copyFrom(Sha256.createDigest().digest(manifest.toBytes())))));
    }
  }

  private void verifyParts(Manifest manifest)
      throws IOException, InterruptedException, ExecutionException {
    PartTasks.runTasks(
        manifest.parts().size(),
        (partIndex, progress) -> {
          Manifest.Part part = manifest.parts().get(partIndex);
          new PartFile(directory, partIndex).verifyChecksum(part, progress::add);
          return part;
        },
        spec.commandLine().getErr(),
        count -> "verified %d of %d bytes".formatted(count, manifest.countBytes()));
  }

  private Manifest.Part loadPart(
      Manifest manifest, int partIndex, long restoreId, LongAdder progress)
      throws IOException, InterruptedException {
    try (TenureClient client = Clients.connectForRestore(arguments.createOptions(), restoreId)) {
      ChangeLoader loader = new ChangeLoader(client);
      Manifest.Part part = readPart(manifest, partIndex, progress, loader::addChange);
      loader.flushChanges();
      return part;
    }
  }

  private interface ChangeHandler {
    void handleChange(KeyChange change) throws InterruptedException;
  }

  private Manifest.Part readPart(
      Manifest manifest, int partIndex, LongAdder progress, ChangeHandler handler)
      throws IOException, InterruptedException {
    Manifest.Part part = manifest.parts().get(partIndex);
    try (DataInputStream input = new PartFile(directory, partIndex).openChanges()) {
      for (long i = 0; i < part.changes(); i++) {
        KeyChange change = KeyChange.readChange(input, manifest.formatVersion());
        if (change.key().equals(MARKER_KEY)) {
          throw new IllegalArgumentException(
              "backup %s has the key %s: it was taken during an incomplete restore, and lacks keys"
                  .formatted(directory, MARKER_KEY));
        }
        handler.handleChange(change);
        progress.increment();
      }
    }
    return part;
  }
}
