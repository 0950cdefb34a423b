package io.tenure.core.replication;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.replication.message.DigestReport;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the digests that a partition's replicas compute at a scrub record, and marks the replica
 * that the others outvote.
 */
final class Scrub {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrub.class);

  /** A digest is lost with its connection. This timeout doubles, so a large replica completes. */
  private static final long MIN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext node;
  private final Membership membership;
  private final Replica replica;
  private final Map<Member, Long> digests = new LinkedHashMap<>();
  private final Map<Member, DigestReport> copyReports = new LinkedHashMap<>();
  private List<Member> members = List.of();
  private long index;
  private long dueNanos;
  private long startNanos;
  private long retryNanos = MIN_RETRY_NANOS;

  /** The last scrub record at which the digests of {@link #members} were equal, or 0. */
  private long agreedIndex;

  Scrub(NodeContext node, Membership membership, Replica replica) {
    this.node = node;
    this.membership = membership;
    this.replica = replica;
    this.dueNanos =
        node.loop().getNanos()
            + node.loop().getRandom().nextLong(node.settings().scrubInterval.toNanos());
  }

  boolean isDue(long nowNanos) {
    return nowNanos >= dueNanos
        && membership.getConfig().inSync().size() > PartitionConfig.MIN_IN_SYNC;
  }

  /**
   * Returns whether a scrub after {@code afterIndex} has found the present members equal. If none
   * is under way or has found a mismatch, it makes one due.
   */
  boolean requestAgreement(long afterIndex) {
    long nowNanos = node.loop().getNanos();
    List<Member> inSync = membership.getConfig().inSync();
    if (index <= afterIndex || !Set.copyOf(members).equals(Set.copyOf(inSync))) {
      makeDue();
      return false;
    }
    if (digests.size() < members.size()
        && nowNanos - startNanos >= retryNanos
        && nowNanos < dueNanos) {
      retryNanos *= 2;
      makeDue();
    }
    return agreedIndex > afterIndex;
  }

  boolean isRequested() {
    return dueNanos == Long.MIN_VALUE;
  }

  void makeDue() {
    if (dueNanos != Long.MIN_VALUE) {
      // Not the present time: isDue gets the earlier reading at which the node's tick began.
      dueNanos = Long.MIN_VALUE;
      requestMaintenance();
    }
  }

  /** Spares a move the wait for the next periodic review. */
  private void requestMaintenance() {
    node.loop()
        .execute(
            () -> {
              Primary primary = replica.getPrimary();
              if (primary != null) {
                primary.runMaintenance(node.loop().getNanos());
              }
            });
  }

  void start(long scrubIndex, long nowNanos) {
    if (!members.equals(membership.getConfig().inSync())) {
      agreedIndex = 0;
    }
    index = scrubIndex;
    startNanos = nowNanos;
    dueNanos = nowNanos + node.settings().scrubInterval.toNanos();
    members = membership.getConfig().inSync();
    digests.clear();
    copyReports.clear();
  }

  void addDigest(Member member, DigestReport report) {
    if (report.index() == DigestReport.DIVERGENT_INDEX
        && report.digest() == DigestReport.DISCARD_DIGEST) {
      handleDiscardRequest(member);
    } else if (report.index() == DigestReport.DIVERGENT_INDEX) {
      markDivergent(
          member,
          report.digest() == DigestReport.OUTVOTED_DIGEST
              ? Divergence.OUTVOTED
              : Divergence.DAMAGED);
    } else if (report.index() == index
        && members.contains(member)
        && digests.put(member, report.digest()) == null) {
      if (report.hasSource()) {
        copyReports.put(member, report);
      }
      if (digests.size() == members.size()) {
        node.counters().increment(Counters.Event.SCRUBS_COMPLETED);
        retryNanos = MIN_RETRY_NANOS;
        compareDigests();
      }
    }
  }

  private void handleDiscardRequest(Member member) {
    FollowerStream learner = membership.findStream(member);
    if (learner != null
        && learner.getLastAcknowledgement() != null
        && !membership.hasPendingProposal()
        && membership.canDiscard(learner)) {
      learner.orderDiscard();
    }
  }

  private void compareDigests() {
    List<Member> outvoted =
        members.stream()
            .filter(
                member ->
                    2 * Collections.frequency(digests.values(), digests.get(member))
                        <= members.size())
            .toList();
    agreedIndex = outvoted.isEmpty() ? index : 0;
    if (outvoted.isEmpty()) {
      copyReports.forEach(this::confirmCopy);
      if (membership.hasLearner()) {
        requestMaintenance();
      }
      return;
    }
    node.counters().increment(Counters.Event.SCRUB_MISMATCHES);
    LOGGER.error(
        "Partition {} has different state digests at index {}: {}",
        membership.getConfig().partition(),
        index,
        digests);
    if (members.stream().filter(member -> outvotes(member, outvoted)).count() > outvoted.size()) {
      outvoted.forEach(member -> markDivergent(member, Divergence.OUTVOTED));
    } else {
      LOGGER.error(
          "Partition {} keeps all replicas, because no independent majority agrees; unconfirmed"
              + " copies: {}",
          membership.getConfig().partition(),
          copyReports);
    }
  }

  /** A snapshot copies a wrong row too, so its receiver counts only against its own source. */
  private boolean outvotes(Member member, List<Member> outvoted) {
    DigestReport copy = copyReports.get(member);
    return !outvoted.contains(member)
        && (copy == null
            || outvoted.stream().anyMatch(other -> other.nodeId() == copy.sourceNodeId()));
  }

  private void confirmCopy(Member member, DigestReport report) {
    FollowerStream stream = membership.findStream(member);
    if (stream != null) {
      stream.getLink().confirmDigest(report);
    } else if (member.equals(membership.getConfig().primary())) {
      replica.confirmDigest(report);
    }
  }

  private void markDivergent(Member member, Divergence divergence) {
    FollowerStream stream = membership.findStream(member);
    if (stream != null) {
      stream.markDivergent(divergence);
    } else if (member.equals(membership.getConfig().primary())) {
      replica.markOutvoted();
    }
    replica.getListener().onDivergenceFound();
  }
}
