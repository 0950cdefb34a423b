package io.tenure.history;

import io.tenure.history.HistoryEvent.FeedCaughtUp;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedCursorSaved;
import io.tenure.history.HistoryEvent.FeedDigest;
import io.tenure.history.HistoryEvent.FeedOpened;
import io.tenure.history.HistoryEvent.KeyCall;
import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.LockLost;
import io.tenure.history.HistoryEvent.Outcome;
import io.tenure.history.HistoryEvent.SendOrder;
import io.tenure.history.HistoryEvent.WritesEnded;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import java.util.Map;

/**
 * The history file format: magic number, format version, then blocks of (length, CRC32C, payload).
 * The first block is the header, the others hold events, and an empty block ends the file.
 */
final class HistoryCodec {
  static final String FILE_SUFFIX = ".history";
  static final int MAGIC = 0x544E4849;
  static final int FORMAT_VERSION = 2;

  private enum Tag {
    KEY_CALL,
    LOCK_CALL,
    LOCK_LOST,
    FEED_OPENED,
    FEED_CHANGE,
    FEED_CURSOR_SAVED,
    FEED_CAUGHT_UP,
    FEED_DIGEST,
    WRITES_ENDED,
    POWER_OUTAGE,
    NODE_FREEZE,
    PRIMARY_LAG,
    CLOCK_LAG,
    VALUE_CONDITION,
    INCREMENT,
    GRANT_HELD,
    JOB_CLAIM,
    TRANSACTION_CALL
  }

  private HistoryCodec() {}

  static void encodeHeader(HistoryHeader header, ByteWriter out) {
    out.writeVarLong(header.clockErrorNanos());
    out.writeBoolean(header.startsEmpty());
    out.writeBoolean(header.keysSampled());
    out.writeVarInt(header.fileCount());
  }

  static HistoryHeader decodeHeader(ByteReader in) {
    return new HistoryHeader(in.readVarLong(), in.readBoolean(), in.readBoolean(), in.readVarInt());
  }

