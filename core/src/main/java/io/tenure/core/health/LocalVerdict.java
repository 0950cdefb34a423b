package io.tenure.core.health;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.HealthMeasurements;
import io.tenure.core.manager.proto.HealthVerdict;
import io.tenure.core.manager.proto.LinkMeasurement;
import io.tenure.core.peer.Peers;
import io.tenure.protocol.map.Member;

/**
 * Stands in for the verdict while the manager leader is of release 0.2.0, which has no classifier.
 * Delete it with feature level 2.
 */
final class LocalVerdict {
  private LocalVerdict() {}

  static HealthVerdict createVerdict(Member self, HealthMeasurements measurements, Peers peers) {
    HealthVerdict.Builder verdict = HealthVerdict.newBuilder();
    if (measurements.getJournalStallNanos() > 0) {
      verdict.addFailedMembers(ManagerMessages.toMemberId(self));
    }
    for (LinkMeasurement link : measurements.getLinksList()) {
      if (link.getStallNanos() > 0 && !link.getBusy()) {
        verdict.addFailedMembers(link.getPeer());
      }
    }
    peers.listLinks().stream()
        .filter(link -> link.getNodeInfo().suppressed())
        .forEach(link -> verdict.addSlowPeers(ManagerMessages.toMemberId(link.getMember())));
    return verdict.build();
  }
}
