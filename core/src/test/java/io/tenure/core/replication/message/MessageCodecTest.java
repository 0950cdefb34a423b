package io.tenure.core.replication.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.AgeSample;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.map.MapUpdate;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.NodeInfo;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.protocol.map.RecoveryPoint;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
  private static final int FUZZ_CASE_COUNT = 20_000;

  record Example(Message message, Function<ByteReader, Message> decoder) {}

  static List<Example> listExamples() {
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(writer, LogRecord.Kind.EPOCH_START, 1L << 41, 7, 123_456);
    List<LogRecord> records = List.of(new LogRecord(writer.toByteArray()));
    LogPosition position = new LogPosition(6, (1L << 41) - 1);
    Member member = new Member(3, 2);
    NodeInfo node =
        new NodeInfo(
            3,
            "node-3",
            new Address("localhost", 7403),
            "host",
            "zone",
            2,
            true,
            NodeInfo.Lifecycle.ACTIVE);
    PartitionConfig config =
        new PartitionConfig(
            5,
            9,
            7,
            member,
            List.of(member, new Member(4, 1)),
            List.of(3, 4, 8),
            4,
            true,
            2,
            false);
    return List.of(
        new Example(
            new Append(
                4095,
                9,
                7,
                300,
                Append.Order.APPEND,
                position,
                11,
                99,
                Append.TimeOrder.REPLACE,
                List.of(new RecoveryPoint(7, 6, 5)),
                records,
                true,
                List.of()),
            Append::decode),
        new Example(
            new Append(
                1,
                9,
                7,
                300,
                Append.Order.APPEND,
                position,
                11,
                99,
                Append.TimeOrder.RAISE,
                List.of(),
                records,
                false,
                List.of(new AgeSample(5, 70_000, 900))),
            Append::decode),
        new Example(
            new Acknowledgement(
                4095,
                9,
                7,
                300,
                Acknowledgement.Status.RESEND,
                11,
                99,
                -5,
                2,
                98,
                null,
                null,
                List.of()),
            Acknowledgement::decode),
        new Example(
            new Acknowledgement(
                1,
                9,
                7,
                300,
                Acknowledgement.Status.SYNCED,
                11,
                99,
                -5,
                2,
                98,
                null,
                null,
                List.of(new AgeSample(5, 70_000, AgeSample.NO_LIMIT))),
            Acknowledgement::decode),
        new Example(
            new Acknowledgement(
                1,
                9,
                7,
                300,
                Acknowledgement.Status.SYNCED,
                11,
                99,
                -5,
                2,
                98,
                new Acknowledgement.TimeProof(6, 10, 500),
                null,
                List.of()),
            Acknowledgement::decode),
        new Example(
            new Acknowledgement(
                1,
                9,
                7,
                300,
                Acknowledgement.Status.SYNCED,
                11,
                99,
                -5,
                2,
                98,
                null,
                new Acknowledgement.StoredTime(12, 400),
                List.of()),
            Acknowledgement::decode),
        new Example(
            new Pong(new Ping(4, 5), 6, 7, true, 9, false, Long.MAX_VALUE, 0), Pong::decode),
        new Example(new DigestReport(1, 2, -3), DigestReport::decode),
        new Example(
            new CommitNotice(
                List.of(new CommitNotice.Entry(1, 2, 3), new CommitNotice.Entry(4, 5, 1L << 40))),
            CommitNotice::decode),
        new Example(
            new TransferRequest(TransferRequest.Content.HISTORY, 1, 2, 3, true),
            TransferRequest::decode),
        new Example(
            new TransferChunk(position, new byte[] {1, 2}, records, true), TransferChunk::decode),
        new Example(new MapUpdate(1, 2, 64, List.of(node), List.of(config)), MapUpdate::decode),
        new Example(new Welcome(new UUID(1, 2), member, 3, 2, 5), Welcome::decode),
        new Example(new Refusal(ErrorCode.WRONG_CLUSTER, "message"), Refusal::decode),
        new Example(new ClockProbe(1, 2), ClockProbe::decode));
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void decodesWhatWasEncoded(Example example) {
    ByteReader reader = new ByteReader(encodeMessage(example.message));
    assertThat(example.decoder.apply(reader)).usingRecursiveComparison().isEqualTo(example.message);
    assertThat(reader.getRemaining()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listExamples")
  void rejectsOrRoundTripsMutatedBytes(Example example) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] valid = encodeMessage(example.message);
    int rejectedCount = 0;
    for (int i = 0; i < FUZZ_CASE_COUNT; i++) {
      byte[] mutated =
          Arrays.copyOf(
              valid, random.nextBoolean() ? valid.length : 1 + random.nextInt(2 * valid.length));
      for (int changeCount = random.nextInt(4); changeCount > 0; changeCount--) {
        mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
      }
      byte[] encoded;
      try {
        encoded = encodeMessage(example.decoder.apply(new ByteReader(mutated)));
      } catch (MalformedDataException _) {
        rejectedCount++;
        continue;
      }
      assertThat(encodeMessage(example.decoder.apply(new ByteReader(encoded)))).isEqualTo(encoded);
    }
    assertThat(rejectedCount).isStrictlyBetween(0, FUZZ_CASE_COUNT);
  }

  private static byte[] encodeMessage(Message message) {
    ByteWriter writer = new ByteWriter();
    message.encode(writer);
    return writer.toByteArray();
  }
}
