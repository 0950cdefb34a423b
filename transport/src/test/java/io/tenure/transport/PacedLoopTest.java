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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server that answers each request from a batch task. Each reading advances its clock. */
@Timeout(60)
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
    exchangeFrames(400, 100);

    assertThat(maxTaskDelayNanos.get())
        .isBetween(READING_NANOS, 2 * IterationPacer.BATCH_INTERVAL_NANOS);
  }

  @Test
  void delaysNothingUnderALightLoad() throws IOException {
    exchangeFrames(1000, 1);

    assertThat(maxTaskDelayNanos.get()).isZero();
  }

  private void exchangeFrames(int roundCount, int framesPerRound) throws IOException {
    int port;
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = probe.getLocalPort();
    }
    loop.execute(loop::enablePacing);
    loop.submit(() -> loop.getNetwork().listen(new Address("127.0.0.1", port), Echo::new)).join();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setTcpNoDelay(true);
      for (int round = 0; round < roundCount; round++) {
        ByteBuffer requests = ByteBuffer.allocate(framesPerRound * FRAME_BYTES);
        while (requests.hasRemaining()) {
          requests.putInt(FRAME_BYTES - Integer.BYTES).put((byte) 1).putInt(requests.position());
        }
        socket.getOutputStream().write(requests.array());
        byte[] responses = new byte[requests.capacity()];
        new DataInputStream(socket.getInputStream()).readFully(responses);
        assertThat(responses).isEqualTo(requests.array());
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
      long arrivalNanos = clockNanos.get();
      loop.deferBatch(
          () -> {
            maxTaskDelayNanos.accumulateAndGet(clockNanos.get() - arrivalNanos, Math::max);
            connection.send(response);
          });
    }

    @Override
    public void onClose(CloseReason reason, String detail) {}
  }
}
