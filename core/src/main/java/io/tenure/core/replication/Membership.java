package io.tenure.core.replication;

import io.tenure.core.manager.Proposal;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A primary's followers, and which of them commits and reads must wait for (R1). */
final class Membership {
  private final ReplicationContext context;
  private final Peers peers;
  private final Function<PeerLink, FollowerStream> streamFactory;
  private final BitSet listedNodeIds = new BitSet();
  private PartitionConfig config;
  private @Nullable Proposal proposal;
  private FollowerStream[] streams = {};
  private FollowerStream[] requiredStreams = {};
  private boolean requiresEndedIncarnation = true;

  Membership(
      ReplicationContext context,
      Peers peers,
      PartitionConfig config,
      Function<PeerLink, FollowerStream> streamFactory) {
    this.context = context;
    this.peers = peers;
    this.config = config;
    this.streamFactory = streamFactory;
  }

  PartitionConfig getConfig() {
    return config;
  }

  boolean hasPendingProposal() {
    return proposal != null;
  }

  boolean isHandingOver() {
    return proposal != null && !proposal.primary().equals(context.self);
  }

  /** Returns a stream for every other assigned node. The caller must not modify the array. */
  FollowerStream[] getStreams() {
    return streams;
  }

  /**
   * Returns the streams to the members of the configuration and of the pending proposal. The caller
   * must not modify the array.
   */
  FollowerStream[] getRequiredStreams() {
    return requiredStreams;
  }

  /**
   * Returns whether a required member has restarted, so that nothing can commit until it is
   * replaced.
   */
  boolean requiresEndedIncarnation() {
    return requiresEndedIncarnation;
  }

  @Nullable FollowerStream findStream(Member member) {
    for (FollowerStream stream : streams) {
      if (stream.getMember().equals(member)) {
        return stream;
      }
    }
    return null;
  }

  /**
   * Returns whether R1 waits for any incarnation of the node. No reply has then been sent without
   * its acknowledgement, so its partition time counts (R11). After R7 it may be the only one that
   * includes a power outage of the others.
   */
  boolean isListed(int nodeId) {
    return listedNodeIds.get(nodeId);
  }

  boolean isInSync(FollowerStream stream) {
    return config.inSync().contains(stream.getMember());
  }

  /**
   * Returns whether no secondary is left that could acknowledge, so that R3 blocks the partition
   * until a learner joins.
   */
  boolean needsReplacement() {
    for (FollowerStream stream : streams) {
      if (isInSync(stream) && !stream.getLink().isSuspected()) {
        return false;
      }
    }
    return true;
  }

  boolean isCommitBlockedOn(FollowerStream stream) {
    return Arrays.asList(requiredStreams).contains(stream) || needsReplacement();
  }

  /**
   * Adopts the map's configuration and incarnations. A higher epoch settles the pending proposal.
   */
  void updateConfig(PartitionConfig newConfig) {
    boolean epochChanged = newConfig.epoch() > config.epoch();
    config = newConfig;
    if (epochChanged) {
      proposal = null;
    }
    List<FollowerStream> oldStreams = Arrays.asList(streams);
    // A failover runs this for thousands of partitions before it is compiled, so it avoids stream
    // pipelines.
    List<FollowerStream> newStreams = new ArrayList<>();
    for (int nodeId : config.assigned()) {
      if (nodeId != context.self.nodeId()) {
        PeerLink link = peers.getLink(nodeId);
        FollowerStream stream = findStream(link.getMember());
        newStreams.add(stream != null ? stream : streamFactory.apply(link));
      }
    }
    streams = newStreams.toArray(new FollowerStream[0]);
    updateRequiredStreams();
    for (FollowerStream stream : oldStreams) {
      if (findStream(stream.getMember()) == null) {
        stream.close();
      }
    }
    for (FollowerStream stream : streams) {
      if (!oldStreams.contains(stream)) {
        stream.open();
      } else if (epochChanged && !isInSync(stream)) {
        // R6: the learner may have deleted its replica in an epoch that this primary never saw.
        stream.restart();
      }
    }
  }

  boolean needsWindowExtension(long lastIndex) {
    return config.window().needsExtension(lastIndex, config.generationIndex());
  }

  void submitProposal(Member primary, List<Member> inSync, long lastIndex) {
    Proposal submitted =
        new Proposal(
            config.partition(),
            config.epoch(),
            primary,
            List.copyOf(inSync),
            config.window().computeLimitIndex(lastIndex, config.generationIndex()));
    proposal = submitted;
    updateRequiredStreams();
    context.manager.submitProposal(submitted);
  }

  private void updateRequiredStreams() {
    Set<Member> members = new HashSet<>(config.inSync());
    if (proposal != null) {
      members.addAll(proposal.inSync());
    }
    members.remove(context.self);
    listedNodeIds.clear();
    members.forEach(member -> listedNodeIds.set(member.nodeId()));
    List<FollowerStream> required = new ArrayList<>();
    for (FollowerStream stream : streams) {
      if (members.contains(stream.getMember())) {
        required.add(stream);
      }
    }
    requiredStreams = required.toArray(new FollowerStream[0]);
    requiresEndedIncarnation = requiredStreams.length < members.size();
  }
}
