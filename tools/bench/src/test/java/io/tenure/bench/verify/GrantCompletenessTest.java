package io.tenure.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.driver.BatchDelivery;
import io.tenure.bench.driver.ChangeStream.Kind;
import io.tenure.bench.workload.RunNamespace;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The grants in the feed that one acquisition explains. */
class GrantCompletenessTest {
  private static final byte[] NO_VALUE = new byte[0];

  private final RunNamespace namespace = new RunNamespace("bench/", 1);
  private final String lock = namespace.getJobLock(0);
  private final Findings findings = new Findings();
  private final WriteLedger ledger = new WriteLedger();
  private final StreamVerifier verifier = new StreamVerifier(0, namespace, findings);
  private final BatchDelivery delivery = new BatchDelivery(verifier::checkChange);

  @ParameterizedTest
  @CsvSource({
    "10000, 10000, 3200, true, 1, 0", // Withdrawn after 3 s, and queued again.
    "10000, 10000, 2900, true, 1, 1",
    "10000, 10000, 5900, true, 2, 1",
    "10000, 10000, 3200, false, 2, 0",
    "10000, 10000, 3200, false, 3, 1",
    "2000, 10000, 1100, true, 1, 0",
    "2000, 10000, 900, true, 1, 1",
    "10000, 0, 16000, true, 1, 1",
    "10000, 0, 16000, false, 1, 0",
    "10000, 0, 16000, false, 2, 1"
  })
  void limitsUnreceivedGrants(
      long periodMillis,
      long waitMillis,
      long elapsedMillis,
      boolean granted,
      int unreceivedCount,
      long expectedViolationCount) {
    ledger.recordPossibleGrants(
        lock,
        Duration.ofMillis(periodMillis),
        Duration.ofMillis(waitMillis),
        Duration.ofMillis(elapsedMillis).toNanos(),
        granted);
    for (int leaseId = 1; leaseId <= unreceivedCount; leaseId++) {
      delivery.addChange(0, 2L * leaseId, Kind.LOCK_GRANT, lock, NO_VALUE, leaseId);
      delivery.addChange(0, 2L * leaseId + 1, Kind.LOCK_END, lock, NO_VALUE, leaseId);
    }
    if (granted) {
      ledger.recordGrant(lock, 100);
      delivery.addChange(0, 100, Kind.LOCK_GRANT, lock, NO_VALUE, 100);
    }
    assertThat(countViolations()).isEqualTo(expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({
    "9, 1, 9, 0",
    "8, 1, 9, 1", // Two records.
    "9, 2, 9, 1", // Another lease.
    "9, 1, 5, 1" // The caller received the replaced token.
  })
  void excusesOnlyAReplacedGrant(
      long endIndex, long newLeaseId, long receivedToken, long expectedViolationCount) {
    delivery.addChange(0, 5, Kind.LOCK_GRANT, lock, NO_VALUE, 1);
    delivery.addChange(0, endIndex, Kind.LOCK_END, lock, NO_VALUE, 1);
    delivery.addChange(0, 9, Kind.LOCK_GRANT, lock, NO_VALUE, newLeaseId);
    ledger.recordGrant(lock, receivedToken);
    assertThat(countViolations()).isEqualTo(expectedViolationCount);
  }

  private long countViolations() {
    delivery.endBatch();
    StreamComparison.compareWithWrites(
        verifier.createSummary(""), ledger.copyAcknowledged(), ledger.copyUnknown(), findings);
    return findings.createSnapshot().countViolations();
  }
}
