package io.tenure.core.manager.leader;

import static io.tenure.core.manager.cluster.RevocationSets.MAX_STORED_COUNT;
import static io.tenure.core.manager.cluster.RevocationSets.computeDifference;
import static io.tenure.core.manager.cluster.RevocationSets.computeUnion;
import static io.tenure.core.manager.cluster.RevocationSets.limitAdditions;

import io.tenure.core.manager.cluster.ClusterState;
import io.tenure.core.manager.cluster.RevocationSets;
import io.tenure.core.manager.proto.Heartbeat;
import io.tenure.core.manager.proto.HeartbeatReply;
import io.tenure.core.manager.proto.RevocationChange;
import io.tenure.core.manager.proto.Revocations;
import io.tenure.protocol.map.Member;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores what any node's access file revokes, and tells every node, so that no stale file admits a
 * revoked credential.
 *
 * <p>A file that lacks a revocation may be stale, also on all nodes. So one is withdrawn only after
 * a running node has seen it leave its file, and once no node's file lists it. Where a list is
 * full, one that some file lacks replaces one that every file lists.
 *
 * <p>The other site of a pair counts as one more file. A standby gets what the active site stores.
 * The active site gets only what the standby's files list, so its own entries do not return to it.
 */
final class RevocationRelay {
  private static final Logger logger = LoggerFactory.getLogger(RevocationRelay.class);
  private static final Revocations NONE = Revocations.getDefaultInstance();

  private record Report(Member sender, Revocations revocations) {}

  private final ClusterState state;
  private final NodeLinks links;
  private final ChangeQueue queue;
  private final Map<Integer, Report> reportsByNodeId = new HashMap<>();

  /** Most nodes have the same file, so each list is transferred and kept once. */
  private final Map<Integer, Revocations> listsByHash = new HashMap<>();

  /** The sessions that were asked for a list. */
  private final Map<Integer, NodeSession> sendersByHash = new HashMap<>();

  /** What has left the file of a running node, and has entered none since. */
  private Revocations removedFromFiles = NONE;

  /** The union of this site's files. */
  private Revocations fileList = NONE;

  private Revocations peerList = NONE;
  private boolean peerListStored;
  private boolean outdated;
  private boolean replacementDelayed;
  private boolean changePending;

  RevocationRelay(ClusterState state, NodeLinks links, ChangeQueue queue) {
    this.links = links;
    this.state = state;
    this.queue = queue;
  }

  /** Reads a heartbeat that has a report. {@link #createReply} must follow. */
  void recordReport(NodeSession session, Heartbeat heartbeat) {
    sendersByHash.values().removeIf(session::equals);
    if (heartbeat.hasRevocationsHash()) {
      session.revocationsHash = heartbeat.getRevocationsHash();
    } else {
      Revocations list = heartbeat.getReport().getRevocations();
      session.revocationsHash = RevocationSets.computeHash(list);
      listsByHash.putIfAbsent(session.revocationsHash, list);
    }
  }

  private void recordList(Member sender, Revocations reported) {
    Report report = new Report(sender, reported);
    Report previous = reportsByNodeId.put(sender.nodeId(), report);
    if (report.equals(previous)) {
      return;
    }
    Revocations earlier =
        previous != null && previous.sender.equals(sender) ? previous.revocations : NONE;
    recordChange(earlier, reported);
  }

  Revocations getFileList() {
    return fileList;
  }

  /**
   * Sets the other site's list.
   *
   * @param stored whether its managers store it. Only then does a missing entry show a withdrawal
   */
  void recordPeerList(Revocations list, boolean stored) {
    if (!list.equals(peerList)) {
      if (stored && peerListStored) {
        recordChange(peerList, list);
      }
      outdated = true;
    }
    peerList = list;
    peerListStored = stored;
  }

  private void recordChange(Revocations earlier, Revocations reported) {
    if (!earlier.equals(NONE) || !removedFromFiles.equals(NONE)) {
      removedFromFiles =
          computeDifference(
              computeUnion(removedFromFiles, computeDifference(earlier, reported)),
              computeDifference(reported, earlier));
    }
    outdated = true;
  }

  /** A withdrawal or a replacement may have waited for a node that is now down or removed. */
  void onNodesChanged() {
    outdated |= !removedFromFiles.equals(NONE) || replacementDelayed;
  }

