package io.tenure.cli.admin;

import io.tenure.cli.common.ClientArguments;
import io.tenure.protocol.map.SiteState;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that runs with an {@link AdminClient}. */
abstract class AdminCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientArguments arguments;

  @Override
  public final Integer call() throws InterruptedException {
    validateArguments();
    try (AdminClient client = AdminClient.connect(arguments, this::prefersSite)) {
      return runCommand(client, spec.commandLine().getOut());
    }
  }

  /** Throws {@link IllegalArgumentException} for input that no cluster would accept. */
  void validateArguments() {}

  /** Selects the site to run against, if the endpoints list two. */
  boolean prefersSite(SiteState site) {
    return !site.isPassive();
  }

  /** Returns the exit code. */
  abstract int runCommand(AdminClient client, PrintWriter out) throws InterruptedException;
}
