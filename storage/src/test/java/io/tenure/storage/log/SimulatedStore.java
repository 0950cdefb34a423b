package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import io.tenure.runtime.EventLoop;
import io.tenure.runtime.Worker;
import io.tenure.simulation.SimulatedDirectory;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import io.tenure.storage.UnreadableSectors;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A {@link DiskLogStore} on a simulated machine, with blocking forms of its calls. */
final class SimulatedStore {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Simulation simulation;
  final SimulatedMachine machine;
  final SimulatedDirectory directory;
  final UnreadableSectors sectors;
  final RandomGenerator random;
  final NodeSettings settings = new NodeSettings();
  UUID clusterId = new UUID(1, 2);
  SimulatedProcess process;
  DiskLogStore store;
  long durableSequence;
  long readDelayNanos;
  long archiveDelayNanos;

  SimulatedStore(long seed) {
    simulation = new Simulation(seed);
    machine = simulation.addMachine("host");
    directory = machine.getDirectory("log");
    sectors = new UnreadableSectors(directory);
    random = simulation.getRandom();
    settings.journalSegmentBytes = 8192;
  }

  /** Kills the previous process, if any, and opens the store in a new one. */
  DiskLogStore openStore() throws IOException {
    if (process != null) {
      process.kill();
    }
    process = machine.startProcess("node");
    NodeContext context =
        new NodeContext(
            clusterId,
            settings,
            process.getEventLoop(),
            process.getNetwork(),
            this::createWorker,
            new Counters());
    store = DiskLogStore.open(context, sectors, machine.getBootId());
    durableSequence = 0;
    store.setSyncListener(sequence -> durableSequence = sequence);
    return store;
  }

  /** Returns a worker whose tasks start after the configured delay. */
  private Worker createWorker(String name) {
    Worker worker = process.createWorker(name);
    EventLoop loop = process.getEventLoop();
    long delayNanos =
        name.endsWith("-read")
            ? readDelayNanos
            : name.equals("archive-write") ? archiveDelayNanos : 0;
    return delayNanos == 0
        ? worker
        : new Worker() {
          @Override
          public <T> void submit(Callable<T> task, Consumer<T> callback) {
            loop.schedule(delayNanos, () -> worker.submit(task, callback));
          }
        };
  }

  static LogRecord createRecord(long index, long primaryEpoch, byte[] body) {
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(writer, LogRecord.Kind.EFFECTS, index, primaryEpoch, 0);
    writer.writeRaw(body, 0, body.length);
    return new LogRecord(writer.toByteArray());
  }

  /** Returns a body whose second half is compressible. */
  byte[] createBody(int size) {
    byte[] randomHalf = new byte[size / 2];
    random.nextBytes(randomHalf);
    return Arrays.copyOf(randomHalf, size);
  }

  /** Appends the records from {@code fromIndex} to {@code toIndex}, each in a batch of its own. */
  List<LogRecord> appendRecords(int partition, long fromIndex, long toIndex) {
    List<LogRecord> records = new ArrayList<>();
    for (long index = fromIndex; index <= toIndex; index++) {
      records.add(createRecord(index, 1, createBody(400)));
      awaitDurable(store.append(partition, records.getLast()));
    }
    return records;
  }

  void awaitDurable(long sequence) {
    simulation.runUntil(() -> durableSequence >= sequence, TIMEOUT);
  }

  void runForSeconds(long seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  /** Returns the retained records up to {@code toIndex}, or fewer if the process ends. */
  List<LogRecord> readRecords(int partition, long toIndex) {
    List<LogRecord> records = new ArrayList<>();
    long index = toIndex;
    while (process.isAlive() && index >= store.getFirstIndex(partition)) {
      List<List<LogRecord>> results = new ArrayList<>();
      store.readBackward(partition, index, 16 << 10, results::add);
      simulation.runUntil(() -> !results.isEmpty() || !process.isAlive(), TIMEOUT);
      if (results.contains(List.of())) {
        assertThat(store.getFirstIndex(partition)).isGreaterThan(index);
      }
      results.forEach(result -> records.addAll(0, result));
      index = records.isEmpty() ? toIndex : records.getFirst().getPreviousIndex();
    }
    return records;
  }

  List<String> listFiles(String prefix) {
    return directory.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }
}
