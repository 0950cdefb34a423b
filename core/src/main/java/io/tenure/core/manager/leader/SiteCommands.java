package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.SiteChange;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteRequest;
import io.tenure.core.manager.proto.SiteRoleCode;
import io.tenure.core.manager.proto.SiteStatus;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.Limits;
import io.tenure.runtime.Address;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operator's site commands. Each commits its first step, after which {@link SiteTransitions}
 * continues. A refusal with the code UNAVAILABLE may end by itself.
 */
final class SiteCommands {
  private static final long MAX_SEAL_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(10);
  private static final long PROMOTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClusterState state;
  private final SiteController controller;

  SiteCommands(ClusterState state, SiteController controller) {
    this.state = state;
    this.controller = controller;
  }

  void handleRequest(SiteRequest request, Consumer<AdminReply> callback) {
    if (request.hasStatus()) {
      callback.accept(createStatusReply(request.getStatus()));
    } else {
      controller.runWhenIdle(() -> runCommand(request, callback));
    }
  }

  private void runCommand(SiteRequest request, Consumer<AdminReply> callback) {
    SiteRecord site = state.getSite();
    SiteRecord.Builder next = site.toBuilder();
    AdminReply refusal =
        switch (request.getKindCase()) {
          case SWITCHOVER -> startSwitchover(next, request.getSwitchover());
          case PROMOTE -> startPromotion(next);
          case CONFIRM_STOPPED -> confirmStopped(next, request.getConfirmStopped());
          case ATTACH -> attachSite(next, request.getAttach().getEndpointsList());
          case DETACH -> detachSite(next);
          case STATUS, KIND_NOT_SET ->
              ManagerMessages.createErrorReply(
                  ErrorCode.INVALID_ARGUMENT, "site request has an unknown kind");
        };
    if (refusal != null) {
      callback.accept(refusal);
    } else if (next.build().equals(site)) {
      callback.accept(createStatusReply(false));
    } else {
      controller.submitChange(
          SiteChange.newBuilder().setRecord(next),
          applied ->
              callback.accept(
                  applied
                      ? createStatusReply(false)
                      : ManagerMessages.createErrorReply(
                          ErrorCode.OUTCOME_UNKNOWN,
                          "the manager could not confirm the change; check `tenure site status`")));
    }
  }

