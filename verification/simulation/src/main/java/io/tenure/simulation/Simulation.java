package io.tenure.simulation;

import io.tenure.runtime.Invariants;
import io.tenure.runtime.ScheduledTask;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time and the event queue of a set of simulated machines. Everything runs on the caller's
 * thread, and the seed decides every delay and fault outcome.
 *
 * <p>Test code may call a process's components directly between runs. What they send or defer is
 * handled in that process's next iteration.
 */
public final class Simulation {
  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedMachine> machinesByHost = new LinkedHashMap<>();
  private final SimulatedNetwork network;
  private long nanos;
  private long nextSequence;
  private long eventCount;
  private long traceHash;
  private double maxClockDrift;
  private Runnable eventHook = () -> {};
  private BiConsumer<SimulatedProcess, Throwable> failureHandler = this::failRun;
  private @Nullable SimulatedProcess currentProcess;
  private @Nullable SimulatedWorker currentWorker;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this, random.split());
  }

  /** Adds a powered machine that owns every address whose host is {@code host}. */
  public SimulatedMachine addMachine(String host) {
    Invariants.checkInvariant(!machinesByHost.containsKey(host), "host '%s' already exists", host);
    SimulatedMachine machine =
        new SimulatedMachine(this, host, machinesByHost.size(), random.split());
    // Half of the machines get an extreme drift, where lease arithmetic is most likely to fail.
    machine.setClockDrift(maxClockDrift * Math.max(-1, Math.min(1, random.nextDouble(-2, 2))));
    machinesByHost.put(host, machine);
    return machine;
  }

  public List<SimulatedMachine> getMachines() {
    return List.copyOf(machinesByHost.values());
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the true time since the start, which no process can observe. */
  public long getNanos() {
    return nanos;
  }

  /** Returns the random source for workloads and fault schedules. */
  public RandomGenerator getRandom() {
    return random;
  }

  public long getEventCount() {
    return eventCount;
  }

  /**
   * Returns a hash of every event's time, every transmitted byte and every value given to {@link
   * #addToTrace}.
   */
  public long getTraceHash() {
    return traceHash;
  }

  public void addToTrace(long value) {
    traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9E3779B97F4A7C15L;
  }

  /** Bounds the clock drift of machines added later: 0.001 is 0.1%. The default is 0. */
  public void setMaxClockDrift(double maxClockDrift) {
    this.maxClockDrift = maxClockDrift;
  }

  /** Runs {@code eventHook} after every event, for example to check invariants. */
  public void setEventHook(Runnable eventHook) {
    this.eventHook = eventHook;
  }

  /**
   * Receives each uncaught exception after it has ended its process. The default handler throws an
   * {@link AssertionError} that names the seed.
   */
  public void setFailureHandler(BiConsumer<SimulatedProcess, Throwable> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Runs {@code action} outside any process after {@code delay} of true time. */
  public ScheduledTask schedule(Duration delay, Runnable action) {
    return scheduleAt(nanos + delay.toNanos(), action);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds, and throws an {@link AssertionError} if {@code timeout}
   * passes first.
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          "seed %d: condition is still false after timeout %s".formatted(seed, timeout));
    }
  }

  /** Runs until {@code condition} holds, and returns false if {@code timeout} passes first. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!runNextEvent(deadlineNanos)) {
        nanos = deadlineNanos;
        return condition.getAsBoolean();
      }
    }
    return true;
  }

  private boolean runNextEvent(long deadlineNanos) {
    for (Event event = events.peek();
        event != null && event.dueNanos <= deadlineNanos;
        event = events.peek()) {
      events.remove();
      Runnable action = event.action;
      if (action != null) {
        nanos = event.dueNanos;
        eventCount++;
        addToTrace(nanos + event.sequence);
        action.run();
        eventHook.run();
        return true;
      }
    }
    return false;
  }

  ScheduledTask scheduleAt(long dueNanos, Runnable action) {
    Event event = new Event(Math.max(nanos, dueNanos), nextSequence++, action);
    events.add(event);
    return event;
  }

  /** Returns the scheduled actions of {@code type}, in the order in which they will run. */
  <T> List<T> findPendingActions(Class<T> type) {
    return events.stream()
        .filter(event -> type.isInstance(event.action))
        .sorted()
        .map(event -> type.cast(event.action))
        .toList();
  }

  /** Runs {@code code} on behalf of {@code process}, which an uncaught exception ends. */
  void runInProcess(SimulatedProcess process, @Nullable SimulatedWorker worker, Callable<?> code) {
    Throwable failure = null;
    currentProcess = process;
    currentWorker = worker;
    try {
      code.call();
    } catch (Throwable thrown) {
      failure = thrown;
    }
    currentProcess = null;
    currentWorker = null;
    if (failure != null && process.isAlive()) {
      process.kill();
      failureHandler.accept(process, failure);
    }
  }

  /** Returns the process whose code is running, if any. */
  public @Nullable SimulatedProcess getCurrentProcess() {
    return currentProcess;
  }

  @Nullable SimulatedWorker getCurrentWorker() {
    return currentWorker;
  }

  @Nullable SimulatedMachine findMachine(String host) {
    return machinesByHost.get(host);
  }

  private void failRun(SimulatedProcess process, Throwable failure) {
    throw new AssertionError(
        "seed %d: process %s failed at %d ns: %s".formatted(seed, process, nanos, failure),
        failure);
  }

  private static final class Event implements ScheduledTask, Comparable<Event> {
    final long dueNanos;
    final long sequence;
    @Nullable Runnable action;

    Event(long dueNanos, long sequence, Runnable action) {
      this.dueNanos = dueNanos;
      this.sequence = sequence;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
