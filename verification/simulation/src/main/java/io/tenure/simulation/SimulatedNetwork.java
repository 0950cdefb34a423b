package io.tenure.simulation;

import io.tenure.runtime.Address;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.Invariants;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The links between machines, and their faults. As with TCP, a fault delays data or ends a
 * connection, but never reorders or omits bytes within one.
 */
public final class SimulatedNetwork {
  private static final int PACKET_BYTES = 1500;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<Address, Listener> listenersByAddress = new HashMap<>();
  private final Set<Long> blockedLinks = new HashSet<>();
  private final Map<Long, Long> extraDelayNanosByLink = new HashMap<>();
  private final List<Socket> stalledSockets = new ArrayList<>();
  private final List<SimulatedConnection> heldConnections = new ArrayList<>();
  private @Nullable FrameFilter frameFilter;
  private long minDelayNanos = 50_000;
  private long maxDelayNanos = 500_000;
  private long retransmissionNanos = 200_000_000;
  private double lossProbability;
  private double resetProbability;
  private Set<SimulatedMachine> bottleneckMachines = Set.of();
  private long bottleneckPacketNanos;
  private long bottleneckFreeNanos;

  record Listener(SimulatedProcess process, Function<Connection, ConnectionHandler> acceptor) {}

  SimulatedNetwork(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Sets the range of the one-way delay. The default is 50 to 500 µs. */
  public void setDelay(Duration minimum, Duration maximum) {
    minDelayNanos = minimum.toNanos();
    maxDelayNanos = maximum.toNanos();
  }

  /** Adds {@code delay} to what {@code source} sends to {@code target}. */
  public void setExtraDelay(SimulatedMachine source, SimulatedMachine target, Duration delay) {
    extraDelayNanosByLink.put(getLinkKey(source, target), delay.toNanos());
  }

  /**
   * Passes everything that {@code machines} send or receive through one unbounded queue, which
   * forwards {@code packetsPerSecond} packets of up to 1,500 bytes.
   */
  public void setBottleneck(Collection<SimulatedMachine> machines, int packetsPerSecond) {
    bottleneckMachines = Set.copyOf(machines);
    bottleneckPacketNanos = Duration.ofSeconds(1).toNanos() / packetsPerSecond;
  }

  /**
   * Sets the probability, below 1, that a transmission is lost and repeated after the
   * retransmission timeout.
   */
  public void setLossProbability(double lossProbability) {
    Invariants.checkInvariant(
        lossProbability < 1, "lossProbability %s is not below 1", lossProbability);
    this.lossProbability = lossProbability;
  }

  /** Sets the probability that a write resets its connection. */
  public void setResetProbability(double resetProbability) {
    this.resetProbability = resetProbability;
  }

  /**
   * Sets the cost of a loss, which also bounds the random delay of held data after a link heals.
   * The default is 200 ms.
   */
  public void setRetransmissionTimeout(Duration timeout) {
    retransmissionNanos = timeout.toNanos();
  }

  /** Holds everything that {@code source} sends to {@code target}: a one-way partition. */
  public void blockLink(SimulatedMachine source, SimulatedMachine target) {
    blockedLinks.add(getLinkKey(source, target));
  }

  public void unblockLink(SimulatedMachine source, SimulatedMachine target) {
    blockedLinks.remove(getLinkKey(source, target));
    retransmitStalledSegments();
  }

  /**
   * Blocks both directions between every machine of {@code firstSide} and every other machine of
   * {@code secondSide}.
   */
  public void partition(
      Collection<SimulatedMachine> firstSide, Collection<SimulatedMachine> secondSide) {
    for (SimulatedMachine first : firstSide) {
      for (SimulatedMachine second : secondSide) {
        if (!first.equals(second)) {
          blockLink(first, second);
          blockLink(second, first);
        }
      }
    }
  }

  /** Blocks both directions between {@code machine} and every other existing machine. */
  public void isolate(SimulatedMachine machine) {
    partition(List.of(machine), simulation.getMachines());
  }

  /** Unblocks every link. */
  public void heal() {
    blockedLinks.clear();
    retransmitStalledSegments();
  }

  /**
   * Passes every frame to {@code frameFilter} before its receiver handles it, beginning with the
   * frames that an earlier filter held.
   */
  public void setFrameFilter(@Nullable FrameFilter frameFilter) {
    this.frameFilter = frameFilter;
    heldConnections.forEach(SimulatedConnection::releaseFrames);
    heldConnections.clear();
  }

  @Nullable FrameFilter getFrameFilter() {
    return frameFilter;
  }

  void addHeldConnection(SimulatedConnection connection) {
    heldConnections.add(connection);
  }

  void addListener(Address address, Listener listener) throws BindException {
    if (listenersByAddress.putIfAbsent(address, listener) != null) {
      throw new BindException("address %s is already in use".formatted(address));
    }
  }

  void removeListener(Address address, Listener listener) {
    listenersByAddress.remove(address, listener);
  }

  @Nullable Listener findListener(Address address) {
    return listenersByAddress.get(address);
  }

  boolean isReachable(SimulatedMachine source, SimulatedMachine target) {
    return target.isPowered()
        && !target.isFrozen()
        && (blockedLinks.isEmpty() || !blockedLinks.contains(getLinkKey(source, target)));
  }

  long drawDelayNanos(SimulatedMachine source, SimulatedMachine target) {
    long delayNanos = random.nextLong(minDelayNanos, maxDelayNanos + 1);
    while (lossProbability > 0 && random.nextDouble() < lossProbability) {
      delayNanos += retransmissionNanos;
    }
    return extraDelayNanosByLink.isEmpty()
        ? delayNanos
        : delayNanos + extraDelayNanosByLink.getOrDefault(getLinkKey(source, target), 0L);
  }

  /** Queues a segment at the bottleneck if it is on the path, and returns the resulting delay. */
  long reserveBottleneck(SimulatedMachine source, SimulatedMachine target, int byteCount) {
    if (!bottleneckMachines.contains(source) && !bottleneckMachines.contains(target)) {
      return 0;
    }
    bottleneckFreeNanos =
        Math.max(bottleneckFreeNanos, simulation.getNanos())
            + bottleneckPacketNanos * (1 + byteCount / PACKET_BYTES);
    return bottleneckFreeNanos - simulation.getNanos();
  }

  boolean drawReset() {
    return resetProbability > 0 && random.nextDouble() < resetProbability;
  }

  /**
   * Returns how many of the {@code segmentCount} segments in flight survive an abort of their
   * sender.
   */
  int drawSurvivorCount(int segmentCount) {
    return random.nextInt(segmentCount + 1);
  }

  void addStalledSocket(Socket socket) {
    stalledSockets.add(socket);
  }

  void retransmitStalledSegments() {
    for (Socket socket : stalledSockets) {
      simulation.scheduleAt(
          simulation.getNanos() + random.nextLong(retransmissionNanos + 1),
          socket::retransmitSegments);
    }
    stalledSockets.clear();
  }

  private static long getLinkKey(SimulatedMachine source, SimulatedMachine target) {
    return ((long) source.getIndex() << 20) | target.getIndex();
  }
}
