package io.tenure.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.ExitCodes;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.health.SiteHealth;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.SiteStatus;
import io.tenure.http.monitor.SiteJson;
import io.tenure.protocol.map.SiteState;
import io.tenure.runtime.Address;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "site",
    description = "Operate an active site and its standby.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      SiteCommand.Status.class,
      SiteCommand.Switchover.class,
      SiteCommand.Promote.class,
      SiteCommand.ConfirmStopped.class,
      SiteCommand.Attach.class,
      SiteCommand.Detach.class
    })
public final class SiteCommand {
  /** A command that ends with the status of the site that it has run against. */
  abstract static class StatusPrintingCommand extends AdminCommand {
    @Override
    final int runCommand(AdminClient client, PrintWriter out) throws InterruptedException {
      ObjectNode json = SiteJson.toDetailedJson(runSiteCommand(new SiteClient(client)));
      if (arguments.isJson()) {
        out.println(json);
      } else {
        printText(new SiteText(out), json);
      }
      return ExitCodes.SUCCESS;
    }

    void printText(SiteText text, JsonNode site) {
      text.printSummary(site);
    }

    abstract SiteStatus runSiteCommand(SiteClient site) throws InterruptedException;
  }

  @Command(
      name = "status",
      description = "Show the site's role, the standby's lag, and whether it can be promoted.")
  static final class Status extends StatusPrintingCommand {
    @Override
    void printText(SiteText text, JsonNode site) {
      text.printStatus(site);
    }

    @Override
    SiteStatus runSiteCommand(SiteClient site) throws InterruptedException {
      return site.fetchStatus();
    }
  }

  @Command(
      name = "switchover",
      description = {
        "Make the standby active without any loss, and this site its standby.",
        "Run it against the active site. It returns when the other site serves."
      })
  static final class Switchover extends StatusPrintingCommand {
    @Option(
        names = "--seal-timeout",
        paramLabel = "DURATION",
        defaultValue = "3s",
        description =
            "How long calls may pause before the switchover is cancelled. Keep it below 60%% of the"
                + " shortest lease. Default: ${DEFAULT-VALUE}.")
    Duration sealTimeout;

    @Override
    void printText(SiteText text, JsonNode site) {
      text.printRoles(site);
    }

    @Override
    SiteStatus runSiteCommand(SiteClient site) throws InterruptedException {
      SiteRecord sealing =
          site.sendRequest(SiteRequest.newBuilder().setSwitchover(sealTimeout.toMillis()))
              .getLocal()
              .getRecord();
      return site.awaitStep(
          sealing,
          sealTimeout.plus(arguments.getTimeout()),
          "switchover",
          // A gateway moves to the other site.
          status ->
              Stream.of(status.getPeer(), status.getLocal())
                  .anyMatch(
                      summary ->
                          SiteHealth.isServing(summary)
                              && summary.getRecord().getTerm() > sealing.getTerm()));
    }
  }

  @Command(
      name = "promote",
      description = {
        "Make the standby active without the other site. Writes that it has not copied are lost.",
        "Every lease ends, and no lock is granted until the old site is known to be stopped."
      })
  static final class Promote extends StatusPrintingCommand {
    @Option(
        names = "--accept-data-loss",
        description = "Confirm that acknowledged writes may be lost.")
    boolean acceptsDataLoss;

    @Override
    void printText(SiteText text, JsonNode site) {
      text.printStatus(site);
    }

    @Override
    void validateArguments() {
      if (!acceptsDataLoss) {
        throw new IllegalArgumentException(
            "a forced promotion loses the writes that the standby has not copied, and ends every"
                + " lease; `tenure site status` shows the lag. Pass --accept-data-loss, or run"
                + " `tenure site switchover` against the active site");
      }
    }

    @Override
    boolean prefersSite(SiteState site) {
      return site.isStandby();
    }

    @Override
    SiteStatus runSiteCommand(SiteClient site) throws InterruptedException {
      SiteState state = site.client().fetchMap().getMode().site();
      if (!site.client().isAtGateway() || !state.isPaired()) {
        return promoteSite(site);
      }
      // A gateway leads to the active site, which may be lost.
      String standbyEndpoints =
          state.peerEndpoints().stream().map(Address::toString).collect(Collectors.joining(","));
      try (AdminClient standby = AdminClient.connect(arguments.withEndpoints(standbyEndpoints))) {
        return promoteSite(new SiteClient(standby));
      }
    }

