package io.tenure.simulation;

import io.tenure.runtime.Address;
import io.tenure.runtime.Checksums;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.ScheduledTask;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The kernel's end of a connection: the handshake, and the ordered delivery of segments to the
 * peer.
 */
final class Socket {
  private static final long CONNECT_TIMEOUT_NANOS = 2_000_000_000;
  private static final int BUFFER_BYTES = 256 << 10;

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedMachine localMachine;
  private final SimulatedMachine remoteMachine;
  private final UUID bootId;
  private final ArrayDeque<Segment> segmentsInFlight = new ArrayDeque<>(4);
  private @Nullable Socket peer;
  private @Nullable SimulatedConnection connection;
  private @Nullable ScheduledTask connectTimer;
  private boolean established;
  private boolean closed;
  private boolean resetSent;
  private long unreadBytes;

  private record Segment(long arrivalNanos, UUID senderBootId, Runnable delivery) {}

  Socket(Simulation simulation, SimulatedMachine localMachine, SimulatedMachine remoteMachine) {
    this.simulation = simulation;
    this.network = simulation.getNetwork();
    this.localMachine = localMachine;
    this.remoteMachine = remoteMachine;
    this.bootId = localMachine.getBootId();
  }

  void attach(SimulatedConnection connection) {
    this.connection = connection;
  }

  SimulatedMachine getRemoteMachine() {
    return remoteMachine;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  boolean isEstablished() {
    return established;
  }

  /** Returns the written bytes that exceed the kernels' buffers. */
  long getExcessBytes() {
    return Math.max(0, unreadBytes - BUFFER_BYTES);
  }

  void connect(Address address) {
    Socket serverSocket =
        new Socket(
            simulation, /* localMachine= */ remoteMachine, /* remoteMachine= */ localMachine);
    serverSocket.peer = this;
    peer = serverSocket;
    connectTimer =
        simulation.scheduleAt(
            simulation.getNanos() + CONNECT_TIMEOUT_NANOS, () -> fail(CloseReason.UNREACHABLE));
    transmit(
        () -> {
          if (!closed) {
            serverSocket.accept(address);
          }
        });
  }

  private void accept(Address address) {
    SimulatedNetwork.Listener listener = network.findListener(address);
    if (listener == null) {
      transmit(() -> getPeer().fail(CloseReason.REFUSED));
      return;
    }
    established = true;
    transmit(getPeer()::completeHandshake);
    listener.process().getProcessNetwork().addConnection(this).accept(listener.acceptor());
  }

  private void completeHandshake() {
    Objects.requireNonNull(connectTimer).cancel();
    established = true;
    if (closed) {
      sendReset();
    } else {
      getConnection().requestFlush();
    }
  }

  void write(byte[] frames) {
    if (closed) {
      return;
    }
    simulation.addToTrace(
        Integer.toUnsignedLong(Checksums.computeChecksum(frames, 0, frames.length)));
    unreadBytes += frames.length;
    transmit(frames.length, () -> getPeer().receive(frames));
    if (network.drawReset()) {
      abort();
      getConnection().receiveClose(CloseReason.RESET);
    }
  }

  private void receive(byte[] frames) {
    if (closed) {
      // After a reboot, the reset that an earlier close sent may have been lost.
      resetSent &= bootId.equals(localMachine.getBootId());
      sendReset();
    } else {
      getConnection().receiveFrames(frames);
    }
  }

  /** Frees {@code byteCount} bytes of the peer's send window. */
  void acknowledgeRead(int byteCount) {
    Socket sender = getPeer();
    sender.unreadBytes -= byteCount;
    sender.getConnection().checkDrained();
  }

  /** Closes this end and reports {@code reason} to its process. */
  void fail(CloseReason reason) {
    if (!closed) {
      closed = true;
      getConnection().receiveClose(reason);
    }
  }

  /** Closes after the segments in flight. */
  void close() {
    if (!closed && established) {
      sendReset();
    }
    closed = true;
  }

  /** Closes and loses a random suffix of the data in flight. */
  void abort() {
    if (!closed && established && getPeer().established) {
      List<Segment> segments = List.copyOf(segmentsInFlight);
      int survivorCount = network.drawSurvivorCount(segments.size());
      segmentsInFlight.clear();
      segmentsInFlight.addAll(segments.subList(0, survivorCount));
      if (survivorCount == 0 && !segments.isEmpty()) {
        // A non-empty queue means that a delivery event is pending, and one still is.
        segmentsInFlight.add(new Segment(0, bootId, () -> {}));
      }
    }
    close();
  }

  private void sendReset() {
    if (!resetSent && localMachine.isPowered()) {
      resetSent = true;
      transmit(() -> getPeer().fail(CloseReason.RESET));
    }
  }

  private void transmit(Runnable delivery) {
    transmit(0, delivery);
  }

  private void transmit(int byteCount, Runnable delivery) {
    long arrivalNanos =
        simulation.getNanos()
            + network.drawDelayNanos(localMachine, remoteMachine)
            + network.reserveBottleneck(localMachine, remoteMachine, byteCount);
    if (segmentsInFlight.isEmpty()) {
      simulation.scheduleAt(arrivalNanos, this::deliverSegments);
    }
    segmentsInFlight.add(new Segment(arrivalNanos, localMachine.getBootId(), delivery));
  }

  /** Delivers the segments that are due, in order. */
  void deliverSegments() {
    for (Segment segment = segmentsInFlight.peek();
        segment != null;
        segment = segmentsInFlight.peek()) {
      if (segment.arrivalNanos() > simulation.getNanos()) {
        simulation.scheduleAt(segment.arrivalNanos(), this::deliverSegments);
        return;
      }
      if (!network.isReachable(localMachine, remoteMachine)) {
        network.addStalledSocket(this);
        return;
      }
      segment.delivery().run();
      segmentsInFlight.remove();
    }
  }

  /** Retries stalled segments, except those that their sender lost with its power. */
  void retransmitSegments() {
    segmentsInFlight.removeIf(
        segment ->
            !localMachine.isPowered() || !segment.senderBootId().equals(localMachine.getBootId()));
    deliverSegments();
  }

  private Socket getPeer() {
    return Objects.requireNonNull(peer);
  }

  private SimulatedConnection getConnection() {
    return Objects.requireNonNull(connection);
  }
}
