package io.tenure.bench.workload;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.tenure.protocol.Limits;
import io.tenure.yaml.StrictYaml;

/** The size and content of a keyspace's values. */
public final class ValueSpec {
  /**
   * The size of every value, or the mean of a log-normal distribution before it is cut at {@link
   * #maxSize}.
   */
  @JsonDeserialize(using = StrictYaml.SizeDeserializer.class)
  public long size = 512;

  @JsonDeserialize(using = StrictYaml.SizeDeserializer.class)
  public long maxSize = Limits.MAX_VALUE_BYTES;

  public Distribution distribution = Distribution.FIXED;
  public Content content = Content.JSON;

  /** The distribution of sizes. */
  public enum Distribution {
    FIXED,
    LOG_NORMAL
  }

  /** JSON-like text that compresses about 2:1, or incompressible bytes. */
  public enum Content {
    JSON,
    RANDOM
  }

  void validate(String path) {
    Limits.checkRange(path + "size", size, ValueFormat.HEADER_BYTES, Limits.MAX_VALUE_BYTES);
    Limits.checkRange(path + "max_size", maxSize, size, Limits.MAX_VALUE_BYTES);
  }
}
