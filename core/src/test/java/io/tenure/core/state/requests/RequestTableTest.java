package io.tenure.core.state.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.state.format.PartitionHeader;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.log.RecordBody;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the table, whose sessions move in and out of the packed form, with plain maps. */
final class RequestTableTest {
  private static final int PARTITION = 3;

  private static final class ExpectedSession {
    final TreeMap<Long, Result> results = new TreeMap<>();
    long firstIncompleteSequence;
    long lastOrderedSequence;
    long lastTimeMicros;
  }

  @ParameterizedTest(name = "clientCount={0}")
  @ValueSource(ints = {3, 300, 30_000})
  void returnsEveryResultUntilItIsCompleteOrExpired(int clientCount) {
    SplittableRandom random = new SplittableRandom(clientCount);
    MemoryBudget memory = new MemoryBudget(1L << 30);
    List<MemoryAccount> accounts =
        List.of(memory.getOwnCaller().retained(), memory.createCaller("", 1).retained());
    PartitionHeader header = new PartitionHeader();
    RequestTable table =
        new RequestTable(
            header,
            PARTITION,
            random.nextLong(),
            accounts.getFirst(),
            startLoop(new Simulation(1)));
    Map<Long, ExpectedSession> expectedSessions = new HashMap<>();

    for (long index = 1; index < 100_000; index++) {
      header.appliedIndex = index;
      header.appliedTimeMicros += random.nextInt(20_000) == 0 ? 80_000_000 : random.nextInt(8000);
      table.expireSessions(header.appliedTimeMicros);
      long clientId = random.nextInt(clientCount);
      long cutoffMicros =
          RequestTable.getIntervalStartMicros(
              header.appliedTimeMicros - RequestTable.RETENTION_MICROS);
      ExpectedSession expected = expectedSessions.get(clientId);
      DeduplicationSession session = table.findSession(clientId);
      if (expected == null || expected.lastTimeMicros < cutoffMicros) {
        assertThat(session).isNull();
        expected = new ExpectedSession();
        expectedSessions.put(clientId, expected);
      } else {
        assertSameSession(session, expected);
      }

      long firstIncomplete =
          random.nextInt(4) == 0
              ? expected.firstIncompleteSequence
              : Math.max(expected.firstIncompleteSequence, index - random.nextInt(3));
      Result result = drawResult(random, index);
      boolean ordered = random.nextInt(8) > 0;
      table.addCall(
          new RecordBody.Call(clientId, index, firstIncomplete, result, ordered, index),
          accounts.get(random.nextInt(2)));
      expected.results.headMap(firstIncomplete).clear();
      expected.results.put(index, DeduplicationSession.resolveResult(result, index));
      expected.firstIncompleteSequence = firstIncomplete;
      expected.lastOrderedSequence = ordered ? index : expected.lastOrderedSequence;
      expected.lastTimeMicros = header.appliedTimeMicros;
    }

    assertThat(memory.getRetained().getUsedBytes()).isEqualTo(table.getEstimatedBytes());
    table.discardSessions();
    assertThat(accounts).allMatch(account -> account.getUsedBytes() == 0);
  }

  @Test
  void keepsSameReplicatedStateWhetherOrNotItRetainsExpiredSessions() {
    Replica prompt = new Replica();
    Replica replaying = new Replica();
    SplittableRandom random = new SplittableRandom(1);

    for (int index = 1; index < 3000; index++) {
      long gapMicros = random.nextInt(100) == 0 ? 120_000_000 : random.nextInt(1_000_000);
      RecordBody.Call call =
          new RecordBody.Call(
              random.nextInt(200), index, 0, drawResult(random, index), true, index);
      prompt.simulation.runFor(Duration.ofNanos(gapMicros * 1000));
      prompt.applyCall(gapMicros, call);
      replaying.applyCall(gapMicros, call);

      assertThat(replaying.table.toByteArray()).isEqualTo(prompt.table.toByteArray());
      assertThat(replaying.header.toByteArray()).isEqualTo(prompt.header.toByteArray());
    }

    assertThat(prompt.header.discardFloor.clockMillis()).isPositive();
  }

  @Test
  void releasesExpiredSessionAfterLocalRetentionWithoutFurtherRecord() {
    Replica replica = new Replica();
    replica.applyCall(0, new RecordBody.Call(1, 1, 0, null, false, 1));
    replica.table.expireSessions(200_000_000);

    replica.simulation.runFor(Duration.ofSeconds(84));
    assertThat(replica.table.findSession(1)).isNull();
    assertThat(replica.table.findRetainedSession(1)).isNotNull();

    replica.simulation.runFor(Duration.ofSeconds(2));
    assertThat(replica.table.findRetainedSession(1)).isNull();
    assertThat(replica.account.getUsedBytes()).isZero();
  }

  @Test
  void retainsBoundedNumberOfIntervalsDuringReplay() {
    Replica replica = new Replica();

    for (int clientId = 0; clientId < 1000; clientId++) {
      replica.applyCall(
          RequestTable.EXPIRY_INTERVAL_MICROS, new RecordBody.Call(clientId, 1, 0, null, false, 1));
    }

    assertThat(replica.account.getUsedBytes())
        .isEqualTo((LocalRetention.MAX_INTERVAL_COUNT + 1L) * PackedSessions.SESSION_BYTES);
  }

  private static final class Replica {
    final Simulation simulation = new Simulation(1);
    final PartitionHeader header = new PartitionHeader();
    final MemoryAccount account = new MemoryBudget(1L << 30).getOwnCaller().retained();
    final RequestTable table =
        new RequestTable(header, PARTITION, 1, account, startLoop(simulation));

    void applyCall(long gapMicros, RecordBody.Call call) {
      header.appliedPrimaryEpoch = 1;
      header.appliedIndex++;
      header.appliedTimeMicros += gapMicros;
      table.expireSessions(header.appliedTimeMicros);
      table.addCall(call, account);
    }
  }

  private static EventLoop startLoop(Simulation simulation) {
    return simulation.addMachine("node").startProcess("node").getEventLoop();
  }

  private static Result drawResult(SplittableRandom random, long index) {
    return switch (random.nextInt(8)) {
      case 0 -> new Result.Written(index, random.nextInt(1, 3));
      case 1 ->
          new Result.LockGranted(
              index, LeaseIds.createLeaseId(PARTITION, index - random.nextInt(2)), 0);
      default -> null;
    };
  }

  private static void assertSameSession(DeduplicationSession session, ExpectedSession expected) {
    assertThat(session.firstIncompleteSequence).isEqualTo(expected.firstIncompleteSequence);
    assertThat(session.lastOrderedSequence).isEqualTo(expected.lastOrderedSequence);
    assertThat(session.lastClockMillis).isEqualTo(expected.results.lastKey());
    assertThat(session.getResultCount()).isEqualTo(expected.results.size());
    expected.results.forEach(
        (sequence, result) -> assertThat(session.findResult(sequence)).isEqualTo(result));
  }
}
