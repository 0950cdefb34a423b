package io.tenure.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.FeedCursor;
import io.tenure.core.manager.ClusterSettings;
import io.tenure.protocol.Slots;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestorePointTest {
  private static final int PARTITION_COUNT = 2;

  @TempDir Path directory;

  @Test
  void endsEachPartitionBeforeItsFirstLaterChange() throws Exception {
    writeChain(
        1_000,
        9_000,
        createPut(2_000, 0, "a", 0),
        createPut(5_001, 0, "later", 0),
        createPut(4_900, 0, "after-later", 0),
        createPut(5_000, 1, "b", 0),
        createPut(9_500, 1, "incomplete", 0));
    assertThat(readKeys(selectTime(5_000))).containsExactly("row 6000", "a 0", "b 0");
    assertThat(readKeys(selectTime(9_000))).hasSize(5);
    assertThat(readKeys(selectLatest())).hasSize(6);
    assertThat(selectTime(5_000).computeHash()).isNotEqualTo(selectTime(5_001).computeHash());
  }

  @Test
  void restoresEarlierChangesThatFollowASegmentOfLaterOnes() throws Exception {
    Path chain = writeChain(1_000, 9_000);
    // A backlog arrives partition by partition, and each of its checkpoints ends a segment.
    List<List<TimedChange>> segments =
        List.of(
            List.of(createPut(2_000, 0, "a", 0)),
            List.of(createPut(6_000, 0, "later", 0)),
            List.of(createPut(3_000, 1, "b", 0), createPut(4_900, 0, "after-later", 0)),
            List.of(createPut(7_000, 1, "last", 0)));
    List<Checkpoint.Segment> written = new ArrayList<>();
    for (List<TimedChange> changes : segments) {
      try (ChangeFileWriter log =
          new ChangeFileWriter(ChangeFile.getSegmentPath(chain, written.size()))) {
        for (TimedChange change : changes) {
          change.writeChange(log.startChange());
        }
        written.add(new Checkpoint.Segment(changes.getFirst().timeMillis(), log.syncChanges()));
      }
    }
    new Checkpoint(Checkpoint.FORMAT_VERSION, 9_000, 9_000, 0, 0, "", written).writeFile(chain);
    assertThat(readKeys(selectTime(5_000))).containsExactly("row 6000", "a 0", "b 0");
    assertThat(selectTime(5_000).listFiles()).hasSize(4);
  }

  @Test
  void restoresAcknowledgedWriteOfPrimaryWhoseClockIsAhead() throws Exception {
    writeChain(1_000, 9_000, createPut(9_900, 0, "a", 0));

    assertThat(readKeys(selectLatest())).containsExactly("row 2000", "a 0");
  }

  @Test
  void restoresOlderChainWhileTheNewestCatchesUp() throws Exception {
    writeChain(1_000, 9_000, createPut(8_000, 0, "a", 0), createPut(9_500, 1, "b", 0));
    writeChain(8_500, 7_000);

    assertThat(readKeys(selectLatest())).containsExactly("row 2000", "a 0", "b 0");
  }

  @Test
  void restoresEachPartitionFromTheChainWithItsHighestIndex() throws Exception {
    int rowPartition = Slots.getPartition("row".getBytes(UTF_8), PARTITION_COUNT);
    int otherPartition = 1 - rowPartition;
    writeChain(
        1_000,
        9_000,
        createPut(2_000, otherPartition, "deleted-before-next-snapshot", 0),
        createPut(8_900, rowPartition, "a", 0));
    writeChain(8_500, 8_700, createPut(20_000, otherPartition, "b", 0));

    assertThat(readKeys(selectLatest())).containsExactly("b 0", "row 2000", "a 0");
    assertThat(selectLatest().getTime()).isEqualTo(Instant.ofEpochMilli(9_000));
  }

  @Test
  void restoresNewestChainAfterTheClockSteppedBack() throws Exception {
    writeChain(1_000, 10_000, createPut(2_000, 0, "old", 0));
    writeChain(5_000, 9_000, createPut(8_000, 0, "new", 0));

    assertThat(readKeys(selectLatest())).containsExactly("row 5000", "new 0");
  }

  /** A shorter log would not overwrite the keys that an interrupted run took from a longer one. */
  @Test
  void distinguishesCopiesOfOneChainWhoseLogsDiffer() throws Exception {
    TimedChange first = createPut(2_000, 0, "a", 0);
    TimedChange second = createPut(6_000, 0, "b", 0);
    List<Chain> earlier = Chain.readChains(writeChain(1_000, 5_000, first));
    List<Chain> later = Chain.readChains(writeChain(1_000, 9_000, first, second));
    Instant time = Instant.ofEpochMilli(4_000);

    assertThat(RestorePoint.selectLatest(earlier).computeHash())
        .isNotEqualTo(RestorePoint.selectLatest(later).computeHash());
    assertThat(RestorePoint.selectTime(earlier, time).computeHash())
        .isEqualTo(RestorePoint.selectTime(later, time).computeHash());
  }

  /** The second change was dated before the time, and committed after the earlier copy. */
  @Test
  void distinguishesCopiesThatDifferBeforeTheTime() throws Exception {
    TimedChange first = createPut(2_000, 0, "a", 0);
    List<Chain> earlier = Chain.readChains(writeChain(1_000, 5_000, first));
    List<Chain> later =
        Chain.readChains(writeChain(1_000, 9_000, first, createPut(3_900, 1, "b", 0)));
    Instant time = Instant.ofEpochMilli(4_000);

    assertThat(RestorePoint.selectTime(earlier, time).computeHash())
        .isNotEqualTo(RestorePoint.selectTime(later, time).computeHash());
  }

  @Test
  void refusesTimesBeforeTheReceiptOfAnUndatedChange() throws Exception {
    try (LogWriter log = new LogWriter(writeChain(1_000, 2_000), List.of(), 0)) {
      log.appendChange(createPut(6_000, 0, "undated", 0), /* dated= */ false);
      log.saveCheckpoint(FeedCursor.parse(encodeCursor()), 9_000, 9_000);
    }

    assertThatThrownBy(() -> selectTime(5_999)).hasMessageContaining("00:00:06Z to ");
    assertThat(readKeys(selectTime(6_000))).contains("undated 0");
  }

  @Test
  void refusesChainWithLogButNoCheckpoint() throws Exception {
    Path chain = writeChain(1_000, 9_000, createPut(2_000, 0, "a", 0));
    Files.delete(chain.resolve(Checkpoint.FILE_NAME));

    for (Path path : List.of(directory, chain)) {
      assertThatThrownBy(() -> Chain.readChains(path)).hasMessageContaining("checkpoint.json");
    }
  }

  @Test
  void skipsDamagedChainUnlessItMayHaveTheLatestChanges() throws Exception {
    Path oldest = writeChain(1_000, 2_000);
    writeChain(3_000, 4_000, createPut(3_500, 0, "a", 0));
    Files.write(oldest.resolve(Checkpoint.FILE_NAME), new byte[0]);
    assertThat(readKeys(selectLatest())).contains("a 0");

    Files.write(writeChain(5_000, 6_000).resolve(Manifest.FILE_NAME), new byte[0]);
    assertThatThrownBy(this::selectLatest).hasMessageContaining("may have the latest changes");
    assertThat(Chain.readIntactChains(directory)).hasSize(1);
  }

  @Test
  void restoresCopyWhoseFilesWereListedBeforeLaterSegments(@TempDir Path copy) throws Exception {
    Path chain = writeChain(1_000, 2_000);
    List<Path> listedFiles = List.of();
    for (int index = 0; index < 3; index++) {
      long timeMillis = 3_000 + 1_000L * index;
      try (LogWriter log = new LogWriter(chain, Checkpoint.readCheckpoint(chain).segments(), 0)) {
        for (String name : List.of("a", "b")) {
          log.appendChange(createPut(timeMillis, 0, name + index, 0), /* dated= */ true);
          log.saveCheckpoint(FeedCursor.parse(encodeCursor()), timeMillis, timeMillis);
        }
      }
      if (index == 0) {
        try (Stream<Path> files = Files.list(chain)) {
          listedFiles = files.sorted().toList();
        }
      }
    }
    for (Path file : listedFiles) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }

    RestorePoint point = RestorePoint.selectLatest(Chain.readChains(copy));
    assertThat(readKeys(point)).containsExactly("row 8000", "a0 0", "b0 0");
    assertThat(point.getTime()).isEqualTo(Instant.ofEpochMilli(3_000));

    Files.delete(ChangeFile.getSegmentPath(chain, 2));
    assertThatThrownBy(() -> readKeys(selectLatest()))
        .hasMessageContaining("log-000002.lz4 is damaged");
  }

  @Test
  void acceptsOnlyTheBaseIndexOfAnEarlierInitAsDifferent() throws Exception {
    writeChain(1_000, 2_000);
    RestoreOptions options = new RestoreOptions();
    options.backupDirectory = directory;
    byte[] storedCommand = options.createSettings(8, 3, 0).toBootstrapCommand();
    ClusterSettings later = options.createSettings(8, 3, 0, () -> Duration.ofMinutes(1));

    assertThat(later.toBootstrapCommand()).isNotEqualTo(storedCommand);
    assertThat(options.isEquivalent(later, storedCommand)).isTrue();
    assertThat(options.isEquivalent(options.createSettings(9, 3, 0), storedCommand)).isFalse();
    assertThat(
            options.isEquivalent(
                later, new ClusterSettings(8, 3, 0, 0, false).toBootstrapCommand()))
        .isFalse();
  }

  @Test
  void restoresTimeLeftOfTtls() throws Exception {
    writeChain(1_000, 9_000, createPut(2_000, 0, "a", 3_001), createPut(2_000, 0, "b", 3_000));
    assertThat(readKeys(selectTime(5_000))).containsExactly("row 6000", "a 1", "b deleted");
  }

  @Test
  void refusesTimesOutsideOfChains() throws Exception {
    writeChain(1_000, 2_000);
    writeChain(5_000, 6_000);
    assertThat(selectTime(2_000).getNewestChain().directory()).hasFileName("chain-000000001");
    assertThat(selectTime(5_000).getNewestChain().directory()).hasFileName("chain-000000002");
    for (long timeMillis : List.of(999L, 2_001L, 6_001L)) {
      assertThatThrownBy(() -> selectTime(timeMillis))
          .hasMessageContaining("1970-01-01T00:00:01Z to 1970-01-01T00:00:02Z, ");
    }
  }

  @Test
  void ignoresInterruptedWriteAndRefusesDamage() throws Exception {
    Path chain = writeChain(1_000, 9_000, createPut(2_000, 0, "a", 0));
    Path segment = ChangeFile.getSegmentPath(chain, 0);
    byte[] bytes = Files.readAllBytes(segment);
    Files.write(segment, new byte[] {1, 2, 3, 4, 5}, StandardOpenOption.APPEND);
    assertThat(readKeys(selectTime(3_000))).contains("a 0");

    Files.write(segment, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> readKeys(selectTime(3_000))).hasMessageContaining("truncated");
    assertThat(readKeys(selectTime(1_999))).containsExactly("row 9001");
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment, bytes);
    assertThatThrownBy(() -> readKeys(selectTime(3_000))).hasMessageContaining("SHA-256");
    Files.write(chain.resolve(Checkpoint.FILE_NAME), new byte[0]);
    assertThatThrownBy(() -> selectTime(3_000)).hasMessageContaining("checkpoint.json is damaged");
    Files.delete(chain.resolve(Manifest.FILE_NAME));
    assertThatThrownBy(() -> selectTime(3_000)).hasMessageContaining("has no manifest.json");
  }

  @Test
  void correctsOnlyTimesOfWrongClocks() {
    assertThat(TimedChange.correctTime(9_500, 10_000, 11_000)).isEqualTo(9_500);
    assertThat(TimedChange.correctTime(11_500, 10_000, 11_000)).isEqualTo(11_500);
    assertThat(TimedChange.correctTime(0, 10_000, 11_000)).isEqualTo(9_000);
    assertThat(TimedChange.correctTime(Long.MAX_VALUE, 10_000, 11_000)).isEqualTo(12_000);
  }

  private RestorePoint selectLatest() throws IOException {
    return RestorePoint.selectLatest(Chain.readChains(directory));
  }

  /** Each partition's index is the time of its last change. */
  private static String encodeCursor(TimedChange... changes) {
    long[] indexes = new long[PARTITION_COUNT];
    for (TimedChange change : changes) {
      indexes[change.partition()] = change.timeMillis();
    }
    ByteWriter writer = new ByteWriter();
    writer.writeByte(1);
    writer.writeUuid(new UUID(1, 2));
    writer.writeVarInt(PARTITION_COUNT);
    for (long index : indexes) {
      writer.writeVarLong(0);
      writer.writeVarLong(index + 1);
    }
    writer.writeInt(Checksums.computeChecksum(writer.getArray(), 0, writer.getSize()));
    return Base64.getUrlEncoder().encodeToString(writer.toByteArray());
  }

  private RestorePoint selectTime(long timeMillis) throws IOException {
    return RestorePoint.selectTime(Chain.readChains(directory), Instant.ofEpochMilli(timeMillis));
  }

  /** Returns each key with its TTL. */
  private static List<String> readKeys(RestorePoint point) throws Exception {
    for (ChangeFile file : point.listFiles()) {
      file.verifyChecksum(_ -> {});
    }
    List<String> keys = new ArrayList<>();
    point.readChanges(
        0,
        new LongAdder(),
        change ->
            keys.add(
                change.key() + " " + (change.value() == null ? "deleted" : change.ttlMillis())));
    return keys;
  }

  private static TimedChange createPut(long timeMillis, int partition, String key, long ttlMillis) {
    return new TimedChange(
        timeMillis, partition, new KeyChange(key, key.getBytes(UTF_8), ttlMillis, 0));
  }

  /** The snapshot has one row, with a TTL of 10 s. */
  private Path writeChain(long startMillis, long endMillis, TimedChange... changes)
      throws IOException {
    Path chain = Files.createDirectory(Chain.selectNextDirectory(directory));
    try (ChangeFileWriter part = new ChangeFileWriter(ChangeFile.getPartPath(chain, 0));
        ChangeFileWriter log = new ChangeFileWriter(ChangeFile.getSegmentPath(chain, 0))) {
      createPut(0, 0, "row", 10_000).change().writeChange(part.startChange());
      for (TimedChange change : changes) {
        change.writeChange(log.startChange());
      }
      List<Checkpoint.Segment> segments =
          changes.length == 0
              ? List.of()
              : List.of(new Checkpoint.Segment(changes[0].timeMillis(), log.syncChanges()));
      new Checkpoint(
              Checkpoint.FORMAT_VERSION,
              endMillis,
              endMillis,
              0,
              0,
              encodeCursor(changes),
              segments)
          .writeFile(chain);
      new Manifest(
              Manifest.FORMAT_VERSION,
              new UUID(1, 2),
              Instant.ofEpochMilli(startMillis).toString(),
              0,
              List.of(part.syncChanges()),
              Map.of())
          .writeFile(chain);
    }
    return chain;
  }
}
