package io.tenure.history.check;

import io.tenure.history.HistoryEvent.JobClaim;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * The attempts of one version of a job rise with the tokens, and stay within each claim's limit.
 */
final class JobAttemptChecker extends Checker {
  JobAttemptChecker() {
    super("P2", "job attempts", "claims");
  }

  @Override
  void checkHistory(IndexedHistory history, CheckReport report) {
    Map<String, JobClaim> lastClaimsByKey = new HashMap<>();
    for (JobClaim claim :
        history.jobClaims.stream().sorted(Comparator.comparingLong(JobClaim::token)).toList()) {
      // A retry returns the present version, which the claim has not counted if it is a later one.
      if (claim.attempt() == 0 || claim.version() > claim.token()) {
        continue;
      }
      report.addChecked(1);
      JobClaim previous = lastClaimsByKey.put(claim.key(), claim);
      if (claim.maxAttempts() > 0 && claim.attempt() > claim.maxAttempts()) {
        report.addViolation("job %s was claimed beyond its limit".formatted(claim.key()), claim);
      } else if (previous != null
          && previous.version() == claim.version()
          && previous.attempt() >= claim.attempt()) {
        report.addViolation("job %s lost an attempt".formatted(claim.key()), previous, claim);
      }
    }
  }
}
