package io.tenure.verification.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.verification.audit.HttpRequests.Message;
import io.tenure.verification.audit.Reply.Outcome;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API with the retry rules of docs/http-api.md. Each attempt picks a random node.
 */
final class HttpApi implements Api {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int PAGE_SIZE = 20;
  private static final int MAX_ATTEMPTS = 3;

  /** The short timeouts make a retry race with its earlier attempt. */
  private static final long[] TIMEOUTS_MILLIS = {10, 300, 2000, 2000, 2000, 2000, 2000, 12_000};

  private static final Duration STREAM_TIMEOUT = Duration.ofSeconds(5);

  /** Three times the interval of a stream's heartbeats. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  private static final double REPETITION_PROBABILITY = 0.1;

  private final HttpClient client;
  private final List<URI> nodes;
  private final String accessToken;
  private final Recording recording;

  /** The first write is always repeated, so that a run of few calls tests idempotency keys too. */
  private volatile boolean hasRepeatedCall;

  private record Result(Outcome outcome, JsonNode body) {}

  /**
   * @param accessToken empty to send none
   */
  HttpApi(HttpClient client, List<URI> nodes, String accessToken, Recording recording) {
    this.client = client;
    this.nodes = nodes;
    this.accessToken = accessToken;
    this.recording = recording;
  }

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public Reply execute(Request request) throws InterruptedException {
    Message message = HttpRequests.createMessage(request);
    String idempotencyKey = request.isRead() ? "" : UUID.randomUUID().toString();
    long startNanos = System.nanoTime();
    long firstAttemptMillis = System.currentTimeMillis();
    Result first = sendWithRetries(message, idempotencyKey, firstAttemptMillis, request.waitMillis);
    if (request.type == Request.CallType.GET_ATOMICALLY && first.outcome() == Outcome.OK) {
      return Reply.ofValue(
          0,
          request.keys.stream()
              .map(key -> first.body().path("values").path(key).path("value").asText())
              .collect(Collectors.joining(",")));
    }
    Reply reply = createReply(first, startNanos);
    if (!request.isRead()
        && request.waitMillis == 0
        && request.type != Request.CallType.CLAIM // Its repetition fails once the grant has ended.
        && isFinal(first)
        && (!hasRepeatedCall
            || ThreadLocalRandom.current().nextDouble() < REPETITION_PROBABILITY)) {
      Result second = sendAttempt(message, idempotencyKey, firstAttemptMillis, STREAM_TIMEOUT);
      if (isFinal(second)) {
        hasRepeatedCall = true;
        recording.addEvent(new Event.Repetition(request, reply, createReply(second, startNanos)));
      }
    }
    return reply;
  }

  /** Sends {@code requests}, which are all gets or all plain puts, and returns a reply for each. */
  List<Reply> executeBatch(List<Request> requests) throws InterruptedException {
    boolean isRead = requests.getFirst().isRead();
    Result result =
        sendWithRetries(
            HttpRequests.createBatch(requests),
            isRead ? "" : UUID.randomUUID().toString(),
            System.currentTimeMillis(),
            0);
    JsonNode body = result.body();
    if (body.path("error").asText().equals("unknown_path")) {
      // The last attempt reached an earlier release.
      return Collections.nCopies(requests.size(), Reply.ofError(Outcome.UNKNOWN, body.toString()));
    }
    if (result.outcome() != Outcome.OK) {
      return Collections.nCopies(requests.size(), createReply(result, 0));
    }
    if (!isRead) {
      return body.path("versions").valueStream().map(it -> Reply.ofVersion(it.asLong())).toList();
    }
    Map<String, Reply> repliesByKey = new HashMap<>();
    for (JsonNode row : body.path("keys")) {
      repliesByKey.put(
          row.path("key").asText(),
          Reply.ofValue(row.path("version").asLong(), row.path("value").asText()));
    }
    return requests.stream()
        .map(get -> repliesByKey.getOrDefault(get.key, Reply.ofVersion(0)))
        .toList();
  }

