package io.tenure.core.manager.leader;

import io.tenure.core.manager.cluster.ManagerMessages;
import io.tenure.core.manager.proto.PositionReport;
import io.tenure.core.manager.proto.RecoveryCandidates;
import io.tenure.core.manager.proto.RecoveryCandidates.Candidate;
import io.tenure.core.manager.proto.StateCheck;

/**
 * A forced recovery deletes its replica's damaged rows, so it must not pass over an intact equal.
 */
final class CandidateChecks {
  private CandidateChecks() {}

  /** Returns why the candidate at {@code index} must not be promoted now, or an empty text. */
  static String findRefusal(RecoveryCandidates listing, int index) {
    Candidate chosen = listing.getCandidates(index);
    PositionReport report = chosen.getReport();
    if (report.getStateCheck() == StateCheck.STATE_INTACT
        || report.getStateCheck() == StateCheck.STATE_UNCHECKED) {
      return "";
    }
    for (Candidate other : listing.getCandidatesList()) {
      StateCheck otherCheck = other.getReport().getStateCheck();
      if (other.equals(chosen)
          || !other.hasReport()
          || otherCheck == StateCheck.STATE_DAMAGED
          || ManagerMessages.toPosition(other.getReport())
                  .compareTo(ManagerMessages.toPosition(report))
              < 0) {
        continue;
      }
      return report.getStateCheck() == StateCheck.STATE_DAMAGED
              && otherCheck != StateCheck.STATE_CHECKING
          ? "the replica on %s has damaged keys, which the recovery would delete; recover from %s, which has every record of it"
              .formatted(chosen.getNodeName(), other.getNodeName())
          : "the replicas are still being checked for damage; repeat the command";
    }
    return "";
  }
}
