package io.tenure.client.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tenure.client.FeedCursor;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PositionCursorTest {
  private static FeedCursor createCursor(Random random) {
    Position[] positions = new Position[2 + random.nextInt(100)];
    for (int partition = 0; partition < positions.length; partition++) {
      if (partition >= positions.length - 2 || random.nextInt(3) == 0) {
        byte[] name = new byte[random.nextInt(20)];
        random.nextBytes(name);
        positions[partition] =
            new Position(
                (random.nextLong() >>> (2 + random.nextInt(62))) - 1,
                random.nextInt(1 << random.nextInt(30)),
                random.nextInt(3),
                random.nextBoolean() ? null : new SnapshotBound(random.nextBoolean(), name));
      }
    }
    return new PositionCursor(
        new UUID(random.nextLong(), 1),
        random.nextBoolean()
            ? FeedFilter.ALL
            : new FeedFilter("é/" + positions.length, 1 + random.nextInt(1 << 12)),
        positions);
  }

  private static byte[] repairChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - 4);
    ByteBuffer.wrap(bytes).putInt(bytes.length - 4, (int) checksum.getValue());
    return bytes;
  }

  @Property(tries = 200)
  void roundTripsThroughBytesAndText(@ForAll Random random) {
    FeedCursor cursor = createCursor(random);
    assertThat(FeedCursor.fromBytes(cursor.toBytes())).usingRecursiveComparison().isEqualTo(cursor);
    assertThat(FeedCursor.parse("\uFEFF" + cursor + "\r\n")).isEqualTo(cursor);
  }

  @Property
  void mergesWhatWasSplit(@ForAll Random random) {
    FeedCursor cursor = createCursor(random);
    List<Integer> partitions = new ArrayList<>(cursor.partitions());
    Collections.shuffle(partitions, random);
    int splitIndex = 1 + random.nextInt(partitions.size() - 1);
    FeedCursor first = cursor.selectPartitions(partitions.subList(0, splitIndex));
    FeedCursor second = cursor.selectPartitions(partitions.subList(splitIndex, partitions.size()));
    assertThat(FeedCursor.merge(List.of(second, first))).isEqualTo(cursor);
    assertThat(cursor.hasReached(first)).isTrue();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeedCursor.merge(List.of(cursor, first)))
        .withMessageContaining("two cursors cover");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> first.selectPartitions(second.partitions()))
        .withMessageContaining("does not cover");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeedCursor.merge(List.of(cursor, createCursor(random))))
        .withMessageContaining("different clusters");
  }

  @Property
  void rejectsFlippedBitAndTruncation(@ForAll Random random) {
    byte[] bytes = createCursor(random).toBytes();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeedCursor.fromBytes(Arrays.copyOf(bytes, random.nextInt(bytes.length))));
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeedCursor.fromBytes(bytes))
        .withMessageContaining("checksum");
  }

  @Property(tries = 20_000)
  void decodesOrRejectsMutatedContentWithValidChecksum(@ForAll Random random) {
    byte[] bytes = createCursor(random).toBytes();
    random
        .ints(1 + random.nextInt(4), 0, bytes.length)
        .forEach(offset -> bytes[offset] = (byte) random.nextInt());
    try {
      FeedCursor decoded = FeedCursor.fromBytes(repairChecksum(bytes));
      assertThat(decoded.partitions()).isNotEmpty();
    } catch (IllegalArgumentException e) {
      assertThat(e).hasMessageStartingWith("cursor");
    }
  }

  @Example
  void namesUnknownFormatVersion() {
    byte[] bytes = createCursor(new Random(1)).toBytes();
    bytes[0] = 9;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeedCursor.fromBytes(repairChecksum(bytes)))
        .withMessageContaining("format version 9");
  }

  @Example
  void takesFiveBytesPerPartitionAtOneHundredMillionRecordsAlsoAfterRestore() {
    Random random = new Random(1);
    Position[] positions = new Position[4096];
    Arrays.setAll(
        positions,
        partition -> new Position((1L << 50) + random.nextInt(100_000_000), 15, 0, null));
    assertThat(new PositionCursor(new UUID(1, 1), FeedFilter.ALL, positions).toBytes())
        .hasSizeLessThan(30 + 5 * 4096);
  }

  @Example
  void readsFormatVersion1WithAnyFilterAndWithoutEpochs() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(1);
    writer.writeUuid(new UUID(1, 1));
    // Of 5 partitions: 0 is unresolved, 2 is inside record 8, and 3 is in a snapshot after key "k".
    byte[] content = {5, 0, 0, 1 << 2 | 1, 8, 3, 2, 21, 1, 1, 'k', 0, 0, 0, 0};
    writer.writeRaw(content, 0, content.length);
    Position[] expected = {
      Position.UNRESOLVED_LOG,
      null,
      new Position(7, 0, 3, null),
      new Position(20, 0, 0, new SnapshotBound(true, new byte[] {'k'})),
      null
    };
    assertThat(FeedCursor.fromBytes(repairChecksum(writer.toByteArray())))
        .isEqualTo(new PositionCursor(new UUID(1, 1), FeedFilter.ALL, expected, true));
  }

  @Example
  void mergesToTheNarrowestFilter() {
    assertThat(
            PositionCursor.mergeCursors(List.of(createPart(0, "a/", 3), createPart(1, "a/b", 6)))
                .getFilter())
        .isEqualTo(new FeedFilter("a/b", 2));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FeedCursor.merge(List.of(createPart(0, "a/", 1), createPart(1, "b/", 1))))
        .withMessageContainingAll("disjoint", "'a/'", "'b/'");
  }

  private static FeedCursor createPart(int partition, String prefix, int kindMask) {
    Position[] positions = new Position[2];
    positions[partition] = new Position(1, 1, 0, null);
    return new PositionCursor(new UUID(1, 1), new FeedFilter(prefix, kindMask), positions);
  }

  @Test
  void keepsCursorOfHashTaggedPrefixShort() {
    Position[] positions = new Position[4096];
    Arrays.fill(positions, Position.UNREAD);
    positions[3000] = new Position(1L << 40, 7, 0, null);
    FeedCursor cursor = new PositionCursor(new UUID(1, 1), new FeedFilter("{a}/", 1), positions);
    assertThat(cursor.toString()).hasSizeLessThan(100);
    assertThat(FeedCursor.parse(cursor.toString())).isEqualTo(cursor);
  }
}
