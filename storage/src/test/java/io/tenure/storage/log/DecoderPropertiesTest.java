package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.store.DataDamagedException;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import net.jpountz.lz4.LZ4Factory;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Positive;

/**
 * Round trips, and fuzzing of the decoders behind the checksums, which random damage to a file does
 * not reach.
 */
final class DecoderPropertiesTest {
  @Property
  void decodesBlockHeaderOnlyAtItsLocation(
      @ForAll long location,
      @ForAll int partition,
      @ForAll long firstIndex,
      @ForAll long previousLocation,
      @ForAll int rawBytes,
      @ForAll int storedBytes)
      throws IOException {
    BlockHeader header =
        new BlockHeader(
            location, partition, firstIndex, previousLocation, rawBytes, storedBytes, 5);
    ByteWriter writer = new ByteWriter();
    header.encode(writer);
    assertThat(BlockHeader.decode(location, writer.toByteArray())).isEqualTo(header);
    assertThatThrownBy(() -> BlockHeader.decode(location ^ 1, writer.toByteArray()))
        .isInstanceOf(DataDamagedException.class);
  }

  @Property
  void decodesEncodedIndexEntry(
      @ForAll @IntRange(max = 16_383) int partition,
      @ForAll long primaryEpoch,
      @ForAll long firstIndex,
      @ForAll @Positive int fileId,
      @ForAll @Positive int offset,
      @ForAll long previousLocation) {
    ArchiveBlock block =
        new ArchiveBlock(
            partition,
            3,
            primaryEpoch,
            firstIndex,
            primaryEpoch % 2 == 0 ? 0 : 1L << 32,
            4,
            5,
            ArchiveBlock.toLocation(fileId, offset),
            previousLocation);
    ByteWriter writer = new ByteWriter();
    block.encode(writer);
    assertThat(ArchiveBlock.decode(fileId, new ByteReader(writer.toByteArray()))).isEqualTo(block);
  }

  @Property(tries = 20_000)
  void replaysOrRejectsRandomEntries(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ByteWriter writer = new ByteWriter();
    for (int count = random.nextInt(40); count > 0; count--) {
      writer.writeVarLong(
          random.nextInt(8) == 0
              ? random.nextLong() >> random.nextInt(64)
              : random.nextInt(1 + random.nextInt(8)));
    }
    LogTable table = new LogTable();
    try {
      new JournalReplay(table, Manifest.INITIAL)
          .replayEntries(new ByteReader(writer.toByteArray()), 0);
      assertThat(table.getLogs())
          .allMatch(
              log ->
                  log.journalRecords.getCount() >= 0
                      && log.journalRecords.getCount() <= writer.getSize());
    } catch (DataDamagedException | MalformedDataException rejection) {
      assertThat(rejection.getMessage()).isNotBlank();
    }
  }

  @Property(tries = 20_000)
  void decodesConsecutiveRecordsOrRejectsMutatedBlock(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ByteWriter writer = new ByteWriter();
    for (int index = 1; index <= 10; index++) {
      SimulatedStore.createRecord(index, 1, new byte[50]).encode(writer);
    }
    byte[] payload =
        random.nextBoolean()
            ? writer.toByteArray()
            : LZ4Factory.safeInstance().fastCompressor().compress(writer.toByteArray());
    for (int count = random.nextInt(4); count > 0; count--) {
      payload[random.nextInt(payload.length)] = (byte) random.nextInt();
    }
    BlockHeader header =
        new BlockHeader(1, 0, 1, 0, writer.getSize(), payload.length - random.nextInt(2), 0);
    try {
      List<LogRecord> records = new ArchiveReader(null).decodeRecords(header, payload, 3, 8);
      // Only a block's first record, as an epoch start, can cover several indexes.
      long expectedIndex = 3;
      for (LogRecord record : records) {
        assertThat(expectedIndex).isLessThanOrEqualTo(8);
        if (expectedIndex == 3 && record.getPreviousIndex() == 0) {
          assertThat(record.getIndex()).isGreaterThanOrEqualTo(expectedIndex);
        } else {
          assertThat(record.getIndex()).isEqualTo(expectedIndex);
        }
        expectedIndex = record.getIndex() + 1;
      }
    } catch (DataDamagedException rejection) {
      assertThat(rejection).hasMessageStartingWith(header.describe());
    }
  }
}
