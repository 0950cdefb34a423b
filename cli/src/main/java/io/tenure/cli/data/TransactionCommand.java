package io.tenure.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.client.Bounds;
import io.tenure.client.KeyValue;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.runtime.Units;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

@Command(
    name = "txn",
    description = {
      "Read and change several keys atomically, in any partitions.",
      "Prints the new version, which is 0 if the keys are in several partitions, and then each key"
          + " of --get that exists, with its value."
    },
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
      names = "--if-value",
      arity = "2",
      paramLabel = "KEY VALUE",
      hideParamSyntax = true,
      description = "Require a key's value. Repeatable.")
  List<String> valuePairs = new ArrayList<>();

  @Option(
      names = "--get",
      paramLabel = "KEY",
      description = "Read a key as it is before the changes. Repeatable.")
  List<String> readKeys = new ArrayList<>();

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

  @Option(
      names = "--min",
      paramLabel = "N",
      description = "Fail if the preceding --increment ends below this.")
  List<Long> minimums = new ArrayList<>();

  @Option(
      names = "--max",
      paramLabel = "N",
      description = "Fail if the preceding --increment ends above this.")
  List<Long> maximums = new ArrayList<>();

  @Option(
      names = "--delay",
      arity = "2",
      paramLabel = "KEY DURATION",
      hideParamSyntax = true,
      description = "Keep claims from a job for this time; 0s ends a delay. Repeatable.")
  List<String> delayPairs = new ArrayList<>();

  @ArgGroup(exclusive = false)
  @Nullable Acquisition acquisition;

  @ArgGroup(exclusive = false)
  @Nullable FenceArguments fence;

  @Option(names = "--release", description = "Also release the grant named by --lock and --token.")
  boolean release;

  @Mixin SecretArguments secret;

  private int inputCount;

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
    for (int i = 0; i < valuePairs.size(); i += 2) {
      transaction.ifValue(valuePairs.get(i), readValueOnce(valuePairs.get(i + 1)));
    }
    readKeys.forEach(transaction::get);
    for (int i = 0; i < putPairs.size(); i += 2) {
      transaction.put(putPairs.get(i), readValueOnce(putPairs.get(i + 1)));
    }
    deletedKeys.forEach(transaction::delete);
    Map<Integer, Long> minimumsByIncrement = assignBounds("--min", minimums);
    Map<Integer, Long> maximumsByIncrement = assignBounds("--max", maximums);
    for (int i = 0; i < incrementPairs.size(); i += 2) {
      transaction.increment(
          incrementPairs.get(i),
          parseInteger("--increment has delta", incrementPairs.get(i + 1)),
          new Bounds(
              minimumsByIncrement.getOrDefault(i / 2, Long.MIN_VALUE),
              maximumsByIncrement.getOrDefault(i / 2, Long.MAX_VALUE)));
    }
    for (int i = 0; i < delayPairs.size(); i += 2) {
      transaction.delay(delayPairs.get(i), Units.parseDuration(delayPairs.get(i + 1)));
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
    result.transactionId().ifPresent(id -> json.put("transaction_id", id));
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
    StringBuilder text = new StringBuilder().append(version);
    if (!readKeys.isEmpty()) {
      putValues(json, result.values());
      result
          .values()
          .forEach(
              (key, entry) ->
                  text.append(
                      "\n%s\t%s"
                          .formatted(
                              PlainText.escapeText(key), PlainText.escapeBytes(entry.value()))));
    }
    printResult(text, json);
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

  /** A value that is not UTF-8 is in {@code values_base64} instead of {@code values}. */
  private void putValues(ObjectNode json, Map<String, KeyValue> entries) {
    ObjectNode values = json.putObject("values");
    ObjectNode versions = json.putObject("versions");
    for (String key : readKeys) {
      KeyValue entry = entries.get(key);
      versions.put(key, entry == null ? 0 : entry.version());
      if (entry == null) {
        values.putNull(key);
      } else if (PlainText.isUtf8(entry.value())) {
        values.put(key, entry.valueAsString());
      } else {
        json.withObjectProperty("values_base64").put(key, entry.value());
      }
    }
  }

  /** Returns the {@code bounds} of option {@code name} by the index of the preceding increment. */
  private Map<Integer, Long> assignBounds(String name, List<Long> bounds) {
    Map<Integer, Long> boundsByIncrement = new HashMap<>();
    int incrementIndex = -1;
    for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
      if (option.longestName().equals("--increment")) {
        incrementIndex++;
      } else if (option.longestName().equals(name)) {
        long bound = bounds.get(boundsByIncrement.size());
        if (incrementIndex < 0 || boundsByIncrement.put(incrementIndex, bound) != null) {
          throw new IllegalArgumentException(
              "%s %d must follow an --increment that has no other %s".formatted(name, bound, name));
        }
      }
    }
    return boundsByIncrement;
  }

  private byte[] readValueOnce(String argument) throws IOException {
    if (argument.equals("-") && ++inputCount > 1) {
      throw new IllegalArgumentException("only one --put or --if-value can read standard input");
    }
    return readValue(argument);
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
