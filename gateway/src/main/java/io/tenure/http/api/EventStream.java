package io.tenure.http.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tenure.client.Change;
import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.http.server.ApiError;
import io.tenure.http.server.ApiException;
import io.tenure.http.server.Exchange;
import io.tenure.http.server.Json;
import io.tenure.runtime.Timestamps;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes a feed as server-sent events. An event holds a whole batch and the cursor after it, so a
 * reader receives both or neither.
 */
final class EventStream {
  static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);

  /** Lets an expired cursor fail before the status line is sent. */
  private static final Duration FIRST_POLL_TIMEOUT = Duration.ofMillis(250);

  /** Limits the bandwidth of events that are mostly cursor. */
  private static final long CURSOR_BYTES_PER_SECOND = 256 << 10;

  /** A change is held decoded, as a JSON tree and in part as its bytes. */
  private static final int EVENT_COPY_COUNT = 4;

  private static final int FREE_EVENT_KIBIBYTES = 16;

  private final Exchange exchange;
  private Function<FeedCursor, String> idFormatter = FeedCursor::toString;
  private boolean inSnapshot;

  /** A reader keeps no id from an earlier response once this one has ended an event or comment. */
  private String lastId;

  EventStream(Exchange exchange) {
    this.exchange = exchange;
    this.lastId = exchange.getHeader("Last-Event-ID");
  }

  void useShortIds(ShortEventIds ids) {
    idFormatter = ids::formatId;
  }

  /**
   * Blocks until {@code reader} is finished. {@code requestedCursor} is null for any other start.
   */
  void copyBatches(FeedReader reader, @Nullable FeedCursor requestedCursor) {
    FeedCursor start = reader.cursor();
    inSnapshot = !start.isSnapshotComplete();
    if (requestedCursor == null || !requestedCursor.hasReached(start)) {
      // The caller saves the resolved start before it applies a change (R15).
      sendChanges(List.of(), start);
    } else {
      sendChanges(
          reader.poll(FIRST_POLL_TIMEOUT).map(FeedBatch::changes).orElse(List.of()),
          reader.cursor());
    }
    copyRemainder(reader, batch -> sendChanges(batch.changes(), batch.cursor()));
  }

  /**
   * Blocks until {@code reader} is closed. A large event takes its KiB from {@code memory} while it
   * is written.
   */
  void copyWatch(FeedReader reader, @Nullable FeedCursor requestedCursor, Semaphore memory) {
    inSnapshot = requestedCursor == null || !requestedCursor.isSnapshotComplete();
    sendHeartbeat();
    copyRemainder(
        reader,
        batch -> {
          int kibibytes =
              batch.changes().stream()
                      .mapToInt(
                          change ->
                              EVENT_COPY_COUNT
                                  * (change.keyBuffer().remaining()
                                      + change.valueBuffer().remaining()))
                      .sum()
                  >> 10;
          int permitCount = kibibytes < FREE_EVENT_KIBIBYTES ? 0 : kibibytes;
          if (!memory.tryAcquire(permitCount)) {
            throw new ApiException(
                ApiError.OVERLOADED,
                "unread watch events fill an eighth of this process's heap; resume with the last"
                    + " event id");
          }
          try {
            sendChanges(batch.changes(), batch.cursor());
          } finally {
            memory.release(permitCount);
          }
        });
  }

  /** A heartbeat keeps the reader here, so a server that is cut off ends the stream instead. */
  void sendHeartbeat() {
    if (exchange.isStreaming()) {
      exchange.checkServerReady();
    }
    exchange.sendEventBytes(encodeText(":" + formatEnding(exchange.isStreaming() ? "" : lastId)));
  }

  private void copyRemainder(FeedReader reader, Consumer<FeedBatch> sender) {
    while (!reader.isFinished()) {
      reader.poll(HEARTBEAT_INTERVAL).ifPresentOrElse(sender, this::sendHeartbeat);
    }
    sendEvent("end", Json.createObject(), "");
  }

  /** Repeats the last id if {@code id} is empty. Returns the size of the event's data. */
  int sendEvent(String type, JsonNode data, String id) {
    lastId = id.isEmpty() ? lastId : id;
    return exchange.sendEventJson(
        encodeText("event: " + type + "\ndata: "), data, encodeText(formatEnding(lastId)));
  }

  private static String formatEnding(String id) {
    return id.isEmpty() ? "\n\n" : "\nid: " + id + "\n\n";
  }

  static ObjectNode encodeChanges(List<Change> changes) {
    ObjectNode data = Json.createObject();
    ArrayNode array = data.putArray("changes");
    changes.forEach(change -> putChange(array.addObject(), change));
    return data;
  }

  private void sendChanges(List<Change> changes, FeedCursor cursor) {
    ObjectNode data = encodeChanges(changes);
    boolean snapshotComplete = cursor.isSnapshotComplete();
    // An expired cursor starts a snapshot in the middle of a stream.
    if (snapshotComplete && (inSnapshot || changes.stream().anyMatch(Change::isSnapshot))) {
      data.put("snapshot_complete", true);
    }
    inSnapshot = !snapshotComplete;
    String id = idFormatter.apply(cursor);
    int dataBytes = sendEvent("changes", data, id);
    LockSupport.parkNanos(
        TimeUnit.SECONDS.toNanos(Math.max(0, id.length() - dataBytes)) / CURSOR_BYTES_PER_SECOND);
  }

  private static void putChange(ObjectNode json, Change change) {
    json.put("id", change.id())
        .put("partition", change.partition())
        .put("index", change.index())
        .put("kind", Json.formatConstant(change.kind()))
        .put("key", change.key());
    if (change.kind() == Change.Kind.PUT) {
      ResultJson.putValue(json, change.value());
    }
    if (change.token() != 0) {
      json.put("token", change.token());
    }
    ResultJson.putLease(json, change.lease());
    LockJson.putMode(json, change.lockMode());
    change.ttl().ifPresent(ttl -> json.put("ttl_ms", ttl.toMillis()));
    change.time().ifPresent(time -> json.put("time", Timestamps.formatTime(time)));
    change.principal().ifPresent(principal -> json.put("principal", principal));
    change
        .transactionId()
        .ifPresent(
            id ->
                change
                    .transactionPartitions()
                    .forEach(
                        json.put("transaction_id", id).putArray("transaction_partitions")::add));
    if (change.isExpiry()) {
      json.put("expiry", true);
    }
    if (change.isSnapshot()) {
      json.put("snapshot", true);
    }
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
