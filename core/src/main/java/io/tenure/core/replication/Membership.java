package io.tenure.core.replication;

import io.tenure.core.admission.MemoryPool;
import io.tenure.core.manager.Proposal;
import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A primary's followers, which of them commits and reads must wait for (R1), and which changes of
 * that are safe to propose (R3, R4, R6, R11).
 */
public final class Membership {
  /** What keeps a learner from joining. */
  public enum JoinObstacle {
    NONE,
    /** It has not acknowledged the epoch-start record in this epoch (R6). */
    LOG,
    /** Its partition time is not known to be close (R11). */
    TIME,
    /** It has not acknowledged the commit index (R6). */
    COMMIT_INDEX,
    /**
     * Its answer is older than an append that can lower its time, or than a write whose TTL is
     * counted from a time without it (R11).
     */
    OLD_ANSWER
  }

  /** Exceeds the time that the eviction of one of two secondaries takes. */
  private static final long BLOCKING_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Primary primary;
  private final Member self;
  private final FollowerLink.Pool links;
  private final Function<FollowerLink, FollowerStream> streamFactory;
  private final ProgressListener listener;
  private final BitSet listedNodeIds = new BitSet();
  private final BitSet promotionNodeIds = new BitSet();
  private PartitionConfig config;
  private @Nullable Proposal proposal;
  private FollowerStream[] streams = {};
  private FollowerStream[] requiredStreams = {};

  /** The links to the in-sync secondaries on other hosts. */
  private FollowerLink[] remoteSecondaryLinks = {};

  private boolean requiresEndedIncarnation = true;
  private boolean announcedBlocked;

  Membership(
      Primary primary,
      PartitionConfig config,
      FollowerLink.Pool links,
      Function<FollowerLink, FollowerStream> streamFactory,
      ProgressListener listener) {
    this.primary = primary;
    this.self = config.primary();
    this.links = links;
    this.listener = listener;
    this.config = config;
    this.streamFactory = streamFactory;
    config.inSync().forEach(member -> promotionNodeIds.set(member.nodeId()));
  }

  public PartitionConfig getConfig() {
    return config;
  }

  public boolean hasPendingProposal() {
    return proposal != null;
  }

  /** Returns whether every required member is among {@code members} (R18). */
  public boolean requiresOnly(List<Member> members) {
    return members.containsAll(config.inSync())
        && (proposal == null || members.containsAll(proposal.inSync()));
  }

  boolean isHandingOver() {
    return proposal != null && !proposal.primary().equals(self);
  }

  /**
   * Returns whether fewer than two members have space beyond their reserves (R16). A learner that
   * is about to join counts, because the reserves last until then.
   */
  boolean lacksDiskSpace(boolean ownDiskNearlyFull) {
    int missingCount =
        Math.min(PartitionConfig.MIN_IN_SYNC, requiredStreams.length + 1)
            - (ownDiskNearlyFull ? 0 : 1);
    for (FollowerStream stream : streams) {
      if (missingCount > 0
          && !stream.getLink().isDiskNearlyFull()
          && (isRequired(stream) || isCaughtUp(stream))) {
        missingCount--;
      }
    }
    return missingCount > 0;
  }

  /**
   * Returns the least {@link FollowerLink#getRetainedShareBytes} of the required members. A learner
   * may hold locks that have long expired, and protects its heap itself.
   */
  long getFollowerShareBytes(long otherCallersBytes) {
    long shareBytes = MemoryPool.UNLIMITED_SHARE;
    for (FollowerStream stream : requiredStreams) {
      shareBytes = Math.min(shareBytes, stream.getLink().getRetainedShareBytes(otherCallersBytes));
    }
    return shareBytes;
  }

  /** Returns whether {@code learner} answers, has its history and receives the newest records. */
  public boolean isComplete(FollowerStream learner) {
    Acknowledgement acknowledgement = learner.getLastAcknowledgement();
    return acknowledgement != null
        && acknowledgement.status() == Acknowledgement.Status.SYNCED
        && isCaughtUp(learner);
  }

  /** Like {@link #isComplete}, whatever its history. */
  public boolean isCaughtUp(FollowerStream learner) {
    Acknowledgement acknowledgement = learner.getLastAcknowledgement();
    return acknowledgement != null
        && acknowledgement.status() != Acknowledgement.Status.RESEND
        && learner.isStreaming()
        && !learner.getLink().isSuspected();
  }

