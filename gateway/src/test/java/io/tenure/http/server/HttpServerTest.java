package io.tenure.http.server;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.server.process.PortReservation;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The life cycle of connections: their limits, refused headers, and a graceful stop. */
@Timeout(60)
class HttpServerTest {
  private static final int MAX_CONNECTIONS = 8;
  private static final String PUT_HEAD = "PUT /fast HTTP/1.1\r\nHost: 127.0.0.1\r\n";
  private static final JsonNode ESCAPED_JSON =
      Json.createObject().put("value", "\0\n\"\\é😀".repeat(50_000));

  private final CompletableFuture<Boolean> requestStarted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> answerAllowed = new CompletableFuture<>();
  private final CompletableFuture<Exchange> answeredExchange = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private PortReservation ports;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    ports = PortReservation.reservePorts(0);
    List<Route> routes =
        List.of(
            Route.create("GET", "/fast", exchange -> exchange.sendJson(Json.createObject())),
            Route.create(
                "GET",
                "/stream",
                exchange -> {
                  exchange.beginLongRequest();
                  exchange.sendEventBytes("{}".getBytes(StandardCharsets.UTF_8));
                  exchange.getDisconnection().join();
                }),
            Route.create(
                "GET",
                "/value",
                exchange -> {
                  exchange.reserveValue((int) BufferBudget.MAX_BYTES + 1);
                  requestStarted.complete(true);
                  answerAllowed.join();
                  exchange.sendJson(
                      Json.createObject().put("value", "x".repeat(BufferBudget.EXEMPT_BYTES)));
                }),
            Route.create(
                "GET",
                "/answered",
                exchange -> {
                  exchange.sendJson(Json.createObject());
                  answeredExchange.complete(exchange);
                }),
            Route.create(
                "GET",
                "/escaped-event",
                exchange ->
                    exchange.sendEventJson(new byte[] {'['}, ESCAPED_JSON, new byte[] {']'})),
            Route.create("PUT", "/fast", exchange -> exchange.sendJson(Json.createObject())),
            Route.create(
                "GET",
                "/slow",
                exchange -> {
                  requestStarted.complete(true);
                  answerAllowed.join();
                  exchange.sendJson(Json.createObject());
                }));
    server =
        new HttpServer(
            routes, null, List.of("127.0.0.1"), () -> 8192, (_, _, _, _) -> {}, System::nanoTime);
    server.setMaxConnections(MAX_CONNECTIONS);
    server.listen(ports.getAddress(0));
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    ports.close();
  }

  @Test
  void closesTheLongestIdleConnectionAtTheLimit() throws Exception {
    Socket busy = sendRequest("/slow");
    requestStarted.get();
    Socket longestIdle = openSocket();
    for (int count = 0; count < 5 * MAX_CONNECTIONS; count++) {
      openSocket();
    }

    assertThat(readResponse(sendRequest("/fast"))).contains("200 OK");
    assertThat(longestIdle.getInputStream().read()).isEqualTo(-1);
    answerAllowed.complete(true);
    assertThat(readResponse(busy)).contains("200 OK");
  }

  @Test
  void countsAValueUntilItsResponseIsEncoded() throws Exception {
    Socket first = sendRequest("/value");
    requestStarted.get();
    assertThat(readResponse(sendRequest("/value"))).startsWith("HTTP/1.1 429");

    answerAllowed.complete(true);
    assertThat(readResponse(first)).startsWith("HTTP/1.1 200");
    assertThat(readResponse(sendRequest("/value"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void encodesALargeEventInBoundedChunks() throws IOException {
    Scanner lines =
        new Scanner(sendRequest("/escaped-event").getInputStream(), StandardCharsets.ISO_8859_1)
            .useDelimiter("\r\n");
    assertThat(lines.findWithinHorizon("\r\n\r\n", 0)).isNotNull();
    StringBuilder body = new StringBuilder();
    for (int size = lines.nextInt(16); size > 0; size = lines.nextInt(16)) {
      assertThat(size).isLessThan(64 << 10);
      body.append(lines.next());
    }
    assertThat(body.toString())
        .isEqualTo("[" + new String(Json.toBytes(ESCAPED_JSON), StandardCharsets.ISO_8859_1) + "]");
  }

  @Test
  void boundsTheBytesThatEscapingAdds() {
    assertThat(
            ESCAPED_JSON.get("value").asText().getBytes(StandardCharsets.UTF_8).length
                + Json.countEscapeBytes(ESCAPED_JSON))
        .isGreaterThanOrEqualTo(Json.toBytes(ESCAPED_JSON).length);
    assertThat(Json.countEscapeBytes(Json.createObject().put("value", "text"))).isZero();
  }

  @Test
  void chargesNoValueThatArrivesAfterTheResponse() throws Exception {
    sendRequest("/answered");
    assertThat(answeredExchange.get().tryReserveValue(1)).isFalse();
  }

  @Test
  void leavesAConnectionToShortRequests() throws IOException {
    for (int count = 1; count < MAX_CONNECTIONS; count++) {
      assertThat(readResponse(sendRequest("/stream"))).startsWith("HTTP/1.1 200");
    }
    try (Socket refused = sendRequest("/stream")) {
      assertThat(readResponse(refused)).startsWith("HTTP/1.1 429");
    }
    assertThat(readResponse(sendRequest("/fast"))).startsWith("HTTP/1.1 200");
  }

  @Test
  void answersAnAcceptedRequestBeforeItStops() throws Exception {
    Socket accepted = sendRequest("/slow");
    requestStarted.get();
    FutureTask<Boolean> drain =
        new FutureTask<>(
            () -> {
              server.drain(CompletableFuture.completedFuture(true));
              return true;
            });
    Thread.startVirtualThread(drain);

    waitUntil(this::isRefusingConnections);
    assertThat(drain.isDone()).isFalse();
    answerAllowed.complete(true);
    assertThat(readResponse(accepted)).contains("200 OK").contains("Connection: close");
    assertThat(drain.get()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Transfer-Encoding: Chunked | 200",
        "Transfer-Encoding: gzip, chunked | 415",
        "Content-Range: bytes 990-999/1000 | 400",
        "If-Unmodified-Since: Sun, 01 Mar 2026 08:00:00 GMT | 400"
      })
  void refusesAHeaderThatWouldChangeTheMeaningOfAWrite(String header, int expectedStatus)
      throws IOException {
    assertThat(readResponse(sendText(PUT_HEAD + header + "\r\n\r\n0\r\n\r\n")))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void limitsTheNumberOfHeadersTrailersAndParameters() throws IOException {
    String headers = "a:\r\n".repeat(LimitedHeadersFactory.MAX_HEADER_COUNT - 1);
    assertThat(readResponse(sendText(PUT_HEAD + headers + "\r\n"))).startsWith("HTTP/1.1 200");
    assertThat(readResponse(sendText(PUT_HEAD + headers + "a:\r\n\r\n")))
        .startsWith("HTTP/1.1 431");
    String lastChunk = "Transfer-Encoding: chunked\r\n\r\n0\r\n";
    assertThat(readResponse(sendText(PUT_HEAD + lastChunk + headers + headers + "\r\n")))
        .startsWith("HTTP/1.1 431");
    String query =
        IntStream.range(0, 200).mapToObj(Integer::toString).collect(Collectors.joining("&"));
    assertThat(readResponse(sendRequest("/fast?" + query))).contains("over 100 parameters");
  }

  @Test
  void sendsAStreamWithoutChunksToAnHttp10Caller() throws IOException {
    assertThat(readResponse(sendText("GET /stream HTTP/1.0\r\n\r\n")))
        .doesNotContainIgnoringCase("Transfer-Encoding")
        .contains("Connection: close")
        .endsWith("\r\n\r\n{");
    assertThat(readResponse(sendRequest("/stream"))).endsWith("\r\n\r\n2\r\n{");
  }

  @ParameterizedTest
  @CsvSource({
    "http://127.0.0.1:7900/fast, 200",
    "HTTPS://localhost/fast?, 200",
    "http://localhost/fast?unknown=1, 400",
    "http://other.example/fast, 403",
    "http://localhost, 404"
  })
  void takesTheHostAndPathFromAnAbsoluteFormTarget(String target, int expectedStatus)
      throws IOException {
    assertThat(readResponse(sendRequest(target))).startsWith("HTTP/1.1 " + expectedStatus);
  }

  private boolean isRefusingConnections() {
    try {
      openSocket().close();
      return false;
    } catch (IOException exception) {
      return true;
    }
  }

  private Socket openSocket() throws IOException {
    sockets.add(new Socket(ports.getAddress(0).host(), ports.getAddress(0).port()));
    return sockets.getLast();
  }

  private Socket sendRequest(String path) throws IOException {
    return sendText("GET %s HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".formatted(path));
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = openSocket();
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  private static String readResponse(Socket socket) throws IOException {
    return new Scanner(socket.getInputStream(), StandardCharsets.UTF_8).useDelimiter("}").next();
  }
}
