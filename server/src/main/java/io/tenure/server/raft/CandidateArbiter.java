package io.tenure.server.raft;

import java.util.concurrent.TimeUnit;

/**
 * Keeps all but one of the managers that lose their leader together from becoming candidates.
 * MicroRaft's followers time out within one heartbeat period, and grant every pre-vote, so on a
 * slow network they would split the vote. It only drops pre-vote messages, as a network may.
 *
 * <p>A member that grants a pre-vote yields to its sender, unless its own request was sent first
 * and its id is lower. It yields once per term, so that a sender that cannot win delays little.
 */
final class CandidateArbiter {
  private static final long YIELD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final GroupMember localMember;
  private long lastRequestNanos = NEVER;
  private long yieldStartNanos = NEVER;
  private int yieldTerm;

  CandidateArbiter(GroupMember localMember) {
    this.localMember = localMember;
  }

  /** Records an outgoing message, and returns false if it is to be dropped. */
  boolean checkOutgoingRpc(GroupMember receiver, RaftProto.Rpc rpc, long nowNanos) {
    if (rpc.hasPreVoteRequest()) {
      if (isYielding(nowNanos)) {
        return false;
      }
      lastRequestNanos = nowNanos;
    } else if (rpc.getPreVoteGranted() && rpc.getTerm() > yieldTerm) {
      boolean concurrent = nowNanos - lastRequestNanos < YIELD_NANOS;
      if (!concurrent || receiver.id() < localMember.id()) {
        yieldTerm = rpc.getTerm();
        yieldStartNanos = nowNanos;
      }
    }
    return true;
  }

  boolean acceptsRpc(RaftProto.Rpc rpc, long nowNanos) {
    return !rpc.getPreVoteGranted() || !isYielding(nowNanos);
  }

  private boolean isYielding(long nowNanos) {
    return nowNanos - yieldStartNanos < YIELD_NANOS;
  }
}
