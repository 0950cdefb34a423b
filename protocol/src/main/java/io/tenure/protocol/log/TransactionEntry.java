package io.tenure.protocol.log;

import io.tenure.protocol.AttemptId;
import io.tenure.protocol.PartitionLists;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.request.Mutation;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a record does for a transaction across partitions. It lies between the record's metadata and
 * its cause. Only a {@link Decision} and a {@link Commit} are followed by effects (T10).
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface TransactionEntry {
  /** Differs from the type of {@link RecordMetadata} and of every {@link RecordBody.Cause}. */
  int BLOCK_TYPE = 4;

  void encode(ByteWriter writer);

  static TransactionEntry decode(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case Intent.TYPE ->
          new Intent(
              AttemptId.decode(reader),
              PartitionLists.decode(reader),
              reader.readString(),
              reader.readStructures(source -> Mutation.decodeFields(source.readByte(), source)),
              reader.readList(ByteReader::readBytes),
              reader.readList(ByteReader::readBytes),
              reader.readVarLong());
      case Decision.TYPE ->
          new Decision(
              AttemptId.decode(reader),
              PartitionLists.decode(reader),
              reader.readList(RecordId::decode));
      case Commit.TYPE ->
          new Commit(reader.readVarLong(), RecordId.decode(reader), PartitionLists.decode(reader));
      case Abort.TYPE -> new Abort(reader.readVarLong());
      case Discard.TYPE ->
          new Discard(
              reader.readList(
                  source -> new Delivery(source.readVarLong(), source.readList(RecordId::decode))));
      default -> throw new MalformedDataException("unknown transaction entry type " + type);
    };
  }

  /** Writes this entry into the body of a record. */
  default void encodeBlock(ByteWriter writer) {
    writer.writeByte(BLOCK_TYPE);
    writer.writeStructure(this, TransactionEntry::encode);
  }

  /**
   * Moves {@code body} from the end of its metadata to its cause, and returns the encoded entry.
   */
  static @Nullable ByteReader readBlock(ByteReader body) {
    if (body.getRemaining() == 0 || body.getArray()[body.getOffset()] != BLOCK_TYPE) {
      return null;
    }
    body.skip(1);
    return body.readStructure();
  }

  /** Moves {@code body} from its start to its cause, and returns its entry, if any. */
  static @Nullable TransactionEntry readEntry(ByteReader body) {
    RecordMetadata.skipIfPresent(body);
    ByteReader block = readBlock(body);
    return block == null ? null : decode(block);
  }

  /**
   * A participant's prepared part (T2). The keys of {@code mutations} are locked exclusively.
   *
   * @param changedPartitions the partitions in which the transaction has mutations, ascending
   * @param sharedKeys the other keys that the part has read or tested
   * @param ttlKeys the part's keys with a TTL, whose expiry must wait
   * @param firstDeadlineMicros the earliest deadline of {@code ttlKeys}, or 0 without any
   */
  record Intent(
      AttemptId attempt,
      List<Integer> changedPartitions,
      String principal,
      List<Mutation> mutations,
      List<byte[]> sharedKeys,
      List<byte[]> ttlKeys,
      long firstDeadlineMicros)
      implements TransactionEntry {
    static final int TYPE = 0;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      attempt.encode(writer);
      PartitionLists.encode(changedPartitions, writer);
      writer.writeString(principal);
      writer.writeStructures(mutations, Mutation::encode);
      writer.writeList(sharedKeys, (key, target) -> target.writeBytes(key));
      writer.writeList(ttlKeys, (key, target) -> target.writeBytes(key));
      writer.writeVarLong(firstDeadlineMicros);
    }
  }

  /** The commit point, in the home partition (T3). It depends on the records of {@code intents}. */
  record Decision(AttemptId attempt, List<Integer> changedPartitions, List<RecordId> intents)
      implements TransactionEntry {
    static final int TYPE = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      attempt.encode(writer);
      PartitionLists.encode(changedPartitions, writer);
      writer.writeList(intents, RecordId::encode);
    }
  }

  /** Applies the intent at {@code prepareIndex} (T4). It depends on {@code decision}. */
  record Commit(long prepareIndex, RecordId decision, List<Integer> changedPartitions)
      implements TransactionEntry {
    static final int TYPE = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(prepareIndex);
      decision.encode(writer);
      PartitionLists.encode(changedPartitions, writer);
    }
  }

  /** Drops the intent at {@code prepareIndex} (T4). */
  record Abort(long prepareIndex) implements TransactionEntry {
    static final int TYPE = 3;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeVarLong(prepareIndex);
    }
  }

  /** Drops decisions that no participant needs any more (T5). */
  record Discard(List<Delivery> deliveries) implements TransactionEntry {
    static final int TYPE = 4;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeList(
          deliveries,
          (delivery, target) -> {
            target.writeVarLong(delivery.decisionIndex());
            target.writeList(delivery.acknowledgements(), RecordId::encode);
          });
    }
  }

  /** A decision, with a record of each participant at which that had resolved its intent. */
  record Delivery(long decisionIndex, List<RecordId> acknowledgements) {}
}
