package io.tenure.core.state.machine;

import io.tenure.core.Counters;
import io.tenure.core.NodeContext;
import io.tenure.core.NodeSettings;
import io.tenure.core.admission.Caller;
import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.EffectReader;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.MemoryStateStore;
import io.tenure.simulation.SimulatedMachine;
import io.tenure.simulation.SimulatedProcess;
import io.tenure.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** A simulated node with the state of partition 0. */
final class StateFixture {
  static final UUID CLUSTER_ID = new UUID(1, 2);
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  final Simulation simulation;
  final MemoryStateStore store = new MemoryStateStore();
  final Counters counters = new Counters();
  final List<LogRecord> committedRecords = new ArrayList<>();

  /** The callbacks of the grant checks that were sent to other partitions, oldest first. */
  final List<Consumer<Result>> grantCheckCallbacks = new ArrayList<>();

  StateMachines machines;
  PartitionState state;
  FakePrimaryLog log;

  private final SimulatedMachine machine;
  final NodeSettings settings = new NodeSettings();
  NodeContext context;
  private SimulatedProcess process;
  private long lastSequence;

  StateFixture(Simulation simulation, String host, long rowCacheBytes) {
    this.simulation = simulation;
    machine = simulation.addMachine(host);
    store.setBlocksReads(() -> true);
    settings.rowCacheBytes = rowCacheBytes;
    startProcess(CLUSTER_ID);
  }

  static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  static String toText(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  static List<Effect> listEffects(LogRecord record) {
    List<Effect> effects = new ArrayList<>();
    for (EffectReader reader = RecordBody.openEffects(record); reader.readNext(); ) {
      effects.add(reader.toEffect());
    }
    return effects;
  }

  void crashAndRestart(UUID clusterId) {
    process.kill();
    log = null;
    store.simulateCrash(simulation.getRandom());
    startProcess(clusterId);
  }

  /** Advances the clock without running timers, so that the next call can arrive before them. */
  void pauseProcess(Duration duration) {
    process.pause();
    simulation.runFor(duration);
    process.resume();
  }

  void blockWorker(String workerName) {
    process.setWorkerStuck(workerName, true);
  }

  /** Restarts the node as a serving primary whose callers can make it retain {@code byteCount}. */
  void limitRetainedMemory(long byteCount) {
    settings.callerMemoryBytes = byteCount / 2 * 3;
    crashAndRestart(CLUSTER_ID);
    startServing(0);
  }

  Caller createCaller(long callerId) {
    return context.admission().memory().createCaller("", callerId);
  }

  long getRetainedBytes() {
    return context.admission().memory().getRetained().getUsedBytes();
  }

  long countEffects(EffectKind kind) {
    return committedRecords.stream()
        .flatMap(record -> listEffects(record).stream())
        .filter(effect -> effect.kind() == kind)
        .count();
  }

  void startServing(long startMicros) {
    log = new FakePrimaryLog(process.getEventLoop(), state, startMicros);
    state.startServing(log);
  }

  List<ClientCall> stopServing() {
    log = null;
    return state.stopServing();
  }

  long getAppliedIndex() {
    return state.getAppliedPosition().index();
  }

  FakeCall createCall(Operation operation) {
    return new FakeCall(-1, ++lastSequence, 0, 1, operation);
  }

  FakeCall startCall(Operation operation) {
    FakeCall call = createCall(operation);
    state.handleCall(call);
    return call;
  }

  Result runOperation(Operation operation) {
    return runCall(createCall(operation));
  }

  Result runCall(FakeCall call) {
    state.handleCall(call);
    return awaitResult(call);
  }

  Result awaitResult(FakeCall call) {
    simulation.runUntil(
        () -> {
          commitRecords();
          return call.result != null;
        },
        TIMEOUT);
    return call.result;
  }

  /** Advances time, committing each record as it is appended. */
  void runWithCommits(Duration duration) {
    simulation.tryRunUntil(
        () -> {
          commitRecords();
          return false;
        },
        duration);
  }

  void commitRecords() {
    while (!log.uncommittedRecords.isEmpty()) {
      committedRecords.add(log.commitRecord());
    }
    log.releaseReplies();
  }

  <T> T awaitValue(Consumer<Consumer<T>> action) {
    List<T> values = new ArrayList<>();
    action.accept(values::add);
    simulation.runUntil(() -> !values.isEmpty(), TIMEOUT);
    return values.getFirst();
  }

  void awaitCompletion(Consumer<Runnable> action) {
    this.<Boolean>awaitValue(callback -> action.accept(() -> callback.accept(true)));
  }

  long computeDigest() {
    return this.<Long>awaitValue(callback -> state.computeDigest(callback::accept));
  }

  /** Stages all of {@code source} on this node, and closes it. */
  PartitionState.SnapshotSink stageSnapshot(PartitionState.SnapshotSource source) {
    PartitionState.SnapshotSink sink = state.beginInstall();
    while (true) {
      byte[] chunk = awaitValue(callback -> source.readChunk(1 << 20, callback));
      if (chunk.length == 0) {
        source.close();
        return sink;
      }
      awaitCompletion(onWritten -> sink.writeChunk(chunk, onWritten));
    }
  }

  private void startProcess(UUID clusterId) {
    process = machine.startProcess("node");
    try {
      context =
          new NodeContext(
              clusterId, settings, process.getEventLoop(), process.getNetwork(), process, counters);
      machines = StateMachines.open(context, store);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    machines.setGrantChecker((_, _, callback) -> grantCheckCallbacks.add(callback));
    state = machines.getPartitionState(0);
  }
}
