package io.tenure.cli.data;

import io.tenure.client.LockOptions;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The arguments of the commands that acquire a lock. */
final class AcquireArguments {
  static final String DEFAULT_HOLDER =
      System.getProperty("user.name") + ":" + ProcessHandle.current().pid();

  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "The lease period, from 1s to 1h. Default: ${DEFAULT-VALUE}.")
  Duration ttl;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "How long to wait for a free lock. Default: ${DEFAULT-VALUE}.")
  Duration waitTime;

  @Option(
      names = "--holder",
      paramLabel = "LABEL",
      description = "The label that 'lock show' prints. Default: USER:PID.")
  String holder = DEFAULT_HOLDER;

  LockOptions createOptions() {
    return LockOptions.ttl(ttl).waitUpTo(waitTime).holder(holder);
  }
}
