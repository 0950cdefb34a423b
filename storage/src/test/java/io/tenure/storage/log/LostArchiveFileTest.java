package io.tenure.storage.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.LogRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** R16: the loss of archive files costs only their records, and revives no truncated record. */
final class LostArchiveFileTest {
  private static final int PARTITION_COUNT = 3;

  private final List<List<LogRecord>> logs = new ArrayList<>();
  private SimulatedStore node;

  /** The files that were damaged, as they were before. */
  private final StringBuilder lostContent = new StringBuilder();

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("tenure.seeds", 100));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void copiesOnlyRecordsOfLostFiles(long seed) throws IOException {
    node = new SimulatedStore(seed);
    node.settings.scrubInterval = Duration.ofSeconds(2);
    node.openStore();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      logs.add(new ArrayList<>());
    }
    for (int round = 0; round < 3; round++) {
      writeRecords(1000L * round + 1);
      damageFiles();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        copyLostRecords(partition);
      }
      node.runForSeconds(3);
      assertLogsAreComplete();
      restartStore();
      assertLogsAreComplete();
    }
    node.settings.retention = Duration.ofSeconds(8);
    restartStore();
    node.runForSeconds(30);
    assertThat(node.listFiles("archive-")).isEmpty();
    restartStore();
  }

  /** Each truncation starts a new epoch, and can reach into the archive. */
  private void writeRecords(long firstEpoch) {
    long epoch = firstEpoch;
    List<Integer> committedCounts = logs.stream().map(List::size).toList();
    for (int step = 0; step < 150; step++) {
      int partition = node.random.nextInt(1 + node.random.nextInt(PARTITION_COUNT));
      List<LogRecord> log = logs.get(partition);
      if (node.random.nextInt(15) == 0) {
        int keptCount =
            Math.max(committedCounts.get(partition), log.size() - node.random.nextInt(15));
        node.store.truncate(partition, keptCount + 1);
        log.subList(keptCount, log.size()).clear();
        epoch++;
      }
      log.add(SimulatedStore.createRecord(log.size() + 1, epoch, node.createBody(400)));
      node.awaitDurable(node.store.append(partition, log.getLast()));
    }
    node.runForSeconds(2);
  }

  private void damageFiles() throws IOException {
    boolean stopped = node.random.nextBoolean();
    if (stopped) {
      node.process.kill();
    }
    lostContent.setLength(0);
    List<String> names = node.listFiles("archive-");
    Map<String, byte[]> files = node.directory.copyFiles();
    for (int count = node.random.nextInt(1, 4); count > 0; count--) {
      String name = names.get(node.random.nextInt(names.size()));
      lostContent.append(new String(files.get(name), ISO_8859_1));
      if (stopped && node.random.nextBoolean() && node.listFiles(name).contains(name)) {
        node.directory.deleteFile(name);
      } else {
        node.directory.openFile(name).truncate(node.random.nextInt(files.get(name).length));
      }
    }
    if (stopped) {
      node.openStore();
    }
    node.runForSeconds(6);
    if (node.random.nextBoolean()) {
      node.openStore();
    }
    markLogsCheckpointed();
    node.runForSeconds(2);
  }

  private void copyLostRecords(int partition) throws IOException {
    List<LogRecord> log = logs.get(partition);
    while (node.store.getFirstIndex(partition) > 1) {
      int toIndex = (int) node.store.getFirstIndex(partition) - 1;
      assertThat(isSentToPeers(partition, toIndex)).isFalse();
      assertThat(isLost(log.get(toIndex - 1))).as("index %d is lost", toIndex).isTrue();
      int fromIndex = Math.max(1, toIndex - node.random.nextInt(8));
      List<Boolean> results = new ArrayList<>();
      node.store.prependHistory(partition, log.subList(fromIndex - 1, toIndex), results::add);
      node.simulation.runUntil(() -> !results.isEmpty(), SimulatedStore.TIMEOUT);
      assertThat(results).containsExactly(true);
      if (node.random.nextInt(10) == 0) {
        // Unflushed records of earlier partitions would be lost too.
        node.runForSeconds(3);
        restartStore();
      }
      int index = node.random.nextInt(log.size()) + 1;
      assertThat(isSentToPeers(partition, index) || isLost(log.get(index - 1))).isTrue();
    }
  }

  private boolean isSentToPeers(int partition, int index) {
    List<List<LogRecord>> results = new ArrayList<>();
    node.store.readIntactBackward(partition, index, 1 << 20, results::add);
    node.simulation.runUntil(() -> !results.isEmpty(), SimulatedStore.TIMEOUT);
    List<LogRecord> records = results.getFirst();
    assertThat(records).isEqualTo(logs.get(partition).subList(index - records.size(), index));
    return !records.isEmpty();
  }

  /** A file holds a random part of each of its records as it is, also in a compressed block. */
  private boolean isLost(LogRecord record) {
    return lostContent.indexOf(new String(record.getBytes(), 80, 16, ISO_8859_1)) >= 0;
  }

  private void restartStore() throws IOException {
    node.openStore();
    markLogsCheckpointed();
  }

  private void markLogsCheckpointed() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      node.store.markCheckpointed(partition, logs.get(partition).size());
    }
  }

  private void assertLogsAreComplete() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      List<LogRecord> log = logs.get(partition);
      assertThat(node.readRecords(partition, log.size())).isEqualTo(log);
      assertThat(node.store.countRecords(partition, 0, log.size())).isEqualTo(log.size());
    }
  }
}