  @Override
  public long renewLock(Reply grant) throws InterruptedException {
    String path = "/v1/leases/%s/renew".formatted(Long.toUnsignedString(grant.lease()));
    long startNanos = System.nanoTime();
    Result result = sendWithRetries(HttpRequests.createPost(path, Map.of()), "", 0, 0);
    return createReply(result, startNanos).deadlineNanos();
  }

  @Override
  public void stopRenewals() {}

  @Override
  public Optional<List<Event.Row>> scanKeys(String prefix) throws InterruptedException {
    String target =
        "/v1/keys?limit=%d&prefix=%s".formatted(PAGE_SIZE, HttpRequests.encodeText(prefix));
    List<Event.Row> rows = new ArrayList<>();
    for (String startAfter = ""; ; ) {
      Result page = sendWithRetries(new Message("GET", target + startAfter, ""), "", 0, 0);
      if (page.outcome() != Outcome.OK) {
        requireTransient(page);
        return Optional.empty();
      }
      for (JsonNode row : page.body().path("keys")) {
        rows.add(
            new Event.Row(
                row.path("key").asText(),
                row.path("version").asLong(),
                row.path("value").asText()));
      }
      if (!page.body().has("next_start_after")) {
        return Optional.of(rows);
      }
      startAfter =
          "&start_after=" + HttpRequests.encodeText(page.body().path("next_start_after").asText());
    }
  }

  @Override
  public boolean readFeed(
      String prefix,
      String cursor,
      boolean untilCaughtUp,
      BiPredicate<List<FeedEntry>, String> listener)
      throws InterruptedException {
    String target =
        "/v1/feed?from=snapshot&prefix=%s&until_caught_up=%b"
            .formatted(HttpRequests.encodeText(prefix), untilCaughtUp);
    return readStream(target, cursor, listener);
  }

  @Override
  public void readWatch(
      WatchTarget target, String cursor, BiPredicate<List<FeedEntry>, String> listener)
      throws InterruptedException {
    String parameter = target.kind().name().toLowerCase(Locale.ROOT);
    readStream(
        "/v1/watch?%s=%s".formatted(parameter, HttpRequests.encodeText(target.name())),
        cursor,
        listener);
  }

  private boolean readStream(
      String target, String cursor, BiPredicate<List<FeedEntry>, String> listener)
      throws InterruptedException {
    HttpRequest.Builder request = buildRequest(new Message("GET", target, ""), STREAM_TIMEOUT);
    if (!cursor.equals(SNAPSHOT)) {
      request.header("Last-Event-ID", cursor);
    }
    try {
      HttpResponse<InputStream> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
      try (BufferedReader lines =
          new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
        if (response.statusCode() == 200) {
          return readEvents(lines, listener);
        }
        requireTransient(createResult(MAPPER.readTree(lines)));
      }
    } catch (IOException _) {
      // The caller resumes on another node.
    }
    return false;
  }

  private static boolean readEvents(
      BufferedReader lines, BiPredicate<List<FeedEntry>, String> listener)
      throws IOException, InterruptedException {
    String type = "";
    String data = "";
    String cursor = "";
    for (String line = readLine(lines); line != null; line = readLine(lines)) {
      String text = line.substring(line.indexOf(':') + 1).strip();
      if (line.startsWith("event:")) {
        type = text;
      } else if (line.startsWith("data:")) {
        data = text;
      } else if (line.startsWith("id:")) {
        cursor = text;
      } else if (line.isEmpty() && !type.isEmpty()) {
        if (type.equals("failure")) {
          requireTransient(createResult(MAPPER.readTree(data)));
        }
        if (!type.equals("changes") || !listener.test(parseChanges(data), cursor)) {
          return type.equals("end");
        }
        type = "";
      }
    }
    return false;
  }

