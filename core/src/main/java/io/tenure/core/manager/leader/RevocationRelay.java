package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.proto.HeartbeatReply;
import io.tenure.core.manager.proto.Revocations;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells every node what any node's access file revokes, so that one stale file admits no revoked
 * credential.
 */
final class RevocationRelay {
  private final ClusterState state;
  private final NodeLinks links;
  private Revocations revocations = Revocations.getDefaultInstance();
  private boolean outdated = true;

  RevocationRelay(ClusterState state, NodeLinks links) {
    this.state = state;
    this.links = links;
  }

  /**
   * A lost link alone withdraws nothing, so the union shrinks only when some node reports again.
   */
  void recordReport(NodeSession session, Revocations reported) {
    session.revocations = reported;
    outdated = true;
  }

  HeartbeatReply createReply(NodeSession session) {
    // A new leader may not have heard the nodes with the newest file yet.
    if (links.isInGracePeriod()) {
      return HeartbeatReply.getDefaultInstance();
    }
    if (outdated) {
      outdated = false;
      updateRevocations();
    }
    if (revocations.equals(session.sentRevocations)) {
      return HeartbeatReply.getDefaultInstance();
    }
    session.sentRevocations = revocations;
    return HeartbeatReply.newBuilder().setRevocations(revocations).build();
  }

  private void updateRevocations() {
    Set<String> tokenHashes = new TreeSet<>();
    Set<String> serialNumbers = new TreeSet<>();
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      NodeSession session = links.findLinkedSession(nodeId);
      if (session != null) {
        tokenHashes.addAll(session.revocations.getTokenHashesList());
        serialNumbers.addAll(session.revocations.getCertificateSerialNumbersList());
      }
    }
    Revocations union =
        Revocations.newBuilder()
            .addAllTokenHashes(tokenHashes)
            .addAllCertificateSerialNumbers(serialNumbers)
            .build();
    // An unchanged instance keeps the comparison in each reply cheap.
    if (!union.equals(revocations)) {
      revocations = union;
    }
  }
}
