package io.tenure.server.raft;

import static io.tenure.server.raft.LogCodec.POSITION_ORDER;

import io.tenure.runtime.Address;
import io.tenure.server.raft.PeerReports.MemberReport;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a member whose store may be an old copy runs Raft and votes (R17). Such a member may
 * have forgotten votes and acknowledgements.
 *
 * <p><b>Barrier.</b> The others commit a no-op without this member. It then runs Raft, and votes
 * only for a log that holds the no-op.
 *
 * <p><b>Cold start.</b> Without a leader, it waits for a report from the store of every voter, so
 * that old stores on a minority cannot hide a term or a committed entry. An empty manager does not
 * stand in for one: it may lack its volume, or run at an address that was replaced. Only an
 * operator's declaration ends the wait for a store. It has them advance to a fence term above all
 * of theirs, so that no earlier leader can complete a commit with a forgotten acknowledgement. The
 * newest log that they then report is the vote floor. The majority with the newest logs run Raft,
 * and vote only for a log that reaches the floor.
 */
final class StartupRecovery {
  /** A leader that has not committed the barrier in this time is assumed to lack a quorum. */
  private static final long BARRIER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Comparator<MemberReport> NEWEST_FIRST =
      Comparator.comparing(
              (MemberReport entry) -> entry.report().getLastPosition(), POSITION_ORDER.reversed())
          .thenComparingLong(entry -> entry.member().id());

  private final GroupMember localMember;
  private final long startNanos;
  private final Set<RaftProto.Member> lostMembers = new LinkedHashSet<>();
  private RaftProto.@Nullable Position barrierPosition;
  private RaftProto.@Nullable Position voteFloor;
  private int fenceTerm;

  StartupRecovery(GroupMember localMember, long startNanos) {
    this.localMember = localMember;
    this.startNanos = startNanos;
  }

  void recordBarrier(RaftProto.Position position) {
    barrierPosition = position;
  }

  /** Returns the term that a cold start requires of all members, or 0. */
  int getFenceTerm() {
    return fenceTerm;
  }

  boolean canRunRaft() {
    return barrierPosition != null || voteFloor != null;
  }

  /**
   * Returns whether a log that ends at {@code localPosition} holds every entry that was committed
   * with the help of an earlier process of this member.
   */
  boolean isCaughtUp(RaftProto.Position localPosition) {
    return isAtLeast(localPosition, barrierPosition) || isAtLeast(localPosition, voteFloor);
  }

  /**
   * Returns whether this member, before it has caught up, may support a candidate whose log ends at
   * {@code candidatePosition}. It could catch up from that log, and would then vote for it.
   */
  boolean canVoteFor(RaftProto.Position candidatePosition) {
    return isCaughtUp(candidatePosition);
  }

  /**
   * Takes the next step of a cold start that {@code reports}, which include this member's, allow.
   */
  void advanceColdStart(List<MemberReport> reports, long nowNanos) {
    reports.forEach(entry -> lostMembers.addAll(entry.report().getLostMembersList()));
    lostMembers.removeIf(member -> hasStoreReport(member, reports));
    if (fenceTerm == 0) {
      boolean leaderExists = reports.stream().anyMatch(entry -> entry.report().hasLeader());
      boolean barrierTimedOut =
          barrierPosition == null && nowNanos - startNanos > BARRIER_TIMEOUT_NANOS;
      if ((!leaderExists || barrierTimedOut) && findVoteFloor(reports) != null) {
        fenceTerm =
            1 + reports.stream().mapToInt(entry -> entry.report().getTerm()).max().orElseThrow();
      }
      return;
    }
    RaftProto.Position floor =
        findVoteFloor(
            reports.stream()
                .filter(entry -> isEmpty(entry) || entry.report().getTerm() >= fenceTerm)
                .toList());
    // Every floor is safe. The lowest stays reachable if an uncommitted newest log is lost.
    if (floor != null && !isAtLeast(floor, voteFloor)) {
      voteFloor = floor;
    }
  }

  /** Returns the members that were declared lost, here or at a peer, and have not returned. */
  List<RaftProto.Member> getLostMembers() {
    return List.copyOf(lostMembers);
  }

