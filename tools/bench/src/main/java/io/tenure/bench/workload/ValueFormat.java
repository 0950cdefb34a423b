package io.tenure.bench.workload;

import io.tenure.runtime.Checksums;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The header that makes a value self-describing: a checksum of the key and the rest of the value,
 * the send time and a unique write id.
 */
public final class ValueFormat {
  public static final int HEADER_BYTES = 16;

  private static final int TIME_OFFSET = 4;
  private static final int WRITE_ID_OFFSET = 8;

  /** The send time is 32 bits in units of 16 µs, so ages up to 9 hours are unambiguous. */
  private static final int TIME_SHIFT = 14;

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ValueFormat() {}

  static void writeHeader(String key, byte[] value, long writeId, long sendNanos) {
    INT_VIEW.set(value, TIME_OFFSET, (int) (sendNanos >> TIME_SHIFT));
    LONG_VIEW.set(value, WRITE_ID_OFFSET, writeId);
    INT_VIEW.set(value, 0, computeChecksum(key, value));
  }

  /** Returns whether the generator created exactly {@code value} for {@code key}. */
  public static boolean isIntact(String key, byte[] value) {
    return value.length >= HEADER_BYTES
        && (int) INT_VIEW.get(value, 0) == computeChecksum(key, value);
  }

  public static long getWriteId(byte[] value) {
    return (long) LONG_VIEW.get(value, WRITE_ID_OFFSET);
  }

  /** Returns the time since the write's intended send time. */
  public static long getAgeNanos(byte[] value, long nowNanos) {
    int age = (int) (nowNanos >> TIME_SHIFT) - (int) INT_VIEW.get(value, TIME_OFFSET);
    return (long) age << TIME_SHIFT;
  }

  private static int computeChecksum(String key, byte[] value) {
    return Checksums.computeChecksum(value, TIME_OFFSET, value.length - TIME_OFFSET)
        ^ key.hashCode();
  }
}
