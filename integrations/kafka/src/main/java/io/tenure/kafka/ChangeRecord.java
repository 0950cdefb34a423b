package io.tenure.kafka;

import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record that equals only itself. A worker keeps the records of a transaction in a hash map, and
 * the inherited hash code would compute each one's {@linkplain Shard#createOffset offset}.
 */
final class ChangeRecord extends SourceRecord {
  ChangeRecord(
      Shard shard,
      Map<String, ?> offset,
      String topic,
      @Nullable Integer topicPartition,
      String key,
      Schema valueSchema,
      @Nullable Object value) {
    super(
        shard.sourcePartition(),
        offset,
        topic,
        topicPartition,
        Schema.STRING_SCHEMA,
        key,
        valueSchema,
        value);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }
}
