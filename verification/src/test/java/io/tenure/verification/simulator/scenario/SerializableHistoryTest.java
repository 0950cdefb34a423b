package io.tenure.verification.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.client.TransactionResult;
import io.tenure.history.HistoryHeader;
import io.tenure.history.HistoryRecorder;
import io.tenure.history.MemoryHistory;
import io.tenure.history.RecordingClient;
import io.tenure.history.check.CheckResult;
import io.tenure.history.check.HistoryChecks;
import io.tenure.verification.simulator.RandomChoices;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Contending transactions and reads, whose results only the checkers of {@code tenure check} judge.
 */
class SerializableHistoryTest {
  private static final int CLIENT_COUNT = 6;
  private static final int CALL_COUNT = 600;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.partitionCount = 4);
  private final RandomChoices choices = new RandomChoices(new SplittableRandom(1));
  private final List<String> keys = IntStream.range(0, 4).mapToObj(cluster::findHashTag).toList();
  private int startedCount;
  private int endedCount;

  @Test
  void findsSerialOrderOfContendingCalls() {
    MemoryHistory history = new MemoryHistory(HistoryHeader.COMPLETE);
    HistoryRecorder recorder = new HistoryRecorder(history, _ -> false);
    cluster.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofMillis(3));
    for (int clientId = 1; clientId <= CLIENT_COUNT; clientId++) {
      SimulatedClient host = cluster.connectClient();
      startCall(host.getApi(), recorder.wrapClient(host.getApi(), clientId, host));
    }
    cluster.runUntil(() -> endedCount == CALL_COUNT);

    CheckResult result =
        HistoryChecks.checkHistory(history).stream()
            .filter(each -> each.name().equals("strict serializability"))
            .findAny()
            .orElseThrow();

    assertThat(result.verdict())
        .as("%s: %s", result.summary(), result.evidence())
        .isEqualTo(CheckResult.Verdict.HELD);
    assertThat(result.checkedCount()).isEqualTo(CALL_COUNT);
  }

  private void startCall(TenureClient client, RecordingClient recording) {
    if (startedCount == CALL_COUNT) {
      return;
    }
    startedCount++;
    List<String> shuffled = new ArrayList<>(keys);
    Collections.shuffle(shuffled, choices.random());
    List<String> readKeys = shuffled.subList(0, choices.drawInt(1, 3));
    Transaction transaction = client.transaction();
    readKeys.forEach(transaction::get);
    Map<String, Optional<byte[]>> values = new LinkedHashMap<>();
    for (String key :
        readKeys.subList(0, choices.drawBoolean(0.4) ? 0 : choices.drawInt(1, readKeys.size()))) {
      byte[] value = Integer.toString(startedCount).getBytes(StandardCharsets.UTF_8);
      values.put(key, Optional.of(value));
      transaction.put(key, value);
    }
    var _ =
        recording
            .recordTransaction(
                readKeys,
                values,
                () ->
                    readKeys.size() == 1 && values.isEmpty()
                        ? client.getAllAsync(readKeys)
                        : transaction.commitWithResultAsync().thenApply(TransactionResult::values))
            .whenComplete(
                (_, _) -> {
                  endedCount++;
                  startCall(client, recording);
                });
  }
}
