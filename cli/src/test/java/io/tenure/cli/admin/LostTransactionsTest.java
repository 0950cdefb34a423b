package io.tenure.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.AttemptId;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.feed.TransactionMarker;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.protocol.map.IndexWindow;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostTransactionsTest {
  private static final int RECOVERED = 1;
  private static final long KEPT_INDEX = 100;
  private static final long GENERATION_INDEX = 1_000;
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final LostTransactions search = new LostTransactions(List.of(createRecoveredConfig()));

  @Test
  void listsTransactionsThatDependOnLostRecords() {
    addDecision(10, ALL, KEPT_INDEX + 1); // Its intent is lost.
    addDecision(11, List.of(2), KEPT_INDEX + 1); // It changed nothing there.
    addDecision(12, ALL, KEPT_INDEX - 1); // Its commit is lost.
    addDecision(13, ALL, KEPT_INDEX); // It commits after the recovery.
    search.addMarker(
        2,
        new TransactionMarker(
            14,
            0,
            new TransactionEntry.Discard(
                List.of(
                    createDelivery(11, KEPT_INDEX + 2),
                    createDelivery(12, KEPT_INDEX + 3),
                    createDelivery(13, GENERATION_INDEX + 2)))));
    search.addMarker(
        0,
        new TransactionMarker(
            5, 1, new TransactionEntry.Commit(4, new RecordId(RECOVERED, KEPT_INDEX), ALL)));
    search.addMarker(
        0,
        new TransactionMarker(
            7, 1, new TransactionEntry.Commit(6, new RecordId(RECOVERED, KEPT_INDEX + 4), ALL)));

    assertThat(search.getLostPartitions().keySet())
        .map(RecordId::toString)
        .containsExactly("2.10", "2.12", "1.104");
  }

  private void addDecision(long index, List<Integer> changedPartitions, long prepareIndex) {
    search.addMarker(
        2,
        new TransactionMarker(
            index,
            1,
            new TransactionEntry.Decision(
                new AttemptId(2, 1, index),
                changedPartitions,
                List.of(new RecordId(RECOVERED, prepareIndex)))));
  }

  private static TransactionEntry.Delivery createDelivery(
      long decisionIndex, long acknowledgedIndex) {
    return new TransactionEntry.Delivery(
        decisionIndex, List.of(new RecordId(RECOVERED, acknowledgedIndex)));
  }

  private static PartitionConfig createRecoveredConfig() {
    return new PartitionConfig(
            RECOVERED,
            2,
            2,
            Member.NONE,
            List.of(),
            List.of(),
            PartitionConfig.NO_NODE,
            false,
            GENERATION_INDEX,
            false)
        .withRecoveryState(
            true,
            new IndexWindow(
                GENERATION_INDEX,
                2 * GENERATION_INDEX,
                List.of(),
                List.of(new RecoveryPoint(2, 1, KEPT_INDEX))));
  }
}
