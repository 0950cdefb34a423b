package io.tenure.http.server;

import static io.tenure.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import io.tenure.server.process.PortReservation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write that waited in the kernel for longer than its idempotency record lasts has expired. */
@Timeout(60)
class RequestAgeTest {
  private static final Duration PAUSE = Duration.ofSeconds(105);

  private final BlockingQueue<Long> remainingNanos = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> pauseStarted = new CompletableFuture<>();
  private final CompletableFuture<Boolean> pauseEnded = new CompletableFuture<>();
  private final CompletableFuture<Exchange> heldExchange = new CompletableFuture<>();
  private PortReservation ports;
  private volatile long skippedNanos;
  private volatile boolean pauseRequested;
  private Address address;

  @BeforeEach
  void startServer() throws IOException {
    ports = PortReservation.reservePorts(0);
    address = ports.getAddress(0);
    Route route =
        Route.create(
            "PUT",
            "/key",
            exchange -> {
              remainingNanos.add(exchange.findIdempotencyKey().deadlineNanos() - System.nanoTime());
              exchange.sendJson(Json.createObject());
            });
    new HttpServer(
            List.of(route, Route.create("GET", "/held", this::holdRequest)),
            null,
            List.of("127.0.0.1"),
            () -> 8192,
            (_, _, _, _) -> {},
            this::readClock)
        .listen(address);
  }

  @AfterEach
  void releasePort() {
    ports.close();
  }

  @ParameterizedTest(name = "connected before the pause: {0}, body bytes: {1}")
  @CsvSource({"false,1", "false,500000", "true,1", "true,500000"})
  void expiresRequestThatArrivedDuringPause(boolean connectedBefore, int bodyBytes)
      throws Exception {
    try (Socket socket = new Socket()) {
      InetSocketAddress target = new InetSocketAddress(address.host(), address.port());
      if (connectedBefore) {
        socket.connect(target);
        sendHeaders(socket, 1);
        assertThat(completeRequest(socket, 1)).isPositive();
      }
      pauseRequested = true;
      pauseStarted.get();
      if (!connectedBefore) {
        socket.connect(target);
      }
      sendHeaders(socket, bodyBytes);
      skippedNanos = PAUSE.toNanos();
      pauseEnded.complete(true);
      assertThat(completeRequest(socket, bodyBytes)).isNegative();

      waitUntil(
          () -> {
            sendHeaders(socket, 1);
            return completeRequest(socket, 1) > 0;
          });
    }
  }

  @Test
  void noticesADisconnectionDuringAPause() throws Exception {
    Exchange exchange;
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket
          .getOutputStream()
          .write("GET /held HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      exchange = heldExchange.get();
      assertThat(exchange.checkConnected().get()).isTrue();
      pauseRequested = true;
      pauseStarted.get();
    }
    CompletableFuture<Boolean> connected = exchange.checkConnected();
    assertThat(exchange.getDisconnection().isDone()).isFalse();
    pauseEnded.complete(true);
    assertThat(connected.get()).isFalse();
  }

  private void holdRequest(Exchange exchange) {
    heldExchange.complete(exchange);
    exchange.getDisconnection().join();
  }

  /** Also blocks the server's event loop during the pause. */
  private long readClock() {
    if (pauseRequested) {
      pauseStarted.complete(true);
      pauseEnded.join();
    }
    return System.nanoTime() + skippedNanos;
  }

  private static void sendHeaders(Socket socket, int bodyBytes) throws IOException {
    String headers =
        "PUT /key HTTP/1.1\r\nHost: 127.0.0.1\r\nIdempotency-Key: a\r\nTenure-First-Attempt-Ms: 0\r\nContent-Length: %d\r\n\r\n"
            .formatted(bodyBytes);
    socket.getOutputStream().write(headers.getBytes(StandardCharsets.UTF_8));
  }

  /** Sends the body, reads the response, and returns the time that the write had left. */
  private long completeRequest(Socket socket, int bodyBytes) throws Exception {
    socket.getOutputStream().write(new byte[bodyBytes]);
    assertThat(
            new Scanner(socket.getInputStream(), StandardCharsets.UTF_8).useDelimiter("}").next())
        .contains("200 OK");
    return remainingNanos.take();
  }
}
