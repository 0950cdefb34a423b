package io.tenure.protocol.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FeedMessagesTest {
  private static FeedChanges createChanges(byte[] value) {
    ByteWriter writer = new ByteWriter();
    EncodedChange.writeHeader(writer, 7, 2, EffectKind.PUT, 3, 0, 30);
    writer.writeString("k");
    writer.writeBytes(value);
    return FeedChanges.create(List.of(new IndexRange(1, 5, 9, 4, 1)), writer);
  }

  private static Message createMessage(Random random) {
    int partition = random.nextInt(Limits.MAX_PARTITIONS);
    Member member = new Member(1, 1);
    return switch (random.nextInt(5)) {
      case 0 ->
          new FeedOpen(random.nextInt(), new FeedFilter("é/" + partition, random.nextInt(1 << 13)));
      case 1 -> new FeedConfirm(partition);
      case 2 -> {
        long index = random.nextLong() >>> 2;
        yield new FeedSubscribe(
            partition, index, FeedSubscribe.UNBOUNDED, new LogPosition(3, index));
      }
      case 3 ->
          new FeedNotice(
              partition,
              FeedNotice.Kind.HISTORY_MISSING,
              random.nextLong() >>> 1,
              2,
              new PartitionConfig(
                  partition, 1, 1, member, List.of(member), List.of(1, 2), -1, false, 0, false));
      default -> createChanges(new byte[random.nextInt(1_000)]);
    };
  }

  private static byte[] encodeMessage(Message message) {
    ByteWriter writer = new ByteWriter();
    message.encode(writer);
    return writer.toByteArray();
  }

  private static Message decodeMessage(int type, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return switch (type) {
      case FrameTypes.FEED_OPEN -> FeedOpen.decode(reader);
      case FrameTypes.FEED_CONFIRM -> FeedConfirm.decode(reader);
      case FrameTypes.FEED_SUBSCRIBE -> FeedSubscribe.decode(reader);
      case FrameTypes.FEED_NOTICE -> FeedNotice.decode(reader);
      default -> {
        FeedChanges changes = FeedChanges.decode(reader);
        assertThat(new EncodedChange(changes.openChanges()).value().length)
            .isLessThan(changes.plainBytes());
        yield changes;
      }
    };
  }

  @Property
  void roundTripsEveryMessage(@ForAll Random random) {
    Message message = createMessage(random);
    assertThat(decodeMessage(message.getType(), encodeMessage(message)))
        .usingRecursiveComparison()
        .isEqualTo(message);
  }

  @Property(tries = 100)
  void compressesOnlyCompressibleChanges(@ForAll Random random, @ForAll boolean compressible) {
    byte[] value = new byte[600 + random.nextInt(5_000)];
    if (!compressible) {
      random.nextBytes(value);
    }
    FeedChanges frame = createChanges(value);
    assertThat(frame.payload().length < frame.plainBytes()).isEqualTo(compressible);
    EncodedChange change = new EncodedChange(frame.openChanges());
    assertThat(change.value()).isEqualTo(value);
    assertThat(change.valueBuffer()).isEqualTo(ByteBuffer.wrap(value));
    assertThat(
            List.of(change.key(), change.index(), change.ordinal(), change.lease(), change.token()))
        .isEqualTo(List.of("k", 7L, 2, 3L, 0L));
  }

  @Example
  void skipsUnknownKindAndAppendedHeaderFields() {
    // Index 5, ordinal 0, kind 99, three zeros, two appended bytes, key "x" and an empty value.
    byte[] laterChange = {8, 5, 0, 99, 0, 0, 0, 42, 42, 1, 'x', 0};
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(laterChange, 0, laterChange.length);
    byte[] knownChange = createChanges(new byte[] {1}).payload();
    writer.writeRaw(knownChange, 0, knownChange.length);
    ByteReader reader = new ByteReader(writer.toByteArray());
    assertThat(new EncodedChange(reader).hasKnownKind()).isFalse();
    assertThat(new EncodedChange(reader).key()).isEqualTo("k");
  }

  @Property(tries = 30_000)
  void decodesOrRejectsMutatedFrame(@ForAll Random random) {
    Message message = createMessage(random);
    byte[] encoded = encodeMessage(message);
    byte[] bytes =
        random.nextBoolean() ? encoded : Arrays.copyOf(encoded, 1 + random.nextInt(encoded.length));
    random
        .ints(1 + random.nextInt(3), 0, Math.min(bytes.length, 48))
        .forEach(offset -> bytes[offset] = (byte) random.nextInt());
    Throwable failure = catchThrowable(() -> decodeMessage(message.getType(), bytes));
    if (failure != null) {
      assertThat(failure).isInstanceOf(MalformedDataException.class);
    }
  }
}
