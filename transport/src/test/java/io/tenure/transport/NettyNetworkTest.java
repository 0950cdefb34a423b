package io.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.MalformedDataException;
import io.tenure.runtime.Message;
import io.tenure.runtime.Worker;
import io.tenure.runtime.YieldPoints;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@EnumSource(IoBackend.class)
@Timeout(60)
class NettyNetworkTest {
  private static final int MALFORMED_TYPE = 254;
  private static final int FAILING_TYPE = 255;
  private static final String WRITABLE = "writable";

  private final AtomicLong clockNanos = new AtomicLong();
  private final BlockingQueue<Throwable> uncaughtExceptions = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> acceptedConnections = new LinkedBlockingQueue<>();
  private final RecordingHandler server = new RecordingHandler();
  private final RecordingHandler client = new RecordingHandler();
  private final NettyEventLoop loop;
  private final Address address;
  private final Closeable listener;

  NettyNetworkTest(IoBackend backend) throws IOException {
    loop = NettyEventLoop.start("test", clockNanos::get, uncaughtExceptions::add, backend);
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    listener = loop.submit(this::startListener).join();
  }

  @AfterEach
  void closeLoop() {
    loop.close();
    assertThat(uncaughtExceptions).isEmpty();
  }

  @Test
  void deliversFramesOfAnySizeInOrder() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<Frame> frames = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      frames.add(createFrame(i % 250, random.nextInt(1 << random.nextInt(19))));
    }
    frames.add(1000, createFrame(7, Connection.MAX_FRAME_BYTES - 1));
    connectAndSend(frames);
    for (Frame frame : frames) {
      assertThat(server.events.take()).isEqualTo(frame);
    }
  }

  @Test
  void reassemblesFrameThatArrivesByteByByte() throws Exception {
    try (Socket socket = openSocket()) {
      for (byte value : new byte[] {0, 0, 0, 3, 9, 1, 2}) {
        socket.getOutputStream().write(value);
        awaitPoll();
      }
      assertThat(server.events.take()).isEqualTo(new Frame(9, ByteBuffer.wrap(new byte[] {1, 2})));
    }
  }

  @Test
  void acceptsWaitingConnectionsInOneIteration() throws Exception {
    List<Socket> sockets = new ArrayList<>();
    CompletableFuture<Integer> acceptedCount = new CompletableFuture<>();
    loop.submit(
            () -> {
              while (sockets.size() < 100) {
                sockets.add(openSocket());
              }
              loop.execute(() -> acceptedCount.complete(acceptedConnections.size()));
              return sockets;
            })
        .join();
    assertThat(acceptedCount.join()).isEqualTo(100);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void writesBurstBeforeTheIterationEnds() throws Exception {
    try (Socket socket = openSocket()) {
      Connection connection = acceptedConnections.take();
      socket.setSoTimeout(10_000);
      runOnLoop(
          () -> {
            Collections.nCopies(100, createFrame(1, 1_000)).forEach(connection::send);
            assertThat(socket.getInputStream().readNBytes(1_000)).hasSize(1_000);
          });
    }
  }

  @Test
  void resolvesHostName() throws Exception {
    Address namedAddress = new Address("localhost", address.port());
    loop.execute(() -> loop.getNetwork().connect(namedAddress, client).send(createFrame(1, 1)));
    assertThat(server.events.take()).isEqualTo(createFrame(1, 1));
  }

  @Test
  void reportsRefusalAfterListenerCloses() throws Exception {
    runOnLoop(listener::close);
    awaitPoll();
    connectAndSend(List.of(createFrame(1, 1)));
    assertThat(client.events.take()).isEqualTo(CloseReason.REFUSED);
  }

  @Test
  void namesAddressThatIsInUse() {
    assertThatThrownBy(() -> loop.submit(this::startListener).join())
        .cause()
        .isInstanceOf(BindException.class)
        .hasMessage("cannot listen on %s: Address already in use", address);
  }

  @Test
  void writesQueuedFramesOnCloseAndNotifiesOnlyThePeer() throws Exception {
    connectAndSend(List.of());
    Connection accepted = acceptedConnections.take();
    runOnLoop(
        () -> {
          accepted.send(createFrame(1, 10));
          accepted.close();
          accepted.send(createFrame(2, 10));
        });
    assertThat(client.events.take()).isEqualTo(createFrame(1, 10));
    assertThat(client.events.take()).isEqualTo(CloseReason.RESET);
    assertThat(server.events).isEmpty();
  }

  @Test
  void exchangesFramesInOrderWhileSocketIsOffloaded() throws Exception {
    Connection connection = connectAndSend(List.of());
    Connection accepted = acceptedConnections.take();
    List<Frame> frames =
        IntStream.range(0, 200).mapToObj(type -> createFrame(type, 1 << (type % 15))).toList();
    for (Frame frame : frames) {
      runOnLoop(
          () -> {
            accepted.send(
                frame.type() % 2 == 0 ? frame : new EncodedFrame(frame, new ByteWriter()));
            connection.send(frame);
            if (frame.type() == 20) {
              accepted.offloadSocket();
            }
          });
    }
    for (Frame frame : frames) {
      assertThat(client.events.take()).isEqualTo(frame);
      assertThat(server.events.take()).isEqualTo(frame);
    }
    runOnLoop(connection::close);
    assertThat(server.events.take()).isEqualTo(CloseReason.RESET);
  }

  @Test
  void reachesAYieldPointWhenItWritesToAnOffloadedSocket() throws Exception {
    connectAndSend(List.of());
    Connection accepted = acceptedConnections.take();
    Set<String> yieldingThreads = ConcurrentHashMap.newKeySet();
    YieldPoints.setHandler(() -> yieldingThreads.add(Thread.currentThread().getName()));
    try {
      runOnLoop(accepted::offloadSocket);
      for (int count = 0; count < 1000 && yieldingThreads.isEmpty(); count++) {
        runOnLoop(() -> accepted.send(createFrame(1, 10)));
        assertThat(client.events.take()).isEqualTo(createFrame(1, 10));
      }
      assertThat(yieldingThreads).containsExactly(NettyEventLoop.OFFLOAD_THREAD_NAME);
    } finally {
      YieldPoints.setHandler(() -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 1000})
  void writesQueuedFramesOnCloseAtAnyStepOfOffloading(int iterationCount) throws Exception {
    connectAndSend(List.of());
    Connection accepted = acceptedConnections.take();
    runOnLoop(
        () -> {
          accepted.offloadSocket();
          runAfterIterations(
              iterationCount,
              () -> {
                accepted.send(createFrame(1, 10));
                accepted.close();
              });
        });
    assertThat(client.events.take()).isEqualTo(createFrame(1, 10));
    assertThat(client.events.take()).isEqualTo(CloseReason.RESET);
  }

  @Test
  void reportsCloseByPeerDuringOffloading() throws Exception {
    Socket socket = openSocket();
    Connection accepted = acceptedConnections.take();
    runOnLoop(
        () -> {
          socket.close();
          accepted.offloadSocket();
          accepted.send(createFrame(1, 1));
        });
    assertThat(server.events.take()).isEqualTo(CloseReason.RESET);
    while (loop.submit(accepted::getQueuedBytes).join() > 0) {
      awaitPoll();
    }
  }

  @Test
  void closesOffloadedSocketWithTheLoop() throws Exception {
    try (Socket socket = openSocket()) {
      runOnLoop(acceptedConnections.take()::offloadSocket);
      awaitPoll();
      loop.close();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsWritableOnlyAfterPeerResumesReading(boolean offloaded) throws Exception {
    Connection reader = connectAndSend(List.of());
    Connection connection = acceptedConnections.take();

    Frame frame = createFrame(1, 1 << 20);
    runOnLoop(
        () -> {
          reader.setReading(false);
          Collections.nCopies(64, frame).forEach(connection::send);
          if (offloaded) {
            connection.offloadSocket();
          }
        });
    for (int i = 0; i < 1000; i++) {
      awaitPoll();
    }
    assertThat(loop.submit(connection::isWritable).join()).isFalse();
    assertThat(server.events).isEmpty();

    runOnLoop(() -> reader.setReading(true));
    assertThat(server.events.take()).isEqualTo(WRITABLE);
    assertThat(loop.submit(connection::getQueuedBytes).join()).isZero();
    for (int i = 0; i < 64; i++) {
      assertThat(client.events.take()).isEqualTo(frame);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 101, Integer.MAX_VALUE})
  void closesOnInvalidFrameLength(int frameBytes) throws Exception {
    try (Socket socket = openSocket()) {
      Connection accepted = acceptedConnections.take();
      runOnLoop(() -> accepted.setMaxInboundFrameBytes(100));
      new DataOutputStream(socket.getOutputStream()).writeInt(frameBytes);
      assertThat(server.events.take()).isEqualTo(CloseReason.MALFORMED);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void dropsFramesAfterMalformedBody() throws Exception {
    connectAndSend(List.of(createFrame(MALFORMED_TYPE, 0), createFrame(1, 0)));
    assertThat(server.events.take()).isEqualTo(CloseReason.MALFORMED);
    assertThat(client.events.take()).isEqualTo(CloseReason.RESET);
  }

  @Test
  void passesHandlerExceptionToPolicy() throws Exception {
    connectAndSend(List.of(createFrame(FAILING_TYPE, 0)));
    assertThat(uncaughtExceptions.take()).hasMessage("handler failed");
  }

  @Test
  void keepsStreamIntactAfterOversizedFrame() throws Exception {
    Connection connection = connectAndSend(List.of());
    runOnLoop(
        () -> {
          connection.send(createFrame(1, 5));
          assertThatThrownBy(() -> connection.send(createFrame(2, Connection.MAX_FRAME_BYTES)))
              .hasMessageContaining("the limit is 16777216");
          connection.send(createFrame(3, 5));
        });
    assertThat(server.events.take()).isEqualTo(createFrame(1, 5));
    assertThat(server.events.take()).isEqualTo(createFrame(3, 5));
  }

  @Test
  void discardsQueuedFramesOnAbort() throws Exception {
    try (Socket socket = openSocket()) {
      Connection accepted = acceptedConnections.take();
      runOnLoop(
          () -> {
            accepted.send(createFrame(1, 1));
            loop.abort();
          });
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void handlesFrameBeforeTimerThatExpiredDuringPause() throws Exception {
    try (Socket socket = openSocket()) {
      acceptedConnections.take();
      runOnLoop(
          () -> {
            loop.schedule(1_000_000, () -> server.events.add("timeout"));
            socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 1});
            clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(10));
          });
      assertThat(server.events.take()).isEqualTo(createFrame(1, 0));
      assertThat(server.events.take()).isEqualTo("timeout");
    }
  }

  @Test
  void discardsIncompleteFrameOfLimitedOutboundConnectionBeyondTheBudget() throws Exception {
    int frameBytes = Connection.MAX_FRAME_BYTES;
    CompletableFuture<Integer> frameType = new CompletableFuture<>();
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(int type, ByteReader body) {
            frameType.complete(type);
          }

          @Override
          public void onClose(CloseReason reason, String detail) {}
        };
    List<Socket> sockets = new ArrayList<>();
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address peerAddress = new Address("127.0.0.1", peer.getLocalPort());
      while (sockets.size() < PartialFrameBudget.DEFAULT_CAPACITY_BYTES / frameBytes + 4) {
        runOnLoop(
            () -> {
              Connection connection = loop.getNetwork().connect(peerAddress, handler);
              connection.setMaxInboundFrameBytes(frameBytes);
              connection.limitPartialFrames();
              connection.send(createFrame(1, 0));
            });
        Socket socket = peer.accept();
        sockets.add(socket);
        socket.getInputStream().readNBytes(5);
        socket.getOutputStream().write(ByteBuffer.allocate(5).putInt(frameBytes).array());
        awaitPoll();
      }
      sockets.get(sockets.size() - 1).getOutputStream().write(new byte[frameBytes - 1]);
      assertThat(frameType.get()).isEqualTo(ConnectionHandler.DISCARDED_FRAME);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private Closeable startListener() throws IOException {
    return loop.getNetwork()
        .listen(
            address,
            connection -> {
              acceptedConnections.add(connection);
              return server;
            });
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port());
    socket.setTcpNoDelay(true);
    return socket;
  }

  private Connection connectAndSend(List<Frame> frames) {
    return loop.submit(
            () -> {
              Connection connection = loop.getNetwork().connect(address, client);
              frames.forEach(connection::send);
              return connection;
            })
        .join();
  }

  private void runOnLoop(Worker.BlockingTask task) {
    loop.submit(
            () -> {
              task.run();
              return true;
            })
        .join();
  }

  private void runAfterIterations(int iterationCount, Runnable task) {
    if (iterationCount == 0) {
      task.run();
    } else {
      loop.execute(() -> runAfterIterations(iterationCount - 1, task));
    }
  }

  private void awaitPoll() {
    CompletableFuture<Boolean> timerResult = new CompletableFuture<>();
    loop.execute(() -> loop.schedule(0, () -> timerResult.complete(true)));
    timerResult.join();
  }

  private static Frame createFrame(int type, int bodyBytes) {
    byte[] body = new byte[bodyBytes];
    new SplittableRandom(type).nextBytes(body);
    return new Frame(type, ByteBuffer.wrap(body));
  }

  private record Frame(int type, ByteBuffer body) implements Message {
    @Override
    public int getType() {
      return type;
    }

    @Override
    public void encode(ByteWriter writer) {
      writer.writeRaw(body.array(), body.arrayOffset(), body.remaining());
    }
  }

  private static final class RecordingHandler implements ConnectionHandler {
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

    @Override
    public void onFrame(int type, ByteReader body) {
      switch (type) {
        case MALFORMED_TYPE -> throw new MalformedDataException("invalid body");
        case FAILING_TYPE -> throw new IllegalStateException("handler failed");
        default -> events.add(new Frame(type, ByteBuffer.wrap(body.readRaw(body.getRemaining()))));
      }
    }

    @Override
    public void onClose(CloseReason reason, String detail) {
      events.add(reason);
    }

    @Override
    public void onWritable() {
      events.add(WRITABLE);
    }
  }
}
