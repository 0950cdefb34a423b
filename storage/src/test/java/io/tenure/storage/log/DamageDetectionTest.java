package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.store.DataDamagedException;
import io.tenure.core.store.RecoveredLog;
import io.tenure.core.store.UnreadableDataException;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.simulation.SimulatedIoException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R16: damage to synced data is reported, and is never taken for a torn tail. */
final class DamageDetectionTest {
  private static final int RECORD_COUNT = 40;

  private final SimulatedStore node = new SimulatedStore(1);
  private final List<Throwable> failures = new ArrayList<>();
  private List<LogRecord> records;
  private Map<String, byte[]> intactFiles;

  @BeforeEach
  void writeRecords() throws IOException {
    node.simulation.setFailureHandler((_, failure) -> failures.add(failure));
    node.openStore();
    records = node.appendRecords(0, 1, RECORD_COUNT);
    node.runForSeconds(2);
    node.process.kill();
    intactFiles = node.directory.copyFiles();
    assertThat(intactFiles)
        .containsOnlyKeys(
            "archive-0000000001",
            "archive-0000000002",
            "journal-0000000003",
            "journal-0000000004",
            "journal-0000000002",
            "manifest-0",
            "manifest-1");
  }

  /**
   * Returns whether the store reports damage. If it does not, it must hold every record. Restores
   * the files.
   */
  private boolean isDamageReported() throws IOException {
    try {
      assertThat(node.openStore().getRecoveredLogs())
          .extracting(RecoveredLog::lastIndex)
          .containsExactly((long) records.size());
      List<LogRecord> actual = node.readRecords(0, records.size());
      if (failures.isEmpty()) {
        assertThat(actual)
            .isEqualTo(records.subList((int) node.store.getFirstIndex(0) - 1, records.size()));
        return actual.size() < records.size();
      }
      assertThat(failures.removeLast()).isInstanceOf(DataDamagedException.class);
      return true;
    } catch (DataDamagedException damage) {
      return true;
    } finally {
      node.process.kill();
      node.directory.restoreFiles(intactFiles);
    }
  }

  private int countReportedBitFlips(String name, int stride) throws IOException {
    int count = 0;
    for (int offset = 0;
        offset < intactFiles.get(name).length;
        offset += offset % 512 < 80 ? 1 : stride) {
      node.directory.flipBit(name, offset);
      count += isDamageReported() ? 1 : 0;
    }
    return count;
  }

  @Test
  void reportsEveryBitFlipThatAffectsRecords() throws IOException {
    List<String> reportedNames = new ArrayList<>();
    for (String name : intactFiles.keySet()) {
      if (countReportedBitFlips(name, 13) > 0) {
        reportedNames.add(name);
      }
    }
    assertThat(reportedNames)
        .contains("archive-0000000001", "archive-0000000002", "journal-0000000003");
  }

  @Test
  void reportsBitFlipsInSealedSegmentAndLossOfItsSuccessor() throws IOException {
    // The older manifest still lists journal-0000000002, which is sealed.
    intactFiles.remove("manifest-1");
    node.directory.restoreFiles(intactFiles);
    assertThat(isDamageReported()).isFalse();
    assertThat(countReportedBitFlips("journal-0000000002", 13)).isPositive();
    node.directory.deleteFile("journal-0000000003");
    node.directory.deleteFile("journal-0000000004");
    assertThat(isDamageReported()).isTrue();
  }

  @Test
  void reportsMissingAndShortenedFiles() throws IOException {
    for (String name : intactFiles.keySet()) {
      boolean required = name.startsWith("archive") || name.equals("journal-0000000003");
      node.directory.deleteFile(name);
      assertThat(isDamageReported()).as("%s is missing", name).isEqualTo(required);
      node.directory.openFile(name).truncate(intactFiles.get(name).length / 4);
      assertThat(isDamageReported()).as("%s is shortened", name).isEqualTo(required);
    }
    ManifestFiles.NAMES.forEach(node.directory::deleteFile);
    assertThat(isDamageReported()).isTrue();
  }

