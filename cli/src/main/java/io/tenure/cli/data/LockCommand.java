package io.tenure.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.client.LockInfo;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import io.tenure.http.api.LockJson;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "lock",
    description = "Acquire, release and inspect locks.",
    subcommands = {
      LockCommand.Acquire.class,
      LockCommand.Release.class,
      LockRunCommand.class,
      LockCommand.Check.class,
      LockCommand.Show.class,
      LockCommand.ListLocks.class
    })
public final class LockCommand {
  private LockCommand() {}

  @Command(
      name = "acquire",
      description = {
        "Acquire a lock for one lease period and print its fencing token.",
        "With several names, acquire all or none, and print one line for each."
      })
  static final class Acquire extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "NAME")
    List<String> names;

    @Mixin AcquireArguments acquisition;

    @Mixin LockModeArguments mode;

    @Mixin SecretArguments secret;

    @Override
    int runCommand(TenureClient client) throws IOException {
      LockOptions options =
          acquisition
              .createOptions()
              .mode(mode.createMode())
              .withoutRenewal()
              .releaseSecret(secret.getSecret());
      for (LockSet.Grant grant : Acquisition.acquireLocks(client, names, options).grants()) {
        printResult(
            grant.fencingToken(),
            describeGrant(grant.name(), grant.fencingToken())
                .put("lease", Long.toString(grant.leaseId()))
                .put("release_secret", secret.getSecret()));
      }
      return ExitCodes.SUCCESS;
    }
  }

  /** The arguments that name a grant. */
  static final class GrantArguments {
    @Parameters(paramLabel = "NAME")
    String name;

    @Option(
        names = "--token",
        required = true,
        paramLabel = "N",
        description = "The grant's fencing token.")
    long token;
  }

  @Command(
      name = "release",
      description = {
        "Release a grant whose holder has stopped using it.",
        "Without its secret, a grant is only revoked, and ends by its deadline."
      })
  static final class Release extends ClientCommand {
    @Mixin GrantArguments grant;

    @Mixin SecretArguments secret;

    @Override
    int runCommand(TenureClient client) throws IOException {
      client.releaseLock(grant.name, grant.token, secret.getSecret());
      ObjectNode json = describeGrant(grant.name, grant.token);
      printResult(describeRelease(client, grant.name, grant.token, json).orElse("released"), json);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "check",
      description = "Exit with 0 if a token is that of a live grant, otherwise with 1.")
  static final class Check extends ClientCommand {
    @Mixin GrantArguments grant;

    @Override
    int runCommand(TenureClient client) throws IOException {
      boolean current = client.checkToken(grant.name, grant.token);
      printResult(
          current ? "current" : "stale",
          describeGrant(grant.name, grant.token).put("current", current));
      return current ? ExitCodes.SUCCESS : ExitCodes.CONDITION_FAILED;
    }
  }

  @Command(
      name = "show",
      description =
          "Print a lock's holders with their principal, address, token and time left, and its"
              + " waiters.")
  static final class Show extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    String name;

    @Override
    int runCommand(TenureClient client) throws IOException {
      printFields(
          LockJson.toJsonWithQueue(
              client
                  .getLockInfo(name)
                  .orElseThrow(
                      () ->
                          new CommandException(
                              ExitCodes.CONDITION_FAILED,
                              "lock '%s' is not held".formatted(PlainText.escapeText(name))))));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "list", description = "Print the held locks, with one line for each grant.")
  static final class ListLocks extends ClientCommand {
    @Parameters(paramLabel = "PREFIX", defaultValue = "")
    String prefix;

    @Override
    int runCommand(TenureClient client) throws IOException {
      for (LockInfo lock : client.listLocks(prefix)) {
        for (LockInfo.Grant grant : lock.grants()) {
          printResult(formatGrant(lock, grant), LockJson.toJson(lock, grant));
        }
      }
      return ExitCodes.SUCCESS;
    }

    private static String formatGrant(LockInfo lock, LockInfo.Grant grant) {
      LockMode mode = grant.mode();
      return "%s\tholder=%s\ttoken=%d\ttime_left_ms=%d\twaiters=%d\tprincipal=%s\taddress=%s%s"
          .formatted(
              PlainText.escapeText(lock.name()),
              PlainText.escapeText(grant.holder()),
              grant.fencingToken(),
              grant.timeLeft().toMillis(),
              lock.waiterCount(),
              PlainText.escapeText(grant.principal()),
              PlainText.escapeText(grant.address()),
              mode.isExclusive()
                  ? ""
                  : "\tpermits=%d\tweight=%d".formatted(mode.permits(), mode.weight()));
    }
  }

  /**
   * Adds the outcome of an acknowledged release to {@code json}. Returns an explanation if the
   * grant remains, because the release was only a revocation (R20).
   */
  static Optional<String> describeRelease(
      TenureClient client, String name, long token, ObjectNode json) {
    Optional<Long> timeLeftMillis =
        client.getLockInfo(name).stream()
            .flatMap(lock -> lock.grants().stream())
            .filter(grant -> grant.fencingToken() == token)
            .findFirst()
            .map(grant -> grant.timeLeft().toMillis());
    json.put("released", timeLeftMillis.isEmpty());
    timeLeftMillis.ifPresent(millis -> json.put("revoked", true).put("time_left_ms", millis));
    return timeLeftMillis.map(
        "revoked; the holder may still be working, so the lock stays held for up to %d ms"
            ::formatted);
  }

  private static ObjectNode describeGrant(String name, long token) {
    return JsonLines.createObject().put("lock", name).put("token", token);
  }
}
