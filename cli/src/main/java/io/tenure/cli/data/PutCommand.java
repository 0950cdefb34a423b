package io.tenure.cli.data;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Store a value and print its version.")
public final class PutCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "KEY")
  String key;

  @Parameters(
      index = "1",
      paramLabel = "VALUE",
      description = "The value, or - for standard input.")
  String value;

  @Option(
      names = "--if-version",
      paramLabel = "N",
      description = "Require this version; 0 requires absence.")
  @Nullable Long expectedVersion;

  @Option(names = "--if-absent", description = "Require that the key does not exist.")
  boolean absenceRequired;

  @Option(names = "--ttl", paramLabel = "DURATION", description = "Delete the key after this time.")
  @Nullable Duration ttl;

  @Option(
      names = "--lease",
      paramLabel = "ID",
      description = "Delete the key when this lease ends.")
  @Nullable Long leaseId;

  @Option(
      names = "--delay",
      paramLabel = "DURATION",
      description = "Keep claims from this job for this time.")
  Duration delay = Duration.ZERO;

  @ArgGroup(exclusive = false)
  @Nullable FenceArguments fence;

  @Override
  int runCommand(TenureClient client) throws IOException {
    PutOptions options = absenceRequired ? PutOptions.defaults().ifAbsent() : PutOptions.defaults();
    if (expectedVersion != null) {
      options = options.ifVersion(expectedVersion);
    }
    if (ttl != null) {
      options = options.ttl(ttl);
    }
    if (leaseId != null) {
      options = options.lease(leaseId);
    }
    if (fence != null) {
      options = options.fencedBy(fence.lockName, fence.token);
    }
    long version = client.put(key, readValue(value), options.delay(delay));
    printResult(version, JsonLines.createObject().put("key", key).put("version", version));
    return ExitCodes.SUCCESS;
  }
}
