package io.tenure.bench.workload;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;

/** Creates each value with one copy from a pregenerated pool. Thread-safe. */
public final class ValueGenerator {
  /** Large enough that two values in one compression window rarely overlap in the pool. */
  private static final int POOL_BYTES = 8 << 20;

  private static final double LOG_NORMAL_SIGMA = 1;
  private static final int TOKEN_BYTES = 30;
  private static final List<String> STATES = List.of("queued", "running", "inspected", "shipped");

  private final ValueSpec spec;
  private final double logNormalMu;
  private final byte[] pool = new byte[POOL_BYTES];

  public ValueGenerator(ValueSpec spec, RandomGenerator random) {
    this.spec = spec;
    this.logNormalMu = Math.log((double) spec.size) - LOG_NORMAL_SIGMA * LOG_NORMAL_SIGMA / 2;
    switch (spec.content) {
      case RANDOM -> random.nextBytes(pool);
      case JSON -> fillWithJson(ByteBuffer.wrap(pool), random);
    }
  }

  public ValueSpec getSpec() {
    return spec;
  }

  public byte[] createValue(String key, long writeId, long sendNanos, RandomGenerator random) {
    int size =
        switch (spec.distribution) {
          case FIXED -> (int) spec.size;
          case LOG_NORMAL ->
              Math.clamp(
                  Math.round(Math.exp(logNormalMu + LOG_NORMAL_SIGMA * random.nextGaussian())),
                  ValueFormat.HEADER_BYTES,
                  (int) spec.maxSize);
        };
    int offset = random.nextInt(POOL_BYTES - size);
    byte[] value = Arrays.copyOfRange(pool, offset, offset + size);
    ValueFormat.writeHeader(key, value, writeId, sendNanos);
    return value;
  }

  private static void fillWithJson(ByteBuffer buffer, RandomGenerator random) {
    byte[] token = new byte[TOKEN_BYTES];
    while (buffer.hasRemaining()) {
      random.nextBytes(token);
      String object =
          "{\"serial_number\":\""
              + Base64.getEncoder().encodeToString(token)
              + "\",\"quantity\":"
              + random.nextInt(100)
              + ",\"production_state\":\""
              + STATES.get(random.nextInt(STATES.size()))
              + "\"},";
      buffer.put(
          object.getBytes(StandardCharsets.US_ASCII),
          0,
          Math.min(object.length(), buffer.remaining()));
    }
  }
}
