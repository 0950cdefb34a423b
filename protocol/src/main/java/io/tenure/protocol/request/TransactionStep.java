package io.tenure.protocol.request;

import io.tenure.protocol.AttemptId;
import io.tenure.protocol.PartitionLists;
import io.tenure.protocol.RecordId;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Extensions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one primary asks of another for a transaction across partitions. Only nodes may send it: the
 * home has authorized the caller for every key. It has no request id, and may arrive twice.
 */
public sealed interface TransactionStep extends Operation {
  /** The limit name of a refusal because the keys of a {@link Prepare} are locked (T7). */
  String KEYS_LOCKED = "intent";

  /** The limit name of a refusal because a key has a lease. */
  String KEY_LEASED = "leased_key";

  @Override
  default boolean isWrite() {
    return false;
  }

  /** Decodes the fields that follow {@code type}. */
  static TransactionStep decodeFields(int type, ByteReader reader) {
    return switch (type) {
      case Prepare.TYPE ->
          new Prepare(
              AttemptId.decode(reader),
              PartitionLists.decode(reader),
              reader.readString(),
              reader.readBoolean(),
              decodePart(reader));
      case Read.TYPE ->
          new Read(
              reader.readBoolean(),
              decodePart(reader),
              Extensions.decode(reader).findValue(Read.LOCK_OWNER_TAG, AttemptId::decode));
      case Commit.TYPE ->
          new Commit(AttemptId.decode(reader), reader.readVarLong(), reader.readVarLong());
      case Abort.TYPE -> new Abort(AttemptId.decode(reader));
      case Query.TYPE -> new Query(AttemptId.decode(reader), RecordId.decode(reader));
      default -> throw new UnsupportedOperationTypeException("operation", type);
    };
  }

  private static Operation.Transaction decodePart(ByteReader reader) {
    return Operation.Transaction.decodeFields(reader.readByte(), reader);
  }

  /**
   * Has a participant evaluate {@code part} and log an intent (T2). The vote is a {@link
   * Result.Written} with the prepare index and what the part will return, or a refusal.
   */
  record Prepare(
      AttemptId attempt,
      List<Integer> changedPartitions,
      String principal,
      boolean mayWait,
      Operation.Transaction part)
      implements TransactionStep {
    static final int TYPE = 33;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      attempt.encode(writer);
      PartitionLists.encode(changedPartitions, writer);
      writer.writeString(principal);
      writer.writeBoolean(mayWait);
      part.encode(writer);
    }
  }

  /**
   * One round of a read without intents (T9). Gets a refusal, or a {@link Result.Written} with the
   * index of the read. Its counters are the index of the partition's last removal of a key, and
   * then the version of each key of {@code part}.
   *
   * @param lockOwner if set, the round that returns values keeps its keys locked until the other
   *     round, an {@link Abort} or a timeout. A participant may ignore it
   */
  record Read(boolean returnsValues, Operation.Transaction part, @Nullable AttemptId lockOwner)
      implements TransactionStep {
    static final int TYPE = 34;
    private static final int LOCK_OWNER_TAG = 51;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBoolean(returnsValues);
      part.encode(writer);
      Extensions.writeValue(writer, LOCK_OWNER_TAG, lockOwner, AttemptId::encode);
    }
  }

  /**
   * Tells a participant of a decision (T4). Gets a {@link Result.Written} with an index at which
   * the participant has no such intent (T5).
   */
  record Commit(AttemptId attempt, long prepareIndex, long decisionIndex)
      implements TransactionStep {
    static final int TYPE = 35;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      attempt.encode(writer);
      writer.writeVarLong(prepareIndex);
      writer.writeVarLong(decisionIndex);
    }
  }

  /** Tells a participant that {@code attempt} was closed without a decision. */
  record Abort(AttemptId attempt) implements TransactionStep {
    static final int TYPE = 36;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      attempt.encode(writer);
    }
  }

  /**
   * Asks the home about an intent (T4). Gets a {@link Result.Written} with the index of the
   * decision, or with 0 for an abort, and {@code UNAVAILABLE} while the attempt is open.
   */
  record Query(AttemptId attempt, RecordId intent) implements TransactionStep {
    static final int TYPE = 37;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      attempt.encode(writer);
      intent.encode(writer);
    }
  }
}
