package io.tenure.cli.data;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.client.Change;
import io.tenure.client.FeedCursor;
import io.tenure.client.consumer.AssignedShard;
import io.tenure.http.api.LockJson;
import io.tenure.runtime.Timestamps;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The line that stands for a change. */
final class ChangeFormat {
  private ChangeFormat() {}

  static String formatColumns(Change change) {
    return String.join(
        "\t",
        Integer.toString(change.partition()),
        Long.toString(change.index()),
        PlainText.formatConstant(change.kind()),
        PlainText.escapeText(change.key()),
        PlainText.escapeBytes(change.value()),
        Objects.toString(findToken(change), ""),
        Objects.toString(findLease(change), ""));
  }

  static String formatJson(Change change) {
    ObjectNode json =
        JsonLines.createObject()
            .put("partition", change.partition())
            .put("index", change.index())
            .put("kind", PlainText.formatConstant(change.kind()))
            .put("key", change.key());
    if (change.kind() == Change.Kind.PUT) {
      JsonLines.putBytes(json, "value", change.value());
    } else {
      json.putNull("value");
    }
    LockJson.putMode(json, change.lockMode());
    json.put("token", findToken(change))
        .put("lease", findLease(change))
        .put("id", change.id())
        .put("expiry", change.isExpiry())
        .put("snapshot", change.isSnapshot())
        .put("ttl_ms", change.ttl().map(Duration::toMillis).orElse(null))
        .put("time", change.time().map(Timestamps::formatTime).orElse(null))
        .put("principal", change.principal().orElse(null));
    change
        .transactionId()
        .ifPresent(
            id ->
                change
                    .transactionPartitions()
                    .forEach(
                        json.put("transaction_id", id).putArray("transaction_partitions")::add));
    return json.toString();
  }

  /** Returns the line that ends a batch whose cursors the application stores. */
  static String formatCursors(Map<AssignedShard, FeedCursor> cursors) {
    ObjectNode json = JsonLines.createObject().put("kind", "cursors");
    ArrayNode array = json.putArray("cursors");
    cursors.forEach(
        (shard, cursor) ->
            array
                .addObject()
                .put("shard", shard.index())
                .put("token", shard.fencingToken())
                .put("cursor", cursor.toString()));
    return json.toString();
  }

  private static @Nullable Long findToken(Change change) {
    return change.token() == 0 ? null : change.token();
  }

  private static @Nullable String findLease(Change change) {
    return change.lease() == 0 ? null : Long.toString(change.lease());
  }
}
