package io.tenure.cli.data;

import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The release secret of the holds that one command creates and another ends (R20). */
final class SecretArguments {
  @Option(
      names = "--secret",
      paramLabel = "TEXT",
      description = {
        "The release secret, of 16 to 256 characters, or 'none' to let the token suffice.",
        "Default: TENURE_RELEASE_SECRET, or for a new hold a random one, which --json prints."
      })
  @Nullable String secret = System.getenv("TENURE_RELEASE_SECRET");

  private final String randomSecret = UUID.randomUUID().toString();

  /** A release with a random secret is one without the hold's. */
  String getSecret() {
    return Optional.ofNullable(secret).filter(text -> !text.isEmpty()).orElse(randomSecret);
  }
}
