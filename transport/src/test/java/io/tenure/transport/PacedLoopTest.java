package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Message;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server that answers each request from a batch task. Each reading advances its clock. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PacedLoopTest {
  private static final int FRAME_BYTES = 9;
  private static final long READING_NANOS = 30_000;

  private final AtomicLong clockNanos = new AtomicLong();
  private final AtomicLong maxTaskDelayNanos = new AtomicLong();
  private final NettyEventLoop loop =
      NettyEventLoop.start("test", () -> clockNanos.addAndGet(READING_NANOS), failure -> {});

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void delaysBatchTasksUnderLoadAndLosesNoOutput() throws IOException {
    loop.execute(this::countRequestsUntilDelay);
    exchangeFrames(() -> maxTaskDelayNanos.get() > 0);

    assertThat(maxTaskDelayNanos.get())
        .isBetween(READING_NANOS, 2 * IterationPacer.MIN_PERIOD_NANOS);
  }

  @Test
  void delaysNothingUnderALightLoad() throws IOException {
    exchangeFrames(() -> true);

    assertThat(maxTaskDelayNanos.get()).isZero();
  }

  /** Stands for callers whose rate does not depend on the responses. */
  private void countRequestsUntilDelay() {
    for (int i = 0; i < 100; i++) {
      loop.getPacer().countRequest();
    }
    if (maxTaskDelayNanos.get() == 0) {
      loop.execute(this::countRequestsUntilDelay);
    }
  }

  private void exchangeFrames(BooleanSupplier canEnd) throws IOException {
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    loop.execute(loop::enablePacing);
    loop.submit(() -> loop.getNetwork().listen(new Address("127.0.0.1", port), Echo::new)).join();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setTcpNoDelay(true);
      for (int round = 0, endRound = 1000; round < endRound; round++) {
        endRound += canEnd.getAsBoolean() ? 0 : 1;
        ByteBuffer request =
            ByteBuffer.allocate(FRAME_BYTES)
                .putInt(FRAME_BYTES - Integer.BYTES)
                .put((byte) 1)
                .putInt(round);
        socket.getOutputStream().write(request.array());
        byte[] response = new byte[request.capacity()];
        new DataInputStream(socket.getInputStream()).readFully(response);
        assertThat(response).isEqualTo(request.array());
      }
    }
  }

  private record Response(int value) implements Message {
    @Override
    public int getType() {
      return 1;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeInt(value);
    }
  }

  private final class Echo implements ConnectionHandler {
    private final Connection connection;

    Echo(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(int type, ByteReader body) {
      Response response = new Response(body.readInt());
      AtomicLong arrivalNanos = new AtomicLong();
      Runnable answer =
          () -> {
            maxTaskDelayNanos.accumulateAndGet(clockNanos.get() - arrivalNanos.get(), Math::max);
            connection.send(response);
          };
      // A node too evaluates a call after the poll, and syncs its record in a batch task.
      loop.defer(
          () -> {
            arrivalNanos.set(clockNanos.get());
            loop.deferBatch(answer);
          });
    }

    @Override
    public void onClose(CloseReason reason, String detail) {}
  }
}
