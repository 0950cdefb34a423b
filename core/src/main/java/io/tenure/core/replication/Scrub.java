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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the digests that a partition's replicas compute at a scrub record, and marks the replica
 * that the others outvote.
 */
final class Scrub {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrub.class);

  private final NodeContext node;
  private final Membership membership;
  private final Replica replica;
  private final Map<Member, Long> digests = new LinkedHashMap<>();
  private List<Member> members = List.of();
  private long index;
  private long dueNanos;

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

  void start(long scrubIndex, long nowNanos) {
    index = scrubIndex;
    dueNanos = nowNanos + node.settings().scrubInterval.toNanos();
    members = membership.getConfig().inSync();
    digests.clear();
  }

  void addDigest(Member member, DigestReport report) {
    if (report.index() == DigestReport.DIVERGENT_INDEX) {
      markDivergent(
          member,
          report.digest() == DigestReport.OUTVOTED_DIGEST
              ? Divergence.OUTVOTED
              : Divergence.DAMAGED);
    } else if (report.index() == index
        && members.contains(member)
        && digests.put(member, report.digest()) == null
        && digests.size() == members.size()) {
      node.counters().increment(Counters.Event.SCRUBS_COMPLETED);
      compareDigests();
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
    if (outvoted.isEmpty()) {
      return;
    }
    node.counters().increment(Counters.Event.SCRUB_MISMATCHES);
    LOGGER.error(
        "Partition {} has different state digests at index {}: {}",
        membership.getConfig().partition(),
        index,
        digests);
    if (outvoted.size() == members.size()) {
      return;
    }
    outvoted.forEach(member -> markDivergent(member, Divergence.OUTVOTED));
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
