package io.tenure.http.monitor;

import static io.tenure.http.server.Json.formatConstant;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.core.manager.cluster.SiteRecords;
import io.tenure.core.manager.health.SiteHealth;
import io.tenure.core.manager.proto.PartitionSiteReport;
import io.tenure.core.manager.proto.SiteRecord;
import io.tenure.core.manager.proto.SiteStatus;
import io.tenure.http.server.Json;
import io.tenure.protocol.Limits;
import java.time.Instant;
import java.util.List;

/**
 * The JSON form of a site's status, which {@code tenure site}, {@code status} and the page render.
 */
public final class SiteJson {
  private SiteJson() {}

  public static ObjectNode toJson(SiteStatus status) {
    SiteHealth health = new SiteHealth(status);
    SiteRecord record = health.getRecord();
    String refusal = health.findPromotionRefusal();
    ObjectNode json =
        Json.createObject()
            .put("role", formatConstant(SiteRecords.getRole(record)))
            .put("term", record.getTerm())
            .put("attached", SiteRecords.isAttached(record) && !record.getPeerPromoted())
            .put("promotable", refusal == null)
            .put(
                "promotion_refusal",
                refusal == null ? null : refusal + health.describePairingRefusal())
            .put("lag_ms", health.findLagMillis())
            .put("ceiling_distance", health.findCeilingDistance())
            .put(
                "max_lease_period_ms",
                record.getVersion() == 0
                    ? Limits.MAX_LEASE_MILLIS
                    : record.getMaxLeasePeriodMillis())
            .put("grants_withheld", record.getGrantsWithheld())
            .put(
                "holdoff_remaining_ms",
                status.getLocal().getPartitions().getMaxHoldoffRemainingMillis())
            .put("peer_reachable", health.isPeerReachable())
            .put(
                "peer_role",
                status.hasPeer()
                    ? formatConstant(SiteRecords.getRole(status.getPeer().getRecord()))
                    : null)
            .put("link_error", status.getLinkError().isEmpty() ? null : status.getLinkError());
    status.getPeerEndpointsList().forEach(json.putArray("peer_endpoints")::add);
    return json;
  }

  /** Adds a standby's partitions, and the lost tail of a forced promotion. */
  public static ObjectNode toDetailedJson(SiteStatus status) {
    ObjectNode json = toJson(status);
    SiteRecord record = status.getLocal().getRecord();
    ArrayNode partitions = json.putArray("partitions");
    if (SiteRecords.isStandby(record)) {
      status.getPartitionsList().forEach(report -> addPartition(partitions, report));
    }
    ArrayNode lostTail = json.putArray("lost_tail");
    for (PartitionSiteReport report :
        record.getForced() ? status.getPromotionReportsList() : List.<PartitionSiteReport>of()) {
      addPartition(lostTail, report)
          .put(
              "copied_until",
              Instant.ofEpochMilli(record.getPromotionTimeMillis() - report.getLagMillis())
                  .toString());
    }
    return json;
  }

  private static ObjectNode addPartition(ArrayNode rows, PartitionSiteReport report) {
    return rows.addObject()
        .put("partition", report.getPartition())
        .put("copied_index", report.getLastIndex())
        .put("source_commit_index", report.getSourceCommitIndex())
        .put("lag_ms", report.getLagMillis());
  }
}
