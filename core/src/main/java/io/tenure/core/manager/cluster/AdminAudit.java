package io.tenure.core.manager.cluster;

import com.google.protobuf.TextFormat;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.protocol.access.AuditLog;

/** Writes operators' requests to the {@link AuditLog}, on the forwarding node and on the leader. */
public final class AdminAudit {
  private AdminAudit() {}

  /** Returns false for a query, and for what consumers and gateways send by themselves. */
  public static boolean isChange(AdminRequest request) {
    return switch (request.getKindCase()) {
      case STATUS,
          LIST_CANDIDATES,
          LIST_AFFECTED_PARTITIONS,
          REGISTER_CONSUMER,
          GATEWAY_REPORT,
          START_BACKUP,
          SITE_EXCHANGE,
          KIND_NOT_SET ->
          false;
      case SITE -> !request.getSite().hasStatus();
      default -> true;
    };
  }

  public static void recordOutcome(AdminRequest request, AdminReply reply) {
    if (request.hasGatewayReport()) {
      return; // Every gateway sends one each second.
    }
    AuditLog.recordEvent(
        isChange(request) ? AuditLog.Event.ADMIN_CHANGE : AuditLog.Event.ADMIN_READ,
        request.getCallerPrincipal(),
        request.getCallerAddress(),
        describeRequest(request)
            + (reply.hasError()
                ? ": %s: %s".formatted(reply.getError().getCode(), reply.getError().getMessage())
                : ": done"));
  }

  public static String describeRequest(AdminRequest request) {
    return TextFormat.printer()
        .emittingSingleLine(true)
        .printToString(request.toBuilder().clearCallerPrincipal().clearCallerAddress())
        .strip();
  }
}
