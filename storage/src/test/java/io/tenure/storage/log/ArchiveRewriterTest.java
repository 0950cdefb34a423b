package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import java.util.List;
import java.util.SplittableRandom;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4JNIFastResetCompressor;
import org.junit.jupiter.api.Test;

/** A repaired block must fit the space of the damaged one, whichever release compressed that. */
class ArchiveRewriterTest {
  private static final int BLOCK_COUNT = 2000;

  @Test
  void fitsBlocksOfThisRelease() {
    // One compressor serves all blocks of a file.
    try (LZ4JNIFastResetCompressor compressor = ArchiveWriter.createCompressor()) {
      assertRepairsFit(compressor);
    }
  }

  @Test
  void fitsBlocksOfEarlierReleases() {
    assertRepairsFit(LZ4Factory.nativeInstance().fastCompressor());
  }

  private static void assertRepairsFit(LZ4Compressor compressor) {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < BLOCK_COUNT; count++) {
      ByteWriter writer = new ByteWriter();
      LogRecord.writeHeader(writer, LogRecord.Kind.EFFECTS, 1, 1, 0);
      random.ints(random.nextInt(100, 6000), 'a', 'd').forEach(writer::writeByte);
      LogRecord record = new LogRecord(writer.toByteArray());
      ByteWriter raw = new ByteWriter();
      record.encode(raw);
      ArchiveBlock block =
          new ArchiveBlock(0, 0, 1, 1, 0, 1, raw.getSize(), 1, ArchiveBlock.NO_LOCATION);
      int blockBytes = BlockHeader.BYTES + compressor.compress(raw.toByteArray()).length;

      assertThat(ArchiveRewriter.encodeBlock(block, List.of(record), blockBytes))
          .as("block %d", count)
          .hasSize(blockBytes);
    }
  }
}
