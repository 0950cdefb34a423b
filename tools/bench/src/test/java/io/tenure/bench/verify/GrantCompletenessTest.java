package io.tenure.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.driver.BatchDelivery;
import io.tenure.bench.driver.ChangeStream.Kind;
import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.workload.RunNamespace;
import io.tenure.protocol.LeaseIds;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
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

  /** Each unreceived grant is from the queue and is released. */
  @ParameterizedTest
  @CsvSource({
    "10000, 10000, 3200, OK, 1, 0", // Withdrawn after 3 s, and queued again.
    "10000, 10000, 2900, OK, 1, 1",
    "10000, 10000, 5900, OK, 2, 1",
    "10000, 10000, 3200, UNKNOWN, 2, 0",
    "10000, 10000, 3200, UNKNOWN, 3, 1",
    "2000, 10000, 1100, OK, 1, 0",
    "2000, 10000, 900, OK, 1, 1",
    "10000, 0, 16000, OK, 1, 1",
    "10000, 0, 16000, UNKNOWN, 1, 0",
    "10000, 0, 16000, UNKNOWN, 2, 1",
    "10000, 0, 5, REJECTED, 1, 1",
    "10000, 1000, 1000, REJECTED, 1, 0"
  })
  void limitsUnreceivedGrants(
      long periodMillis,
      long waitMillis,
      long elapsedMillis,
      Reply.Status status,
      int unreceivedCount,
      long expectedViolationCount) {
    for (int i = 1; i <= unreceivedCount; i++) {
      deliverGrant(10L * i, 10L * i - 1, Kind.LOCK_RELEASE);
    }
    Reply reply = Reply.ofFailure(status, "");
    if (status == Reply.Status.OK) {
      reply = Reply.ofLock(new Grant(100, 100));
      deliverGrant(100, 100, Kind.LOCK_RELEASE);
    }
    recordAcquisition(periodMillis, waitMillis, elapsedMillis, 0, reply);

    assertThat(countViolations()).isEqualTo(expectedViolationCount);
  }

  /** The wait began after token 20, and received token 100 under the lease of index 80. */
  @ParameterizedTest
  @CsvSource({
    "3200, 50, 40, LOCK_RELEASE, 0",
    "3200, 50, 50, LOCK_RELEASE, 1", // Not from the queue.
    "3200, 50, 40, LOCK_EXPIRY, 1",
    "3200, 90, 40, LOCK_RELEASE, 1", // After the wait's last lease.
    "3200, 10, 5, LOCK_RELEASE, 1", // Before the wait.
    "5100, 50, 50, LOCK_EXPIRY, 0", // Half of the period has passed.
    "5100, 110, 105, LOCK_RELEASE, 1" // After the grant that the wait received.
  })
  void explainsOnlyGrantsThatTheWaitCanHaveHad(
      long elapsedMillis, long token, long leaseIndex, Kind end, long expectedViolationCount) {
    Grant received = new Grant(100, 80);
    if (token < 100) {
      deliverGrant(token, leaseIndex, end);
    }
    deliverGrant(100, 80, Kind.LOCK_RELEASE);
    if (token > 100) {
      deliverGrant(token, leaseIndex, end);
    }
    recordAcquisition(10_000, 10_000, elapsedMillis, 20, Reply.ofLock(received));
    ledger.recordRelease(lock, received);

    assertThat(countViolations()).isEqualTo(expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({
    "LOCK_RELEASE, 9, 5, 9, 0",
    "LOCK_EXPIRY, 9, 5, 9, 1",
    "LOCK_RELEASE, 8, 5, 9, 1", // Two records.
    "LOCK_RELEASE, 9, 2, 9, 1", // Another lease.
    "LOCK_RELEASE, 9, 5, 5, 1" // The caller received the replaced token.
  })
  void excusesOnlyAReplacedGrant(
      Kind end,
      long endIndex,
      long newLeaseIndex,
      long receivedToken,
      long expectedViolationCount) {
    deliverChange(5, Kind.LOCK_GRANT, 5);
    deliverChange(endIndex, end, 5);
    deliverChange(9, Kind.LOCK_GRANT, newLeaseIndex);
    recordAcquisition(10_000, 0, 1, 0, Reply.ofLock(new Grant(receivedToken, newLeaseIndex)));

    assertThat(countViolations()).isEqualTo(expectedViolationCount);
  }

  private void recordAcquisition(
      long periodMillis, long waitMillis, long elapsedMillis, long previousToken, Reply reply) {
    ledger.recordAcquisition(
        new GrantAllowances.Acquisition(
            lock,
            Duration.ofMillis(periodMillis),
            Duration.ofMillis(waitMillis),
            previousToken,
            Duration.ofMillis(elapsedMillis).toNanos(),
            reply));
  }

  private void deliverGrant(long token, long leaseIndex, Kind end) {
    deliverChange(token, Kind.LOCK_GRANT, leaseIndex);
    deliverChange(token + 1, end, leaseIndex);
  }

  private void deliverChange(long index, Kind kind, long leaseIndex) {
    delivery.addChange(0, index, kind, lock, NO_VALUE, LeaseIds.createLeaseId(0, leaseIndex));
  }

  private long countViolations() {
    delivery.endBatch();
    StreamComparison.compareWithWrites(
        verifier.createSummary(""),
        ledger.copyAcknowledged(),
        ledger.copyUnknown(),
        ledger.copyGrantAllowances(),
        findings);
    return findings.createSnapshot().countViolations();
  }

  private record Grant(long getToken, long getLeaseIndex) implements HeldLock {
    @Override
    public boolean isHeld() {
      return true;
    }

    @Override
    public CompletableFuture<Reply> putFenced(String key, byte[] value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Reply> release() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void abandon() {}

    @Override
    public void onLost(Runnable listener) {}

    @Override
    public void onRenewed(LongConsumer listener) {}
  }
}
