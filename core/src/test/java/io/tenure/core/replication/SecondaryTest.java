package io.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.replication.message.Acknowledgement;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import org.junit.jupiter.api.Test;

/** The follower's side of the commit protocol, by the calls that it makes. */
class SecondaryTest {
  private static final LogRecord FIRST = LogRecord.createEpochStart(0, 1, 1, 0);
  private static final LogRecord SECOND = LogRecord.createEpochStart(1, 2, 2, 0);

  private final ReplicaFixture node = new ReplicaFixture();

  @Test
  void acknowledgesAndAppliesOnlyAfterSync() {
    node.receiveAppend(1, LogPosition.ORIGIN, 1, FIRST);
    assertThat(node.takeCalls()).containsExactly("store 1");
    assertThat(node.acknowledgements).isEmpty();

    node.syncLog();

    assertThat(node.takeCalls()).containsExactly("commit 1");
    assertLastAcknowledgement(Acknowledgement.Status.SYNCED, 1);
  }

  @Test
  void asksForRecordsAfterCommitIndexOnMismatch() {
    receiveTwoRecords(1);

    node.receiveAppend(4, new LogPosition(3, 2), 1);

    assertThat(node.takeCalls()).isEmpty();
    assertLastAcknowledgement(Acknowledgement.Status.RESEND, 1);
  }

  @Test
  void truncatesRecordsThatGapCovers() {
    receiveTwoRecords(1);

    node.receiveAppend(3, FIRST.getPosition(), 101, LogRecord.createEpochStart(1, 101, 3, 0));
    node.syncLog();

    assertThat(node.takeCalls()).containsExactly("truncate 2", "store 101", "commit 101");
  }

  @Test
  void truncatesGapThatLongerHistoryFills() {
    node.receiveAppend(2, LogPosition.ORIGIN, 1, FIRST, LogRecord.createEpochStart(1, 101, 2, 0));
    node.takeCalls();

    node.receiveAppend(3, FIRST.getPosition(), 1, LogRecord.createEpochStart(1, 2, 3, 0));

    assertThat(node.takeCalls()).containsExactly("truncate 2", "store 2");
  }

  @Test
  void stopsAtConflictWithCommittedRecord() {
    receiveTwoRecords(2);

    assertThatThrownBy(
            () ->
                node.receiveAppend(
                    3, FIRST.getPosition(), 1, LogRecord.createEpochStart(1, 101, 3, 0)))
        .hasMessageContaining("conflicts with a committed record");
  }

  @Test
  void tellsDeposedPrimaryOfHigherEpoch() {
    receiveTwoRecords(1);

    node.receiveAppend(1, FIRST.getPosition(), 2);

    assertThat(node.takeCalls()).isEmpty();
    assertThat(node.acknowledgements.getLast().primaryEpoch()).isEqualTo(2);
    assertLastAcknowledgement(Acknowledgement.Status.RESEND, 0);
  }

  @Test
  void commitsOnlyMatchedRecordsOnNotice() {
    receiveTwoRecords(0);
    node.receiveAppend(3, FIRST.getPosition(), 0);

    node.receiveCommitNotice(2, 1);
    assertThat(node.takeCalls()).as("calls after a notice of another round").isEmpty();

    node.receiveCommitNotice(1, 2);
    assertThat(node.takeCalls()).containsExactly("commit 1");
  }

  private void receiveTwoRecords(long commitIndex) {
    node.receiveAppend(2, LogPosition.ORIGIN, commitIndex, FIRST, SECOND);
    node.syncLog();
    node.takeCalls();
  }

  private void assertLastAcknowledgement(Acknowledgement.Status status, long index) {
    assertThat(node.acknowledgements.getLast())
        .extracting(Acknowledgement::status, Acknowledgement::index)
        .containsExactly(status, index);
  }
}
