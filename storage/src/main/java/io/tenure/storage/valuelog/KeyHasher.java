package io.tenure.storage.valuelog;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * SipHash-2-4 with a 128-bit result. The index compares only hashes, so the secret keeps a client
 * from choosing keys that collide.
 */
record KeyHasher(long secret0, long secret1) {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  KeyHash computeHash(byte[] key) {
    long v0 = secret0 ^ 0x736f6d6570736575L;
    long v1 = secret1 ^ 0x646f72616e646f6dL ^ 0xee;
    long v2 = secret0 ^ 0x6c7967656e657261L;
    long v3 = secret1 ^ 0x7465646279746573L;
    long high = 0;
    int wordCount = key.length / Long.BYTES + 1;
    // One step for each word of the key, and one for each half of the result.
    for (int step = 0; step < wordCount + 2; step++) {
      long word = 0;
      if (step < wordCount) {
        word = readWord(key, step * Long.BYTES);
        v3 ^= word;
      } else if (step == wordCount) {
        v2 ^= 0xee;
      } else {
        high = v0 ^ v1 ^ v2 ^ v3;
        v1 ^= 0xdd;
      }
      for (int round = step < wordCount ? 2 : 4; round > 0; round--) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= word;
    }
    return new KeyHash(high, (v0 ^ v1 ^ v2 ^ v3) & ~Location.MASK);
  }

  /** The last word has the remaining bytes, and the key's length in its top byte. */
  private static long readWord(byte[] key, int offset) {
    if (offset + Long.BYTES <= key.length) {
      return (long) WORDS.get(key, offset);
    }
    long word = (long) key.length << 56;
    for (int i = offset; i < key.length; i++) {
      word |= (key[i] & 0xFFL) << (Byte.SIZE * (i - offset));
    }
    return word;
  }
}
