package io.tenure.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.client.Lease;
import io.tenure.client.LeaseInfo;
import io.tenure.client.LeaseOptions;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.time.Duration;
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

  @Command(name = "renew", description = "Restart a lease's period.")
  static final class Renew extends ClientCommand {
    @Parameters(paramLabel = "ID")
    long leaseId;

    @Override
    int runCommand(TenureClient client) throws IOException {
      client.renewLease(leaseId);
      printResult("renewed", describeLease(leaseId).put("renewed", true));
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
