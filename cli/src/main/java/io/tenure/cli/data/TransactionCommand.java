package io.tenure.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "txn",
    description = "Change several keys of one partition atomically and print their version.",
    footer = "%nExample: tenure txn --put '{job-17}/result' ok --delete '{job-17}/spec'")
public final class TransactionCommand extends ClientCommand {
  /** The options that acquire a lock. */
  static final class Acquisition {
    @Option(
        names = "--acquire",
        required = true,
        paramLabel = "NAME",
        description = "Acquire a free lock for one lease period. Its token is the version.")
    String lockName;

    @Option(
        names = "--ttl",
        paramLabel = "DURATION",
        defaultValue = "10s",
        description = "The lease period. Default: ${DEFAULT-VALUE}.")
    Duration ttl;
  }

  @Option(
      names = "--if-version",
      arity = "2",
      paramLabel = "KEY N",
      hideParamSyntax = true,
      description = "Require a key's version. Repeatable.")
  List<String> versionPairs = new ArrayList<>();

  @Option(
      names = "--if-absent",
      paramLabel = "KEY",
      description = "Require that a key does not exist. Repeatable.")
  List<String> absentKeys = new ArrayList<>();

  @Option(
      names = "--put",
      arity = "2",
      paramLabel = "KEY VALUE",
      hideParamSyntax = true,
      description = "Store a value; one may be - for standard input. Repeatable.")
  List<String> putPairs = new ArrayList<>();

  @Option(names = "--delete", paramLabel = "KEY", description = "Delete a key. Repeatable.")
  List<String> deletedKeys = new ArrayList<>();

  @Option(
      names = "--increment",
      arity = "2",
      paramLabel = "KEY DELTA",
      hideParamSyntax = true,
      description = "Add to a counter; --json prints the new value. Repeatable.")
  List<String> incrementPairs = new ArrayList<>();

  @ArgGroup(exclusive = false)
  @Nullable Acquisition acquisition;

  @ArgGroup(exclusive = false)
  @Nullable FenceArguments fence;

  @Option(names = "--release", description = "Also release the grant named by --lock and --token.")
  boolean release;

  @Mixin SecretArguments secret;

  @Override
  int runCommand(TenureClient client) throws IOException {
    Transaction transaction = client.transaction();
    if (fence != null) {
      transaction.fencedBy(fence.lockName, fence.token);
      if (release) {
        transaction.release(fence.lockName, fence.token, secret.getSecret());
      }
    } else if (release) {
      throw new IllegalArgumentException("--release requires --lock and --token");
    }
    for (int i = 0; i < versionPairs.size(); i += 2) {
      transaction.ifVersion(
          versionPairs.get(i), parseInteger("--if-version has version", versionPairs.get(i + 1)));
    }
    absentKeys.forEach(transaction::ifAbsent);
    addPuts(transaction);
    deletedKeys.forEach(transaction::delete);
    for (int i = 0; i < incrementPairs.size(); i += 2) {
      transaction.increment(
          incrementPairs.get(i), parseInteger("--increment has delta", incrementPairs.get(i + 1)));
    }
    if (acquisition != null) {
      transaction.acquire(
          acquisition.lockName,
          LockOptions.ttl(acquisition.ttl)
              .holder(AcquireArguments.DEFAULT_HOLDER)
              .withoutRenewal()
              .releaseSecret(secret.getSecret()));
    }
    TransactionResult result = transaction.commitWithResult();
    long version = result.version();
    ObjectNode json = JsonLines.createObject().put("version", version);
    if (!result.counters().isEmpty()) {
      result.counters().forEach(json.putObject("counters")::put);
    }
    result
        .lock()
        .ifPresent(
            lock ->
                json.put("token", version)
                    .put("lease", Long.toString(lock.leaseId()))
                    .put("release_secret", secret.getSecret()));
    if (fence != null && release) {
      reportRevocation(client, fence, json);
    }
    printResult(version, json);
    return ExitCodes.SUCCESS;
  }

  /** The transaction has committed, so a failure here must not fail the command. */
  private void reportRevocation(TenureClient client, FenceArguments grant, ObjectNode json) {
    PrintWriter errorWriter = spec.commandLine().getErr();
    try {
      LockCommand.describeRelease(client, grant.lockName, grant.token, json)
          .ifPresent(errorWriter::println);
    } catch (TenureException exception) {
      errorWriter.println("cannot tell whether the lock is free: " + exception.getMessage());
    }
  }

  private void addPuts(Transaction transaction) throws IOException {
    int inputCount = 0;
    for (int i = 0; i < putPairs.size(); i += 2) {
      String value = putPairs.get(i + 1);
      if (value.equals("-") && ++inputCount > 1) {
        throw new IllegalArgumentException("only one --put can read standard input");
      }
      transaction.put(putPairs.get(i), readValue(value));
    }
  }

  private static long parseInteger(String description, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "%s '%s'; expected an integer".formatted(description, text), exception);
    }
  }
}
