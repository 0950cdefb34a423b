package io.tenure.protocol.request;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import io.tenure.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The outcome of one attempt. */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Result {
  void encode(ByteWriter writer);

  default boolean hasCode(ErrorCode code) {
    return (this instanceof Failure failure && failure.code() == code)
        || (this instanceof Conflict conflict && conflict.code() == code);
  }

  /** Returns whether another call with the same operation may succeed. */
  default boolean isTransient() {
    return hasCode(ErrorCode.UNAVAILABLE)
        || hasCode(ErrorCode.OVERLOADED)
        || hasCode(ErrorCode.OUTCOME_UNKNOWN)
        || hasCode(ErrorCode.DISK_FULL);
  }

  static Result decode(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case Failure.TYPE ->
          new Failure(
              ErrorCode.decode(reader),
              reader.readString(),
              reader.readString(),
              reader.readVarInt());
      case Redirect.TYPE ->
          new Redirect(
              PartitionConfig.decode(reader.readStructure()),
              reader.readVarLong(),
              reader.readBoolean());
      case Found.TYPE -> Found.decodeFields(reader);
      case NotFound.TYPE -> new NotFound(reader.readVarLong());
      case Written.TYPE -> Written.decodeFields(reader);
      case Claimed.TYPE ->
          new Claimed(
              ScanRow.decode(reader.readStructure()),
              new LockGranted(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()),
              Extensions.decode(reader).getVarLong(Claimed.ATTEMPT_TAG));
      case Conflict.TYPE ->
          new Conflict(
              ErrorCode.decode(reader),
              reader.readString(),
              reader.readVarInt() - 1,
              reader.readVarLong(),
              reader.readBoolean() ? LockStatus.decode(reader.readStructure()) : null);
      case KeyPage.TYPE -> KeyPage.decodeFields(reader);
      case KeyPages.TYPE -> new KeyPages(reader.readStructures(KeyPage::decodeFields));
      case LeaseGranted.TYPE ->
          new LeaseGranted(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
      case LeasesRenewed.TYPE ->
          new LeasesRenewed(reader.readVarLongs(Operation.RenewLeases.MAX_LEASE_COUNT));
      case LeaseStatus.TYPE ->
          new LeaseStatus(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readString(),
              reader.readList(ByteReader::readBytes),
              reader.readList(ByteReader::readBytes));
      case LockGranted.TYPE ->
          new LockGranted(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
      case Queued.TYPE ->
          new Queued(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
      case LockPage.TYPE ->
          new LockPage(
              reader.readStructures(LockStatus::decode),
              reader.readBoolean(),
              reader.readVarLong());
      case Traffic.TYPE -> new Traffic(TrafficReport.decode(reader));
      case NotEvaluated.TYPE -> new NotEvaluated(reader.readEnum(NotEvaluated.REASONS));
      case OutsideWindow.TYPE -> new OutsideWindow(reader.readLong());
      default -> throw new MalformedDataException("unknown result type " + type);
    };
  }

  /**
   * A refusal.
   *
   * @param limitName the limit that refused the call, such as {@code call_queue}, or empty
   * @param retryDelayMillis how long the caller should wait before its next attempt, or 0
   */
  record Failure(ErrorCode code, String message, String limitName, int retryDelayMillis)
      implements Result {
    static final int TYPE = 0;

    public Failure(ErrorCode code, String message) {
      this(code, message, "", 0);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      code.encode(writer);
      writer.writeString(message);
      writer.writeString(limitName);
      writer.writeVarInt(retryDelayMillis);
    }
  }

  /**
   * This attempt of a write had no effect, for a reason that the client's next attempt can remove.
   */
  record NotEvaluated(Reason reason) implements Result {
    static final int TYPE = 12;
    static final Reason[] REASONS = Reason.values();

    /** The ordinal is the wire value. */
    public enum Reason {
      /** The request's predecessor has not been evaluated (R22). */
      PREDECESSOR_MISSING,
      /**
       * The request id is unknown and its origin is not above the partition's discard floor, so the
       * outcome of every other attempt that was not refused is unknown (R10).
       */
      ORIGIN_TOO_OLD
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeEnum(reason);
    }
  }

  /**
   * This attempt had no effect: its request id is unknown, and the primary's {@code wallMillis} is
   * outside the request's {@link WallClockWindow}.
   */
  record OutsideWindow(long wallMillis) implements Result {
    static final int TYPE = 16;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeLong(wallMillis);
    }
  }

  /**
   * The receiver is not the primary of the request's primary epoch.
   *
   * @param mapVersion the version of the receiver's map
   * @param outcomeUnknown whether the attempt was evaluated, so that it may still take effect
   */
  record Redirect(PartitionConfig config, long mapVersion, boolean outcomeUnknown)
      implements Result {
    static final int TYPE = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeStructure(config, PartitionConfig::encode);
      writer.writeVarLong(mapVersion);
      writer.writeBoolean(outcomeUnknown);
    }
  }

  /**
   * A key's value, as a range of {@code array} so that a node sends it without a copy.
   *
   * @param readIndex the log index at which the key was read
   * @param leaseId the lease with which the key ends, or 0
   * @param remainingTtlMillis at least 1, or 0 without a TTL
   */
  record Found(
      byte[] array,
      int valueOffset,
      int valueLength,
      long version,
      long readIndex,
      long leaseId,
      long remainingTtlMillis)
      implements Result {
    static final int TYPE = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarInt(valueLength);
      writer.writeRaw(array, valueOffset, valueLength);
      writer.writeVarLong(version);
      writer.writeVarLong(readIndex);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(remainingTtlMillis);
    }

    /** Returns the value, without a copy if this result was decoded. */
    public byte[] value() {
      return valueLength == array.length
          ? array
          : Arrays.copyOfRange(array, valueOffset, valueOffset + valueLength);
    }

    private static Found decodeFields(ByteReader reader) {
      byte[] value = reader.readBytes();
      return new Found(
          value,
          0,
          value.length,
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong());
    }
  }

  /** The key was absent at {@code readIndex}. */
  record NotFound(long readIndex) implements Result {
    static final int TYPE = 3;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(readIndex);
    }
  }

  /**
   * A write succeeded.
   *
   * @param index the record's index, or 0 if nothing had to change. It is the version of every key
   *     put and the token of every lock acquired; {@code LeaseIds.createLeaseId} gives the id of a
   *     lease that a transaction created.
   * @param deletedCount how many of the {@link Mutation.Delete} keys existed
   * @param revoked whether a release lacked the secret, and so only revoked a lease (R20)
   * @param counters the new value of each {@link Mutation.Increment}, in order
   * @param remainingMillis the least time left of a transaction's grants, as in {@link LockGranted}
   * @param readRows those of {@link Operation.Transaction#readKeys} that existed
   */
  record Written(
      long index,
      int deletedCount,
      boolean revoked,
      List<Long> counters,
      long remainingMillis,
      List<ScanRow> readRows)
      implements Result {
    static final int TYPE = 4;
    private static final int READ_ROWS_TAG = 50;

    /** The heap size of a row, without its key and value. */
    private static final int ROW_OVERHEAD_BYTES = 96;

    public Written(
        long index, int deletedCount, boolean revoked, List<Long> counters, long remainingMillis) {
      this(index, deletedCount, revoked, counters, remainingMillis, List.of());
    }

    public Written withReadRows(List<ScanRow> rows) {
      return new Written(index, deletedCount, revoked, counters, remainingMillis, rows);
    }

    /** Returns the heap size of {@link #readRows}. */
    public int estimateReadBytes() {
      int byteCount = 0;
      for (int i = 0; i < readRows.size(); i++) {
        byteCount +=
            ROW_OVERHEAD_BYTES + readRows.get(i).key().length + readRows.get(i).value().length;
      }
      return byteCount;
    }

    public Written(long index, int deletedCount, boolean revoked) {
      this(index, deletedCount, revoked, List.of(), 0);
    }

    public Written(long index, int deletedCount) {
      this(index, deletedCount, false);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(index);
      writer.writeVarInt(deletedCount);
      writer.writeBoolean(revoked);
      if (remainingMillis != 0 || !counters.isEmpty() || !readRows.isEmpty()) {
        writer.writeList(counters, (value, target) -> target.writeLong(value));
        writer.writeVarLong(remainingMillis);
        Extensions.writeValue(
            writer,
            READ_ROWS_TAG,
            readRows.isEmpty() ? null : readRows,
            (rows, target) -> target.writeStructures(rows, ScanRow::encode));
      }
    }

    private static Written decodeFields(ByteReader reader) {
      return new Written(
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readBoolean(),
          reader.getRemaining() == 0 ? List.of() : reader.readList(ByteReader::readLong),
          reader.getRemaining() == 0 ? 0 : reader.readVarLong(),
          Objects.requireNonNullElse(
              Extensions.decode(reader)
                  .findValue(READ_ROWS_TAG, source -> source.readStructures(ScanRow::decode)),
              List.of()));
    }
  }

  /**
   * A key with the grant of the lock of the same name. Only the grant is stored for retries.
   *
   * @param attempt the claims of the key's present version, with this one; 0 below feature level 3
   */
  record Claimed(ScanRow row, LockGranted grant, long attempt) implements Result {
    static final int TYPE = 13;
    private static final int ATTEMPT_TAG = 50;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeStructure(row, ScanRow::encode);
      writer.writeVarLong(grant.token());
      writer.writeVarLong(grant.leaseId());
      writer.writeVarLong(grant.remainingMillis());
      Extensions.writeVarLong(writer, ATTEMPT_TAG, attempt);
    }
  }

  /**
   * A definite refusal because of the current state of a key or lock.
   *
   * @param code {@code CONDITION_FAILED}, {@code LOCK_HELD} or {@code STALE_TOKEN}
   * @param conditionIndex the index of the first failed condition, or -1 if no condition failed. A
   *     failed increment has the number of conditions plus its index among the mutations
   * @param currentVersion the key's version, or 0 if it is absent or the conflict concerns a lock
   * @param lock the lock concerned, if it is held
   * @param key the key at {@code conditionIndex}, or empty. It is not sent: the client adds it
   */
  record Conflict(
      ErrorCode code,
      String message,
      int conditionIndex,
      long currentVersion,
      @Nullable LockStatus lock,
      String key)
      implements Result {
    static final int TYPE = 5;

    public Conflict(
        ErrorCode code,
        String message,
        int conditionIndex,
        long currentVersion,
        @Nullable LockStatus lock) {
      this(code, message, conditionIndex, currentVersion, lock, "");
    }

    /** Returns this refusal of {@code operation} with the key of its failed condition, if any. */
    public Conflict addKey(Operation operation) {
      List<Condition> conditions = List.of();
      List<? extends Operation> parts = List.of(operation);
      if (operation instanceof Operation.Transaction transaction) {
        conditions = transaction.conditions();
        parts = transaction.mutations();
      }
      int partIndex = conditionIndex - conditions.size();
      byte[] failedKey = {};
      if (conditionIndex >= 0 && partIndex < 0) {
        failedKey = conditions.get(conditionIndex).key();
      } else if (partIndex >= 0
          && partIndex < parts.size()
          && parts.get(partIndex) instanceof Mutation.Increment increment) {
        failedKey = increment.key();
      }
      return code != ErrorCode.CONDITION_FAILED
          ? this
          : new Conflict(
              code,
              message,
              conditionIndex,
              currentVersion,
              lock,
              new String(failedKey, StandardCharsets.UTF_8));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      code.encode(writer);
      writer.writeString(message);
      writer.writeVarInt(conditionIndex + 1);
      writer.writeVarLong(currentVersion);
      writer.writeBoolean(lock != null);
      if (lock != null) {
        writer.writeStructure(lock, LockStatus::encode);
      }
    }
  }

  /**
   * Keys as of {@code readIndex}. A page ends at the limit or after about 1 MiB, and is not empty
   * if {@code hasMore}. In a scan of several partitions, a page also ends before a large value, and
   * may then be empty.
   *
   * @param largeRowKey the next key if it has a large value, and otherwise empty. A caller that
   *     merges partitions fetches that value only when its turn has come.
   * @param resumeKey the {@code startAfter} of the next page if this one has only passed over due
   *     keys and has no row, and otherwise empty. See {@link Operation.Scan#acceptsResumeKey}
   */
  record KeyPage(
      List<ScanRow> rows, boolean hasMore, long readIndex, byte[] largeRowKey, byte[] resumeKey)
      implements Result {
    static final int TYPE = 6;

    public KeyPage(List<ScanRow> rows, boolean hasMore, long readIndex) {
      this(rows, hasMore, readIndex, new byte[0], new byte[0]);
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      encodeFields(writer);
    }

    private static KeyPage decodeFields(ByteReader reader) {
      return new KeyPage(
          reader.readStructures(ScanRow::decode),
          reader.readBoolean(),
          reader.readVarLong(),
          reader.getRemaining() == 0 ? new byte[0] : reader.readBytes(),
          reader.getRemaining() == 0 ? new byte[0] : reader.readBytes());
    }

    private void encodeFields(ByteWriter writer) {
      writer.writeStructures(rows, ScanRow::encode);
      writer.writeBoolean(hasMore);
      writer.writeVarLong(readIndex);
      if (largeRowKey.length > 0 || resumeKey.length > 0) {
        writer.writeBytes(largeRowKey);
      }
      if (resumeKey.length > 0) {
        writer.writeBytes(resumeKey);
      }
    }
  }

  /**
   * The page of a scan's own partition, then those of its first other partitions. The caller asks
   * again for the rest.
   */
  record KeyPages(List<KeyPage> pages) implements Result {
    static final int TYPE = 14;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeStructures(pages, KeyPage::encodeFields);
    }
  }

  /**
   * A lease was created or renewed.
   *
   * @param remainingMillis the time left when this result was sent (R11), or 0 if the lease has
   *     ended. The caller counts it from its first send (R13). It is not stored.
   */
  record LeaseGranted(long leaseId, long periodMillis, long remainingMillis) implements Result {
    static final int TYPE = 7;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(periodMillis);
      writer.writeVarLong(remainingMillis);
    }
  }

  /**
   * The answer to {@link Operation.RenewLeases}. It is stored as {@link Written}.
   *
   * @param remainingMillis for each lease as in {@link LeaseGranted}, and 0 if it was not renewed
   */
  record LeasesRenewed(long[] remainingMillis) implements Result {
    static final int TYPE = 30;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLongs(remainingMillis);
    }
  }

  /**
   * A live lease, with its keys and the locks that it holds. {@code revoked} means that renewals
   * are blocked.
   */
  record LeaseStatus(
      long leaseId,
      long periodMillis,
      long remainingMillis,
      boolean revoked,
      String owner,
      List<byte[]> keys,
      List<byte[]> lockNames)
      implements Result {
    static final int TYPE = 8;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(periodMillis);
      writer.writeVarLong(remainingMillis);
      writer.writeBoolean(revoked);
      writer.writeString(owner);
      writer.writeList(keys, (element, target) -> target.writeBytes(element));
      writer.writeList(lockNames, (element, target) -> target.writeBytes(element));
    }
  }

  /**
   * The lease got the lock with {@code token}.
   *
   * @param remainingMillis as in {@link LeaseGranted}, and also 0 if the grant has ended
   */
  record LockGranted(long token, long leaseId, long remainingMillis) implements Result {
    static final int TYPE = 9;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(token);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(remainingMillis);
    }
  }

  /**
   * The lease waits for the lock. The client renews it and polls with {@link Operation.AwaitGrant}.
   *
   * @param claimId the index of the record that queued it, which tells this wait and its grant from
   *     others of the same lease
   * @param remainingMillis as in {@link LeaseGranted}
   */
  record Queued(long leaseId, long claimId, long remainingMillis) implements Result {
    static final int TYPE = 10;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(leaseId);
      writer.writeVarLong(claimId);
      writer.writeVarLong(remainingMillis);
    }
  }

  /** The answer to {@link Operation.ShowTraffic}. */
  record Traffic(TrafficReport report) implements Result {
    static final int TYPE = 15;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      report.encode(writer);
    }
  }

  /**
   * Locks held at {@code readIndex}, in order of name. A page may end before the limit, and is not
   * empty if {@code hasMore}.
   */
  record LockPage(List<LockStatus> locks, boolean hasMore, long readIndex) implements Result {
    static final int TYPE = 11;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeStructures(locks, LockStatus::encode);
      writer.writeBoolean(hasMore);
      writer.writeVarLong(readIndex);
    }
  }
}
