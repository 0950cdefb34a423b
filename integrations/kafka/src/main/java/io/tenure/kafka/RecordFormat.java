package io.tenure.kafka;

import io.tenure.client.Change;
import java.time.Duration;
import java.util.Date;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** Turns changes into Connect's records. The fields are those of {@code tenure feed --json}. */
final class RecordFormat {
  private static final Schema CHANGE_SCHEMA =
      SchemaBuilder.struct()
          .name("io.tenure.Change")
          .version(1)
          .field("id", Schema.STRING_SCHEMA)
          .field("partition", Schema.INT32_SCHEMA)
          .field("index", Schema.INT64_SCHEMA)
          .field("kind", Schema.STRING_SCHEMA)
          .field("key", Schema.STRING_SCHEMA)
          .field("value", Schema.OPTIONAL_BYTES_SCHEMA)
          .field("token", Schema.OPTIONAL_INT64_SCHEMA)
          .field("lease", Schema.OPTIONAL_STRING_SCHEMA)
          .field("permits", Schema.OPTIONAL_INT32_SCHEMA)
          .field("weight", Schema.OPTIONAL_INT32_SCHEMA)
          .field("expiry", Schema.BOOLEAN_SCHEMA)
          .field("snapshot", Schema.BOOLEAN_SCHEMA)
          .field("ttl_ms", Schema.OPTIONAL_INT64_SCHEMA)
          .field("time", Timestamp.builder().optional().build())
          .field("principal", Schema.OPTIONAL_STRING_SCHEMA)
          .field("transaction_id", Schema.OPTIONAL_STRING_SCHEMA)
          .field(
              "transaction_partitions", SchemaBuilder.array(Schema.INT32_SCHEMA).optional().build())
          .build();

  private final String topic;
  private final String heartbeatTopic;
  private final int topicPartitionCount;
  private final boolean valueOnly;

  RecordFormat(SourceConfig config) {
    topic = config.getString(SourceConfig.TOPIC);
    heartbeatTopic = config.getHeartbeatTopic();
    topicPartitionCount = config.getInt(SourceConfig.TOPIC_PARTITIONS);
    valueOnly = config.hasValueFormat();
  }

  /** The record's timestamp is the producer's, so that a backlog does not expire in the topic. */
  SourceRecord createRecord(Change change, Shard shard, Map<String, ?> offset) {
    String key = change.key();
    byte[] value = change.kind() == Change.Kind.PUT ? change.value() : null;
    SourceRecord record =
        new ChangeRecord(
            shard,
            offset,
            topic,
            topicPartitionCount == 0 ? null : change.partition() % topicPartitionCount,
            key.isEmpty() ? formatKeylessName(change) : key,
            valueOnly ? Schema.OPTIONAL_BYTES_SCHEMA : CHANGE_SCHEMA,
            valueOnly ? value : createStruct(change, key, value));
    if (valueOnly) {
      record.headers().addString("tenure.id", change.id()).addLong("tenure.index", change.index());
    }
    return record;
  }

  /** Returns a tombstone, which most transformations pass unchanged. */
  SourceRecord createHeartbeat(Shard shard, Map<String, ?> offset) {
    return new SourceRecord(
        shard.sourcePartition(),
        offset,
        heartbeatTopic,
        Schema.STRING_SCHEMA,
        "shard-" + shard.index(),
        null,
        null);
  }

  /** Keeps the changes of a lease in one Kafka partition. */
  private static String formatKeylessName(Change change) {
    return change.lease() == 0 ? "partition-" + change.partition() : "lease-" + change.lease();
  }

  private static Struct createStruct(Change change, String key, byte @Nullable [] value) {
    boolean shared = change.lockMode().permits() != 0;
    String transactionId = change.transactionId().orElse(null);
    return new Struct(CHANGE_SCHEMA)
        .put("id", change.id())
        .put("partition", change.partition())
        .put("index", change.index())
        .put("kind", SourceConfig.formatKind(change.kind()))
        .put("key", key)
        .put("value", value)
        .put("token", change.token() == 0 ? null : change.token())
        .put("lease", change.lease() == 0 ? null : Long.toString(change.lease()))
        .put("permits", shared ? change.lockMode().permits() : null)
        .put("weight", shared ? change.lockMode().weight() : null)
        .put("expiry", change.isExpiry())
        .put("snapshot", change.isSnapshot())
        .put("ttl_ms", change.ttl().map(Duration::toMillis).orElse(null))
        .put("time", change.time().map(Date::from).orElse(null))
        .put("principal", change.principal().orElse(null))
        .put("transaction_id", transactionId)
        .put(
            "transaction_partitions",
            transactionId == null ? null : change.transactionPartitions());
  }
}