  /** Brings the stored revocations up to date with the reports. */
  void submitChange() {
    if (!outdated || changePending) {
      return;
    }
    outdated = false;
    listsByHash
        .values()
        .retainAll(reportsByNodeId.values().stream().map(Report::revocations).toList());
    Set<Revocations> distinctReports = new LinkedHashSet<>();
    boolean reportMissing = false;
    boolean runningNodeUnknown = false;
    for (int nodeId = 0; nodeId < state.getNodeCount(); nodeId++) {
      if (!state.isLostForGood(nodeId) && !state.hasDeparted(nodeId)) {
        Report report = reportsByNodeId.get(nodeId);
        boolean isUnknown = report == null || !state.isCurrent(report.sender);
        reportMissing |= isUnknown;
        runningNodeUnknown |= isUnknown && state.isUp(nodeId);
        if (report != null) {
          distinctReports.add(report.revocations);
        }
      }
    }
    fileList = distinctReports.stream().reduce(NONE, RevocationSets::computeUnion);
    Revocations listed = computeUnion(fileList, peerList);
    Revocations unlisted = reportMissing ? NONE : computeDifference(removedFromFiles, listed);
    Revocations withdrawn = limitAdditions(unlisted, NONE, MAX_STORED_COUNT);
    Revocations missing = computeDifference(listed, state.getRevocations());
    Revocations added = limitAdditions(missing, state.getRevocations(), MAX_STORED_COUNT);
    Revocations replaced = NONE;
    replacementDelayed = runningNodeUnknown && !added.equals(missing);
    if (!added.equals(missing)) {
      if (withdrawn.equals(NONE) && !runningNodeUnknown) {
        RevocationChange replacement = planReplacement(missing, distinctReports);
        added = replacement.getAdded();
        replaced = replacement.getWithdrawn();
      }
      logger.error(
          "The managers store at most {} revoked tokens and as many certificates. The others are"
              + " refused only where the access file lists them; remove the expired ones from it",
          MAX_STORED_COUNT);
    }
    if (!added.equals(NONE) || !withdrawn.equals(NONE)) {
      changePending = true;
      removedFromFiles = computeDifference(removedFromFiles, withdrawn);
      queue.submitRevocationChange(
          RevocationChange.newBuilder()
              .setAdded(added)
              .setWithdrawn(computeUnion(withdrawn, replaced))
              .build(),
          applied -> {
            changePending = false;
            outdated = true;
            if (!applied) {
              removedFromFiles = computeUnion(removedFromFiles, withdrawn);
            }
          });
    }
  }

  /** Selects among {@code missing}, which do not all fit, first those that some node lacks. */
  private RevocationChange planReplacement(Revocations missing, Set<Revocations> reports) {
    Revocations stored = state.getRevocations();
    Revocations common = reports.stream().reduce(RevocationSets::computeIntersection).orElse(NONE);
    Revocations needed = computeDifference(missing, common);
    Revocations replaced =
        RevocationSets.selectReplaced(
            RevocationSets.computeIntersection(stored, common),
            computeDifference(needed, limitAdditions(needed, stored, MAX_STORED_COUNT)));
    return RevocationChange.newBuilder()
        .setAdded(
            limitAdditions(
                computeUnion(needed, missing),
                computeDifference(stored, replaced),
                MAX_STORED_COUNT))
        .setWithdrawn(replaced)
        .build();
  }

  /** Also records the node's list once that is known, and otherwise has one node send it. */
  HeartbeatReply createReply(NodeSession session, Member member) {
    HeartbeatReply.Builder reply = HeartbeatReply.newBuilder();
    session.offerRevocations(state.getRevocations(), reply::setRevocations);
    Integer hash = session.revocationsHash;
    if (hash != null) {
      Revocations list = hash == 0 ? NONE : listsByHash.get(hash);
      if (list != null) {
        recordList(member, list);
      } else if (!isRequested(hash)) {
        sendersByHash.put(hash, session);
        reply.setRequestsRevocations(true);
      }
    }
    return reply.build();
  }

  private boolean isRequested(Integer hash) {
    NodeSession sender = sendersByHash.get(hash);
    return sender != null
        && sender.member != null
        && hash.equals(sender.revocationsHash)
        && sender.equals(links.findLinkedSession(sender.member.nodeId()));
  }
}
