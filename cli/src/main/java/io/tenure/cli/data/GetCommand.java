package io.tenure.cli.data;

import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.OutputException;
import io.tenure.cli.common.PlainText;
import io.tenure.client.KeyValue;
import io.tenure.client.TenureClient;
import io.tenure.client.system.OperationClient;
import io.tenure.protocol.request.Result;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Print a key's value.")
public final class GetCommand extends ClientCommand {
  @Parameters(paramLabel = "KEY")
  String key;

  @Override
  int runCommand(TenureClient client) throws IOException {
    Result.Found found =
        OperationClient.of(client).findValue(key).orElseThrow(() -> createNotFoundException(key));
    KeyValue entry = new KeyValue(key, found.value(), found.version());
    if (arguments.isJson()) {
      printLine(toJson(entry, found.leaseId(), found.remainingTtlMillis()));
      return ExitCodes.SUCCESS;
    }
    System.out.writeBytes(entry.value());
    if (PlainText.isTerminal()) {
      System.out.println();
    }
    if (System.out.checkError()) {
      throw new OutputException();
    }
    return ExitCodes.SUCCESS;
  }

  static CommandException createNotFoundException(String key) {
    return new CommandException(
        ExitCodes.CONDITION_FAILED, "key '%s' not found".formatted(PlainText.escapeText(key)));
  }
}
