package io.tenure.verification.simulator;

import io.tenure.core.manager.health.ClusterHealth;
import io.tenure.core.manager.health.HealthReport;
import io.tenure.core.manager.proto.AdminReply;
import io.tenure.core.manager.proto.AdminRequest;
import io.tenure.core.manager.proto.StatusRequest;

/** Computes what {@code tenure status} would print for a simulated cluster. */
final class HealthReports {
  private HealthReports() {}

  static HealthReport fetchReport(SimulatedCluster cluster) {
    AdminRequest request =
        AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build();
    AdminReply reply = cluster.awaitResult(cluster.getOperator().sendRequest(request));
    return HealthReport.create(ClusterHealth.createLeaderView(cluster.getMap(), reply.getStatus()));
  }
}