  private @Nullable AdminReply startSwitchover(SiteRecord.Builder next, long timeoutMillis) {
    if (timeoutMillis < 1 || timeoutMillis > MAX_SEAL_TIMEOUT_MILLIS) {
      return ManagerMessages.createErrorReply(
          ErrorCode.INVALID_ARGUMENT,
          "the seal timeout is %d ms; the limit is 1 to %d"
              .formatted(timeoutMillis, MAX_SEAL_TIMEOUT_MILLIS));
    }
    if (next.getRole() == SiteRoleCode.SITE_SEALING) {
      return null;
    }
    if (next.getRole() != SiteRoleCode.SITE_ACTIVE) {
      return refuseRole("run a switchover against the active site");
    }
    SiteStatus status = controller.createStatus(false);
    if (!SiteRecords.isAttached(state.getSite())) {
      SiteRecord peer = status.getPeer().getRecord();
      return ManagerMessages.createErrorReply(
          peer.getFailsBack() || peer.getAttachment() == SiteRecord.Attachment.ATTACHING
              ? ErrorCode.UNAVAILABLE
              : ErrorCode.CONDITION_FAILED,
          "the site has no standby; see `tenure site status`");
    }
    String refusal =
        controller.isPeerReachable()
            ? SiteRecords.findPromotionRefusal(status.getPeer())
            : "the standby has not answered for %d ms".formatted(status.getPeerSilenceMillis());
    int lackingCount = status.getPeer().getPartitions().getLackingHistoryCount();
    if (refusal == null && lackingCount > 0) {
      refusal =
          "the standby is still copying the feed's history of %d partitions"
              .formatted(lackingCount);
    }
    long lagMillis = status.getPeer().getPartitions().getMaxLagMillis();
    if (refusal == null && lagMillis > timeoutMillis / 2) {
      refusal =
          "the standby is %d ms behind, which is over half of the seal timeout"
              .formatted(lagMillis);
    }
    if (refusal != null) {
      return ManagerMessages.createErrorReply(ErrorCode.UNAVAILABLE, refusal);
    }
    controller.startTimeout(TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    next.setRole(SiteRoleCode.SITE_SEALING).setSealId(next.getSealId() + 1).clearCancellation();
    return null;
  }

  private @Nullable AdminReply startPromotion(SiteRecord.Builder next) {
    if (next.getRole() == SiteRoleCode.SITE_PROMOTING) {
      return null;
    }
    if (next.getRole() != SiteRoleCode.SITE_STANDBY) {
      return refuseRole(
          "only a standby can be promoted, through its own nodes " + next.getPeerEndpointsList());
    }
    String refusal = SiteRecords.findPromotionRefusal(controller.createStatus(false).getLocal());
    if (refusal != null) {
      return ManagerMessages.createErrorReply(
          next.getAttachment() == SiteRecord.Attachment.DETACHED
              ? ErrorCode.CONDITION_FAILED
              : ErrorCode.UNAVAILABLE,
          refusal);
    }
    controller.startTimeout(PROMOTION_TIMEOUT_NANOS);
    next.setRole(SiteRoleCode.SITE_PROMOTING).setSealId(next.getSealId() + 1).clearCancellation();
    return null;
  }

  private @Nullable AdminReply confirmStopped(SiteRecord.Builder next, boolean holdersStopped) {
    if (next.getRole() != SiteRoleCode.SITE_ACTIVE || !next.getForced()) {
      return refuseRole("only a site that was promoted by force waits for this confirmation");
    }
    if (next.getGrantsWithheld()
        && controller.isPeerReachable()
        && controller.createStatus(false).getPeer().getRecord().getSiteId()
            == next.getPeerSiteId()) {
      // It answers through a node, so a node process exists.
      return ManagerMessages.createErrorReply(
          ErrorCode.UNAVAILABLE,
          "the old site is running; grants resume without a confirmation once it has sealed every"
              + " partition");
    }
    next.setGrantsWithheld(false);
    if (holdersStopped) {
      next.clearHoldoffMillis();
    }
    return null;
  }

  private @Nullable AdminReply attachSite(SiteRecord.Builder next, List<String> endpoints) {
    try {
      Limits.checkRange("number of endpoints", endpoints.size(), 0, SiteSurvey.MAX_ENDPOINTS);
      endpoints.forEach(Address::parse);
    } catch (IllegalArgumentException exception) {
      return ManagerMessages.createErrorReply(
          ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage()));
    }
    if (next.getVersion() == 0) {
      return refuseRole("create a standby with `tenure init --standby-of`");
    }
    if (!endpoints.isEmpty()) {
      next.clearPeerEndpoints().addAllPeerEndpoints(endpoints);
    }
    if (next.getRole() == SiteRoleCode.SITE_RETIRED) {
      next.setFailsBack(true);
    } else if (!SiteRecords.isStandby(state.getSite())) {
      // With the endpoints, a site that was replaced learns that, and retires.
      return endpoints.isEmpty()
          ? refuseRole("only a retired site or a detached standby can be attached")
          : null;
    } else if (next.getAttachment() == SiteRecord.Attachment.DETACHED) {
      next.setAttachment(SiteRecord.Attachment.ATTACHING)
          .setClosureRound(SiteRecords.getReopenedRound(state.getSite()))
          .clearSourceHash();
    }
    return null;
  }

  private @Nullable AdminReply detachSite(SiteRecord.Builder next) {
    if (SiteRecords.isStandby(state.getSite())) {
      return refuseRole("run `tenure site detach` against the active site");
    }
    if (next.getPeerPromoted()
        || (next.getRole() == SiteRoleCode.SITE_RETIRED && controller.isPeerReachable())) {
      return refuseRole(
          "the other site was promoted or is about to be, so make this one its standby with `tenure"
              + " site attach`");
    }
    if (next.getGrantsWithheld()) {
      return refuseRole("it withholds grants, so run `tenure site confirm-stopped` first");
    }
    if (next.getPeerEndpointsCount() > 0) {
      next.setRole(SiteRoleCode.SITE_ACTIVE)
          .setAttachment(SiteRecord.Attachment.DETACHED)
          .setAttachmentNumber(next.getAttachmentNumber() + 1)
          .clearCeilingIndex()
          .clearPeerEndpoints()
          .clearPeerSiteId()
          .clearSwitchover()
          .clearFailsBack();
    }
    return null;
  }

  private AdminReply refuseRole(String remedy) {
    return ManagerMessages.createErrorReply(
        ErrorCode.CONDITION_FAILED,
        "the site's role is %s; %s"
            .formatted(
                SiteRecords.getRole(state.getSite()).name().toLowerCase(Locale.ROOT), remedy));
  }

  private AdminReply createStatusReply(boolean listsPartitions) {
    return AdminReply.newBuilder().setSite(controller.createStatus(listsPartitions)).build();
  }
}
