package io.tenure.server.raft;

import static io.tenure.server.raft.LogCodec.POSITION_ORDER;

import io.tenure.server.raft.PeerReports.MemberReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a member whose store may be an old copy runs Raft and votes (R17). Such a member may
 * have forgotten votes and acknowledgements.
 *
 * <p><b>Barrier.</b> The others commit a no-op without this member. It then runs Raft, and votes
 * once its log holds the no-op.
 *
 * <p><b>Cold start.</b> Without a leader, it waits for reports from every voter, so that old stores
 * on a minority cannot hide a term or a committed entry. After {@code recovery_timeout} a majority
 * plus one suffice, which tolerates one old store. It has them advance to a fence term above all of
 * theirs, so that no earlier leader can complete a commit with a forgotten acknowledgement. The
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
  private final long recoveryTimeoutNanos;
  private final long startNanos;
  private final Set<String> reportedAddresses = new HashSet<>();
  private long timeoutStartNanos;
  private RaftProto.@Nullable Position barrierPosition;
  private RaftProto.@Nullable Position voteFloor;
  private int fenceTerm;

  StartupRecovery(GroupMember localMember, Duration recoveryTimeout, long startNanos) {
    this.localMember = localMember;
    this.recoveryTimeoutNanos = recoveryTimeout.toNanos();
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
   * {@code candidatePosition}.
   */
  boolean canVoteFor(RaftProto.Position candidatePosition) {
    return isAtLeast(candidatePosition, voteFloor);
  }

  /**
   * Takes the next step of a cold start that {@code reports}, which include this member's, allow.
   */
  void advanceColdStart(List<MemberReport> reports, long nowNanos) {
    boolean timedOut = updateTimeout(reports, nowNanos);
    if (fenceTerm == 0) {
      boolean leaderExists = reports.stream().anyMatch(entry -> entry.report().hasLeader());
      boolean barrierTimedOut =
          barrierPosition == null && nowNanos - startNanos > BARRIER_TIMEOUT_NANOS;
      if ((!leaderExists || barrierTimedOut) && findVoteFloor(reports, timedOut) != null) {
        fenceTerm =
            1 + reports.stream().mapToInt(entry -> entry.report().getTerm()).max().orElseThrow();
      }
      return;
    }
    RaftProto.Position floor =
        findVoteFloor(
            reports.stream()
                .filter(entry -> isEmpty(entry) || entry.report().getTerm() >= fenceTerm)
                .toList(),
            timedOut);
    // Every floor is safe. The lowest stays reachable if an uncommitted newest log is lost.
    if (floor != null && !isAtLeast(floor, voteFloor)) {
      voteFloor = floor;
    }
  }

  /**
   * Returns whether a majority plus one have reported for {@code recovery_timeout}. A manager that
   * joins them restarts the timeout once, so that its report counts in both rounds.
   */
  private boolean updateTimeout(List<MemberReport> reports, long nowNanos) {
    if (!hasSufficientReports(reports, true)) {
      reportedAddresses.clear();
    }
    if (reportedAddresses.addAll(getAddresses(reports))) {
      timeoutStartNanos = nowNanos;
    }
    return nowNanos - timeoutStartNanos >= recoveryTimeoutNanos;
  }

  /**
   * Returns the newest reported position, if {@code reports} are sufficient and this member is in
   * the majority with the newest logs.
   */
  private RaftProto.@Nullable Position findVoteFloor(List<MemberReport> reports, boolean timedOut) {
    if (!hasSufficientReports(reports, timedOut)) {
      return null;
    }
    List<MemberReport> logReports = sortLogReports(reports);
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
   * Checks the newest log's last membership and, unless a reporter knows that it is committed, the
   * one before it, in which another leader may have committed entries instead.
   */
  private static boolean hasSufficientReports(List<MemberReport> reports, boolean timedOut) {
    List<MemberReport> logReports = sortLogReports(reports);
    if (logReports.isEmpty()) {
      return false;
    }
    List<RaftProto.Membership> memberships = logReports.getFirst().report().getMembershipsList();
    List<RaftProto.Membership> lastOnly = memberships.subList(0, 1);
    boolean lastCommitted =
        logReports.stream().anyMatch(entry -> entry.report().getMembershipsList().equals(lastOnly));
    List<String> addresses = getAddresses(reports);
    return (lastCommitted ? lastOnly : memberships)
        .stream().allMatch(membership -> hasReported(membership, addresses, timedOut));
  }

  /**
   * Counts by address, so a manager that lost its store counts as a bad disk. Two voters have no
   * third, so their learner, which may have been promoted, must report.
   */
  private static boolean hasReported(
      RaftProto.Membership membership, List<String> addresses, boolean timedOut) {
    List<RaftProto.Member> members =
        membership.getVotersCount() > 2 ? membership.getVotersList() : membership.getMembersList();
    long reportCount =
        members.stream().filter(member -> addresses.contains(member.getAddress())).count();
    return reportCount == members.size() || (timedOut && reportCount >= members.size() / 2 + 2);
  }

  private static List<MemberReport> sortLogReports(List<MemberReport> reports) {
    return reports.stream().filter(entry -> !isEmpty(entry)).sorted(NEWEST_FIRST).toList();
  }

  private static List<String> getAddresses(List<MemberReport> reports) {
    return reports.stream().map(entry -> entry.member().address().toString()).toList();
  }

  private static boolean isEmpty(MemberReport entry) {
    return entry.report().getMembershipsCount() == 0;
  }

  private static boolean isAtLeast(
      RaftProto.Position position, RaftProto.@Nullable Position bound) {
    return bound != null && POSITION_ORDER.compare(position, bound) >= 0;
  }
}
