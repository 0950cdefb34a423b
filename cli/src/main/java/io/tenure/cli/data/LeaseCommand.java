package io.tenure.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.Lease;
import io.tenure.client.LeaseInfo;
import io.tenure.client.LeaseNotFoundException;
import io.tenure.client.LeaseOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "lease",
    description = "Grant, renew, revoke and inspect leases.",
    subcommands = {
      LeaseCommand.Grant.class,
      LeaseCommand.Renew.class,
      LeaseCommand.Revoke.class,
      LeaseCommand.Show.class
    })
public final class LeaseCommand {
  private LeaseCommand() {}

  @Command(name = "grant", description = "Grant a lease for one period and print its id.")
  static final class Grant extends ClientCommand {
    @Parameters(
        paramLabel = "KEY",
        description = "A key or {hash tag} of the partition whose keys will attach to the lease.")
    String partitionKey;

    @Option(
        names = "--ttl",
        paramLabel = "DURATION",
        defaultValue = "10s",
        description = "The period, from 1s to 1h. Default: ${DEFAULT-VALUE}.")
    Duration ttl;

    @Mixin SecretArguments secret;

    @Override
    int runCommand(TenureClient client) throws IOException {
      Lease lease =
          client.grantLease(
              partitionKey,
              LeaseOptions.ttl(ttl).withoutRenewal().releaseSecret(secret.getSecret()));
      printResult(
          lease.id(),
          describeLease(lease.id())
              .put("ttl_ms", lease.ttl().toMillis())
              .put("release_secret", secret.getSecret()));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "renew",
      description = {
        "Restart the periods of leases of any partitions, in one round.",
        "Exits with 1 if any has ended or is revoked. The others are still renewed."
      })
  static final class Renew extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "ID")
    List<Long> leaseIds;

    @Override
    int runCommand(TenureClient client) throws IOException {
      // The locks of a set share a lease, so a list of their ids has repetitions.
      Map<Long, CompletableFuture<Void>> renewals = new LinkedHashMap<>();
      leaseIds.forEach(leaseId -> renewals.computeIfAbsent(leaseId, client::renewLeaseAsync));
      List<RuntimeException> failures = new ArrayList<>();
      for (Map.Entry<Long, CompletableFuture<Void>> renewal : renewals.entrySet()) {
        try {
          renewal.getValue().join();
          printResult("renewed", describeLease(renewal.getKey()).put("renewed", true));
        } catch (CompletionException exception) {
          failures.add(
              exception.getCause() instanceof TenureException failure ? failure : exception);
        }
      }
      if (!failures.isEmpty()) {
        // An ended lease is definite, so it takes precedence over an outage of another partition.
        throw failures.stream()
            .filter(LeaseNotFoundException.class::isInstance)
            .findFirst()
            .orElse(failures.getFirst());
      }
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "revoke",
      description = "Block a lease's renewals, so that it ends at its deadline.")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "ID")
    long leaseId;

    @Override
    int runCommand(TenureClient client) throws IOException {
      client.revokeLease(leaseId);
      printResult(
          "revoked; the lease ends at its deadline", describeLease(leaseId).put("revoked", true));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "show", description = "Print a lease's time left, keys and locks.")
  static final class Show extends ClientCommand {
    @Parameters(paramLabel = "ID")
    long leaseId;

    @Override
    int runCommand(TenureClient client) throws IOException {
      LeaseInfo lease =
          client
              .getLeaseInfo(leaseId)
              .orElseThrow(
                  () ->
                      new CommandException(
                          ExitCodes.CONDITION_FAILED, "lease %d not found".formatted(leaseId)));
      ObjectNode json =
          describeLease(leaseId)
              .put("ttl_ms", lease.ttl().toMillis())
              .put("time_left_ms", lease.timeLeft().toMillis())
              .put("revoked", lease.revoked());
      lease.keys().forEach(json.putArray("keys")::add);
      lease.locks().forEach(json.putArray("locks")::add);
      printFields(json);
      return ExitCodes.SUCCESS;
    }
  }

  /** The id is a string, because it can exceed the integers that JSON parsers represent exactly. */
  private static ObjectNode describeLease(long leaseId) {
    return JsonLines.createObject().put("lease", Long.toString(leaseId));
  }
}
