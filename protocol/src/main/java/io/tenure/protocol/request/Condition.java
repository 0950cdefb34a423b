package io.tenure.protocol.request;

import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;

/**
 * A precondition of an {@link Operation.Transaction}. {@link LockHeld} fails with {@code
 * STALE_TOKEN}, {@link HoldoffElapsed} with {@code LOCK_HELD}, the others with {@code
 * CONDITION_FAILED}.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface Condition {
  /** Returns the key or the lock name. */
  byte[] key();

  void encode(ByteWriter writer);

  static Condition decode(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case VersionEquals.TYPE -> new VersionEquals(reader.readBytes(), reader.readVarLong());
      case Absent.TYPE -> new Absent(reader.readBytes());
      case Present.TYPE -> new Present(reader.readBytes());

      case LockHeld.TYPE -> new LockHeld(reader.readBytes(), reader.readVarLong());
      case HoldoffElapsed.TYPE -> new HoldoffElapsed(reader.readBytes(), reader.readVarLong());
      case ValueEquals.TYPE -> new ValueEquals(reader.readBytes(), reader.readBytes());
      default -> throw new UnsupportedOperationTypeException("condition", type);
    };
  }

  /** The key has {@code version}. An absent key has version 0. */
  record VersionEquals(byte[] key, long version) implements Condition {
    static final int TYPE = 0;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
      writer.writeVarLong(version);
    }
  }

  /** The key exists and has {@code value}. */
  record ValueEquals(byte[] key, byte[] value) implements Condition {
    static final int TYPE = 6;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
      writer.writeBytes(value);
    }
  }

  /** The key does not exist. */
  record Absent(byte[] key) implements Condition {
    static final int TYPE = 1;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
    }
  }

  /** The key exists. */
  record Present(byte[] key) implements Condition {
    static final int TYPE = 2;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
    }
  }

  /**
   * The partition of {@code key} grants locks, and a hold of {@code periodMillis} that a restore or
   * a forced recovery has lost must have ended (R15).
   */
  record HoldoffElapsed(byte[] key, long periodMillis) implements Condition {
    static final int TYPE = 5;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
      writer.writeVarLong(periodMillis);
    }
  }

  /**
   * The current grant of the lock named {@code key} has {@code token}. The lock may be in any
   * partition (R18).
   */
  record LockHeld(byte[] key, long token) implements Condition {
    static final int TYPE = 4;

    @Override
    public void encode(ByteWriter writer) {
      writer.writeByte(TYPE);
      writer.writeBytes(key);
      writer.writeVarLong(token);
    }
  }
}