  /** A machine that loses power closes no connection, so only silence reveals it. */
  private static @Nullable String readLine(BufferedReader lines)
      throws IOException, InterruptedException {
    FutureTask<@Nullable String> line = new FutureTask<>(lines::readLine);
    Thread.startVirtualThread(line);
    try {
      return line.get(SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(e);
    } finally {
      line.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private static List<FeedEntry> parseChanges(String data) throws IOException {
    List<FeedEntry> entries = new ArrayList<>();
    for (JsonNode change : MAPPER.readTree(data).path("changes")) {
      entries.add(
          new FeedEntry(
              change.path("id").asText(),
              change.path("partition").asInt(),
              change.path("index").asLong(),
              change.path("kind").asText(),
              change.path("key").asText(),
              change.path("value").asText(),
              change.path("token").asLong(),
              change.path("lease").asLong(),
              change.path("expiry").asBoolean()));
    }
    return entries;
  }

  private Result sendWithRetries(
      Message message, String idempotencyKey, long firstAttemptMillis, long waitMillis)
      throws InterruptedException {
    Result failure = new Result(Outcome.REFUSED, MAPPER.missingNode());
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      long timeoutMillis =
          TIMEOUTS_MILLIS[ThreadLocalRandom.current().nextInt(TIMEOUTS_MILLIS.length)];
      Result result =
          sendAttempt(
              message,
              idempotencyKey,
              firstAttemptMillis,
              Duration.ofMillis(waitMillis + timeoutMillis));
      if (isFinal(result)) {
        return result;
      }
      failure = failure.outcome() == Outcome.UNKNOWN ? failure : result;
    }
    return failure;
  }

  private Result sendAttempt(
      Message message, String idempotencyKey, long firstAttemptMillis, Duration timeout)
      throws InterruptedException {
    HttpRequest.Builder request = buildRequest(message, timeout);
    if (!idempotencyKey.isEmpty()) {
      request.header("Idempotency-Key", idempotencyKey);
      request.header("Tenure-First-Attempt-Ms", Long.toString(firstAttemptMillis));
    }
    try {
      return createResult(
          MAPPER.readTree(
              client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body()));
    } catch (IOException e) {
      // The JDK resends a GET on a new connection, but no write.
      return new Result(
          e instanceof ConnectException ? Outcome.REFUSED : Outcome.UNKNOWN,
          MAPPER.createObjectNode().put("message", e.toString()));
    }
  }

  private HttpRequest.Builder buildRequest(Message message, Duration timeout) {
    URI node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node + message.target()))
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .header("Tenure-Release-Secret", "none")
            .method(message.method(), HttpRequest.BodyPublishers.ofString(message.body()));
    return accessToken.isEmpty()
        ? request
        : request.header("Authorization", "Bearer " + accessToken);
  }

  private static Result createResult(JsonNode body) {
    Outcome outcome =
        switch (body.path("error").asText()) {
          case "", "not_found" -> body.isObject() ? Outcome.OK : Outcome.UNEXPECTED;
          case "condition_failed" -> Outcome.CONDITION_FAILED;
          case "lock_held" -> Outcome.LOCK_HELD;
          case "stale_token" -> Outcome.STALE_TOKEN;
          case "lease_not_found" -> Outcome.LEASE_NOT_FOUND;
          case "not_authenticated" -> Outcome.NOT_AUTHORIZED;
          case "overloaded", "unavailable", "disk_full" -> Outcome.REFUSED;
          case "outcome_unknown" -> Outcome.UNKNOWN;
          default -> Outcome.UNEXPECTED;
        };
    return new Result(outcome, body);
  }

  private static Reply createReply(Result result, long startNanos) {
    JsonNode body = result.body();
    boolean isOk = result.outcome() == Outcome.OK;
    JsonNode row = body.path("values").valueStream().findFirst().orElse(body);
    return new Reply(
        result.outcome(),
        body.path(body.has("token") ? "token" : isOk ? "version" : "current_version").asLong(),
        row.path(isOk ? "value" : "message").asText(),
        Long.parseUnsignedLong(body.path("lease").asText("0")),
        startNanos + TimeUnit.MILLISECONDS.toNanos(body.path("valid_for_ms").asLong()),
        body.path("attempt").asLong());
  }

  private static boolean isFinal(Result result) {
    return result.outcome() != Outcome.REFUSED && result.outcome() != Outcome.UNKNOWN;
  }

  private static void requireTransient(Result result) {
    if (isFinal(result)) {
      throw new IllegalStateException("unexpected HTTP error " + result.body());
    }
  }
}
