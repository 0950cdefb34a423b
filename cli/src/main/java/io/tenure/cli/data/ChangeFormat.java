package io.tenure.cli.data;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.cli.common.JsonLines;
import io.tenure.cli.common.PlainText;
import io.tenure.client.Change;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The line that stands for a change. */
final class ChangeFormat {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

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
    return json.put("token", findToken(change))
        .put("lease", findLease(change))
        .put("id", change.id())
        .put("expiry", change.isExpiry())
        .put("snapshot", change.isSnapshot())
        .put("ttl_ms", change.ttl().map(Duration::toMillis).orElse(null))
        .put("time", change.time().map(TIME_FORMAT::format).orElse(null))
        .put("principal", change.principal().orElse(null))
        .toString();
  }

  private static @Nullable Long findToken(Change change) {
    return change.token() == 0 ? null : change.token();
  }

  private static @Nullable String findLease(Change change) {
    return change.lease() == 0 ? null : Long.toString(change.lease());
  }
}
