package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.client.ClaimedKey;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.KeyValue;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "claim",
    description = {
      "Lock the first unlocked key with a prefix for one lease period.",
      "Prints the token, the key and the value, separated by tabs."
    },
    footer =
        "%nFinish the job with: tenure txn --delete KEY --lock KEY --token N --release --secret"
            + " TEXT%nTo retry it later, replace --delete KEY with --delay KEY DURATION.")
public final class ClaimCommand extends ClientCommand {
  /** The options that limit a job's attempts. */
  static final class AttemptLimit {
    @Option(
        names = "--max-attempts",
        required = true,
        paramLabel = "N",
        description = "Move a job that has been claimed this often, and take the next.")
    int maxAttempts;

    @Option(
        names = "--dead-letter",
        required = true,
        paramLabel = "PREFIX",
        description = "The job's new prefix, with the same hash tag.")
    String prefix;
  }

  @Parameters(paramLabel = "PREFIX", description = "Has a hash tag, as '{jobs}/queue/' does.")
  String prefix;

  @ArgGroup(exclusive = false)
  @Nullable AttemptLimit attemptLimit;

  @Mixin AcquireArguments acquisition;

  @Mixin SecretArguments secret;

  @Override
  int runCommand(TenureClient client) throws IOException {
    LockOptions options =
        acquisition.createOptions().withoutRenewal().releaseSecret(secret.getSecret());
    ClaimedKey claim =
        (attemptLimit == null
                ? client.claimNext(prefix, options)
                : client.claimNext(
                    prefix,
                    options,
                    new DeadLetterPolicy(attemptLimit.maxAttempts, attemptLimit.prefix)))
            .orElseThrow(this::createNotFoundException);
    KeyValue entry = claim.entry();
    long token = claim.lock().fencingToken();
    printResult(
        "%d\t%s\t%s"
            .formatted(
                token, PlainText.escapeText(entry.key()), PlainText.escapeBytes(entry.value())),
        toJson(entry, 0, entry.ttl().map(Duration::toMillis).orElse(0L))
            .put("attempt", claim.attempt())
            .put("lock", entry.key())
            .put("token", token)
            .put("lease", Long.toString(claim.lock().leaseId()))
            .put("release_secret", secret.getSecret()));
    return ExitCodes.SUCCESS;
  }

  private CommandException createNotFoundException() {
    return new CommandException(
        ExitCodes.CONDITION_FAILED,
        "no key with prefix '%s' is unlocked".formatted(PlainText.escapeText(prefix)));
  }
}
