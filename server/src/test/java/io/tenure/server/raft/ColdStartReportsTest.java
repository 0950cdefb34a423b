package io.tenure.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import io.tenure.server.raft.PeerReports.MemberReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which reports let manager A start cold during a membership change (R17). */
final class ColdStartReportsTest {
  private static final RaftProto.Membership THREE_VOTERS = createMembership("ABC", "ABC");
  private static final RaftProto.Membership TWO_VOTERS = createMembership("AB", "AB");
  private static final RaftProto.Membership TWO_VOTERS_AND_LEARNER = createMembership("ABC", "AB");

  /** C's removal is only in A's log. B and C may have committed more, and B may have lost it. */
  @Test
  void waitsForThePreviousMembershipWhileTheLastMayBeUncommitted() {
    MemberReport first = createReport('A', 2, TWO_VOTERS, THREE_VOTERS);
    MemberReport second = createReport('B', 1, THREE_VOTERS);
    assertThat(canStart(first, second)).isFalse();
    assertThat(canStart(first, second, createReport('C', 1, THREE_VOTERS))).isTrue();
  }

  @Test
  void ignoresThePreviousMembershipIfAnyReporterKnowsThatTheLastIsCommitted() {
    assertThat(
            canStart(
                createReport('A', 3, TWO_VOTERS, THREE_VOTERS), createReport('B', 2, TWO_VOTERS)))
        .isTrue();
  }

  /** B and C may have committed C's promotion and more, and B may have lost it. */
  @Test
  void waitsForTheLearnerOfTwoVoters() {
    MemberReport first = createReport('A', 2, TWO_VOTERS_AND_LEARNER);
    MemberReport second = createReport('B', 2, TWO_VOTERS_AND_LEARNER);
    assertThat(canStart(first, second)).isFalse();
    assertThat(canStart(first, second, createReport('C', 2, TWO_VOTERS_AND_LEARNER))).isTrue();
  }

  @Test
  void waitsForAMajorityOfVotersWithAStore() {
    MemberReport first = createReport('A', 1, THREE_VOTERS);
    assertThat(canStartWithout("BC", first, createReport('B', 0), createReport('C', 0))).isFalse();
    MemberReport second = createReport('B', 1, THREE_VOTERS);
    assertThat(canStart(first, second, createReport('C', 0))).isFalse();
    assertThat(canStartWithout("C", first, second, createReport('C', 0))).isTrue();
  }

  private static boolean canStart(MemberReport... reports) {
    return canStartWithout("", reports);
  }

  /** Returns whether A sets a fence term after {@code lostNames} were declared lost. */
  private static boolean canStartWithout(String lostNames, MemberReport... reports) {
    StartupRecovery recovery = new StartupRecovery(createMember('A'), 0);
    lostNames
        .chars()
        .forEach(name -> recovery.declareLost(createMember(name).address(), List.of(reports)));
    recovery.advanceColdStart(List.of(reports), 0);
    return recovery.getFenceTerm() > 0;
  }

  private static MemberReport createReport(
      char name, long lastIndex, RaftProto.Membership... memberships) {
    return new MemberReport(
        createMember(name),
        RaftProto.Report.newBuilder()
            .setTerm(1)
            .setLastPosition(LogCodec.encodePosition(1, lastIndex))
            .addAllMemberships(List.of(memberships))
            .build());
  }

  private static RaftProto.Membership createMembership(String members, String voters) {
    var membership = RaftProto.Membership.newBuilder();
    members.chars().forEach(name -> membership.addMembers(GroupMember.encode(createMember(name))));
    voters.chars().forEach(name -> membership.addVoters(GroupMember.encode(createMember(name))));
    return membership.build();
  }

  private static GroupMember createMember(int name) {
    return new GroupMember(name, new Address("manager-" + Character.toString(name), 7800));
  }
}
