package io.tenure.protocol.request;

import io.tenure.protocol.FrameTypes;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.Message;
import java.nio.ByteBuffer;

/**
 * One attempt of a client call (R10).
 *
 * @param clientId with {@code sequence}, the request id, which all attempts share
 * @param firstIncompleteSequence the client sends no further attempt of any write below this
 *     sequence
 * @param attempt counts from 1
 * @param deadlineMillis when the attempt becomes stale, on the receiver's monotonic clock
 * @param predecessorSequence the caller's previous unanswered write to the partition, or 0 (R22)
 */
public record Request(
    long clientId,
    long sequence,
    long firstIncompleteSequence,
    int attempt,
    int partition,
    long primaryEpoch,
    long deadlineMillis,
    Operation operation,
    WriteOrder order,
    long predecessorSequence,
    CallOrigin origin,
    ClockRange clockRange,
    WallClockWindow window)
    implements Message {
  /**
   * A {@code firstIncompleteSequence} of at least this value is part of an idempotency key's hash.
   */
  public static final long MIN_KEYED_SEQUENCE = 1L << 62;

  private static final WriteOrder[] ORDERS = WriteOrder.values();
  private static final int VARIABLE_FIELDS_BEFORE_OPERATION = 6;

  /** Creates an attempt without a window. */
  public Request(
      long clientId,
      long sequence,
      long firstIncompleteSequence,
      int attempt,
      int partition,
      long primaryEpoch,
      long deadlineMillis,
      Operation operation,
      WriteOrder order,
      long predecessorSequence,
      CallOrigin origin,
      ClockRange clockRange) {
    this(
        clientId,
        sequence,
        firstIncompleteSequence,
        attempt,
        partition,
        primaryEpoch,
        deadlineMillis,
        operation,
        order,
        predecessorSequence,
        origin,
        clockRange,
        WallClockWindow.UNLIMITED);
  }

  /** Creates an attempt without a predecessor or clock samples. */
  public Request(
      long clientId,
      long sequence,
      long firstIncompleteSequence,
      int attempt,
      int partition,
      long primaryEpoch,
      long deadlineMillis,
      Operation operation) {
    this(
        clientId,
        sequence,
        firstIncompleteSequence,
        attempt,
        partition,
        primaryEpoch,
        deadlineMillis,
        operation,
        WriteOrder.UNORDERED,
        0,
        CallOrigin.NONE,
        ClockRange.NONE);
  }

  public Request withTarget(int newPartition, long newPrimaryEpoch, Operation newOperation) {
    return new Request(
        clientId,
        sequence,
        firstIncompleteSequence,
        attempt,
        newPartition,
        newPrimaryEpoch,
        deadlineMillis,
        newOperation,
        order,
        predecessorSequence,
        origin,
        clockRange,
        window);
  }

  public Request withClientId(long newClientId) {
    return new Request(
        newClientId,
        sequence,
        firstIncompleteSequence,
        attempt,
        partition,
        primaryEpoch,
        deadlineMillis,
        operation,
        order,
        predecessorSequence,
        origin,
        clockRange,
        window);
  }

  /**
   * Returns whether several clients may send this request id, so that a refusal is recorded like a
   * success.
   */
  public boolean hasIdempotencyKey() {
    return firstIncompleteSequence >= MIN_KEYED_SEQUENCE;
  }

  /**
   * Returns the sequence of the request id. With an idempotency key, {@code sequence} only matches
   * the response.
   */
  public long getIdSequence() {
    return hasIdempotencyKey() ? firstIncompleteSequence : sequence;
  }

  /** Returns whether R22 applies. The clients that share an idempotency key have no order. */
  public boolean isOrdered() {
    return order != WriteOrder.UNORDERED && sequence > 0 && !hasIdempotencyKey();
  }

  @Override
  public int getType() {
    return FrameTypes.REQUEST;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeLong(clientId);
    writer.writeVarLong(sequence);
    writer.writeVarLong(firstIncompleteSequence);
    writer.writeVarInt(attempt);
    writer.writeVarInt(partition);
    writer.writeVarLong(primaryEpoch);
    writer.writeVarLong(deadlineMillis);
    writer.writeStructure(operation, Operation::encode);
    writer.writeEnum(order);
    writer.writeVarLong(predecessorSequence);
    origin.encode(writer);
    clockRange.encode(writer);
    window.encode(writer);
  }

  public static Request decode(ByteReader reader) {
    return new Request(
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        Operation.decode(reader.readStructure()),
        reader.readEnum(ORDERS),
        reader.readVarLong(),
        CallOrigin.decode(reader),
        ClockRange.decode(reader),
        WallClockWindow.decode(reader));
  }

  /**
   * Overwrites the clock range of an encoded request, unless it asks for a confirmed reply. The
   * position of {@code encodedRequest} does not change.
   */
  public static void replaceClockRange(ByteReader encodedRequest, ClockRange range) {
    byte[] array = encodedRequest.getArray();
    ByteReader reader =
        new ByteReader(array, encodedRequest.getOffset(), encodedRequest.getRemaining());
    reader.skip(Long.BYTES);
    for (int field = 0; field < VARIABLE_FIELDS_BEFORE_OPERATION; field++) {
      reader.readVarLong();
    }
    reader.skip(reader.readInt());
    reader.readByte();
    reader.readVarLong();
    CallOrigin.decode(reader);
    int offset = reader.getOffset();
    if (!ClockRange.decode(reader).equals(ClockRange.NONE)) {
      ByteBuffer.wrap(array)
          .putLong(offset, range.sampleNanos())
          .putLong(offset + Long.BYTES, range.upperEstimateNanos());
    }
  }

  /** Returns the response with {@code result} to an encoded request, whatever its operation. */
  public static Response createResponse(ByteReader encodedRequest, Result result, long clockNanos) {
    encodedRequest.skip(Long.BYTES);
    long sequence = encodedRequest.readVarLong();
    encodedRequest.readVarLong();
    return new Response(sequence, encodedRequest.readVarInt(), result, clockNanos);
  }
}
