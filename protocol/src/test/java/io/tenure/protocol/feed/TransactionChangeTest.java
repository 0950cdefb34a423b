package io.tenure.protocol.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Limits;
import io.tenure.protocol.PartitionLists;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.log.RecordMetadata;
import io.tenure.protocol.log.TransactionEntry;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionChangeTest {
  private static final long MAX_INDEX = (1L << 56) - 1;

  @Test
  void fitsLargestTransactionIntoHeaderOfChange() {
    List<Integer> partitions =
        IntStream.range(0, Limits.MAX_TRANSACTION_OPERATIONS).mapToObj(i -> 128 * i + 127).toList();
    String principal = "p".repeat(64);
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(writer, LogRecord.Kind.EFFECTS, MAX_INDEX, 1, 0);
    RecordMetadata.encode(writer, (1L << 42) - 1, principal);
    new TransactionEntry.Commit(1, new RecordId(Limits.MAX_PARTITIONS - 1, MAX_INDEX), partitions)
        .encodeBlock(writer);
    new RecordBody.Expiry(0).encode(writer);
    for (int i = 0; i < 2 * Limits.MAX_TRANSACTION_OPERATIONS; i++) {
      new Effect.Put(new byte[] {'k'}, new byte[] {'v'}, 0, 1000 * Limits.MAX_KEY_TTL_MILLIS)
          .encode(writer);
    }
    ByteWriter changes = new ByteWriter();

    int changeCount =
        EncodedChange.writeChanges(
            changes, new LogRecord(writer.toByteArray()), FeedFilter.ALL, new byte[0]);

    ByteReader reader = new ByteReader(changes.toByteArray());
    assertThat(changeCount).isEqualTo(2 * Limits.MAX_TRANSACTION_OPERATIONS);
    for (int i = 0; i < changeCount; i++) {
      EncodedChange change = new EncodedChange(reader);
      assertThat(change.key()).isEqualTo("k");
      assertThat(change.getRecordPrincipal()).isEqualTo(principal);
      assertThat(change.transactionId()).contains("16383." + MAX_INDEX);
      assertThat(change.transactionPartitions()).isEqualTo(partitions);
    }
  }

  @Test
  void decodesAnyListOfPartitions() {
    SplittableRandom random = new SplittableRandom(1);
    for (int size = 0; size <= Limits.MAX_TRANSACTION_OPERATIONS; size++) {
      List<Integer> partitions =
          random
              .ints(0, size % 2 == 0 ? 300 : Limits.MAX_PARTITIONS)
              .distinct()
              .limit(size)
              .sorted()
              .boxed()
              .toList();
      ByteWriter writer = new ByteWriter();
      PartitionLists.encode(partitions, writer);
      ByteReader reader = new ByteReader(writer.toByteArray());

      assertThat(PartitionLists.decode(reader)).isEqualTo(partitions);
      assertThat(reader.getRemaining()).isZero();
    }
  }
}
