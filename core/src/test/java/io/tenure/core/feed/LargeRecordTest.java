package io.tenure.core.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tenure.protocol.Limits;
import io.tenure.protocol.channel.Envelope;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.feed.FeedChanges;
import io.tenure.protocol.feed.FeedFilter;
import io.tenure.protocol.feed.WatchPush;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.log.RecordMetadata;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The largest legal record, with random keys and values, and the longest principal. */
class LargeRecordTest {
  private static final int PUT_COUNT = 4;
  private static final int REMOVAL_COUNT =
      Limits.MAX_TRANSACTION_OPERATIONS * Limits.MAX_LEASE_ATTACHMENTS;
  private static final int ALL_KINDS = (1 << EffectKind.values().length) - 1;

  private final List<String> keys = new ArrayList<>();
  private final LogRecord record = createRecord();

  @Test
  void fitsOneFeedFrame() {
    ByteWriter writer = new ByteWriter();
    EncodedChange.writeChanges(writer, record, new FeedFilter("", ALL_KINDS), new byte[0]);

    assertAllChanges(FeedChanges.decode(transmitFrame(FeedChanges.create(List.of(), writer))));
  }

  @Test
  void fitsOneWatchPush() {
    WatchGroup.Changes changes = encodeChanges(List.of("")).getFirst();

    assertAllChanges(
        WatchPush.decode(
                transmitFrame(
                    new WatchPush(1, changes.index(), 1, changes.count(), changes.encoded())))
            .changes());
  }

  @Test
  void allocatesNoCopyOfTheRecordForEachOfManyWatches() {
    List<String> watchedKeys = keys.subList(PUT_COUNT, PUT_COUNT + 200);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    List<WatchGroup.Changes> changes = encodeChanges(watchedKeys);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(2L * record.getSize());
    assertThat(changes).hasSameSizeAs(watchedKeys).allMatch(group -> group.count() == 1);
    for (int index = 0; index < changes.size(); index++) {
      EncodedChange change = new EncodedChange(changes.get(index).encoded().openChanges());
      assertThat(change.key()).isEqualTo(watchedKeys.get(index));
      assertThat(change.ordinal()).isEqualTo(PUT_COUNT + index);
    }
  }

  private List<WatchGroup.Changes> encodeChanges(List<String> prefixes) {
    FilterIndex<WatchGroup> groups = new FilterIndex<>();
    prefixes.forEach(
        prefix -> groups.getOrCreateValue(new FeedFilter(prefix, ALL_KINDS), WatchGroup::new));
    List<WatchGroup> matches = new ArrayList<>();
    groups.collectMatches(record, matches, WatchGroup::addMatch);
    return matches.stream().map(group -> group.encodeChanges(record)).toList();
  }

  /** Throws unless {@code message} fits a frame through a gateway. */
  private static ByteReader transmitFrame(Message message) {
    var _ = new EncodedFrame(new Envelope(Long.MAX_VALUE, message), new ByteWriter());
    ByteWriter writer = new ByteWriter();
    message.encode(writer);
    return new ByteReader(writer.toByteArray());
  }

  private void assertAllChanges(FeedChanges changes) {
    assertThat(changes.plainBytes()).isGreaterThan(Connection.MAX_FRAME_BYTES);
    List<String> decodedKeys = new ArrayList<>();
    for (ByteReader reader = changes.openChanges(); reader.getRemaining() > 0; ) {
      decodedKeys.add(new EncodedChange(reader).key());
    }
    assertThat(decodedKeys).isEqualTo(keys);
  }

  private LogRecord createRecord() {
    Random random = new Random(1);
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(writer, LogRecord.Kind.EFFECTS, 1L << 48, 1, 0);
    RecordMetadata.encode(writer, 1L << 41, "p".repeat(64));
    new RecordBody.Expiry(0).encode(writer);
    for (int index = 0; index < PUT_COUNT + REMOVAL_COUNT; index++) {
      keys.add(new UUID(random.nextLong(), random.nextLong()).toString().replace("-", ""));
      byte[] key = keys.getLast().getBytes(UTF_8);
      if (index < PUT_COUNT) {
        byte[] value = new byte[Limits.MAX_VALUE_BYTES];
        random.nextBytes(value);
        new Effect.Put(key, value, 0, 0).encode(writer);
      } else {
        new Effect.KeyRemoval(
                EffectKind.DELETE, key, (1L << 62) + index / Limits.MAX_LEASE_ATTACHMENTS)
            .encode(writer);
      }
    }
    return new LogRecord(writer.toByteArray());
  }
}
