package io.tenure.core.state.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.state.ClientCall;
import io.tenure.core.state.PartitionState;
import io.tenure.core.state.requests.RequestId;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares three replicas with {@link ReferenceModel} under small caches, delayed commits, retries,
 * failovers, crashes and snapshots.
 */
final class RandomizedStateTest {
  private static final int CLIENT_COUNT = 5;
  private static final int STEP_COUNT = 4000;

  /** A client's call, which is complete once its latest attempt has a definite result. */
  private static final class Invocation {
    RequestId id;
    Operation operation;
    int attemptCount;
    boolean complete;

    String getPrincipal() {
      return id.clientId() == 0 ? "other" : "";
    }
  }

  /** A record with the model's state after it and, for a call, its expected result. */
  private record LogEntry(
      LogRecord record, ReferenceModel model, RequestId requestId, String expectedResult) {}

  private final List<StateFixture> nodes = new ArrayList<>();
  private final List<LogEntry> entries =
      new ArrayList<>(List.of(new LogEntry(null, new ReferenceModel(), null, null)));
  private final Map<RequestId, LogEntry> entriesByRequestId = new HashMap<>();
  private final Map<RequestId, Invocation> invocations = new HashMap<>();
  private final List<Invocation> incompleteInvocations = new ArrayList<>();
  private final List<FakeCall> delayedCalls = new ArrayList<>();
  private final Set<ClientCall> unansweredCalls = new LinkedHashSet<>();
  private final Map<Long, Long> digestsByIndex = new HashMap<>();
  private final Map<StateFixture, Long> checkpointedIndexes = new HashMap<>();
  private final Set<Long> announcedTokens = new HashSet<>();
  private Simulation simulation;
  private RandomGenerator random;
  private StateFixture primary;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("tenure.state.seeds", 40));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void matchesReferenceModel(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    for (long rowCacheBytes : List.of(1024L, 3000L, 1L << 20)) {
      nodes.add(new StateFixture(simulation, "node-" + nodes.size(), rowCacheBytes));
      nodes.getLast().store.setBlocksReads(random::nextBoolean);
    }
    promoteReplica(0);
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
    }

    primary.log.readLeaseValid = true;
    primary.runWithCommits(Duration.ofSeconds(5));
    assertThat(unansweredCalls).isEmpty();
    assertThat(entries).hasSizeGreaterThan(STEP_COUNT / 20);
    assertThat(entries.getLast().model().listLeaseIds()).isEmpty();
    long lastIndex = primary.getAppliedIndex();
    primary.runOperation(new Operation.Scan(new byte[0], new byte[0], 100));
    assertThat(primary.getAppliedIndex())
        .as("index after a scan, which would expire any key that the sweeper missed")
        .isEqualTo(lastIndex);
    for (StateFixture node : nodes) {
      applyRecords(node, lastIndex);
      assertThat(node.computeDigest()).isEqualTo(primary.computeDigest());
      node.awaitCompletion(node.machines::checkpoint);
      assertThat(node.store.getOpenViewCount()).isZero();
    }
    for (StateFixture node : nodes) {
      node.stopServing();
      node.awaitCompletion(node.state::clear);
      simulation.runFor(Duration.ofSeconds(100));
      assertThat(node.getRetainedBytes()).isZero();
    }
    assertThat(nodes.getFirst().machines.getCacheBytes()).isLessThanOrEqualTo(1024);
  }

  private void runStep() {
    StateFixture node = nodes.get(random.nextInt(nodes.size()));
    int choice = random.nextInt(1000);
    if (choice < 450) {
      startInvocation();
    } else if (choice < 560 && !incompleteInvocations.isEmpty()) {
      sendAttempt(incompleteInvocations.get(random.nextInt(incompleteInvocations.size())));
    } else if (choice < 620 && !delayedCalls.isEmpty()) {
      deliverCall(delayedCalls.remove(random.nextInt(delayedCalls.size())));
    } else if (choice < 720) {
      for (int count = random.nextInt(primary.log.uncommittedRecords.size() + 1);
          count > 0;
          count--) {
        primary.log.commitRecord();
      }
      primary.log.readLeaseValid = random.nextInt(5) > 0;
      primary.log.releaseReplies();
    } else if (choice < 900) {
      simulation.runFor(Duration.ofNanos(random.nextLong(60_000)));
    } else if (choice < 940) {
      simulation.runFor(Duration.ofMillis(random.nextInt(40) == 0 ? 3000 : random.nextLong(150)));
    } else if (choice < 950) {
      primary.pauseProcess(Duration.ofMillis(random.nextLong(800)));
    } else if (choice < 970) {
      applyRecords(node, random.nextLong(node.getAppliedIndex(), primary.getAppliedIndex() + 1));
    } else if (choice < 980) {
      long index = node.getAppliedIndex();
      node.machines.checkpoint(() -> checkpointedIndexes.put(node, index));
    } else if (choice < 985) {
      compareDigests();
    } else if (choice < 995) {
      failReplica(node);
    } else if (choice < 999) {
      installSnapshot(node);
    } else {
      // Every call times out, and the request ids of idle clients then expire.
      incompleteInvocations.clear();
      delayedCalls.clear();
      primary.log.readLeaseValid = true;
      primary.runWithCommits(Duration.ofSeconds(random.nextLong(60, 120)));
    }
  }

  private void startInvocation() {
    int modelIndex = Math.max(0, entries.size() - 1 - random.nextInt(3));
    Invocation invocation = new Invocation();
    invocation.id = new RequestId(0, random.nextInt(CLIENT_COUNT), invocations.size());
    invocation.operation =
        new OperationGenerator(random, entries.get(modelIndex).model()).drawOperation();
    invocations.put(invocation.id, invocation);
    incompleteInvocations.add(invocation);
    sendAttempt(invocation);
  }

  private void sendAttempt(Invocation invocation) {
    long firstIncompleteSequence =
        incompleteInvocations.stream()
            .filter(other -> other.id.clientId() == invocation.id.clientId())
            .findFirst()
            .orElseThrow()
            .id
            .sequence();
    FakeCall call =
        new FakeCall(
            invocation.id.clientId(),
            invocation.id.sequence(),
            firstIncompleteSequence,
            ++invocation.attemptCount,
            invocation.operation);
    call.principal = invocation.getPrincipal();
    call.caller = primary.createCaller(invocation.id.clientId());
    if (random.nextInt(10) == 0) {
      delayedCalls.add(call);
    } else {
      deliverCall(call);
    }
  }

  private void deliverCall(FakeCall call) {
    int arrivalIndex = (int) primary.getAppliedIndex();
    long arrivalMicros = primary.log.getTimeMicros();
    call.resultListener = () -> verifyResult(call, arrivalIndex, arrivalMicros);
    unansweredCalls.add(call);
    primary.state.handleCall(call);
  }

  private void verifyResult(FakeCall call, int arrivalIndex, long arrivalMicros) {
    assertThat(unansweredCalls.remove(call)).as("call belongs to the serving primary").isTrue();
    Invocation invocation = invocations.get(new RequestId(call.getRequest()));
    if (call.result instanceof Result.LockGranted grant
        && !(invocation.operation instanceof Operation.CheckToken)) {
      announcedTokens.add(grant.token());
    }
    if (call.getRequest().attempt() < invocation.attemptCount && invocation.operation.isWrite()) {
      return;
    }
    int appliedIndex = (int) primary.getAppliedIndex();
    LogEntry entry = entriesByRequestId.get(invocation.id);
    if (call.result instanceof Result.LeasesRenewed renewed) {
      verifyRenewals((Operation.RenewLeases) invocation.operation, renewed, entry, arrivalIndex);
    }
    if (entry != null) {
      assertThat(ReferenceModel.describeResult(call.result)).isEqualTo(entry.expectedResult());
      assertThat(entry.record().getIndex()).isLessThanOrEqualTo(appliedIndex);
    } else {
      assertThat(primary.log.readLeaseValid).as("read lease at a reply without a record").isTrue();
      List<LogEntry> candidates = entries.subList(arrivalIndex, appliedIndex + 1);
      List<LogEntry> observed =
          switch (call.result) {
            case Result.Found found ->
                List.of(candidates.get((int) found.readIndex() - arrivalIndex));
            case Result.NotFound absent ->
                List.of(candidates.get((int) absent.readIndex() - arrivalIndex));
            case Result.KeyPage page ->
                List.of(candidates.get((int) page.readIndex() - arrivalIndex));
            case Result.LockPage page ->
                List.of(candidates.get((int) page.readIndex() - arrivalIndex));
            default -> candidates;
          };
      assertThat(
              observed.stream()
                  .anyMatch(candidate -> candidate.model().allowsResult(call, arrivalMicros)))
          .as(
              "%s got %s between indexes %d and %d",
              invocation.operation, call.result, arrivalIndex, appliedIndex)
          .isTrue();
    }
    boolean replyDelivered = random.nextInt(10) > 0;
    if (replyDelivered) {
      invocation.complete = true;
      incompleteInvocations.remove(invocation);
    }
  }

  /**
   * A stated period must start after the request's send (R13): at the request's own record, or at
   * the later grant of a lease whose id the request has guessed.
   */
  private static void verifyRenewals(
      Operation.RenewLeases renew, Result.LeasesRenewed result, LogEntry entry, long arrivalIndex) {
    List<Effect> effects = entry == null ? List.of() : StateFixture.listEffects(entry.record());
    long callIndex = entry == null ? arrivalIndex : entry.record().getIndex();
    for (int i = 0; i < renew.leaseIds().length; i++) {
      if (result.remainingMillis()[i] > 0 && LeaseIds.getIndex(renew.leaseIds()[i]) <= callIndex) {
        assertThat(effects)
            .as("effects of a batch whose reply states a time left")
            .filteredOn(effect -> effect.kind() == EffectKind.LEASE_RENEW)
            .extracting(Effect::leaseId)
            .containsOnlyOnce(renew.leaseIds()[i]);
      }
    }
  }

  private void verifyRecord(LogRecord record) {
    List<Effect> effects = StateFixture.listEffects(record);
    Invocation invocation =
        RecordBody.Cause.decode(record.openBody()) instanceof RecordBody.Call call
            ? invocations.get(new RequestId(0, call.clientId(), call.sequence()))
            : null;
    ReferenceModel model =
        entries
            .getLast()
            .model()
            .createSuccessor(
                record.getTimeMicros(), invocation == null ? "" : invocation.getPrincipal());
    if (invocation == null) {
      model.applyExpiry(effects, announcedTokens);
      entries.add(new LogEntry(record, model, null, null));
    } else {
      assertThat(invocation.complete)
          .as("%s has a record after its definite result", invocation.id)
          .isFalse();
      entries.add(
          new LogEntry(record, model, invocation.id, model.applyWrite(invocation.operation)));
      assertThat(entriesByRequestId.put(invocation.id, entries.getLast()))
          .as("earlier record of %s", invocation.id)
          .isNull();
    }
    model.verifyEffects(effects);
  }

  private void failReplica(StateFixture node) {
    boolean wasPrimary = node.log != null;
    long timeMicros = primary.log.getTimeMicros();
    if (wasPrimary) {
      for (int lostCount = random.nextInt(node.log.uncommittedRecords.size() + 1);
          lostCount > 0;
          lostCount--) {
        entriesByRequestId.remove(entries.removeLast().requestId());
      }
      assertThat(node.stopServing()).containsExactlyInAnyOrderElementsOf(unansweredCalls);
      unansweredCalls.clear();
      delayedCalls.clear(); // They name the previous primary epoch.
    }
    if (random.nextBoolean()) {
      node.crashAndRestart(StateFixture.CLUSTER_ID);
      assertThat(node.getAppliedIndex())
          .isGreaterThanOrEqualTo(checkpointedIndexes.getOrDefault(node, 0L));
    }
    if (wasPrimary) {
      promoteReplica(timeMicros - random.nextLong(200_000));
    }
  }

  private void promoteReplica(long clockBoundMicros) {
    primary = nodes.get(random.nextInt(nodes.size()));
    applyRecords(primary, entries.size() - 1);
    primary.startServing(Math.max(clockBoundMicros, primary.state.getAppliedTimeMicros()));
    primary.log.appendListener = this::verifyRecord;
  }

  private void installSnapshot(StateFixture node) {
    if (node.log != null) {
      return;
    }
    long snapshotIndex = primary.getAppliedIndex();
    PartitionState.SnapshotSource source = primary.state.openSnapshot();
    primary.commitRecords();
    PartitionState.SnapshotSink sink = node.stageSnapshot(source);
    applyRecords(node, random.nextLong(node.getAppliedIndex(), snapshotIndex + 1));
    switch (random.nextInt(4)) {
      case 0 -> sink.abort();
      case 1 -> {
        sink.commit(() -> {});
        simulation.runFor(Duration.ofNanos(random.nextLong(100_000)));
        node.crashAndRestart(StateFixture.CLUSTER_ID);
      }
      default -> {
        node.awaitCompletion(sink::commit);
        assertThat(node.getAppliedIndex()).isEqualTo(snapshotIndex);
      }
    }
  }

  private void compareDigests() {
    long index = primary.getAppliedIndex();
    for (StateFixture node : nodes) {
      applyRecords(node, index);
      node.state.computeDigest(
          digest ->
              assertThat(digest)
                  .as("digest at index %d", index)
                  .isEqualTo(digestsByIndex.computeIfAbsent(index, _ -> digest)));
    }
  }

  private void applyRecords(StateFixture node, long toIndex) {
    while (node.getAppliedIndex() < toIndex) {
      node.state.applyRecord(entries.get((int) node.getAppliedIndex() + 1).record());
    }
  }
}
