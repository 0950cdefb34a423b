package io.tenure.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.AgeSample;
import io.tenure.core.store.ClockSample;
import io.tenure.core.store.RecoveredLog;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.simulation.SimulatedCrashError;
import io.tenure.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the store with a model under random calls, full disks, kills and power losses. {@code
 * -Dtenure.seeds=N} runs more seeds.
 */
final class LogStoreModelTest {
  private static final int CRASH_COUNT = 12;

  /**
   * One partition: every record since {@code base}, including history that the store has not
   * received or has deleted.
   */
  private record ModelLog(
      LogPosition base,
      List<LogRecord> records,
      long commitIndex,
      long checkpointedIndex,
      @Nullable ClockSample sample) {
    long getLastIndex() {
      return records.isEmpty() ? base.index() : records.getLast().getIndex();
    }

    /** Returns the highest index up to {@code index} at which a record or the base is. */
    long roundDown(long index) {
      return records.stream()
          .mapToLong(LogRecord::getIndex)
          .filter(other -> other <= index)
          .max()
          .orElse(base.index());
    }

    /** Returns the records that cover an index in the range. */
    List<LogRecord> getRange(long fromIndex, long toIndex) {
      return records.stream()
          .filter(record -> record.getIndex() >= fromIndex && record.getPreviousIndex() < toIndex)
          .toList();
    }

    ModelLog withRecords(List<LogRecord> newRecords) {
      return new ModelLog(base, List.copyOf(newRecords), commitIndex, checkpointedIndex, sample);
    }

    ModelLog withMarks(
        long newCommitIndex, long newCheckpointedIndex, @Nullable ClockSample newSample) {
      return new ModelLog(base, records, newCommitIndex, newCheckpointedIndex, newSample);
    }

    /** R11: a sample gains the time up to {@code lastNanos}, and restarts at {@code firstNanos}. */
    ModelLog carrySampleAcrossBoots(long lastNanos, long firstNanos) {
      if (sample == null) {
        return this;
      }
      long gainMicros = Math.max(0, lastNanos - sample.localNanos()) / 1000;
      return withMarks(
          commitIndex,
          checkpointedIndex,
          new ClockSample(sample.timeMicros() + gainMicros, firstNanos, sample.ageSamples()));
    }
  }

  /** A reading of the machine's clock that the store has journaled. */
  private record ClockReading(UUID bootId, long localNanos) {}

  private record ModelState(List<ModelLog> logs, long mapVersion, ClockReading reading) {
    ModelState withReading(ClockReading next) {
      return new ModelState(
          next.bootId.equals(reading.bootId)
              ? logs
              : logs.stream()
                  .map(log -> log.carrySampleAcrossBoots(reading.localNanos, next.localNanos))
                  .toList(),
          mapVersion,
          next);
    }
  }

  /**
   * The state after every call since the last start. A crash must keep one that is not older than
   * the last acknowledged one.
   */
  private final List<ModelState> states = new ArrayList<>();

  private final NavigableMap<Long, Integer> stateIndexesBySequence = new TreeMap<>();

  /** The clock readings since the last start. */
  private final List<ClockReading> readings = new ArrayList<>();

