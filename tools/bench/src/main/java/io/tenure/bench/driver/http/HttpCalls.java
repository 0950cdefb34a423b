package io.tenure.bench.driver.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tenure.bench.driver.Reply;
import io.tenure.runtime.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Sends blocking requests, and repeats a failed one at the next endpoint with the same idempotency
 * key. Thread-safe.
 */
final class HttpCalls implements AutoCloseable {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  /** Each request in flight needs a connection. Lock and lease requests are exempt. */
  private final Semaphore keyRequestPermits = new Semaphore(64, true);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run).build();
  private final String idempotencyKeyPrefix = UUID.randomUUID() + "-";
  private final AtomicLong callCount = new AtomicLong();
  private final AtomicLong endpointChangeCount = new AtomicLong();
  private final List<Address> endpoints;
  private final Duration callTimeout;
  private final int firstEndpointIndex;

  HttpCalls(List<Address> endpoints, Duration callTimeout, int firstEndpointIndex) {
    this.endpoints = endpoints;
    this.callTimeout = callTimeout;
    this.firstEndpointIndex = firstEndpointIndex;
  }

  static String encodeComponent(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  static byte[] decodeValue(JsonNode json) {
    return json.has("value_base64")
        ? Base64.getDecoder().decode(json.path("value_base64").asText())
        : json.path("value").asText().getBytes(StandardCharsets.UTF_8);
  }

  /** Converts a successful response with {@code converter}, and any other to its failure. */
  Reply sendCall(
      String method,
      String path,
      byte[] body,
      Duration waitTime,
      Function<JsonNode, Reply> converter) {
    long deadlineNanos = System.nanoTime() + callTimeout.toNanos();
    HttpRequest.Builder request =
        createRequest(method, body).timeout(ATTEMPT_TIMEOUT.plus(waitTime));
    if (!method.equals("GET")) {
      request.header("Idempotency-Key", idempotencyKeyPrefix + callCount.incrementAndGet());
      request.header("Tenure-First-Attempt-Ms", Long.toString(System.currentTimeMillis()));
      request.header("Tenure-Release-Secret", idempotencyKeyPrefix);
    }
    String failure = "";
    for (boolean first = true;
        System.nanoTime() - deadlineNanos < 0 && !client.isTerminated();
        first = false) {
      long changeCount = endpointChangeCount.get();
      try {
        HttpResponse<byte[]> response =
            sendAttempt(request.uri(createUri(changeCount, path)).build(), first);
        JsonNode json = MAPPER.readTree(response.body());
        failure = json.path("message").asText();
        int status = response.statusCode();
        if (status == 200 || json.path("error").asText().equals("not_found")) {
          return converter.apply(json);
        } else if (status == 409 || json.path("error").asText().equals("lease_not_found")) {
          return Reply.REJECTED;
        } else if (first && status != 500 && status != 503 && status != 504) {
          return Reply.ofFailure(
              switch (status) {
                case 429 -> Reply.Status.OVERLOADED;
                case 401, 403 -> Reply.Status.PERMANENT;
                default -> Reply.Status.REFUSED;
              },
              failure);
        }
      } catch (IOException exception) {
        failure = exception.toString();
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        break;
      }
      endpointChangeCount.compareAndSet(changeCount, changeCount + 1);
    }
    return Reply.ofFailure(Reply.Status.UNKNOWN, failure);
  }

  /** Opens the feed at the first endpoint that serves it. */
  InputStream openFeed(Map<String, String> parameters) throws IOException {
    HttpRequest.Builder request =
        createRequest("POST", MAPPER.writeValueAsBytes(parameters)).timeout(callTimeout);
    IOException failure = new IOException("no endpoint");
    for (int i = 0; i < endpoints.size(); i++) {
      try {
        HttpResponse<InputStream> response =
            client.send(
                request.uri(createUri(endpointChangeCount.get(), "/v1/feed")).build(),
                HttpResponse.BodyHandlers.ofInputStream());
        if (response.statusCode() == 200) {
          return response.body();
        }
        failure = new IOException(MAPPER.readTree(response.body()).path("message").asText());
      } catch (IOException exception) {
        failure = exception;
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new IOException("interrupted while opening the feed", exception);
      }
      endpointChangeCount.incrementAndGet();
    }
    throw failure;
  }

  long getEndpointChangeCount() {
    return endpointChangeCount.get();
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpResponse<byte[]> sendAttempt(HttpRequest request, boolean first)
      throws IOException, InterruptedException {
    if (!first) {
      Thread.sleep(RETRY_DELAY);
    }
    if (!request.uri().getRawPath().startsWith("/v1/keys/")) {
      return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    }
    keyRequestPermits.acquire();
    try {
      return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    } finally {
      keyRequestPermits.release();
    }
  }

  private URI createUri(long changeCount, String path) {
    return URI.create(
        "http://"
            + endpoints.get(Math.floorMod(firstEndpointIndex + changeCount, endpoints.size()))
            + path);
  }

  private static HttpRequest.Builder createRequest(String method, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder().method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    return method.equals("POST") ? request.header("Content-Type", "application/json") : request;
  }
}
