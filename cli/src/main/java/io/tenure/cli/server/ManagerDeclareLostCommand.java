package io.tenure.cli.server;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.cli.common.CredentialArguments;
import io.tenure.cli.common.ExitCodes;
import io.tenure.runtime.Address;
import io.tenure.server.raft.GroupClient;
import io.tenure.transport.NettyEventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code tenure manager declare-lost} command. */
@Command(
    name = "declare-lost",
    description = {
      "State that a manager's disk is gone, so that the restarted managers stop waiting for it.",
      "It counts as one of the bad disks that the group tolerates. Never use it for a manager that"
          + " was replaced: start its successor."
    })
final class ManagerDeclareLostCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "ADDRESS", description = "HOST:PORT of the manager whose disk is gone.")
  Address lostAddress;

  @Option(
      names = "--managers",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "At least one running manager of the cluster.")
  String managers;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description =
          "How long to wait for a manager that accepts the declaration. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(names = "--json", description = "Print one JSON object per line.")
  boolean json;

  @Mixin CredentialArguments credentialArguments;

  @Override
  public Integer call() throws IOException {
    List<Address> knownAddresses = Address.parseList(managers);
    try (NettyEventLoop loop = NettyEventLoop.start("tenure-manager-declare-lost")) {
      new GroupClient(loop, credentialArguments.createNetwork(loop))
          .declareLost(knownAddresses, lostAddress, timeout)
          .join();
      spec.commandLine()
          .getOut()
          .println(
              json
                  ? new ObjectMapper().writeValueAsString(Map.of("manager", lostAddress.toString()))
                  : "the managers no longer wait for " + lostAddress);
    }
    return ExitCodes.SUCCESS;
  }
}
