package io.tenure.core.manager.leader;

import io.tenure.core.manager.proto.GatewayReport;
import io.tenure.core.manager.proto.ManagerStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/** The last report of each gateway. Gateways do not register, so a silent one is forgotten. */
final class GatewayTable {
  private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(15);
  private static final int MAX_GATEWAYS = 1024;

  private record Entry(GatewayReport report, long receivedNanos) {}

  /** Oldest first. */
  private final SequencedMap<String, Entry> entriesByAddress = new LinkedHashMap<>();

  void recordReport(GatewayReport report, long nowNanos) {
    entriesByAddress.putLast(report.getAddress(), new Entry(report, nowNanos));
    if (entriesByAddress.size() > MAX_GATEWAYS) {
      entriesByAddress.pollFirstEntry();
    }
  }

  List<ManagerStatus.Gateway> listGateways(long nowNanos) {
    entriesByAddress.values().removeIf(entry -> nowNanos - entry.receivedNanos > EXPIRY_NANOS);
    return entriesByAddress.values().stream()
        .map(
            entry ->
                ManagerStatus.Gateway.newBuilder()
                    .setReport(entry.report)
                    .setAgeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - entry.receivedNanos))
                    .build())
        .toList();
  }
}