  @Test
  void findsDamagedArchiveBlockWithoutRead() throws IOException {
    node.settings.scrubInterval = Duration.ofMinutes(1);
    node.openStore();
    node.runForSeconds(70);
    assertThat(failures).isEmpty();
    node.directory.flipBit("archive-0000000001", 1000);
    node.runForSeconds(70);
    int droppedCount = (int) node.store.getFirstIndex(0) - 1;
    assertThat(droppedCount).isPositive();
    assertThat(node.store.takeDamagedPartitions()).isEmpty();

    node.store.markCommitted(0, RECORD_COUNT);
    assertThat(node.store.needsCheckpoint()).isTrue();
    node.store.markCheckpointed(0, RECORD_COUNT);
    node.runForSeconds(2);
    assertThat(node.store.takeDamagedPartitions()).containsExactly(0);

    node.store.prependHistory(0, records.subList(0, droppedCount), _ -> {});
    node.runForSeconds(5);
    node.openStore();
    node.runForSeconds(140);
    assertThat(node.readRecords(0, RECORD_COUNT)).isEqualTo(records);
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "shortened", "unreadable"})
  void rebuildsIndexFromBlocks(String fault) throws IOException {
    String name = "archive-0000000002";
    int lastOffset = intactFiles.get(name).length - 1;
    switch (fault) {
      case "flipped" -> node.directory.flipBit(name, lastOffset);
      case "shortened" -> node.directory.openFile(name).truncate(lastOffset);
      default -> node.sectors.failReads(name, lastOffset, lastOffset + 1);
    }
    node.openStore().markCheckpointed(0, RECORD_COUNT);
    node.runForSeconds(5);
    assertThat(node.readRecords(0, RECORD_COUNT)).isEqualTo(records);
    assertThat(node.directory.copyFiles().get(name)).isEqualTo(intactFiles.get(name));
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsBlocksBeforeDamagedEndOfFile(boolean stopped) throws IOException {
    node.settings.scrubInterval = Duration.ofSeconds(2);
    node.openStore();
    List<LogRecord> otherRecords = new ArrayList<>();
    for (int index = 1; index <= RECORD_COUNT; index++) {
      node.appendRecords(1, index, index);
      otherRecords.addAll(node.appendRecords(2, index, index));
    }
    node.runForSeconds(2);
    // Partition 2 has the last block of this file, and partition 1 the one before it.
    String name = "archive-0000000005";
    int fileBytes = node.directory.copyFiles().get(name).length;
    node.directory.openFile(name).truncate(fileBytes - 200);
    if (stopped) {
      node.openStore();
    }
    node.store.markCheckpointed(2, RECORD_COUNT);
    node.runForSeconds(10);
    node.openStore();

    assertThat(node.readRecords(1, RECORD_COUNT)).hasSize(RECORD_COUNT);
    assertThat(node.readRecords(2, RECORD_COUNT)).hasSizeLessThan(otherRecords.size());
    assertThat(failures).isEmpty();
  }

  /** A block does not store its reset count, so a rebuilt index assigns the current one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100})
  void ignoresRecordsFromBeforeResetInRebuiltIndex(int baseIndex) throws IOException {
    node.openStore().reset(0, new LogPosition(0, baseIndex), () -> {});
    int lastIndex = baseIndex + 5;
    List<LogRecord> expected = node.appendRecords(0, baseIndex + 1, lastIndex);
    node.appendRecords(1, 1, RECORD_COUNT);
    node.runForSeconds(2);
    node.process.kill();
    Map<String, byte[]> files = node.directory.copyFiles();
    node.listFiles("archive-")
        .forEach(name -> node.directory.flipBit(name, files.get(name).length - 1));
    for (int startCount = 0; startCount < 2; startCount++) {
      node.openStore();
      node.runForSeconds(5);
      assertThat(node.readRecords(0, lastIndex)).isEqualTo(expected);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void neverReturnsTruncatedRecordsThatOnlyMissingFileReplaced() throws IOException {
    node.openStore().truncate(0, 2);
    // Only a later primary epoch replaces records.
    List<LogRecord> replacements =
        List.of(
            SimulatedStore.createRecord(2, 2, node.createBody(400)),
            SimulatedStore.createRecord(3, 2, node.createBody(400)));
    replacements.forEach(record -> node.awaitDurable(node.store.append(0, record)));
    node.appendRecords(1, 1, RECORD_COUNT);
    node.runForSeconds(2);
    node.process.kill();
    node.directory.deleteFile("archive-0000000003");
    node.directory.deleteFile("archive-0000000004");
    node.openStore();
    assertThat(node.readRecords(0, 3)).isSubsetOf(replacements);
    assertThat(node.store.getFirstIndex(0)).isEqualTo(4);
    // A peer gets the record before the gap, but not those that the lost files replaced.
    assertThat(readIntactRecords(1)).containsExactly(records.getFirst());
    assertThat(readIntactRecords(2)).isEmpty();
    assertThat(readIntactRecords(3)).isEmpty();
  }

  private List<LogRecord> readIntactRecords(long toIndex) {
    List<List<LogRecord>> results = new ArrayList<>();
    node.store.readIntactBackward(0, toIndex, 1 << 20, results::add);
    node.simulation.runUntil(() -> !results.isEmpty(), SimulatedStore.TIMEOUT);
    return results.getFirst();
  }

  @Test
  void endsProcessAfterFailedSync() throws IOException {
    node.openStore();
    node.runForSeconds(2);
    node.machine.getDisk().setSyncFailing(true);
    long sequence = node.store.append(1, SimulatedStore.createRecord(1, 1, new byte[1]));
    node.runForSeconds(1);
    assertThat(failures).singleElement().isExactlyInstanceOf(SimulatedIoException.class);
    assertThat(node.durableSequence).isLessThan(sequence);
  }

  @Test
  void rejectsOtherClusterWithoutChangingFiles() {
    UUID storedClusterId = node.clusterId;
    node.clusterId = new UUID(7, 7);
    assertThatThrownBy(node::openStore)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContainingAll(storedClusterId.toString(), node.clusterId.toString());
    assertThat(node.directory.copyFiles()).containsExactlyEntriesOf(intactFiles);
  }

  @Test
  void rejectsOtherFormatVersion() {
    ByteBuffer manifest = ByteBuffer.wrap(intactFiles.get("manifest-0")).putInt(12, 3);
    CRC32C checksum = new CRC32C();
    checksum.update(manifest.slice(4, manifest.getInt(4) - 4));
    manifest.putInt(0, (int) checksum.getValue());
    node.directory.restoreFiles(intactFiles);
    assertThatThrownBy(node::openStore)
        .isExactlyInstanceOf(IOException.class)
        .hasMessage("file manifest-0 has format version 3; this build reads versions 1 to 2");
  }

  @Test
  void replacesUnreadableBlockFromPeer() throws IOException {
    assertUnreadableBlockIsReplaced();
  }

  private void assertUnreadableBlockIsReplaced() throws IOException {
    node.openStore()
        .setHistorySource(
            (_, fromIndex, toIndex, callback) ->
                node.process
                    .getEventLoop()
                    .execute(
                        () ->
                            callback.accept(
                                Optional.of(records.subList((int) fromIndex - 1, (int) toIndex)))));
    node.sectors.failReads("archive-0000000001", 0, 512);
    assertThat(node.readRecords(0, RECORD_COUNT)).isEqualTo(records);
    assertThat(failures).isEmpty();
    assertThat(node.directory.copyFiles().get("archive-0000000001"))
        .hasSameSizeAs(intactFiles.get("archive-0000000001"));
  }

  @Test
  void exitsInsteadOfDroppingHistoryIfARepairedBlockIsUnreadable() throws IOException {
    assertUnreadableBlockIsReplaced();

    node.sectors.failReads("archive-0000000001", 0, 512);
    node.store.read(0, 1, RECORD_COUNT, 1 << 20, _ -> {});
    node.runForSeconds(15);

    assertThat(failures).singleElement().asString().contains("UnreadableDataException");
    assertThat(node.store.getFirstIndex(0)).isOne();
  }

  /** The range is one block, or also the file's index. */
  @ParameterizedTest
  @ValueSource(longs = {512, Long.MAX_VALUE})
  void keepsUnreadableHistoryThatNoPeerReplaces(long endOffset) throws IOException {
    node.openStore()
        .setHistorySource(
            (_, _, _, callback) ->
                node.process.getEventLoop().execute(() -> callback.accept(Optional.of(List.of()))));
    node.store.markCheckpointed(0, RECORD_COUNT);
    node.sectors.failReads("archive-0000000001", 0, endOffset);
    node.store.read(0, 1, RECORD_COUNT, 1 << 20, _ -> {});
    node.runForSeconds(15);
    assertThat(failures).singleElement().asString().contains("UnreadableDataException");
    node.sectors.clearFault();
    node.openStore();
    assertThat(node.readRecords(0, RECORD_COUNT)).isEqualTo(records);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest-0", "journal-0000000003", "archive-0000000001"})
  void takesNoFailedReadAtStartForDamage(String name) {
    node.sectors.failReads(name, 0, Long.MAX_VALUE);
    assertThatThrownBy(node::openStore).isInstanceOf(UnreadableDataException.class);
  }
}
