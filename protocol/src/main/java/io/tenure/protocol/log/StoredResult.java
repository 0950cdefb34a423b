package io.tenure.protocol.log;

import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.LockStatus;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a write's result in log records and request rows. It is independent of the wire's,
 * so that a response can gain fields without changing stored data. A new layout needs a new type.
 */
public final class StoredResult {
  private static final int FAILURE = 0;
  private static final int WRITTEN = 4;
  private static final int CONFLICT = 5;
  private static final int LEASE_GRANTED = 7;
  private static final int LOCK_GRANTED = 9;
  private static final int QUEUED = 10;
  private static final int QUEUED_WITH_CLAIM_ID = 11;
  private static final int WRITTEN_WITH_REVOCATION = 12;
  private static final int WRITTEN_WITH_COUNTERS = 13;
  private static final int WRITTEN_WITH_READ_ROWS = 17;

  private static final ErrorCode[] ERROR_CODES = ErrorCode.values();

  private StoredResult() {}

  public static void encodeOptional(@Nullable Result result, ByteWriter writer) {
    writer.writeBoolean(result != null);
    if (result == null) {
      return;
    }
    if (result instanceof Result.Written written
        && !(written.counters().isEmpty() && written.readRows().isEmpty())) {
      writer.writeByte(
          written.readRows().isEmpty() ? WRITTEN_WITH_COUNTERS : WRITTEN_WITH_READ_ROWS);
      writer.writeVarLong(written.index());
      writer.writeVarInt(written.deletedCount());
      writer.writeBoolean(written.revoked());
      writer.writeList(written.counters(), (value, target) -> target.writeLong(value));
      if (!written.readRows().isEmpty()) {
        writer.writeList(written.readRows(), StoredResult::encodeRow);
      }
    } else if (result instanceof Result.Written written) {
      writer.writeByte(written.revoked() ? WRITTEN_WITH_REVOCATION : WRITTEN);
      writer.writeVarLong(written.index());
      writer.writeVarInt(written.deletedCount());
    } else if (result instanceof Result.LockGranted grant) {
      writer.writeByte(LOCK_GRANTED);
      writer.writeVarLong(grant.token());
      writer.writeVarLong(grant.leaseId());
    } else if (result instanceof Result.LeaseGranted grant) {
      writer.writeByte(LEASE_GRANTED);
      writer.writeVarLong(grant.leaseId());
      writer.writeVarLong(grant.periodMillis());
    } else if (result instanceof Result.Queued queued) {
      writer.writeByte(queued.claimId() == 0 ? QUEUED : QUEUED_WITH_CLAIM_ID);
      writer.writeVarLong(queued.leaseId());
      if (queued.claimId() != 0) {
        writer.writeVarLong(queued.claimId());
      }
    } else if (result instanceof Result.Failure failure) {
      writer.writeByte(FAILURE);
      writer.writeEnum(failure.code());
      writer.writeString(failure.message());
    } else if (result instanceof Result.Conflict conflict) {
      writer.writeByte(CONFLICT);
      encodeConflict(conflict, writer);
    } else {
      throw new IllegalArgumentException(result + " is not the result of a write");
    }
  }

  public static @Nullable Result decodeOptional(ByteReader reader) {
    if (!reader.readBoolean()) {
      return null;
    }
    int type = reader.readByte();
    return switch (type) {
      case WRITTEN, WRITTEN_WITH_REVOCATION ->
          new Result.Written(
              reader.readVarLong(), reader.readVarInt(), type == WRITTEN_WITH_REVOCATION);
      case WRITTEN_WITH_COUNTERS, WRITTEN_WITH_READ_ROWS ->
          new Result.Written(
              reader.readVarLong(),
              reader.readVarInt(),
              reader.readBoolean(),
              reader.readList(ByteReader::readLong),
              0,
              type == WRITTEN_WITH_COUNTERS ? List.of() : reader.readList(StoredResult::decodeRow));
      case LOCK_GRANTED -> new Result.LockGranted(reader.readVarLong(), reader.readVarLong(), 0);
      case LEASE_GRANTED -> new Result.LeaseGranted(reader.readVarLong(), reader.readVarLong(), 0);
      case QUEUED -> new Result.Queued(reader.readVarLong(), 0, 0);
      case QUEUED_WITH_CLAIM_ID -> new Result.Queued(reader.readVarLong(), reader.readVarLong(), 0);
      case FAILURE -> new Result.Failure(reader.readEnum(ERROR_CODES), reader.readString());
      case CONFLICT -> decodeConflict(reader);
      default -> throw new MalformedDataException("unknown stored result type " + type);
    };
  }

  private static void encodeRow(ScanRow row, ByteWriter writer) {
    writer.writeBytes(row.key());
    writer.writeBytes(row.value());
    writer.writeVarLong(row.version());
    writer.writeVarLong(row.leaseId());
    writer.writeVarLong(row.remainingTtlMillis());
  }

  private static ScanRow decodeRow(ByteReader reader) {
    return new ScanRow(
        reader.readBytes(),
        reader.readBytes(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  private static void encodeConflict(Result.Conflict conflict, ByteWriter writer) {
    writer.writeEnum(conflict.code());
    writer.writeString(conflict.message());
    writer.writeVarInt(conflict.conditionIndex() + 1);
    writer.writeVarLong(conflict.currentVersion());
    LockStatus lock = conflict.lock();
    writer.writeBoolean(lock != null);
    if (lock != null) {
      writer.writeBytes(lock.name());
      writer.writeString(lock.holder());
      writer.writeVarLong(lock.token());
      writer.writeVarLong(lock.leaseId());
      writer.writeVarLong(lock.remainingMillis());
      writer.writeVarInt(lock.waiterCount());
    }
  }

  private static Result.Conflict decodeConflict(ByteReader reader) {
    return new Result.Conflict(
        reader.readEnum(ERROR_CODES),
        reader.readString(),
        reader.readVarInt() - 1,
        reader.readVarLong(),
        reader.readBoolean()
            ? new LockStatus(
                reader.readBytes(),
                reader.readString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarInt())
            : null);
  }
}