  private int durableStateIndex;
  private int pendingCallCount;
  private boolean running;
  private SimulatedStore node;
  private RandomGenerator random;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("tenure.seeds", 200));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsPrefixThatIncludesAcknowledgedChanges(long seed) throws IOException {
    node = new SimulatedStore(seed);
    random = node.random;
    node.readDelayNanos = random.nextBoolean() ? 0 : 100_000_000;
    node.settings.journalSegmentBytes = 2048 << random.nextInt(4);
    node.settings.retentionBytes = 1024L << random.nextInt(10);
    node.settings.retention = Duration.ofSeconds(random.nextBoolean() ? 3 : 3600);
    node.settings.scrubInterval = Duration.ofSeconds(2);
    states.add(
        new ModelState(
            Collections.nCopies(
                random.nextInt(1, 7), new ModelLog(LogPosition.ORIGIN, List.of(), 0, 0, null)),
            0,
            new ClockReading(node.machine.getBootId(), 0)));
    node.simulation.setEventHook(this::recordClockReading);
    for (int crash = 0; crash < CRASH_COUNT; crash++) {
      restartStore();
      if (random.nextBoolean()) {
        node.machine
            .getDisk()
            .injectFaultAfterCalls(random.nextInt(1 << random.nextInt(11)), this::crashStore);
      }
      for (int step = random.nextInt(500); step > 0 && node.process.isAlive(); step--) {
        runRandomCall();
      }
      node.machine.getDisk().cancelInjectedFault();
      if (node.process.isAlive() && random.nextBoolean()) {
        node.machine.getDisk().setTotalBytes(1L << 40);
        node.simulation.runUntil(() -> pendingCallCount == 0, SimulatedStore.TIMEOUT);
      }
      crashStore();
    }
    restartStore();
  }

  /** Adds a state if the store has read the clock for its journal in the last event. */
  private void recordClockReading() {
    if (running && !getStoreReading().equals(readings.getLast())) {
      readings.add(getStoreReading());
      assertThat(getStoreReading().localNanos).isEqualTo(node.machine.getNanos());
      states.add(states.getLast().withReading(getStoreReading()));
    }
  }

  private ClockReading getStoreReading() {
    return new ClockReading(node.machine.getBootId(), node.store.getStoreClock().localNanos);
  }

  private void crashStore() {
    running = false;
    if (random.nextInt(3) == 0) {
      node.process.kill();
    } else {
      node.machine.losePower();
    }
  }

  private void runRandomCall() {
    int partition = random.nextInt(states.getLast().logs.size());
    ModelLog log = getLog(partition);
    int choice = random.nextInt(200);
    if (choice < 70) {
      appendRecord(partition, log);
    } else if (choice < 78 && log.getLastIndex() > log.commitIndex) {
      long fromIndex = log.roundDown(random.nextLong(log.commitIndex, log.getLastIndex())) + 1;
      node.store.truncate(partition, fromIndex);
      setLog(partition, log.withRecords(log.getRange(log.base.index() + 1, fromIndex - 1)));
    } else if (choice < 86) {
      long commitIndex = log.roundDown(random.nextLong(log.commitIndex, log.getLastIndex() + 1));
      node.store.markCommitted(partition, commitIndex);
      setLog(partition, log.withMarks(commitIndex, log.checkpointedIndex, log.sample));
    } else if (choice < 92) {
      node.store.markCheckpointed(partition, log.commitIndex);
      setLog(partition, log.withMarks(log.commitIndex, log.commitIndex, log.sample));
    } else if (choice < 96) {
      long timeMicros = random.nextLong(1L << 50);
      List<AgeSample> ageSamples =
          timeMicros % 2 == 0
              ? List.of()
              : List.of(new AgeSample(log.commitIndex, timeMicros / 3, AgeSample.NO_LIMIT));
      ClockSample sample = new ClockSample(timeMicros, node.machine.getNanos(), ageSamples);
      node.store.saveClockSample(partition, sample);
      setLog(partition, log.withMarks(log.commitIndex, log.checkpointedIndex, sample));
    } else if (choice < 97) {
      resetLog(partition);
    } else if (choice < 99) {
      ModelState last = states.getLast();
      states.add(new ModelState(last.logs, last.mapVersion + 1, last.reading));
      node.store.saveMapVersion(states.getLast().mapVersion, -states.getLast().mapVersion);
    } else if (choice < 107) {
      long toIndex = node.store.getFirstIndex(partition) - 1;
      pendingCallCount++;
      node.store.prependHistory(
          partition,
          log.getRange(Math.max(log.base.index() + 1, toIndex - random.nextInt(10)), toIndex),
          accepted -> pendingCallCount--);
    } else if (choice < 135 && log.getLastIndex() > log.base.index()) {
      readRange(partition, log);
    } else if (choice < 137) {
      SimulatedDisk disk = node.machine.getDisk();
      disk.setTotalBytes(
          random.nextInt(6) == 0 ? disk.getUsedBytes() + random.nextInt(3000) : 1L << 40);
    } else {
      node.simulation.runFor(
          choice == 199 ? Duration.ofSeconds(2) : Duration.ofNanos(random.nextLong(4_000_000)));
    }
  }

  /** Returns the record after {@code previousIndex}, which sometimes skips indexes (R7). */
  private LogRecord createRecord(long previousIndex, long primaryEpoch) {
    long index = previousIndex + 1;
    if (random.nextInt(15) == 0) {
      return LogRecord.createEpochStart(
          previousIndex, index + random.nextInt(8), primaryEpoch, random.nextInt(1 << 30));
    }
    byte[] body = node.createBody(16 + random.nextInt(random.nextInt(100) == 0 ? 40_000 : 600));
    if (random.nextBoolean()) {
      random.nextBytes(body);
    }
    return SimulatedStore.createRecord(index, primaryEpoch, body);
  }

  private void appendRecord(int partition, ModelLog log) {
    long lastEpoch = log.records.isEmpty() ? 1 : log.records.getLast().getPrimaryEpoch();
    List<LogRecord> records = new ArrayList<>(log.records);
    records.add(createRecord(log.getLastIndex(), lastEpoch + (random.nextInt(10) == 0 ? 1 : 0)));
    setLog(partition, log.withRecords(records));
    stateIndexesBySequence.put(node.store.append(partition, records.getLast()), states.size() - 1);
  }

  private void resetLog(int partition) {
    LogPosition base =
        random.nextBoolean() ? LogPosition.ORIGIN : new LogPosition(1, random.nextInt(50));
    List<LogRecord> history = new ArrayList<>();
    for (int count = random.nextInt(3) * 15; count > 0; count--) {
      history.add(createRecord(history.isEmpty() ? base.index() : history.getLast().getIndex(), 1));
    }
    LogPosition position = history.isEmpty() ? base : history.getLast().getPosition();
    setLog(
        partition,
        new ModelLog(
            base,
            history,
            position.index(),
            position.index(),
            position.index() == 0 ? null : getLog(partition).sample));
    int stateIndex = states.size() - 1;
    pendingCallCount++;
    node.store.reset(
        partition,
        position,
        () -> {
          pendingCallCount--;
          durableStateIndex = Math.max(durableStateIndex, stateIndex);
        });
  }

  private void readRange(int partition, ModelLog log) {
    long startIndex =
        random.nextLong(
                Math.max(log.base.index(), node.store.getFirstIndex(partition) - 3),
                log.getLastIndex())
            + 1;
    long toIndex = random.nextLong(startIndex, log.getLastIndex() + 1);
    if (startIndex >= node.store.getFirstIndex(partition)) {
      assertThat(node.store.countRecords(partition, startIndex - 1, toIndex))
          .isEqualTo(log.getRange(startIndex, log.roundDown(toIndex)).size());
    }
    int maxBytes = 1 << random.nextInt(17);
    boolean backward = random.nextBoolean();
    Consumer<List<LogRecord>> callback =
        records -> {
          pendingCallCount--;
          boolean retained =
              startIndex >= node.store.getFirstIndex(partition)
                  && startIndex <= getLog(partition).getLastIndex();
          assertThat(!records.isEmpty()).isEqualTo(retained);
          assertThat(node.store.getFirstIndex(partition))
              .isLessThanOrEqualTo(getLog(partition).checkpointedIndex + 1);
          if (retained) {
            assertThat(records)
                .isEqualTo(
                    backward
                        ? getLog(partition).getRange(records.getFirst().getIndex(), startIndex)
                        : getLog(partition).getRange(startIndex, records.getLast().getIndex()));
            assertThat(records.getLast().getPreviousIndex()).isLessThan(toIndex);
            assertThat(
                    records.stream().mapToInt(LogRecord::getSize).sum()
                        - (backward ? records.getFirst() : records.getLast()).getSize())
                .isLessThan(maxBytes);
          }
        };
    pendingCallCount++;
    if (backward) {
      node.store.readBackward(partition, startIndex, maxBytes, callback);
    } else {
      node.store.read(partition, startIndex, toIndex, maxBytes, callback);
    }
  }

  private void restartStore() throws IOException {
    Map.Entry<Long, Integer> acknowledged = stateIndexesBySequence.floorEntry(node.durableSequence);
    List<ModelState> candidates =
        List.copyOf(
            states.subList(
                Math.max(durableStateIndex, acknowledged == null ? 0 : acknowledged.getValue()),
                states.size()));
    openDespitePowerLoss();
    if (random.nextInt(3) == 0) {
      // What recovery has reported is durable.
      List<RecoveredLog> firstLogs = getRecoveredLogs();
      node.machine.losePower();
      openDespitePowerLoss();
      assertThat(getRecoveredLogs())
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("clockSample")
          .isEqualTo(firstLogs);
    }
    List<RecoveredLog> recoveredLogs = getRecoveredLogs();
    ClockReading reading = getStoreReading();
    readings.clear();
    readings.add(reading);
    running = true;
    List<List<LogRecord>> contents =
        recoveredLogs.stream()
            .map(log -> node.readRecords(log.partition(), log.lastIndex()))
            .toList();
    List<ModelState> matches =
        candidates.stream()
            .filter(
                candidate ->
                    candidate.mapVersion == node.store.getMapVersion()
                        && -candidate.mapVersion == node.store.getMapLeaderId()
                        && recoveredLogs.stream()
                            .allMatch(
                                log ->
                                    matchesModel(
                                        log,
                                        contents.get(log.partition()),
                                        candidate.withReading(reading).logs.get(log.partition()))))
            .toList();
    assertThat(matches).as("prefixes of the calls that lead to %s", recoveredLogs).isNotEmpty();
    // The matches can differ in their clock readings, of which a later restart shows one.
    states.clear();
    states.addAll(matches);
    readings.forEach(next -> states.add(states.getLast().withReading(next)));
    stateIndexesBySequence.clear();
    durableStateIndex = 0;
    pendingCallCount = 0;
  }

  private void openDespitePowerLoss() throws IOException {
    node.machine.getDisk().injectFaultAfterCalls(random.nextInt(40), node.machine::losePower);
    try {
      node.openStore();
    } catch (SimulatedCrashError crash) {
      openDespitePowerLoss();
    }
    node.machine.getDisk().cancelInjectedFault();
  }

  private List<RecoveredLog> getRecoveredLogs() {
    List<RecoveredLog> logs = new ArrayList<>();
    for (int partition = 0; partition < states.getLast().logs.size(); partition++) {
      logs.add(new RecoveredLog(partition, LogPosition.ORIGIN, 0, 0, null));
    }
    node.store.getRecoveredLogs().forEach(log -> logs.set(log.partition(), log));
    return logs;
  }

  private static boolean matchesModel(RecoveredLog log, List<LogRecord> content, ModelLog model) {
    long baseIndex = log.base().index();
    return log.lastIndex() == model.getLastIndex()
        && log.commitIndex() == model.commitIndex
        && Objects.equals(log.clockSample(), model.sample)
        && baseIndex >= model.base.index()
        && baseIndex <= model.checkpointedIndex
        && (log.base().primaryEpoch() == 0
            || log.base()
                .equals(
                    baseIndex == model.base.index()
                        ? model.base
                        : model.getRange(baseIndex, baseIndex).getFirst().getPosition()))
        && content.size() <= model.records.size()
        && content.equals(
            model.records.subList(model.records.size() - content.size(), model.records.size()));
  }

  private ModelLog getLog(int partition) {
    return states.getLast().logs.get(partition);
  }

  private void setLog(int partition, ModelLog log) {
    List<ModelLog> logs = new ArrayList<>(states.getLast().logs);
    logs.set(partition, log);
    states.add(new ModelState(logs, states.getLast().mapVersion, states.getLast().reading));
  }
}
