package io.tenure.bench.driver.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.bench.driver.BatchDelivery;
import io.tenure.bench.driver.ChangeStream;
import io.tenure.client.FeedCursor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/** Reads server-sent events, and resumes a broken stream at its last complete event. */
final class HttpChangeStream implements ChangeStream {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);
  private static final Map<String, Kind> KINDS_BY_NAME =
      Map.of(
          "put",
          Kind.PUT,
          "delete",
          Kind.DELETE,
          "lock_grant",
          Kind.LOCK_GRANT,
          "lock_release",
          Kind.LOCK_RELEASE,
          "lock_expire",
          Kind.LOCK_EXPIRY);

  private record Event(String type, String data, String id) {}

  private final BlockingQueue<Event> events = new ArrayBlockingQueue<>(4);
  private final Thread receiver;
  private String cursor;

  HttpChangeStream(HttpCalls calls, String startCursor) {
    cursor = startCursor;
    receiver =
        Thread.startVirtualThread(
            () -> {
              try {
                events.put(new Event("failure", receiveEvents(calls, startCursor), ""));
              } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
              }
            });
  }

  static String fetchLatestCursor(HttpCalls calls) {
    try (BufferedReader reader = openReader(calls, Map.of("from", "latest"))) {
      return readEvent(reader)
          .orElseThrow(() -> new IOException("the feed ended before its first event"))
          .id;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public void poll(Duration timeout, Listener listener) throws IOException, InterruptedException {
    Event event = events.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    if (event == null) {
      return;
    }
    if (!event.type.equals("changes")) {
      throw new IOException("the feed failed: " + event.data);
    }
    BatchDelivery delivery = new BatchDelivery(listener);
    for (JsonNode change : HttpCalls.MAPPER.readTree(event.data).path("changes")) {
      Kind kind = KINDS_BY_NAME.get(change.path("kind").asText());
      if (kind != null) {
        delivery.addChange(
            change.path("partition").asInt(),
            change.path("index").asLong(),
            kind,
            change.path("key").asText(),
            HttpCalls.decodeValue(change),
            change.path("lease").asLong());
      }
    }
    cursor = event.id;
    delivery.endBatch();
  }

  @Override
  public String saveCursor() {
    return cursor;
  }

  @Override
  public void drain(ChangeStream.Position end, Listener listener)
      throws IOException, InterruptedException {
    FeedCursor endCursor = FeedCursor.parse(end.cursor());
    long startNanos = System.nanoTime();
    while (!FeedCursor.parse(cursor).hasReached(endCursor)) {
      if (System.nanoTime() - startNanos > DRAIN_TIMEOUT.toNanos()) {
        throw new IOException(
            "the feed did not reach its end within %d s".formatted(DRAIN_TIMEOUT.toSeconds()));
      }
      poll(Duration.ofSeconds(1), listener);
    }
  }

  @Override
  public void close() {
    receiver.interrupt();
  }

  /** Returns the reason why no endpoint serves the feed any longer. */
  private String receiveEvents(HttpCalls calls, String startCursor) throws InterruptedException {
    String receivedCursor = startCursor;
    while (true) {
      try (BufferedReader reader = openReader(calls, Map.of("cursor", receivedCursor))) {
        for (Optional<Event> event = readEvent(reader);
            event.isPresent();
            event = readEvent(reader)) {
          if (event.get().id.isEmpty()) {
            return event.get().data;
          }
          events.put(event.get());
          receivedCursor = event.get().id;
        }
      } catch (IOException exception) {
        return exception.toString();
      }
    }
  }

  private static BufferedReader openReader(HttpCalls calls, Map<String, String> parameters)
      throws IOException {
    return new BufferedReader(
        new InputStreamReader(calls.openFeed(parameters), StandardCharsets.UTF_8));
  }

  /** Returns an empty result if the stream ends or breaks before the next event is complete. */
  private static Optional<Event> readEvent(BufferedReader reader) {
    Map<String, String> fields = new HashMap<>();
    try {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        int separatorIndex = line.indexOf(": ");
        if (separatorIndex > 0) {
          fields.put(line.substring(0, separatorIndex), line.substring(separatorIndex + 2));
        } else if (line.isEmpty() && !fields.isEmpty()) {
          return Optional.of(
              new Event(
                  fields.getOrDefault("event", ""),
                  fields.getOrDefault("data", ""),
                  fields.getOrDefault("id", "")));
        }
      }
      return Optional.empty();
    } catch (IOException exception) {
      return Optional.empty();
    }
  }
}
