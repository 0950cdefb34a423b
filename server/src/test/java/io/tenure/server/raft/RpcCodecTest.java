package io.tenure.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.microraft.model.log.LogEntry;
import io.tenure.runtime.Address;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RpcCodecTest {
  /** Each entry exceeds the size at which an append would end. */
  @ParameterizedTest
  @CsvSource({"0,0,1", "0,3,3", "1,3,1", "0,31,0", "0,30,0"})
  void endsAppendAtCommittedEntryOrFromReceiversPromotionOn(
      long commitIndex, long promotionIndex, int expectedEntryCount) {
    List<LogEntry> entries =
        LongStream.rangeClosed(1, 30).mapToObj(RpcCodecTest::createEntry).toList();
    RaftProto.Rpc rpc =
        RpcCodec.encode(
            LogCodec.MODELS
                .createAppendEntriesRequestBuilder()
                .setGroupId(RpcCodec.GROUP_ID)
                .setSender(new GroupMember(1, new Address("leader", 7800)))
                .setTerm(1)
                .setCommitIndex(commitIndex)
                .setLogEntries(entries)
                .build(),
            promotionIndex);
    assertThat(rpc.getAppend().getEntriesCount()).isEqualTo(expectedEntryCount);
  }

  private static LogEntry createEntry(long index) {
    return LogCodec.decodeEntry(
        RaftProto.Entry.newBuilder()
            .setPosition(LogCodec.encodePosition(1, index))
            .setOperation(
                RaftProto.Operation.newBuilder().setCommand(ByteString.copyFrom(new byte[600_000])))
            .build());
  }
}