  /**
   * Stops waiting for the store at {@code address}. Returns false if it was neither awaited nor
   * declared before.
   */
  boolean declareLost(Address address, List<MemberReport> reports) {
    listAwaitedMembers(reports).stream()
        .filter(member -> member.getAddress().equals(address.toString()))
        .forEach(lostMembers::add);
    return lostMembers.stream().anyMatch(member -> member.getAddress().equals(address.toString()));
  }

  /**
   * Returns the newest reported position, if {@code reports} are sufficient and this member is in
   * the majority with the newest logs.
   */
  private RaftProto.@Nullable Position findVoteFloor(List<MemberReport> reports) {
    List<MemberReport> logReports = sortLogReports(reports);
    if (logReports.isEmpty() || !listAwaitedMembers(reports).isEmpty()) {
      return null;
    }
    RaftProto.Report newest = logReports.getFirst().report();
    List<RaftProto.Member> voters = newest.getMemberships(0).getVotersList();
    int majority = voters.size() / 2 + 1;
    List<GroupMember> newestVoters =
        logReports.stream()
            .map(MemberReport::member)
            .filter(member -> voters.contains(GroupMember.encode(member)))
            .limit(majority)
            .toList();
    return newestVoters.size() == majority && newestVoters.contains(localMember)
        ? newest.getLastPosition()
        : null;
  }

  /**
   * Returns the members that a cold start still waits for. They belong to the newest log's last
   * membership and, unless a reporter knows that it is committed, to the one before it, in which
   * another leader may have committed entries instead.
   */
  List<RaftProto.Member> listAwaitedMembers(List<MemberReport> reports) {
    List<MemberReport> logReports = sortLogReports(reports);
    if (logReports.isEmpty()) {
      return List.of();
    }
    List<RaftProto.Membership> memberships = logReports.getFirst().report().getMembershipsList();
    List<RaftProto.Membership> lastOnly = memberships.subList(0, 1);
    boolean lastCommitted =
        logReports.stream().anyMatch(entry -> entry.report().getMembershipsList().equals(lastOnly));
    return (lastCommitted ? lastOnly : memberships)
        .stream()
            .flatMap(membership -> listSilentMembers(membership, reports).stream())
            .filter(member -> !lostMembers.contains(member))
            .distinct()
            .toList();
  }

  /** Two voters have no third, so their learner, which may have been promoted, must report. */
  private static List<RaftProto.Member> listSilentMembers(
      RaftProto.Membership membership, List<MemberReport> reports) {
    List<RaftProto.Member> members =
        membership.getVotersCount() > 2 ? membership.getVotersList() : membership.getMembersList();
    return members.stream()
        .filter(member -> !hasStoreReport(member, reports))
        .filter(member -> !isNewLearner(member, membership, reports))
        .toList();
  }

  private static boolean hasStoreReport(RaftProto.Member member, List<MemberReport> reports) {
    return reports.stream().anyMatch(entry -> !isEmpty(entry) && isFrom(entry, member));
  }

  /**
   * Returns whether an empty manager may answer for {@code member}: it still has the member's id,
   * and so has never had a store, or it joins a sole voter, as after {@link StoreRecovery}.
   */
  private static boolean isNewLearner(
      RaftProto.Member member, RaftProto.Membership membership, List<MemberReport> reports) {
    return !membership.getVotersList().contains(member)
        && reports.stream()
            .filter(entry -> isFrom(entry, member))
            .anyMatch(
                entry -> entry.member().id() == member.getId() || membership.getVotersCount() == 1);
  }

  private static boolean isFrom(MemberReport entry, RaftProto.Member member) {
    return entry.member().address().toString().equals(member.getAddress());
  }

  private static List<MemberReport> sortLogReports(List<MemberReport> reports) {
    return reports.stream().filter(entry -> !isEmpty(entry)).sorted(NEWEST_FIRST).toList();
  }

  private static boolean isEmpty(MemberReport entry) {
    return entry.report().getMembershipsCount() == 0;
  }

  private static boolean isAtLeast(
      RaftProto.Position position, RaftProto.@Nullable Position bound) {
    return bound != null && POSITION_ORDER.compare(position, bound) >= 0;
  }
}
