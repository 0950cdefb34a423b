package io.tenure.simulation;

import io.tenure.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A host with a boot clock, one disk and any number of processes. */
public final class SimulatedMachine {
  private static final long NEVER_NANOS = Long.MAX_VALUE / 2;

  private final Simulation simulation;
  private final String host;
  private final int index;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final List<SimulatedProcess> processes = new ArrayList<>();

  /** The rates of this boot's clock, by the clock value at which each began. */
  private final NavigableMap<Long, ClockSegment> clockSegments = new TreeMap<>();

  private @Nullable SimulatedCpu cpu;
  private boolean powered;
  private boolean frozen;
  private long lastFreezeNanos = Long.MIN_VALUE;
  private UUID bootId;
  private double clockDrift;
  private long baseClockNanos;
  private long wallOffsetMillis;
  private long baseTrueNanos;
  private long earlierFrozenNanos;

  private record ClockSegment(long startNanos, double clockDrift) {}

  SimulatedMachine(Simulation simulation, String host, int index, SplittableRandom random) {
    this.simulation = simulation;
    this.host = host;
    this.index = index;
    this.random = random;
    this.disk = new SimulatedDisk(simulation, random.split());
    boot();
  }

  /** Starts a process, and powers the machine on first if it is off. */
  public SimulatedProcess startProcess(String name) {
    powerOn();
    SimulatedProcess process = new SimulatedProcess(simulation, this, name, random.split());
    processes.add(process);
    return process;
  }

  /**
   * Ends every process without notifying its peers, and keeps a random subset of the unsynced disk
   * state.
   */
  public void losePower() {
    powered = false;
    lastFreezeNanos = Long.MIN_VALUE;
    changeClock(clockDrift, /* frozen= */ false);
    List.copyOf(processes).forEach(SimulatedProcess::kill);
    disk.losePower();
  }

  /** Boots with a new boot id and a reset clock, unless the machine is on. */
  public void powerOn() {
    if (!powered) {
      boot();
      simulation.getNetwork().retransmitStalledSegments();
    }
  }

  private void boot() {
    powered = true;
    bootId = new UUID(random.nextLong(), random.nextLong());
    earlierFrozenNanos = getFrozenNanos();
    baseClockNanos = random.nextLong(1_000_000_000L, 100_000_000_000L);
    baseTrueNanos = simulation.getNanos();
    clockSegments.clear();
    startClockSegment();
  }

  public boolean isPowered() {
    return powered;
  }

  public String getHost() {
    return host;
  }

  public Address getAddress(int port) {
    return new Address(host, port);
  }

  public UUID getBootId() {
    return bootId;
  }

  /** Returns the boot clock, which starts at a random value from 1 to 100 s. */
  public long getNanos() {
    long elapsedNanos = frozen ? 0 : simulation.getNanos() - baseTrueNanos;
    return baseClockNanos + elapsedNanos + (long) (elapsedNanos * clockDrift);
  }

  /** Returns the wall clock, which shows the true time from the start of 2020, plus its offset. */
  public long getWallMillis() {
    return 1_577_836_800_000L + simulation.getNanos() / 1_000_000 + wallOffsetMillis;
  }

  public void setWallOffset(Duration offset) {
    wallOffsetMillis = offset.toMillis();
  }

  /** Makes the boot clock advance at {@code 1 + clockDrift} times the true rate from now on. */
  public void setClockDrift(double clockDrift) {
    changeClock(clockDrift, frozen);
  }

  public double getClockDrift() {
    return clockDrift;
  }

  /**
   * Acts like a hypervisor's pause: the processes, the kernel's network stack and the clock stop,
   * so nothing on the machine can measure the freeze. A power loss ends it.
   */
  public void freeze() {
    lastFreezeNanos = getNanos();
    changeClock(clockDrift, powered);
  }

  /** Ends a freeze. The clock continues from the value at which it stopped. */
  public void unfreeze() {
    if (frozen) {
      changeClock(clockDrift, /* frozen= */ false);
      processes.forEach(SimulatedProcess::scheduleResumeActions);
      simulation.getNetwork().retransmitStalledSegments();
    }
  }

  /** Returns the clock's value during the last freeze of this boot, or {@code Long.MIN_VALUE}. */
  public long getLastFreezeNanos() {
    return lastFreezeNanos;
  }

  public boolean isFrozen() {
    return frozen;
  }

  /** Returns the true time that the machine has spent frozen. */
  public long getFrozenNanos() {
    return earlierFrozenNanos + (frozen ? simulation.getNanos() - baseTrueNanos : 0);
  }

  /**
   * Returns the true time at which the boot clock would have reached {@code clockNanos}, a past or
   * future value, if the machine had never been frozen.
   */
  public long toTrueNanosWithoutFreezes(long clockNanos) {
    Map.Entry<Long, ClockSegment> entry =
        Objects.requireNonNullElse(
            clockSegments.floorEntry(clockNanos), clockSegments.firstEntry());
    ClockSegment segment = entry.getValue();
    return segment.startNanos
        + (long) Math.ceil((clockNanos - entry.getKey()) / (1 + segment.clockDrift));
  }

  private void startClockSegment() {
    clockSegments.put(
        baseClockNanos, new ClockSegment(baseTrueNanos - earlierFrozenNanos, clockDrift));
  }

  private void changeClock(double clockDrift, boolean frozen) {
    earlierFrozenNanos = getFrozenNanos();
    baseClockNanos = getNanos();
    baseTrueNanos = simulation.getNanos();
    this.clockDrift = clockDrift;
    this.frozen = frozen;
    startClockSegment();
    processes.forEach(SimulatedProcess::rescheduleTimers);
  }

  /** Makes this machine's threads run on {@code cpu}. Without one, code takes almost no time. */
  public void setCpu(@Nullable SimulatedCpu cpu) {
    this.cpu = cpu;
  }

  @Nullable SimulatedCpu findCpu() {
    return cpu;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the directory {@code name}, which is created on first use and outlives processes. */
  public SimulatedDirectory getDirectory(String name) {
    return disk.getDirectory(name);
  }

  /**
   * Returns the true time at which the boot clock, at its current drift, reaches {@code
   * clockNanos}. A frozen clock never reaches a later value.
   */
  public long toTrueNanos(long clockNanos) {
    if (frozen && clockNanos > getNanos()) {
      return NEVER_NANOS;
    }
    return simulation.getNanos() + (long) Math.ceil((clockNanos - getNanos()) / (1 + clockDrift));
  }

  int getIndex() {
    return index;
  }

  void removeProcess(SimulatedProcess process) {
    processes.remove(process);
  }

  @Override
  public String toString() {
    return host;
  }
}
