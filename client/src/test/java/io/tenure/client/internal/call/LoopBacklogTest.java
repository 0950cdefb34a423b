package io.tenure.client.internal.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls that the application submits faster than the client's event loop starts them. */
class LoopBacklogTest {
  private static final int CALL_COUNT = 20_000;
  private static final long LEASE_ID = LeaseIds.createLeaseId(0, 5);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final EventLoop loop = cluster.clientProcess.getEventLoop();
  private final ClientRuntime runtime =
      new ClientRuntime(loop, cluster.clientProcess.getNetwork(), loop, loop, () -> 0);
  private final TenureClient client = connectClient();
  private final String key = cluster.getKey(0);

  @BeforeEach
  void answerEveryAttempt() {
    cluster.script =
        attempt -> {
          if (attempt.getOperation() instanceof Mutation.Acquire) {
            return new Result.LockGranted(5, LEASE_ID, 10_000);
          }
          return attempt.getOperation() instanceof Operation.RenewLease
              ? new Result.LeaseGranted(LEASE_ID, 10_000, 10_000)
              : new Result.Written(6, 0);
        };
  }

  @Test
  void startsARenewalBeforeTheBacklog() {
    List<CompletableFuture<Long>> puts = submitPuts();
    cluster.await(client.renewLeaseAsync(LEASE_ID));

    assertThat(cluster.awaitAttempt(Operation.RenewLease.class, 0).request().sequence())
        .isLessThan(CALL_COUNT / 4);
    assertThat(puts).allMatch(put -> cluster.await(put) == 6);
  }

  @Test
  void startsAReleaseAndTheCloseAfterTheBacklog() {
    Lock lock = cluster.await(client.acquireLockAsync(key, LockOptions.defaults()));
    List<CompletableFuture<Long>> puts = submitPuts();
    CompletableFuture<Void> release = lock.releaseAsync();
    cluster.await(client.closeAsync());

    assertThat(release).isCompleted();
    assertThat(puts).allMatch(put -> put.join() == 6);
    assertThat(cluster.attempts.get(1 + CALL_COUNT).getOperation())
        .isInstanceOf(Mutation.Release.class);
  }

  @Test
  void boundsTheBacklogOfAllClientsOfALoop() {
    List<TenureClient> clients = Stream.generate(this::connectClient).limit(6).toList();
    List<CompletableFuture<?>> gets = new ArrayList<>();
    for (TenureClient other : clients) {
      Stream.generate(() -> other.getAsync(key)).limit(60_000).forEach(gets::add);
    }

    assertThat(gets.subList(0, 320_000)).noneMatch(CompletableFuture::isDone);
    assertThat(gets.subList(330_000, gets.size()))
        .allMatch(get -> cluster.awaitFailure(get) instanceof OverloadedException);
  }

  private TenureClient connectClient() {
    return cluster.await(Clients.connectAsync(runtime, ScriptedCluster.createOptions()));
  }

  private List<CompletableFuture<Long>> submitPuts() {
    return Stream.generate(() -> client.putAsync(key, "a")).limit(CALL_COUNT).toList();
  }
}
