package io.tenure.core.state.machine;

import io.tenure.core.state.PartitionState;
import io.tenure.core.state.PrimaryLog;
import io.tenure.core.store.AgeSample;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordMetadata;
import io.tenure.protocol.request.ClockRange;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** The log of partition 0. The test decides when records are applied and replies released. */
final class FakePrimaryLog implements PrimaryLog {
  private record WaitingReply(long observedIndex, Runnable action) {}

  final ArrayDeque<LogRecord> uncommittedRecords = new ArrayDeque<>();
  Consumer<LogRecord> appendListener = _ -> {};
  ErrorCode admissionError;
  boolean readLeaseValid = true;
  int partitionCount = 1;
  long baseIndex;

  private final EventLoop loop;
  private final PartitionState state;
  private final long clockOffsetMicros;
  private final ByteWriter writer = new ByteWriter();
  private final ArrayDeque<WaitingReply> replies = new ArrayDeque<>();

  FakePrimaryLog(EventLoop loop, PartitionState state, long startMicros) {
    this.loop = loop;
    this.state = state;
    this.clockOffsetMicros = startMicros - loop.getNanos() / 1000;
  }

  LogRecord commitRecord() {
    LogRecord record = uncommittedRecords.remove();
    state.applyRecord(record);
    return record;
  }

  void releaseReplies() {
    for (int count = replies.size(); count > 0; count--) {
      WaitingReply reply = replies.remove();
      if (canReply(reply.observedIndex(), ClockRange.NONE)) {
        reply.action().run();
      } else {
        replies.add(reply);
      }
    }
  }

  @Override
  public boolean hasLevel3() {
    return true;
  }

  @Override
  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public long getBaseIndex() {
    return baseIndex;
  }

  @Override
  public long getTimeMicros() {
    return clockOffsetMicros + loop.getNanos() / 1000;
  }

  @Override
  public long getAgesIndex() {
    return 0;
  }

  @Override
  public List<AgeSample> listAgeSamples() {
    return List.of();
  }

  @Override
  public void addTimeJumpListener(Runnable listener) {}

  @Override
  public void setMissedTimeListener(MissedTimeListener listener) {}

  @Override
  public long getLastIndex() {
    return state.getAppliedPosition().index() + uncommittedRecords.size();
  }

  @Override
  public ByteWriter beginRecord(long timeMicros, String principal) {
    writer.truncate(0);
    LogRecord.writeHeader(writer, LogRecord.Kind.EFFECTS, getLastIndex() + 1, 1, timeMicros);
    RecordMetadata.encode(writer, timeMicros / 1000, principal);
    return writer;
  }

  @Override
  public LogRecord appendRecord() {
    LogRecord record = new LogRecord(writer.toByteArray());
    uncommittedRecords.add(record);
    appendListener.accept(record);
    return record;
  }

  @Override
  public ErrorCode checkAdmission() {
    return admissionError;
  }

  @Override
  public long getFollowerShareBytes(long otherCallersBytes) {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean canReply(long observedIndex, ClockRange clockRange) {
    return readLeaseValid && observedIndex <= state.getAppliedPosition().index();
  }

  @Override
  public void awaitReply(long observedIndex, ClockRange clockRange, Runnable reply) {
    replies.add(new WaitingReply(observedIndex, reply));
  }

  @Override
  public boolean tryConfirmTime(ClockRange clockRange) {
    return canReply(0, clockRange);
  }

  @Override
  public void awaitConfirmedTime(ClockRange clockRange, Runnable action) {
    awaitReply(0, clockRange, action);
  }
}
