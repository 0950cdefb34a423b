package io.tenure.cli.server;

import io.tenure.cli.admin.AdminClient;
import io.tenure.cli.admin.SiteClient;
import io.tenure.cli.common.CommandException;
import io.tenure.cli.common.ExitCodes;
import io.tenure.cli.common.PlainText;
import io.tenure.cli.local.ClusterBootstrap;
import io.tenure.client.Credentials;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.Bootstrap;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.SiteSummary;
import io.tenure.core.manager.proto.StatusRequest;
import io.tenure.runtime.Address;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a new standby takes from the site that it will copy. */
record ActiveSite(UUID clusterId, Bootstrap settings, long term, List<Address> endpoints) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Throws if the cluster at {@code endpointList} cannot get a standby. */
  static ActiveSite fetchSite(String endpointList, @Nullable Credentials credentials)
      throws InterruptedException {
    try (AdminClient client = AdminClient.connect(endpointList, TIMEOUT, credentials)) {
      SiteSummary summary = new SiteClient(client).fetchStatus().getLocal();
      SiteRecord record = summary.getRecord();
      String refusal =
          record.getRole() != SiteRoleCode.SITE_ACTIVE
              ? "its role is " + PlainText.formatConstant(SiteRecords.getRole(record))
              : SiteRecords.isAttached(record)
                  ? "it has one; to replace that, run `tenure site detach` first"
                  : summary.getPairingRefusal();
      if (!refusal.isEmpty()) {
        throw new CommandException(
            ExitCodes.CONDITION_FAILED,
            "the cluster at %s cannot get a standby: %s".formatted(endpointList, refusal));
      }
      return new ActiveSite(
          client.getClusterId(),
          client
              .sendRequest(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
              .getStatus()
              .getSettings(),
          record.getTerm(),
          summary.getEndpointsList().stream().map(Address::parse).toList());
    }
  }

  /** Returns the partition count, which {@code requestedCount} must equal unless it is null. */
  int getPartitionCount(@Nullable Integer requestedCount) {
    if (requestedCount != null && requestedCount != settings.getPartitionCount()) {
      throw new IllegalArgumentException(
          "the number of partitions is %d; a standby needs the active site's %d"
              .formatted(requestedCount, settings.getPartitionCount()));
    }
    return settings.getPartitionCount();
  }

  ClusterBootstrap createBootstrap(int nodeCount, int scatterWidth) {
    ClusterSettings standby =
        new ClusterSettings(
            settings.getPartitionCount(),
            nodeCount,
            scatterWidth,
            settings.getBaseIndex(),
            settings.getHoldersStopped());
    byte[] command =
        standby.toStandbyBootstrapCommand(
            clusterId, new SecureRandom().nextLong(1, Long.MAX_VALUE), term, endpoints);
    return new ClusterBootstrap(
        clusterId,
        command,
        stored -> removeVaryingFields(stored).equals(removeVaryingFields(command)));
  }

  /** An interrupted run of the same command has drawn another site id. */
  private static Command removeVaryingFields(byte[] command) {
    Command.Builder builder = ManagerMessages.parseMessage(Command.parser(), command).toBuilder();
    builder.getChangesBuilderList().stream()
        .filter(change -> change.hasSite())
        .forEach(
            change ->
                change.getSiteBuilder().getRecordBuilder().clearSiteId().clearPeerEndpoints());
    return builder.build();
  }
}
