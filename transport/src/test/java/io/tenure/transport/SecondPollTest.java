package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Input arrives during a task. Each event notes whether that task's output has been written. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecondPollTest {
  private static final byte[] EMPTY_FRAME = {0, 0, 0, 1, 1};
  private static final long LONG_TASK_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private final AtomicLong clockNanos = new AtomicLong();
  private final NettyEventLoop loop = NettyEventLoop.start("test", clockNanos::get, failure -> {});
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private Connection output;

  @BeforeEach
  void startServer() throws Exception {
    assumeTrue(IoBackend.getDefault() == IoBackend.EPOLL);
    loop.execute(loop::enablePacing);
    output = acceptConnection("output", connection -> {});
  }

  @AfterEach
  void closeSockets() throws IOException {
    loop.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void readsOnlyPeersBeforeTheWritesOfALongIteration() throws Exception {
    acceptConnection("peer", Connection::prioritizeInput);
    acceptConnection("client", connection -> {});
    acceptConnection(
        "gateway",
        connection -> {
          connection.prioritizeInput();
          connection.countInputAsRequests();
        });

    runTask(LONG_TASK_NANOS, this::writeToSockets);

    assertThat(takeEvents(3))
        .containsExactlyInAnyOrder(
            "peer before write", "client after write", "gateway after write");
  }

  @Test
  void pollsOnceInAShortIteration() throws Exception {
    acceptConnection("peer", Connection::prioritizeInput);

    runTask(/* durationNanos= */ 1000, this::writeToSockets);

    assertThat(takeEvents(1)).containsExactly("peer after write");
  }

  @Test
  void runsTheResultOfAWorkerBeforeTheWrites() throws Exception {
    runTask(
        LONG_TASK_NANOS,
        () -> CompletableFuture.runAsync(() -> loop.execute(() -> addEvent("worker"))).join());

    assertThat(takeEvents(1)).containsExactly("worker before write");
  }

  @Test
  void continuesItsOwnWorkAfterTheWrites() throws Exception {
    runTask(LONG_TASK_NANOS, () -> loop.execute(() -> addEvent("continuation")));

    assertThat(takeEvents(1)).containsExactly("continuation after write");
  }

  private void runTask(long durationNanos, Runnable action) {
    loop.execute(
        () -> {
          output.send(new EmptyMessage());
          action.run();
          clockNanos.addAndGet(durationNanos);
        });
  }

  /** On loopback, the bytes are readable when the write returns. */
  private void writeToSockets() {
    try {
      for (Socket socket : sockets.subList(1, sockets.size())) {
        socket.getOutputStream().write(EMPTY_FRAME);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addEvent(String name) {
    events.add(name + (output.getQueuedBytes() > 0 ? " before write" : " after write"));
  }

  private List<String> takeEvents(int count) throws InterruptedException {
    List<String> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(events.take());
    }
    return taken;
  }

  private Connection acceptConnection(String name, Consumer<Connection> setup) throws Exception {
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            addEvent(name);
          }

          @Override
          public void onClose(CloseReason reason, String detail) {}
        };
    loop.submit(
            () ->
                loop.getNetwork()
                    .listen(
                        new Address("127.0.0.1", port),
                        connection -> {
                          setup.accept(connection);
                          accepted.complete(connection);
                          return handler;
                        }))
        .join();
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
    return accepted.join();
  }

  private record EmptyMessage() implements Message {
    @Override
    public int getType() {
      return 1;
    }

    @Override
    public void encode(ByteWriter writer) {}
  }
}
