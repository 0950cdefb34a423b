package io.tenure.verification.client;

import static io.tenure.testing.Polling.waitUntil;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.local.LocalProcess;
import io.tenure.client.ClaimedKey;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.DeleteOptions;
import io.tenure.client.DeleteResult;
import io.tenure.client.KeyValue;
import io.tenure.client.Lease;
import io.tenure.client.LeaseInfo;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockInfo;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.PutOptions;
import io.tenure.client.ScanOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import io.tenure.verification.ClusterExtension;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class JavaApiTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(3, 16, Map.of(), /* secure= */ false);

  private static final LockOptions WAITING = LockOptions.defaults().waitUpTo(Duration.ofMinutes(1));

  private final TenureClient client = TenureClient.connect(CLUSTER.getCluster().getEndpoints());
  private final TenureClient otherClient =
      TenureClient.connect(CLUSTER.getCluster().getEndpoints());

  @AfterEach
  void closeClients() {
    client.close();
    otherClient.close();
  }

  @Test
  void appliesConditionsToPutsAndDeletes() {
    long version = client.put("größe", "a", PutOptions.defaults().ifAbsent());
    assertThatThrownBy(() -> client.put("größe", "b", PutOptions.defaults().ifAbsent()))
        .isInstanceOf(ConditionFailedException.class)
        .hasStackTraceContaining("JavaApiTest");
    long nextVersion = client.put("größe", "c", PutOptions.defaults().ifVersion(version));
    assertThat(otherClient.get("größe"))
        .contains(new KeyValue("größe", new byte[] {'c'}, nextVersion));
    assertThatThrownBy(() -> client.delete("größe", DeleteOptions.defaults().ifVersion(version)))
        .isInstanceOf(ConditionFailedException.class);
    assertThat(client.delete("größe").version()).isGreaterThan(nextVersion);
    assertThat(client.delete("größe").existed()).isFalse();
  }

  @Test
  void writesScansAndDeletesBatches() {
    Map<String, byte[]> values = new TreeMap<>();
    IntStream.range(0, 5_000).forEach(i -> values.put("batch/" + i, new byte[] {(byte) i}));
    Map<String, Long> versions = client.putAll(values);
    List<KeyValue> expected =
        values.keySet().stream()
            .map(key -> new KeyValue(key, values.get(key), versions.get(key)))
            .toList();
    assertThat(client.scan("batch/").stream().toList()).isEqualTo(expected);
    assertThat(List.copyOf(client.getAll(values.keySet()).values())).isEqualTo(expected);
    assertThat(client.deleteAll(values.keySet()).values())
        .hasSize(5_000)
        .allMatch(DeleteResult::existed);
    assertThat(client.scan("batch/").nextPage()).isEmpty();
  }

  @Test
  void runsTheFencedJobCycleAndRefusesItsTokenAfterwards() {
    assertThat(client.getPartition("order/1")).isNotEqualTo(client.getPartition("{job-17}"));
    try (Lock lock = client.acquireLock("{job-17}/lock", WAITING.holder("worker"))) {
      PutOptions fenced = PutOptions.defaults().fencedBy(lock);
      assertThat(otherClient.tryAcquireLock(lock.name(), LockOptions.defaults())).isEmpty();
      assertThat(otherClient.listLocks("{job"))
          .extracting(LockInfo::holder)
          .containsExactly("worker");
      assertThat(otherClient.checkToken(lock.name(), lock.fencingToken())).isTrue();
      client.put("order/1", "started", fenced);
      assertThatThrownBy(() -> client.put("order/1", "again", fenced.ifAbsent()))
          .isInstanceOf(ConditionFailedException.class);
      client.transaction().fencedBy(lock).put("{job-17}/state", "done").release(lock).commit();

      assertThat(lock.isHeld()).isFalse();
      assertThat(otherClient.acquireLock(lock.name()).fencingToken())
          .isGreaterThan(lock.fencingToken());
      assertThatThrownBy(() -> client.put("{job-17}/state", "late", fenced))
          .isInstanceOf(StaleTokenException.class);
      assertThatThrownBy(() -> client.delete("order/1", DeleteOptions.defaults().fencedBy(lock)))
          .isInstanceOf(StaleTokenException.class);
    }
    assertThat(client.getAll(List.of("order/1", "{job-17}/state")).values())
        .extracting(KeyValue::valueAsString)
        .containsExactly("started", "done");
  }

  @Test
  void grantsWaitersInOrderAndSkipsAnInterruptedOne() throws Exception {
    client.acquireLock("queue");
    CompletableFuture<Boolean> interruptRestored = new CompletableFuture<>();
    Thread waiter =
        Thread.ofPlatform()
            .start(
                () -> {
                  assertThatThrownBy(() -> otherClient.acquireLock("queue", WAITING))
                      .isInstanceOf(OutcomeUnknownException.class);
                  interruptRestored.complete(Thread.interrupted());
                });
    waitUntil(() -> client.getLockInfo("queue").orElseThrow().waiterCount() == 1);
    List<CompletableFuture<Lock>> waiters =
        IntStream.range(0, 20)
            .mapToObj(_ -> otherClient.acquireLockAsync("queue", WAITING))
            .toList();
    waiter.interrupt();
    assertThat(interruptRestored.get()).isTrue();
    waitUntil(() -> client.getLockInfo("queue").orElseThrow().waiterCount() == 20);
    client.close();
    for (CompletableFuture<Lock> acquisition : waiters) {
      acquisition.get().release();
    }
    assertThat(otherClient.getLockInfo("queue")).isEmpty();
  }

  @Test
  void endsAttachedKeysAndLocksWithTheirLease() {
    Lease lease = client.grantLease("{machine}", LeaseOptions.defaults());
    client.put("{machine}/address", "a", PutOptions.defaults().lease(lease));
    Lock lock = client.acquireLock("{machine}/lock", LockOptions.lease(lease));
    LeaseInfo info = otherClient.getLeaseInfo(lease.id()).orElseThrow();
    assertThat(info.keys()).containsExactly("{machine}/address");
    assertThat(info.locks()).containsExactly(lock.name());
    lease.release();
    assertThat(lock.isHeld()).isFalse();
    assertThat(client.get("{machine}/address")).isEmpty();
    assertThat(client.getLockInfo(lock.name())).isEmpty();
  }

  @Test
  void endsAnAbandonedHoldBeforeTheNextGrant() {
    Lock abandoned = client.acquireLock("abandoned", LockOptions.ttl(ofSeconds(1)));
    abandoned.abandon();
    otherClient.acquireLock("abandoned", WAITING);
    assertThat(System.nanoTime() - abandoned.deadlineNanos()).isPositive();
  }

  @Test
  void renewsAndReportsLossWhileContinuationsBlock() throws Exception {
    Lock lock = client.acquireLock("blocked", LockOptions.ttl(ofSeconds(4)));
    CountDownLatch renewals = new CountDownLatch(2);
    CompletableFuture<Boolean> lost = new CompletableFuture<>();
    lock.onRenewed(_ -> renewals.countDown());
    lock.onLost(() -> lost.complete(client.get("absent").isEmpty()));
    Lock trigger = otherClient.acquireLock("trigger");
    List<CompletableFuture<Boolean>> continuations =
        IntStream.range(0, 40)
            .mapToObj(
                _ ->
                    client
                        .acquireLockAsync("trigger", WAITING)
                        .thenApply(
                            next -> {
                              next.releaseAsync().join();
                              return client.get("absent").isEmpty() && lost.join();
                            }))
            .toList();
    trigger.release();

    renewals.await();
    otherClient.revokeLease(lock.leaseId());
    for (CompletableFuture<Boolean> continuation : continuations) {
      assertThat(continuation.get()).isTrue();
    }
  }

  @Test
  void keepsLocksAndAppliesEachWriteOnceWhenANodeIsKilled() throws Exception {
    List<Lock> locks =
        IntStream.range(0, 32).mapToObj(i -> client.acquireLock("failover/" + i)).toList();
    LocalProcess node = CLUSTER.getCluster().getNodes().get(0);
    List<CompletableFuture<Long>> puts =
        IntStream.range(0, 5_000)
            .mapToObj(i -> client.putAsync("failover/" + i, "a", PutOptions.defaults().ifAbsent()))
            .toList();
    puts.get(0).get();
    node.kill();
    for (int i = 0; i < puts.size(); i++) {
      assertThat(puts.get(i).get()).isEqualTo(client.get("failover/" + i).orElseThrow().version());
    }
    assertThat(locks)
        .allMatch(
            lock -> lock.isHeld() && otherClient.checkToken(lock.name(), lock.fencingToken()));
    assertThat(client.getStatistics().connectionsOpened().values()).containsOnly(1L);
    node.start();
  }

  @Test
  void claimsKeysInOrderPastLockedAndFinishedOnes() {
    Map<String, byte[]> values = new TreeMap<>();
    IntStream.range(0, 2_500).forEach(i -> values.put("{order}/" + i, new byte[] {1}));
    client.putAll(values);
    LockOptions options = LockOptions.ttl(Duration.ofMinutes(10));
    var calls =
        values.keySet().stream().map(_ -> client.claimNextAsync("{order}/", options)).toList();
    List<ClaimedKey> claims =
        calls.stream()
            .map(call -> call.join().orElseThrow())
            .sorted(Comparator.comparingLong(claim -> claim.lock().fencingToken()))
            .toList();

    assertThat(claims.stream().map(claim -> claim.entry().key()).toList())
        .isEqualTo(List.copyOf(values.keySet()));
    assertThat(otherClient.claimNext("{order}", options)).isEmpty();
    client.transaction().delete(claims.get(0).entry().key()).release(claims.get(0).lock()).commit();
    claims.get(7).close();
    assertThat(otherClient.claimNext("{order}", options).orElseThrow().entry())
        .isEqualTo(claims.get(7).entry());
    assertThat(client.claimNext("{order}/", options)).isEmpty();
  }

  @Test
  void givesEachNewKeyToOneWaitingClaim() {
    var calls =
        IntStream.range(0, 300).mapToObj(_ -> client.claimNextAsync("{wait}/", WAITING)).toList();
    Map<String, byte[]> values = new TreeMap<>();
    IntStream.range(0, 300).forEach(i -> values.put("{wait}/" + i, new byte[0]));
    client.putAll(values);

    assertThat(calls.stream().map(call -> call.join().orElseThrow().entry().key()))
        .containsExactlyInAnyOrderElementsOf(values.keySet());
  }

  @Test
  void incrementsOnlyIntegersAndKeepsTheirLease() {
    try (Lease lease = client.grantLease("counter", LeaseOptions.defaults())) {
      client.put("counter", "40\r\n", PutOptions.defaults().lease(lease));
      assertThat(client.increment("counter", 2).value()).isEqualTo(42);
      assertThatThrownBy(() -> client.increment("counter", Long.MAX_VALUE))
          .isInstanceOf(ConditionFailedException.class);
    }
    assertThat(client.increment("counter", -1).value()).isEqualTo(-1);
    client.put("counter", "text");
    assertThatThrownBy(() -> client.increment("counter", 1))
        .isInstanceOf(ConditionFailedException.class)
        .hasMessageContaining("'text'");
  }

  @Test
  void acquiresLockAtomicallyWithTransaction() {
    Transaction transaction =
        client
            .transaction()
            .increment("{atomic}/n", 1)
            .acquire("{atomic}/lock", LockOptions.defaults());
    try (Lock lock = transaction.commitWithResult().lock().orElseThrow()) {
      assertThat(otherClient.getLockInfo(lock.name()).orElseThrow().leaseId())
          .isEqualTo(lock.leaseId());
      assertThatThrownBy(transaction::commitWithResult).isInstanceOf(LockHeldException.class);
    }
    assertThat(transaction.commitWithResult().counters()).isEqualTo(Map.of("{atomic}/n", 2L));
  }

  @ParameterizedTest
  @CsvSource({"range/, 1", "large-range/, 30000", "{range}/, 30000"})
  void scansRangesInBothDirectionsAndDeletesPrefix(String prefix, int valueBytes) {
    Map<String, byte[]> values = new TreeMap<>();
    IntStream.range(100, 500).forEach(i -> values.put(prefix + i, new byte[valueBytes]));
    client.putAll(values);
    String adjacentKey = prefix.replace('/', '0');
    client.put(adjacentKey, "");
    List<String> keys = List.copyOf(values.keySet());
    ScanOptions options = ScanOptions.defaults().pageSize(70);

    assertThat(client.scan(prefix, options.startAfter(keys.get(9)).endBefore(keys.get(300))))
        .map(KeyValue::key)
        .isEqualTo(keys.subList(10, 300));
    assertThat(
            client.scan(prefix, options.reverse().startAfter(keys.get(300)).endBefore(keys.get(9))))
        .map(KeyValue::key)
        .isEqualTo(keys.subList(10, 300).reversed());
    assertThat(client.scan(prefix, options.reverse().startAfter("~")))
        .map(KeyValue::key)
        .isEqualTo(keys.reversed());
    assertThat(client.deletePrefix(prefix)).isEqualTo(400);
    assertThat(client.scan(prefix, options.reverse()).nextPage()).isEmpty();
    assertThat(client.get(adjacentKey)).isPresent();
  }
}
