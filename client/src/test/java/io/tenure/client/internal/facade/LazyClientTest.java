package io.tenure.client.internal.facade;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockGroup;
import io.tenure.client.LockOptions;
import io.tenure.client.OverloadedException;
import io.tenure.client.RefusedException;
import io.tenure.client.Scan;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.Transaction;
import io.tenure.client.UnavailableException;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LazyClientTest {
  private static final long LEASE_ID = LeaseIds.createLeaseId(0, 7);
  private static final ClientOptions OPTIONS =
      ClientOptions.endpoints("node-5:1,node-0:1").callTimeout(ofSeconds(5)).maxCallsInFlight(4);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final String key = cluster.getKey(0);
  private TenureClient client;

  @BeforeEach
  void createClientDuringOutage() {
    cluster.nodes.forEach(node -> node.process.kill());
    cluster.script =
        attempt ->
            attempt.getOperation() instanceof Mutation.Acquire
                ? new Result.LockGranted(7, LEASE_ID, 10_000)
                : new Result.Written(9, 0);
    client = cluster.createClient(OPTIONS);
  }

  @Test
  void failsCallAtItsTimeoutAndConnectsToSecondEndpointAfterLongOutage() {
    long startNanos = cluster.simulation.getNanos();
    assertThat(cluster.awaitFailure(client.putAsync(key, "a")))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("node-0:1: connection refused");
    assertThat(cluster.getTimeSince(startNanos)).isBetween(ofMillis(4_990), ofMillis(5_200));
    cluster.simulation.runFor(ofMinutes(10));
    assertThat(client.getStatistics().connectionAttempts()).isBetween(600L, 1_800L);

    startNode();
    assertThat(cluster.await(client.putAsync(key, "b"))).isEqualTo(9);
    assertThat(cluster.attempts).hasSize(1);
  }

  @Test
  void startsQueuedWritesInOrderWithTheirOriginalArguments() {
    byte[] value = {1};
    var unusedPut = client.putAsync(key, value);
    value[0] = 2;
    Transaction transaction = client.transaction().put(key, value);
    var unusedCommit = transaction.commitAsync();
    transaction.delete(key + "added after the commit");
    CompletableFuture<?> deletion = client.deleteAsync(key);
    cluster.simulation.runFor(ofSeconds(1));
    startNode();
    cluster.await(deletion);

    List<Operation> operations =
        cluster.attempts.stream().map(ScriptedCluster.Attempt::getOperation).toList();
    assertThat(operations).hasSize(3);
    assertThat(((Mutation.Put) operations.get(0)).value()).containsExactly(1);
    assertThat(((Operation.Transaction) operations.get(1)).mutations()).hasSize(1);
    assertThat(operations.get(2)).isInstanceOf(Mutation.Delete.class);
  }

  @Test
  void neverSendsAcquisitionThatIsCancelledInQueue() {
    client.acquireLockAsync(key).cancel(false);
    startNode();
    cluster.await(client.putAsync(key, "a"));
    assertThat(cluster.findAttempts(Mutation.Acquire.class)).isEmpty();
  }

  @Test
  void releasesGrantOfAcquisitionThatIsCancelledAfterItsStart() {
    var script = cluster.script;
    cluster.script = attempt -> null;
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(key);
    startNode();
    ScriptedCluster.Attempt attempt = cluster.awaitAttempt(Mutation.Acquire.class, 0);
    acquisition.cancel(false);
    cluster.script = script;
    attempt.sendResult(new Result.LockGranted(7, LEASE_ID, 10_000));
    cluster.simulation.runFor(ofSeconds(9));

    assertThat(cluster.attempts).hasSize(2);
    assertThat(cluster.attempts.get(1).getOperation())
        .isInstanceOfSatisfying(
            Operation.CancelWait.class, release -> assertThat(release.keepGrant()).isFalse());
  }

  @Test
  void acceptsLockGroupFromBeforeConnection() {
    LockGroup group = client.createLockGroup(ofSeconds(10));
    CompletableFuture<Lock> acquisition = client.acquireLockAsync(key, LockOptions.group(group));
    startNode();
    Lock lock = cluster.await(acquisition);
    cluster.await(group.releaseAsync());
    assertThat(lock.isHeld()).isFalse();
  }

  @Test
  void continuesScanWhoseFirstPageFailedBeforeConnection() {
    Scan scan = client.scan(key);
    assertThat(cluster.awaitFailure(scan.nextPageAsync())).isInstanceOf(UnavailableException.class);
    cluster.script = attempt -> new Result.KeyPage(List.of(), false, 1, new byte[0], new byte[0]);
    CompletableFuture<List<KeyValue>> page = scan.nextPageAsync();
    startNode();
    assertThat(cluster.await(page)).isEmpty();
    assertThat(cluster.findAttempts(Operation.Scan.class)).hasSize(1);
  }

  @Test
  void reportsInvalidArgumentOfQueuedCallThroughItsFuture() {
    CompletableFuture<Long> invalid = client.putAsync("", "a");
    CompletableFuture<Long> valid = client.putAsync(key, "a");
    startNode();
    assertThat(cluster.awaitFailure(invalid)).isInstanceOf(IllegalArgumentException.class);
    assertThat(cluster.await(valid)).isEqualTo(9);
  }

  @Test
  void limitsQueuedCalls() {
    for (int index = 0; index < OPTIONS.getMaxCallsInFlight(); index++) {
      var unused = client.getAsync(key);
    }
    assertThat(cluster.awaitFailure(client.getAsync(key))).isInstanceOf(OverloadedException.class);
  }

  @Test
  void closeFailsQueuedCallsAndEndsConnectionAttempts() {
    CompletableFuture<Long> put = client.putAsync(key, "a");
    cluster.await(client.closeAsync());
    for (CompletableFuture<Long> call : List.of(put, client.putAsync(key, "b"))) {
      assertThat(((RefusedException) cluster.awaitFailure(call)).getCode())
          .isEqualTo(TenureException.Code.CLIENT_CLOSED);
    }
    startNode();
    cluster.simulation.runFor(ofSeconds(30));
    assertThat(cluster.nodes.get(0).helloCount).isZero();
  }

  private void startNode() {
    cluster.nodes.get(0).start(new UUID(1, 1));
  }
}