  static void encodeEvent(HistoryEvent event, ByteWriter out) {
    switch (event) {
      case KeyCall call -> {
        out.writeEnum(Tag.KEY_CALL);
        out.writeVarInt(call.clientId());
        out.writeEnum(call.type());
        out.writeString(call.key());
        out.writeLong(call.startNanos());
        out.writeLong(call.endNanos());
        out.writeEnum(call.outcome());
        out.writeLong(call.valueId());
        out.writeVarLong(call.version());
        out.writeVarLong(call.expectedVersion() - HistoryEvent.ANY_VERSION);
        out.writeString(call.fenceLock());
        out.writeVarLong(call.fenceToken());
        out.writeVarLong(call.ttlMillis());
        out.writeVarLong(call.leaseId());
        out.writeVarInt(call.transactionId());
        out.writeVarLong(call.sendOrder().threadId());
        out.writeVarLong(call.sendOrder().sequence());
      }
      case LockCall call -> {
        out.writeEnum(Tag.LOCK_CALL);
        out.writeVarInt(call.clientId());
        out.writeEnum(call.type());
        out.writeString(call.lock());
        out.writeLong(call.startNanos());
        out.writeLong(call.endNanos());
        out.writeEnum(call.outcome());
        out.writeVarLong(call.token());
        out.writeVarLong(call.ttlMillis());
        out.writeVarLong(call.waitMillis());
        out.writeLong(call.deadlineNanos());
        out.writeVarLong(call.leaseId());
      }
      case LockLost loss -> {
        out.writeEnum(Tag.LOCK_LOST);
        out.writeVarInt(loss.clientId());
        out.writeString(loss.lock());
        out.writeVarLong(loss.token());
        out.writeLong(loss.timeNanos());
      }
      case HistoryEvent.GrantHeld held -> {
        out.writeEnum(Tag.GRANT_HELD);
        out.writeVarInt(held.clientId());
        out.writeString(held.lock());
        out.writeVarLong(held.token());
        out.writeVarInt(held.permits());
        out.writeVarInt(held.weight());
        out.writeLong(held.timeNanos());
        out.writeLong(held.deadlineNanos());
        out.writeBoolean(held.ended());
      }
      case FeedOpened opened -> {
        out.writeEnum(Tag.FEED_OPENED);
        out.writeVarInt(opened.readerId());
        out.writeLong(opened.timeNanos());
        out.writeEnum(opened.origin());
        out.writeString(opened.prefix());
      }
      case FeedChange change -> {
        out.writeEnum(Tag.FEED_CHANGE);
        out.writeVarInt(change.readerId());
        out.writeLong(change.timeNanos());
        out.writeVarInt(change.partition());
        out.writeVarLong(change.index());
        out.writeEnum(change.kind());
        out.writeString(change.key());
        out.writeLong(change.valueId());
        out.writeVarLong(change.token());
        out.writeVarLong(change.leaseId());
      }
      case FeedCursorSaved saved -> {
        out.writeEnum(Tag.FEED_CURSOR_SAVED);
        out.writeVarInt(saved.readerId());
        out.writeLong(saved.timeNanos());
      }
      case HistoryEvent.ValueCondition condition -> {
        out.writeEnum(Tag.VALUE_CONDITION);
        out.writeVarInt(condition.clientId());
        out.writeString(condition.key());
        out.writeLong(condition.valueId());
        out.writeVarLong(condition.version());
      }
      case HistoryEvent.Increment increment -> {
        out.writeEnum(Tag.INCREMENT);
        out.writeVarInt(increment.clientId());
        out.writeString(increment.key());
        out.writeLong(increment.min());
        out.writeLong(increment.max());
        out.writeLong(increment.value());
      }
      case HistoryEvent.TransactionCall call -> {
        out.writeEnum(Tag.TRANSACTION_CALL);
        out.writeVarInt(call.clientId());
        out.writeLong(call.startNanos());
        out.writeLong(call.endNanos());
        out.writeEnum(call.outcome());
        out.writeList(call.reads(), HistoryCodec::encodeKeyState);
        out.writeList(call.writes(), HistoryCodec::encodeKeyState);
      }
      case HistoryEvent.JobClaim claim -> {
        out.writeEnum(Tag.JOB_CLAIM);
        out.writeVarInt(claim.clientId());
        out.writeString(claim.key());
        out.writeVarLong(claim.version());
        out.writeVarLong(claim.token());
        out.writeVarLong(claim.attempt());
        out.writeVarInt(claim.maxAttempts());
      }
      case FeedCaughtUp caughtUp -> {
        out.writeEnum(Tag.FEED_CAUGHT_UP);
        out.writeVarInt(caughtUp.readerId());
        out.writeLong(caughtUp.asOfNanos());
      }
      case FeedDigest digest -> {
        out.writeEnum(Tag.FEED_DIGEST);
        out.writeVarInt(digest.readerId());
        out.writeVarInt(digest.partition());
        out.writeVarLong(digest.firstIndex());
        out.writeVarLong(digest.lastIndex());
        out.writeVarLong(digest.changeCount());
        out.writeLong(digest.hash());
      }
      case WritesEnded ended -> {
        out.writeEnum(Tag.WRITES_ENDED);
        out.writeLong(ended.timeNanos());
      }
      case HistoryEvent.PowerOutage outage -> {
        out.writeEnum(Tag.POWER_OUTAGE);
        out.writeVarInt(outage.partition());
        out.writeVarInt(outage.partitionCount());
        out.writeLong(outage.startNanos());
        out.writeLong(outage.endNanos());
      }
      case HistoryEvent.NodeFreeze freeze -> {
        out.writeEnum(Tag.NODE_FREEZE);
        out.writeLong(freeze.startNanos());
        out.writeLong(freeze.endNanos());
        out.writeList(freeze.partitions(), (partition, writer) -> writer.writeVarInt(partition));
      }
      case HistoryEvent.ClockLag lag -> {
        out.writeEnum(Tag.CLOCK_LAG);
        out.writeVarInt(lag.partition());
        out.writeLong(lag.startNanos());
        out.writeLong(lag.endNanos());
        out.writeLong(lag.lagNanos());
        out.writeLong(lag.lostNanos());
      }
      case HistoryEvent.PrimaryLag lag -> {
        out.writeEnum(Tag.PRIMARY_LAG);
        out.writeString(lag.key());
        out.writeVarLong(lag.leaseId());
        out.writeLong(lag.timeNanos());
        out.writeLong(lag.lagNanos());
      }
    }
  }

  private static void encodeKeyState(HistoryEvent.TransactionCall.KeyState state, ByteWriter out) {
    out.writeString(state.key());
    out.writeLong(state.valueId());
    out.writeVarLong(state.version());
  }

