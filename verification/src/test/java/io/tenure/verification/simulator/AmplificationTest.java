package io.tenure.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.core.Counters;
import io.tenure.core.admission.MemoryPool;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Role;
import io.tenure.protocol.map.MapRequest;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Valid requests whose records, state or replies are far larger than the requests. */
class AmplificationTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.nodeSettings.journalSegmentBytes = 4 << 20;
            spec.nodeSettings.rowCacheBytes = 128 << 20;
            spec.nodeSettings.retention = Duration.ofSeconds(8);
          });
  private final TenureClient client = cluster.connectClient().getApi();

  private RawConnection connectToPrimary() {
    return new RawConnection(cluster, cluster.getPrimary(0).getAddress(), Role.CLIENT, Member.NONE);
  }

  private List<Request> createRequests(
      int count, long firstIncompleteSequence, Operation operation) {
    long deadlineMillis =
        cluster.getPrimary(0).getProcess().getEventLoop().getNanos() / 1_000_000 + 10_000;
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Request(
                    i,
                    i,
                    firstIncompleteSequence,
                    1,
                    0,
                    cluster.getConfig(0).primaryEpoch(),
                    deadlineMillis,
                    operation))
        .toList();
  }

  @Test
  void refusesReleasesWhoseKeysWouldExceedAFrame() {
    Transaction transaction = client.transaction();
    List<Lock> locks = new ArrayList<>();
    for (int lockIndex = 0; lockIndex < 18; lockIndex++) {
      Lock lock =
          cluster.awaitResult(
              client.acquireLockAsync("lock-" + lockIndex, LockOptions.ttl(Duration.ofMinutes(5))));
      for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
        Transaction puts = client.transaction();
        for (int i = 0; i < 100; i++) {
          puts.put(
              "k".repeat(1000) + lockIndex + "/" + batchIndex + "/" + i,
              new byte[0],
              PutOptions.defaults().lease(lock.leaseId()));
        }
        cluster.awaitResult(puts.commitAsync());
      }
      transaction.release(lock);
      locks.add(lock);
    }

    assertThatThrownBy(() -> cluster.awaitResult(transaction.commitAsync()))
        .hasMessageContaining("the limit is 4194304");

    locks.forEach(lock -> cluster.awaitResult(lock.releaseAsync()));
    assertThat(cluster.awaitResult(client.getAsync("k".repeat(1000) + "0/0/0"))).isEmpty();
  }

  @Test
  void transfersSnapshotRowThatExceedsAFrame() {
    // Each recorded refusal quotes the key, with four bytes for each control character.
    Operation refusedWrite =
        new Operation.Transaction(List.of(new Condition.Present(new byte[1024])), List.of());
    RawConnection connection = connectToPrimary();
    connection.sendFrames(createRequests(4200, Request.MIN_KEYED_SEQUENCE, refusedWrite));
    cluster.runUntil(() -> cluster.getPrimary(0).getFirstRetainedIndex(0) > 1);
    SimulatedNode learner = cluster.getSecondaries(0).getFirst();
    learner.kill();
    learner.wipeDisk();
    learner.start();

    cluster.awaitHealthy();

    assertThat(cluster.getCount(Counters.Event.SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(learner.findReplicas().getAppliedIndex(0)).isGreaterThan(4200);
  }

  @Test
  void coalescesPipelinedMapRequests() {
    RawConnection connection = connectToPrimary();
    connection.sendFrames(Collections.nCopies(100_000, new MapRequest(0)));
    assertThat(connection.getBodies(FrameTypes.MAP_UPDATE).size()).isBetween(1, 99_999);
  }

  @Test
  void boundsPagesThatWaitForConfirmation() {
    cluster.awaitResult(client.putAsync("key", new byte[Limits.MAX_VALUE_BYTES]));
    RawConnection connection = connectToPrimary();
    List<SimulatedNode> secondaries = cluster.getSecondaries(0);
    MemoryPool buffers = cluster.getPrimary(0).getAdmission().memory().getBuffers();
    int pageCount = 150;
    assertThat(buffers.getCapacityBytes()).isLessThan((long) pageCount * Limits.MAX_VALUE_BYTES);
    for (int round = 0; round < 2; round++) {
      secondaries.forEach(SimulatedNode::pause);
      cluster.runFor(Duration.ofMillis(110));
      connection.sendFrames(
          createRequests(pageCount, 0, new Operation.Scan(new byte[0], new byte[0], 1)));
      cluster.runFor(Duration.ofSeconds(3));
      List<byte[]> responses = connection.getBodies(FrameTypes.RESPONSE);
      assertThat(buffers.getUsedBytes())
          .isBetween((long) Limits.MAX_VALUE_BYTES, buffers.getCapacityBytes());
      // A read without memory waits in its queue, and is refused once the partition has stalled.
      assertThat(responses)
          .isNotEmpty()
          .allMatch(
              body ->
                  Response.decode(new ByteReader(body)).result() instanceof Result.Failure failure
                      && failure.code() == ErrorCode.UNAVAILABLE);
      secondaries.forEach(SimulatedNode::resume);
      int refusedCount = responses.size();
      cluster.runUntil(() -> responses.size() == pageCount);
      assertThat(responses.subList(refusedCount, pageCount))
          .as("the pages that were held")
          .hasSizeBetween(1, (int) (buffers.getCapacityBytes() / Limits.MAX_VALUE_BYTES))
          .allMatch(body -> body.length > Limits.MAX_VALUE_BYTES);
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(buffers.getUsedBytes()).isLessThan(Limits.MAX_VALUE_BYTES);

      responses.clear();
    }
  }
}
