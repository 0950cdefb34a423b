package io.tenure.bench.greedy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.Slots;
import io.tenure.protocol.handshake.Hello;
import io.tenure.protocol.handshake.Welcome;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EncodedFrame;
import io.tenure.runtime.Message;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A client without the library's flow control. It connects again when the node disconnects it. */
final class RawClient {
  /** The default of {@code tenure dev}. */
  private static final int PARTITION_COUNT = 64;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  @SuppressWarnings("ArrayRecordComponent")
  private record Route(byte[] key, int partition, long primaryEpoch) {}

  private final GreedyClients options;
  private final String behavior;
  private final int index;
  private long sequence;

  RawClient(GreedyClients options, String behavior, int index) {
    this.options = options;
    this.behavior = behavior;
    this.index = index;
  }

  void runUntilEnd() {
    String[] hostAndPort = options.endpoints.get(index % options.endpoints.size()).split(":", -1);
    while (options.isRunning()) {
      try (Socket socket = new Socket(hostAndPort[0], Integer.parseInt(hostAndPort[1]))) {
        runConnection(
            socket, new DataInputStream(new BufferedInputStream(socket.getInputStream())));
      } catch (IOException exception) {
        options.countEvent("disconnections");
        LockSupport.parkNanos(10 * POLL_NANOS);
      }
    }
  }

  private void runConnection(Socket socket, DataInputStream input) throws IOException {
    if (behavior.equals("idle") && index % 2 == 0) {
      readFrame(input, FrameTypes.WELCOME); // Without a hello, none comes.
    }
    socket
        .getOutputStream()
        .write(encodeFrame(new Hello(Hello.ANY_CLUSTER, Role.CLIENT, Member.NONE)));
    Welcome welcome = Welcome.decode(readFrame(input, FrameTypes.WELCOME));
    switch (behavior) {
      case "idle" -> readFrame(input, FrameTypes.WELCOME);
      case "partial" -> {
        byte[] frame =
            encodeFrame(createRequest(0, 0, 0, new Mutation.Put(new byte[1], options.value)));
        socket.getOutputStream().write(frame, 0, frame.length - 1);
        readFrame(input, FrameTypes.RESPONSE);
      }
      case "unread", "flood" -> sendRequests(socket, input, welcome);
      default -> throw new IllegalArgumentException("unknown behavior " + behavior);
    }
  }

  /** Sends gets and reads nothing, or sends puts as fast as the socket takes them. */
  private void sendRequests(Socket socket, DataInputStream input, Welcome welcome)
      throws IOException {
    List<Route> routes = findRoutes(socket, input, welcome);
    boolean floods = behavior.equals("flood");
    if (floods) {
      Thread.startVirtualThread(() -> countResponses(input));
    }
    ByteWriter writer = new ByteWriter();
    long deadlineMillis = TimeUnit.NANOSECONDS.toMillis(welcome.clockNanos()) + 50_000;
    while (options.isRunning()) {
      writer.truncate(0);
      for (int count = 0; count < options.load; count++) {
        Route route = routes.get((int) (sequence % routes.size()));
        Operation operation =
            floods ? new Mutation.Put(route.key, options.value) : new Operation.Get(route.key);
        EncodedFrame.writeFrame(
            createRequest(route.partition, route.primaryEpoch, deadlineMillis, operation), writer);
      }
      socket.getOutputStream().write(writer.getArray(), 0, writer.getSize());
      if (!floods) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  /** Returns keys whose primary is this node. A request for epoch 0 is answered by a redirect. */
  private List<Route> findRoutes(Socket socket, DataInputStream input, Welcome welcome)
      throws IOException {
    List<Route> routes = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < options.keyCount && routes.size() < 16; keyIndex++) {
      byte[] key = (GreedyClients.KEY_PREFIX + keyIndex).getBytes(UTF_8);
      int partition = Slots.getPartition(key, PARTITION_COUNT);
      socket
          .getOutputStream()
          .write(encodeFrame(createRequest(partition, 0, 0, new Operation.Get(key))));
      if (Response.decode(readFrame(input, FrameTypes.RESPONSE)).result()
              instanceof Result.Redirect redirect
          && redirect.config().primary().equals(welcome.sender())) {
        routes.add(new Route(key, partition, redirect.config().primaryEpoch()));
      }
    }
    if (routes.isEmpty()) {
      throw new IOException("the node is the primary of no key");
    }
    return routes;
  }

  private void countResponses(DataInputStream input) {
    try {
      while (options.isRunning()) {
        Result result = Response.decode(readFrame(input, FrameTypes.RESPONSE)).result();
        options.countEvent(result instanceof Result.Written ? "ok" : "refused");
      }
    } catch (IOException exception) {
      // The sender counts the disconnection.
    }
  }

  private Request createRequest(
      int partition, long primaryEpoch, long deadlineMillis, Operation operation) {
    sequence++;
    long firstIncompleteSequence = Math.max(0, sequence - 200_000);
    return new Request(
        index + 1,
        sequence,
        firstIncompleteSequence,
        1,
        partition,
        primaryEpoch,
        deadlineMillis,
        operation);
  }

  private static byte[] encodeFrame(Message message) {
    return new EncodedFrame(message, new ByteWriter()).getBytes();
  }

  /** Returns the body of the next frame that has {@code expectedType}. */
  private static ByteReader readFrame(DataInputStream input, int expectedType) throws IOException {
    while (true) {
      byte[] frame = new byte[input.readInt()];
      input.readFully(frame);
      if (frame[0] == expectedType) {
        return new ByteReader(frame, 1, frame.length - 1);
      }
    }
  }
}