  private boolean isRequired(FollowerStream stream) {
    return Arrays.asList(requiredStreams).contains(stream);
  }

  /** Returns a stream for every other assigned node. The caller must not modify the array. */
  public FollowerStream[] getStreams() {
    return streams;
  }

  /**
   * Returns the streams to the members of the configuration and of the pending proposal. The caller
   * must not modify the array.
   */
  public FollowerStream[] getRequiredStreams() {
    return requiredStreams;
  }

  /**
   * Returns whether a required member has restarted, so that nothing can commit until it is
   * replaced.
   */
  boolean requiresEndedIncarnation() {
    return requiresEndedIncarnation;
  }

  boolean hasLearner() {
    return requiredStreams.length < streams.length;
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
   * includes a power outage of the others. The same holds after its eviction by this primary, until
   * the epoch starts.
   */
  boolean isListed(int nodeId) {
    return listedNodeIds.get(nodeId) || (promotionNodeIds.get(nodeId) && !primary.isEpochStarted());
  }

  /**
   * Returns whether deleting the replica of {@code learner} cannot remove a last copy. While an
   * earlier incarnation is listed, R7 would take the emptied log for that member's. A damaged
   * replica is also kept until two members run, and the primary's state can be copied.
   */
  public boolean canDiscard(FollowerStream learner) {
    return !isListed(learner.getMember().nodeId())
        && !primary.needsHistoryOf(learner)
        && (learner.isOutvoted()
            || !(needsReplacement() || primary.isStalled() || primary.isDivergent()));
  }

  public boolean isInSync(FollowerStream stream) {
    return config.inSync().contains(stream.getMember());
  }

  /** Returns whether {@code follower} counts towards the floor, which is two hosts (R3). */
  public boolean isOnOtherHost(FollowerStream follower) {
    return !links.getHost(follower.getMember().nodeId()).equals(links.getHost(self.nodeId()));
  }

  /** Returns whether {@code members} are on enough hosts to form an in-sync set (R3). */
  public boolean reachesFloor(List<Member> members) {
    Set<String> hosts = new HashSet<>();
    members.forEach(member -> hosts.add(links.getHost(member.nodeId())));
    return hosts.size() >= PartitionConfig.MIN_IN_SYNC;
  }

  /**
   * Returns whether no secondary on another host is left that could acknowledge, so that R3 blocks
   * the partition until a learner joins.
   */
  public boolean needsReplacement() {
    for (FollowerLink link : remoteSecondaryLinks) {
      if (!link.isSuspected()) {
        return false;
      }
    }
    return !config.isSingleCopy();
  }

  /** Returns whether only a learner may let the partition commit again, whatever the cause. */
  boolean isBlocked() {
    return needsReplacement() || primary.getStallNanos() >= BLOCKING_STALL_NANOS;
  }

  boolean isCommitBlockedOn(FollowerStream stream) {
    return isRequired(stream) || isBlocked();
  }

  /**
   * Tells the learners when {@link #isBlocked} changes. One that is suspended, or downloads a
   * snapshot, would get no other append.
   */
  void announceBlockage() {
    if (isBlocked() != announcedBlocked) {
      announcedBlocked = !announcedBlocked;
      Arrays.stream(streams)
          .filter(learner -> !isRequired(learner))
          .forEach(FollowerStream::restart);
    }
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
      if (nodeId != self.nodeId()) {
        FollowerLink link = links.getLink(nodeId);
        FollowerStream stream = findStream(link.getMember());
        newStreams.add(stream != null ? stream : streamFactory.apply(link));
      }
    }
    streams = newStreams.toArray(new FollowerStream[0]);
    newStreams.removeIf(stream -> !(isInSync(stream) && isOnOtherHost(stream)));
    remoteSecondaryLinks = new FollowerLink[newStreams.size()];
    Arrays.setAll(remoteSecondaryLinks, index -> newStreams.get(index).getLink());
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

  public JoinObstacle findJoinObstacle(FollowerStream learner) {
    Acknowledgement acknowledgement = learner.getLastAcknowledgement();
    if (acknowledgement == null
        || acknowledgement.epoch() != config.epoch()
        || learner.getSyncedIndex() < primary.getEpochStartIndex()) {
      return JoinObstacle.LOG;
    }
    JoinObstacle timeObstacle = learner.getTimeExchange().findJoinObstacle(acknowledgement);
    if (timeObstacle == JoinObstacle.LOG || timeObstacle == JoinObstacle.TIME) {
      return timeObstacle;
    }
    if (learner.getSyncedIndex() < primary.getLog().getCommitIndex()) {
      return JoinObstacle.COMMIT_INDEX;
    }
    return timeObstacle;
  }

  /**
   * Returns whether the members were found equal since the move to {@code learner} began, and
   * otherwise asks for that scrub. The join lets the managers delete a member, which must not be
   * the one that is right while the others, and their copies, are wrong.
   */
  public boolean confirmMembersAgree(FollowerStream learner) {
    return primary.getScrub().requestAgreement(learner.getCreationIndex());
  }

  /** A successor skips the wait of R4, so this primary's own wait must be over. */
  public boolean canTakeOver(FollowerStream successor) {
    return isInSync(successor) && successor.getSyncedIndex() >= primary.getEpochStartIndex();
  }

  /** Proposes exactly these secondaries if that is safe, and returns whether it did. */
  public boolean proposeSecondaries(List<FollowerStream> secondaries) {
    List<Member> inSync = new ArrayList<>(List.of(self));
    for (FollowerStream stream : secondaries) {
      if (!isInSync(stream) && findJoinObstacle(stream) != JoinObstacle.NONE) {
        return false;
      }
      inSync.add(stream.getMember());
    }
    return submitProposal(self, inSync);
  }

  /**
   * Proposes a handover if that is safe, and returns whether it did. The primary serves until it
   * sees the result, because the managers may be unreachable, but it uses no read lease.
   *
   * @param leaves whether this replica also leaves the in-sync set
   */
  public boolean proposeHandover(FollowerStream successor, boolean leaves) {
    List<Member> inSync = new ArrayList<>(config.inSync());
    if (leaves) {
      inSync.remove(self);
    }
    return canTakeOver(successor) && submitProposal(successor.getMember(), inSync);
  }

  /** Asks for a higher limit (R7), unless the epoch's one proposal may be needed for a join. */
  void extendWindowIfDue() {
    if (computeLimitIndex() > config.window().limitIndex() && !needsReplacement()) {
      submitProposal(self, config.inSync());
    }
  }

  private long computeLimitIndex() {
    return config
        .window()
        .computeLimitIndex(
            primary.getLastIndex(), config.generationIndex(), primary.getClockIndex());
  }

  /** There is one proposal per epoch (R1), and none goes below the floor (R3). */
  private boolean submitProposal(Member proposedPrimary, List<Member> inSync) {
    if (hasPendingProposal() || !(inSync.equals(config.inSync()) || reachesFloor(inSync))) {
      return false;
    }
    Proposal submitted =
        new Proposal(
            config.partition(),
            config.epoch(),
            proposedPrimary,
            List.copyOf(inSync),
            computeLimitIndex(),
            inSync.stream().allMatch(this::hasSyncedEpochStart),
            collectJoinCounters(inSync));
    proposal = submitted;
    updateRequiredStreams();
    listener.onProposed(submitted);
    return true;
  }

  /** The managers commit these with the join, and then detect a copy with a higher time (R19). */
  private Map<Member, Long> collectJoinCounters(List<Member> inSync) {
    Map<Member, Long> sequencesByMember = new HashMap<>();
    for (FollowerStream stream : streams) {
      Acknowledgement acknowledgement = stream.getLastAcknowledgement();
      Acknowledgement.StoredTime storedTime =
          acknowledgement == null ? null : acknowledgement.storedTime();
      if (storedTime != null && !isInSync(stream) && inSync.contains(stream.getMember())) {
        sequencesByMember.put(stream.getMember(), storedTime.counterSequence());
      }
    }
    return sequencesByMember;
  }

  private boolean hasSyncedEpochStart(Member member) {
    FollowerStream stream = findStream(member);
    return member.equals(self)
        || (stream != null && stream.getSyncedIndex() >= primary.getEpochStartIndex());
  }

  private void updateRequiredStreams() {
    Set<Member> members = new HashSet<>(config.inSync());
    if (proposal != null) {
      members.addAll(proposal.inSync());
    }
    members.remove(self);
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