    private SiteStatus promoteSite(SiteClient site) throws InterruptedException {
      SiteRecord promoting =
          site.sendRequest(SiteRequest.newBuilder().setPromote(true)).getLocal().getRecord();
      return site.awaitStep(
          promoting,
          arguments.getTimeout().multipliedBy(3),
          "promotion",
          status -> new SiteHealth(status).isServing());
    }
  }

  @Command(
      name = "confirm-stopped",
      description = {
        "After a forced promotion, confirm that at one instant since then no node process of the"
            + " old site existed. Unreachable, paused and frozen processes exist.",
        "Locks are granted again one max_lease_period later."
      })
  static final class ConfirmStopped extends StatusPrintingCommand {
    @Option(
        names = "--holders-stopped",
        description =
            "Confirm that the old site's lock holders are stopped too, so that locks are granted at"
                + " once.")
    boolean holdersStopped;

    @Override
    SiteStatus runSiteCommand(SiteClient site) throws InterruptedException {
      return site.sendRequest(SiteRequest.newBuilder().setConfirmStopped(holdersStopped));
    }
  }

  @Command(
      name = "attach",
      description = {
        "Make a retired site, or a detached standby, the active site's standby.",
        "Its nodes save the records that the active site lacks. It returns when the site could be"
            + " promoted."
      })
  static final class Attach extends StatusPrintingCommand {
    @Option(
        names = "--standby-of",
        paramLabel = "HOST:PORT,...",
        description = "Nodes of the active site. Default: those that this site knows.")
    @Nullable String activeEndpoints;

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        defaultValue = "10m",
        description =
            "How long to wait for the copy, which continues afterwards. Default: ${DEFAULT-VALUE}.")
    Duration waitTimeout;

    @Override
    boolean prefersSite(SiteState site) {
      return site.isPassive();
    }

    @Override
    SiteStatus runSiteCommand(SiteClient site) throws InterruptedException {
      SiteStatus status = site.fetchStatus();
      SiteRecord record = status.getLocal().getRecord();
      boolean superseding =
          record.getRole() == SiteRoleCode.SITE_ACTIVE
              && record.getPromotionIndex() > 0
              && !SiteRecords.isAttached(record);
      if (activeEndpoints != null || !superseding || status.getPeerEndpointsCount() == 0) {
        return attachSite(site);
      }
      try (AdminClient oldSite =
          AdminClient.connect(
              arguments.withEndpoints(String.join(",", status.getPeerEndpointsList())))) {
        return attachSite(new SiteClient(oldSite));
      }
    }

    /** Wrong endpoints would replace those that the site knows. */
    private void checkSameCluster(String endpoints, UUID expectedId) throws InterruptedException {
      try (AdminClient active = AdminClient.connect(arguments.withEndpoints(endpoints))) {
        if (!active.getClusterId().equals(expectedId)) {
          throw new IllegalArgumentException(
              "--standby-of names cluster %s; this site belongs to cluster %s"
                  .formatted(active.getClusterId(), expectedId));
        }
      }
    }

    private SiteStatus attachSite(SiteClient site) throws InterruptedException {
      SiteRequest.Attach.Builder request = SiteRequest.Attach.newBuilder();
      if (activeEndpoints != null) {
        checkSameCluster(activeEndpoints, site.client().getClusterId());
        Address.parseList(activeEndpoints)
            .forEach(address -> request.addEndpoints(address.toString()));
      }
      site.sendRequest(SiteRequest.newBuilder().setAttach(request));
      return site.awaitStatus(
          waitTimeout,
          "attachment",
          status -> new SiteHealth(status).findPromotionRefusal() == null);
    }
  }

  @Command(
      name = "detach",
      description = {
        "Let the active site continue without its standby.",
        "This confirms that the standby was not promoted, and will not be until it is attached"
            + " again."
      })
  static final class Detach extends StatusPrintingCommand {
    @Override
    boolean prefersSite(SiteState site) {
      return !site.isStandby();
    }

    @Override
    SiteStatus runSiteCommand(SiteClient site) throws InterruptedException {
      return site.sendRequest(SiteRequest.newBuilder().setDetach(true));
    }
  }
}
