package io.tenure.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tenure.client.FeedCursor;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShortEventIdsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] indexes = random.longs(4096, 1_000, 100_000_000).toArray();
  private final long[] epochs = random.longs(4096, 1, 20).toArray();
  private final Map<ByteBuffer, byte[]> valuesByKey = new HashMap<>();
  private final ShortEventIds ids = createIds("dashboard");

  private ShortEventIds createIds(String readerName) {
    return new ShortEventIds(readerName, this::executeOperation);
  }

  private Result executeOperation(Operation operation) {
    if (operation instanceof Mutation.Put put) {
      assertThat(put.ttlMillis()).isPositive();
      valuesByKey.put(ByteBuffer.wrap(put.key()), put.value());
      return new Result.Written(1, 0, false, List.of(), 0);
    }
    byte[] value = valuesByKey.get(ByteBuffer.wrap(((Operation.Get) operation).key()));
    return value == null
        ? new Result.NotFound(1)
        : new Result.Found(value, 0, value.length, 1, 1, 0, 0);
  }

  /** Advances each partition by less than {@code recordBound}, and returns the cursor. */
  private FeedCursor advanceCursor(int recordBound) {
    Arrays.setAll(indexes, partition -> indexes[partition] + random.nextInt(recordBound));
    epochs[random.nextInt(epochs.length)]++;
    ByteWriter writer = new ByteWriter();
    writer.writeByte(2);
    writer.writeUuid(new UUID(1, 1));
    writer.writeVarInt(indexes.length);
    writer.writeString("");
    writer.writeVarInt(0);
    writer.writeByte(0);
    for (int partition = 0; partition < indexes.length; partition++) {
      long difference = indexes[partition] - (partition == 0 ? 0 : indexes[partition - 1]);
      writer.writeVarLong(epochs[partition] << 3);
      writer.writeVarLong((difference << 1) ^ (difference >> 63));
    }
    writer.writeInt(Checksums.computeChecksum(writer.getArray(), 0, writer.getSize()));
    return FeedCursor.fromBytes(writer.toByteArray());
  }

  private static void assertExpired(ShortEventIds reader, String id) {
    assertThatExceptionOfType(ApiException.class)
        .isThrownBy(() -> reader.parseId(id))
        .extracting(ApiException::getError)
        .isEqualTo(ApiError.CURSOR_EXPIRED);
  }

  @Test
  void anotherStreamResolvesEachIdToItsExactCursor() {
    for (int i = 0; i < 40; i++) {
      FeedCursor cursor = advanceCursor(8);
      String id = ids.formatId(cursor);
      assertThat(cursor.toString()).hasSizeGreaterThan(8192);
      assertThat(id).hasSizeLessThanOrEqualTo(ShortEventIds.MAX_ID_LENGTH);
      assertThat(createIds("dashboard").parseId(id).toBytes()).isEqualTo(cursor.toBytes());
    }
    assertThat(valuesByKey.size()).as("stored bases").isBetween(2, 20);
  }

  @Test
  void resolvesACursorThatIsBehindTheBase() {
    ids.formatId(advanceCursor(1));
    indexes[7]--;
    FeedCursor cursor = advanceCursor(1);
    assertThat(ids.parseId(ids.formatId(cursor))).isEqualTo(cursor);
  }

  @Test
  void refusesAnIdWhoseBaseWasOverwritten() {
    List<String> sentIds = new ArrayList<>();
    for (int i = 0; i <= ShortEventIds.MAX_STORED_BASES; i++) {
      sentIds.add(ids.formatId(advanceCursor(100_000)));
    }
    assertThat(valuesByKey).hasSize(ShortEventIds.MAX_STORED_BASES);
    assertExpired(ids, sentIds.getFirst());
    assertThat(ids.parseId(sentIds.get(1)).partitions()).hasSize(indexes.length);
  }

  @Test
  void refusesATruncatedIdAndThatOfAnotherReader() {
    String baseId = ids.formatId(advanceCursor(1));
    String id = ids.formatId(advanceCursor(2));
    assertExpired(createIds("other"), id);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ids.parseId(id.substring(0, baseId.length() + 100)));
  }
}
