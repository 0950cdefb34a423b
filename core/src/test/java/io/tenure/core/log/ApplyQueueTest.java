package io.tenure.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.state.PartitionState;
import io.tenure.core.state.StateService;
import io.tenure.core.store.LogStore;
import io.tenure.protocol.log.LogPosition;
import io.tenure.protocol.log.LogRecord;
import io.tenure.runtime.ByteWriter;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ApplyQueueTest {
  private static final Duration DELAY = Duration.ofNanos(ApplyQueue.DELAY_NANOS);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess process = simulation.addMachine("host").startProcess("node");
  private LongConsumer syncListener;
  private long lastSequence;
  private final ReplicaLogs logs = createLogs();

  @Test
  void appliesDeferredRecordsAfterSyncsEnd() {
    ReplicaLog log = createSecondaryLog(0);
    commitRecord(log, LogRecord.Kind.EFFECTS, 10);
    runTick(DELAY.dividedBy(2));
    commitRecord(log, LogRecord.Kind.EFFECTS, 10);
    assertThat(log.getAppliedIndex()).isZero();

    runTick(DELAY.dividedBy(2));
    assertThat(log.getAppliedIndex()).isEqualTo(2);
  }

  @Test
  void defersRecordsForLongerOnNodeWithManyLogs() {
    IntStream.range(1, ApplyQueue.MIN_LONG_DELAY_LOGS).forEach(this::createSecondaryLog);
    ReplicaLog log = createSecondaryLog(0);
    commitRecord(log, LogRecord.Kind.EFFECTS, 10);
    runTick(DELAY.multipliedBy(2));
    assertThat(log.getAppliedIndex()).isZero();

    runTick(Duration.ofNanos(ApplyQueue.LONG_DELAY_NANOS));
    assertThat(log.getAppliedIndex()).isEqualTo(1);
  }

  @Test
  void appliesDeferredRecordsWhenRoleEnds() {
    ReplicaLog log = createSecondaryLog(0);
    commitRecord(log, LogRecord.Kind.EFFECTS, 10);

    log.setApplyDeferred(false);
    assertThat(log.getAppliedIndex()).isEqualTo(1);
  }

  @Test
  void defersNeitherLargeRecordNorOneWithoutEffects() {
    ReplicaLog log = createSecondaryLog(0);
    commitRecord(log, LogRecord.Kind.EFFECTS, 10);
    commitRecord(log, LogRecord.Kind.SCRUB, 0);
    assertThat(log.getAppliedIndex()).isEqualTo(2);

    commitRecord(log, LogRecord.Kind.EFFECTS, ReplicaLog.MAX_DEFERRED_RECORD_BYTES);
    assertThat(log.getAppliedIndex()).isEqualTo(3);
  }

  @Test
  void boundsDeferredRecordsOfOneLog() {
    ReplicaLog log = createSecondaryLog(0);
    for (int index = 1; index <= 200; index++) {
      commitRecord(log, LogRecord.Kind.EFFECTS, 10);
      assertThat(index - log.getAppliedIndex()).isLessThan(ReplicaLog.MAX_DEFERRED_RECORDS);
    }
  }

  @Test
  void spreadsBacklogOverIterations() {
    List<ReplicaLog> secondaryLogs =
        IntStream.range(0, 1000).mapToObj(this::createSecondaryLog).toList();
    for (ReplicaLog log : secondaryLogs) {
      commitRecord(log, LogRecord.Kind.EFFECTS, 10);
      simulation.runFor(DELAY.dividedBy(2000));
    }
    runTick(DELAY.dividedBy(2));
    assertThat(countAppliedRecords()).isBetween(1L, 200L);
    simulation.runFor(DELAY.multipliedBy(5));
    logs.handleTick(process.getEventLoop().getNanos());

    while (countAppliedRecords() < secondaryLogs.size()) {
      long previousCount = countAppliedRecords();
      simulation.runUntil(() -> countAppliedRecords() > previousCount, DELAY);
      assertThat(countAppliedRecords() - previousCount)
          .isLessThanOrEqualTo(2L * ApplyQueue.MIN_STEP_RECORDS);
    }
  }

  private void runTick(Duration delay) {
    simulation.runFor(delay);
    logs.handleTick(process.getEventLoop().getNanos());
    simulation.runFor(Duration.ofMillis(1));
  }

  private long countAppliedRecords() {
    return logs.listLogs().stream().mapToLong(ReplicaLog::getAppliedIndex).sum();
  }

  private ReplicaLog createSecondaryLog(int partition) {
    ReplicaLog log = logs.getLog(partition);
    log.setApplyDeferred(true);
    return log;
  }

  private void commitRecord(ReplicaLog log, LogRecord.Kind kind, int bodyBytes) {
    ByteWriter writer = new ByteWriter();
    LogRecord.writeHeader(writer, kind, log.getLastIndex() + 1, 1, 0);
    writer.writeRaw(new byte[bodyBytes], 0, bodyBytes);
    log.appendRecord(new LogRecord(writer.toByteArray()));
    syncListener.accept(lastSequence);
    log.advanceCommitIndex(log.getLastIndex());
  }

  private ReplicaLogs createLogs() {
    PartitionState state =
        createStub(PartitionState.class, Map.of("getAppliedPosition", _ -> LogPosition.ORIGIN));
    return new ReplicaLogs(
        new NodeContext(
            new UUID(0, 0), new NodeSettings(), process.getEventLoop(), null, null, new Counters()),
        createStub(
            LogStore.class,
            Map.of(
                "append",
                _ -> ++lastSequence,
                "setSyncListener",
                arguments -> syncListener = (LongConsumer) arguments[0])),
        createStub(StateService.class, Map.of("getPartitionState", _ -> state)));
  }

  private static <T> T createStub(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                methods
                    .getOrDefault(
                        method.getName(), _ -> method.getReturnType() == long.class ? 0L : null)
                    .apply(arguments)));
  }
}
