package io.tenure.cli.admin;

import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.JsonLines;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.protocol.map.ClusterMode;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

@Command(
    name = "finalize",
    description = {
      "Raise the cluster's feature level to this release's, once every node and manager runs it.",
      "That enables the release's new calls and formats. No server can then return to an earlier"
          + " release."
    })
public final class UpgradeFinalizeCommand extends AdminCommand {
  @Override
  int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
    client.sendRequest(AdminRequest.newBuilder().setFinalizeUpgrade(ClusterMode.MAX_FEATURE_LEVEL));
    int level = client.fetchMap().getMode().featureLevel();
    out.println(
        arguments.isJson()
            ? JsonLines.createObject().put("feature_level", level)
            : "the feature level is " + level);
    return ExitCodes.SUCCESS;
  }
}
