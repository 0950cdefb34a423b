package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An accepted connection behaves the same on any thread, and while it moves. */
@Timeout(60)
class SocketThreadsTest {
  private static final int ECHO_TYPE = 1;
  private static final int MALFORMED_TYPE = 2;
  private static final String WRITABLE = "writable";

  private final BlockingQueue<Throwable> uncaughtExceptions = new LinkedBlockingQueue<>();
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final long originNanos = System.nanoTime();
  private final NettyEventLoop loop =
      NettyEventLoop.start("test", () -> System.nanoTime() - originNanos, uncaughtExceptions::add);
  private final SocketThreads threads = runOnLoop(() -> loop.createSocketThreads(3));
  private final Socket socket;
  private final DataInputStream input;
  private final MovableConnection connection;

  SocketThreadsTest() throws Exception {
    int port;
    try (ServerSocket reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = reservation.getLocalPort();
    }
    runOnLoop(() -> loop.getNetwork().listen(new Address("127.0.0.1", port), this::createEcho));
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
    connection = (MovableConnection) events.take();
  }

  @AfterEach
  void closeLoop() throws IOException {
    socket.close();
    loop.close();
    assertThat(uncaughtExceptions).isEmpty();
  }

  @Test
  void keepsTheOrderOfFramesInBothDirectionsThroughMoves() throws Exception {
    int frameCount = 5_000;
    FutureTask<Boolean> writer =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < frameCount; index++) {
                writeFrame(ECHO_TYPE, createBody(index));
                if (index % 20 == 0) {
                  setActiveCount(index / 20 % 4);
                }
              }
              return true;
            });
    new Thread(writer).start();

    for (int index = 0; index < frameCount; index++) {
      assertThat(Arrays.equals(readBody(), createBody(index))).as("frame %d", index).isTrue();
    }

    assertThat(writer.get()).isTrue();
  }

  @Test
  void movesToAThreadAndBack() throws Exception {
    String address = runOnLoop(connection::getPeerAddress);
    moveConnection(2);
    assertThat(runOnLoop(connection::getPeerAddress)).isEqualTo(address).isNotEmpty();
    moveConnection(0);
  }

  @Test
  void reportsTheBacklogOfAPeerThatDoesNotReadAndItsEnd() throws Exception {
    moveConnection(1);
    int frameCount = 32;
    runOnLoop(
        () -> {
          for (int count = 0; count < frameCount; count++) {
            connection.send(new Frame(new byte[1 << 20]));
          }
          return true;
        });
    readBody();
    assertThat(runOnLoop(connection::isWritable)).isFalse();

    for (int count = 1; count < frameCount; count++) {
      readBody();
    }

    assertThat(events.take()).isEqualTo(WRITABLE);
    while (runOnLoop(connection::getQueuedBytes) != 0) {
      Thread.sleep(1);
    }
  }

  @Test
  void writesTheLastFrameBeforeAClose() throws Exception {
    moveConnection(1);
    runOnLoop(
        () -> {
          connection.send(new Frame(createBody(1)));
          connection.close();
          return true;
        });

    assertThat(readBody()).isEqualTo(createBody(1));
    assertThat(input.read()).isEqualTo(-1);
    assertThat(events).isEmpty();
  }

  @Test
  void closesAfterAMalformedFrame() throws Exception {
    moveConnection(1);
    writeFrame(MALFORMED_TYPE, new byte[0]);

    assertThat(events.take()).isEqualTo(CloseReason.MALFORMED);
    assertThat(input.read()).isEqualTo(-1);
  }

  @Test
  void reportsAPeersCloseDuringAMove() throws Exception {
    moveConnection(1);
    setActiveCount(0);
    writeFrame(ECHO_TYPE, new byte[0]);
    socket.close();

    assertThat(events.take()).isEqualTo(CloseReason.RESET);
    assertThat(runOnLoop(connection::isOpen)).isFalse();
  }

  @Test
  void reportsAPeersCloseThatThePollSeesJustBeforeTheDeregistration() throws Exception {
    runOnLoop(
        () -> {
          var unused =
              loop.submit(
                  () -> {
                    socket.close();
                    return true;
                  });
          threads.setActiveCount(1);
          connection.send(new Frame(new byte[0])); // The move starts in the task after the close.
          return true;
        });

    assertThat(events.take()).isEqualTo(CloseReason.RESET);
  }

  private void moveConnection(int activeCount) throws IOException {
    do {
      setActiveCount(activeCount);
      writeFrame(ECHO_TYPE, new byte[0]);
      readBody();
    } while (runOnLoop(connection::isOnSocketThread) != (activeCount > 0));
  }

  private void setActiveCount(int threadCount) {
    loop.execute(() -> threads.setActiveCount(threadCount));
  }

  private <T> T runOnLoop(Callable<T> task) {
    return loop.submit(task).join();
  }

  private void writeFrame(int type, byte[] body) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + 1 + body.length);
    socket
        .getOutputStream()
        .write(frame.putInt(1 + body.length).put((byte) type).put(body).array());
  }

  private byte[] readBody() throws IOException {
    int frameBytes = input.readInt();
    assertThat(input.readByte()).isEqualTo((byte) ECHO_TYPE);
    return input.readNBytes(frameBytes - 1);
  }

  private static byte[] createBody(int index) {
    SplittableRandom random = new SplittableRandom(index);
    byte[] body = new byte[index % 500 == 499 ? 400_000 : random.nextInt(300)];
    random.nextBytes(body);
    return body;
  }

  private ConnectionHandler createEcho(Connection accepted) {
    events.add(accepted);
    return new ConnectionHandler() {
      @Override
      public void onFrame(int type, ByteReader body) {
        if (type == MALFORMED_TYPE) {
          throw new MalformedDataException("invalid body");
        }
        accepted.send(new Frame(body.readRaw(body.getRemaining())));
      }

      @Override
      public void onClose(CloseReason reason, String detail) {
        events.add(reason);
      }

      @Override
      public void onWritable() {
        events.add(WRITABLE);
      }
    };
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Frame(byte[] body) implements Message {
    @Override
    public int getType() {
      return ECHO_TYPE;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(body, 0, body.length);
    }
  }
}
