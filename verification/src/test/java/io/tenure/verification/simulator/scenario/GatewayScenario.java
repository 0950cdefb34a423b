package io.tenure.verification.simulator.scenario;

import io.tenure.client.TenureClient;
import io.tenure.gateway.forward.GatewayCounters;
import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * Three nodes with one partition behind two gateways. The server invariants are checked throughout.
 */
abstract class GatewayScenario {
  static final long GATEWAY_MEMORY_BYTES = 48L << 20;

  final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            if (usesReadLease()) {
              spec.nodeSettings.readLease = Duration.ofMillis(100);
            }
            spec.gatewayCount = 2;
            spec.gatewayMemoryBytes = GATEWAY_MEMORY_BYTES;
            spec.nodeSettings.journalSegmentBytes = 4 << 20;
            spec.nodeSettings.rowCacheBytes = 16 << 20;
          });
  final FrameRules rules = cluster.getFrameRules();
  final TenureClient directClient = cluster.connectClient().getApi();

  SimulatedClient connectWorker(List<SimulatedGateway> gateways) {
    SimulatedClient worker = cluster.startClient(cluster.createClientOptions(gateways));
    cluster.awaitResult(worker.getConnection());
    return worker;
  }

  long putValue(String key, String value) {
    return cluster.awaitResult(directClient.putAsync(key, value));
  }

  static long getCount(SimulatedGateway gateway, GatewayCounters.Event event) {
    return gateway.getGateway().getCounters().copyCounts().get(event);
  }

  /** Selects the frames of {@code type} inside channels from {@code source}. */
  static Predicate<SimulatedFrame> selectEnvelopes(SimulatedHost source, int type) {
    return frame -> {
      if (frame.type() != FrameTypes.ENVELOPE || !frame.source().equals(source.getMachine())) {
        return false;
      }
      ByteReader body = frame.body();
      body.readVarLong();
      return body.readByte() == type;
    };
  }

  /** Whether the tests check rules of the read lease, which is off by default. */
  boolean usesReadLease() {
    return false;
  }
}
