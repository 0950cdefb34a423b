package io.tenure.cli.data;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.DeleteOptions;
import io.tenure.client.DeleteResult;
import io.tenure.client.TenureClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete a key and print the deletion's version.")
public final class DeleteCommand extends ClientCommand {
  @Parameters(paramLabel = "KEY")
  String key;

  @Option(names = "--if-version", paramLabel = "N", description = "Require this version.")
  @Nullable Long expectedVersion;

  @Option(
      names = "--prefix",
      description =
          "Delete every key that starts with KEY, not atomically, and print their number.")
  boolean isPrefix;

  @ArgGroup(exclusive = false)
  @Nullable FenceArguments fence;

  @Override
  int runCommand(TenureClient client) throws IOException {
    if (isPrefix) {
      if (expectedVersion != null || fence != null) {
        throw new IllegalArgumentException("--prefix excludes --if-version and --lock");
      }
      long deletedCount = client.deletePrefix(key);
      printResult(deletedCount, JsonLines.createObject().put("deleted", deletedCount));
      return ExitCodes.SUCCESS;
    }
    DeleteOptions options = DeleteOptions.defaults();
    if (expectedVersion != null) {
      options = options.ifVersion(expectedVersion);
    }
    if (fence != null) {
      options = options.fencedBy(fence.lockName, fence.token);
    }
    DeleteResult result = client.delete(key, options);
    if (!result.existed()) {
      throw GetCommand.createNotFoundException(key);
    }
    printResult(
        result.version(),
        JsonLines.createObject().put("key", key).put("version", result.version()));
    return ExitCodes.SUCCESS;
  }
}