  private static HistoryEvent.TransactionCall.KeyState decodeKeyState(
      ByteReader in, Map<String, String> names) {
    return new HistoryEvent.TransactionCall.KeyState(
        readName(in, names), in.readLong(), in.readVarLong());
  }

  private static String readName(ByteReader in, Map<String, String> names) {
    return names.computeIfAbsent(in.readString(), name -> name);
  }

  /**
   * {@code names} interns keys and lock names, which are most of a decoded history's memory
   * otherwise.
   */
  static HistoryEvent decodeEvent(ByteReader in, int formatVersion, Map<String, String> names) {
    return switch (in.readEnum(Tag.values())) {
      case KEY_CALL ->
          new KeyCall(
              in.readVarInt(),
              in.readEnum(KeyCall.Type.values()),
              readName(in, names),
              in.readLong(),
              in.readLong(),
              in.readEnum(Outcome.values()),
              in.readLong(),
              in.readVarLong(),
              in.readVarLong() + HistoryEvent.ANY_VERSION,
              readName(in, names),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarInt(),
              formatVersion == 1
                  ? SendOrder.NONE
                  : new SendOrder(in.readVarLong(), in.readVarLong()));
      case LOCK_CALL ->
          new LockCall(
              in.readVarInt(),
              in.readEnum(LockCall.Type.values()),
              readName(in, names),
              in.readLong(),
              in.readLong(),
              in.readEnum(Outcome.values()),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readLong(),
              in.readVarLong());
      case LOCK_LOST ->
          new LockLost(in.readVarInt(), readName(in, names), in.readVarLong(), in.readLong());
      case GRANT_HELD ->
          new HistoryEvent.GrantHeld(
              in.readVarInt(),
              readName(in, names),
              in.readVarLong(),
              in.readVarInt(),
              in.readVarInt(),
              in.readLong(),
              in.readLong(),
              in.readBoolean());
      case FEED_OPENED ->
          new FeedOpened(
              in.readVarInt(),
              in.readLong(),
              in.readEnum(FeedOpened.Origin.values()),
              readName(in, names));
      case FEED_CHANGE ->
          new FeedChange(
              in.readVarInt(),
              in.readLong(),
              in.readVarInt(),
              in.readVarLong(),
              in.readEnum(FeedChange.Kind.values()),
              readName(in, names),
              in.readLong(),
              in.readVarLong(),
              in.readVarLong());
      case FEED_CURSOR_SAVED -> new FeedCursorSaved(in.readVarInt(), in.readLong());
      case VALUE_CONDITION ->
          new HistoryEvent.ValueCondition(
              in.readVarInt(), in.readString(), in.readLong(), in.readVarLong());
      case INCREMENT ->
          new HistoryEvent.Increment(
              in.readVarInt(), in.readString(), in.readLong(), in.readLong(), in.readLong());
      case TRANSACTION_CALL ->
          new HistoryEvent.TransactionCall(
              in.readVarInt(),
              in.readLong(),
              in.readLong(),
              in.readEnum(Outcome.values()),
              in.readList(source -> decodeKeyState(source, names)),
              in.readList(source -> decodeKeyState(source, names)));
      case JOB_CLAIM ->
          new HistoryEvent.JobClaim(
              in.readVarInt(),
              in.readString(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarInt());
      case FEED_CAUGHT_UP -> new FeedCaughtUp(in.readVarInt(), in.readLong());
      case FEED_DIGEST ->
          new FeedDigest(
              in.readVarInt(),
              in.readVarInt(),
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readLong());
      case WRITES_ENDED -> new WritesEnded(in.readLong());
      case POWER_OUTAGE ->
          new HistoryEvent.PowerOutage(
              in.readVarInt(), in.readVarInt(), in.readLong(), in.readLong());
      case NODE_FREEZE ->
          new HistoryEvent.NodeFreeze(
              in.readLong(), in.readLong(), in.readList(ByteReader::readVarInt));
      case CLOCK_LAG ->
          new HistoryEvent.ClockLag(
              in.readVarInt(), in.readLong(), in.readLong(), in.readLong(), in.readLong());
      case PRIMARY_LAG ->
          new HistoryEvent.PrimaryLag(
              in.readString(), in.readVarLong(), in.readLong(), in.readLong());
    };
  }
}
