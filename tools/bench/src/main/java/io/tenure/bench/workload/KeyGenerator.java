package io.tenure.bench.workload;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Maps popularity ranks to keys. A rank's key depends on neither the seed nor the key count, so
 * runs share preloaded data.
 */
public final class KeyGenerator {
  private static final int ID_DIGITS = 8;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private final byte[] prefix;
  private final int minSize;
  private final int sizeCount;

  public KeyGenerator(String keyPrefix, KeyspaceSpec spec) {
    prefix = (keyPrefix + spec.name + "/").getBytes(StandardCharsets.UTF_8);
    minSize = Math.max(spec.minKeySize, prefix.length + ID_DIGITS);
    if (minSize > spec.maxKeySize) {
      throw new IllegalArgumentException(
          "max_key_size of keyspace %s is %d; the key prefix, the name and the id need %d bytes"
              .formatted(spec.name, spec.maxKeySize, minSize));
    }
    sizeCount = spec.maxKeySize - minSize + 1;
  }

  public String createKey(int rank) {
    // Multiplication by an odd number is a bijection: ids are unique, and hot keys are not
    // adjacent.
    int id = (rank + 1) * 0x9E3779B1;
    byte[] key = Arrays.copyOf(prefix, minSize + (id >>> 8) % sizeCount);
    for (int i = prefix.length; i < key.length; i++) {
      id = Integer.rotateLeft(id, 4);
      key[i] = HEX_DIGITS[id & 0xF];
    }
    return new String(key, StandardCharsets.UTF_8);
  }

  /**
   * Returns a sampler of ranks from 0 that takes constant time and memory. An {@code exponent} of 0
   * is uniform.
   */
  public static IntSupplier createRankSampler(
      int keyCount, double exponent, RandomGenerator random) {
    if (exponent == 0) {
      return () -> random.nextInt(keyCount);
    }
    DiscreteSampler sampler =
        RejectionInversionZipfSampler.of(random::nextLong, keyCount, exponent);
    return () -> sampler.sample() - 1;
  }
}
