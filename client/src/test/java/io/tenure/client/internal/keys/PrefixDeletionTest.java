package io.tenure.client.internal.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.RefusedException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.client.internal.call.Invoker;
import io.tenure.client.internal.facade.Clients;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.request.Condition;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.ScanRow;
import io.tenure.protocol.request.WriteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order (R22), the lifetime and the result of a delete by prefix. */
class PrefixDeletionTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final TenureClient client = cluster.connect();
  private final TreeMap<String, Long> versions = new TreeMap<>();
  private long lastIndex;

  @BeforeEach
  void scriptResults() {
    cluster.script = this::evaluateAttempt;
  }

  @ParameterizedTest
  @ValueSource(strings = {"{plan}/", "plan/"})
  void deletesEarlierWritesAndKeepsLaterOnes(String prefix) {
    Map<String, byte[]> values = new HashMap<>();
    IntStream.range(0, 5000).forEach(index -> values.put(prefix + index, new byte[1]));
    List<CompletableFuture<?>> futures = new ArrayList<>();
    futures.add(client.putAllAsync(values));
    futures.add(client.putAsync(prefix + "earlier", "value"));
    CompletableFuture<Long> deletion = client.deletePrefixAsync(prefix);
    futures.add(client.putAsync(prefix + 17, "value"));
    futures.add(client.putAllAsync(Map.of(prefix + 18, new byte[1], prefix + 19, new byte[1])));
    cluster.awaitAttempt(Mutation.Delete.class, 1500);
    futures.add(client.putAsync(prefix + 998, "value"));
    futures.add(client.putAsync(prefix + 999, "value"));
    futures.forEach(cluster::await);

    assertThat(cluster.await(deletion)).isEqualTo(5001);
    assertThat(versions)
        .containsOnlyKeys(prefix + 17, prefix + 18, prefix + 19, prefix + 998, prefix + 999);
  }

  @Test
  void scansOnlyAfterAWriteWithUnknownOutcomeIsDecided() {
    cluster.script = attempt -> null;
    assertThat(cluster.awaitFailure(client.putAsync("{plan}/1", "value")))
        .isInstanceOf(OutcomeUnknownException.class);
    cluster.attempts.clear();
    CompletableFuture<Long> deletion = client.deletePrefixAsync("{plan}/");
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(cluster.attempts)
        .singleElement()
        .matches(attempt -> attempt.request().order() == WriteOrder.AFTER_UNKNOWN_OUTCOME);

    versions.put("{plan}/1", 1L);
    cluster.script = this::evaluateAttempt;
    cluster.attempts.get(0).sendResult(evaluateAttempt(cluster.attempts.get(0)));
    assertThat(cluster.await(deletion)).isOne();
  }

  @Test
  void delaysAWriteOnlyForItsOwnPartition() {
    cluster.script =
        attempt -> attempt.request().partition() == 0 ? null : evaluateAttempt(attempt);
    CompletableFuture<Long> deletion = client.deletePrefixAsync("plan/");
    cluster.await(client.putAsync(cluster.getKey(1), "value"));
    assertThat(deletion).isNotDone();
  }

  @Test
  void delaysNoWriteOfAnotherThreadIfItBlocks() {
    cluster.script =
        attempt ->
            attempt.getOperation() instanceof Operation.Scan ? null : evaluateAttempt(attempt);
    CompletableFuture<Long> deletion =
        new OrderedPrefixDeletion(
                Clients.getEngine(client),
                Clients.getInvoker(client),
                "{plan}/",
                Invoker.Caller.BLOCKING)
            .submit();
    cluster.await(client.putAsync("{plan}/1", "value"));
    assertThat(deletion).isNotDone();
  }

  @Test
  void deletesNothingAfterItsCancellation() {
    cluster.script = attempt -> null;
    CompletableFuture<Long> deletion = client.deletePrefixAsync("{plan}/");
    CompletableFuture<Long> put = client.putAsync("{plan}/1", "value");
    var scan = cluster.awaitAttempt(Operation.Scan.class, 0);
    cluster.script = this::evaluateAttempt;
    deletion.cancel(false);
    cluster.await(put);
    scan.sendResult(evaluateAttempt(scan));
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(versions).containsOnlyKeys("{plan}/1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsARefusalOnlyIfItDeletedNothing(boolean partlyAuthorized) {
    versions.put("a/forbidden", 1L);
    if (partlyAuthorized) {
      versions.put("a/x/1", 1L);
    }
    assertThat(cluster.awaitFailure(client.deletePrefixAsync("a/")))
        .isInstanceOf(partlyAuthorized ? OutcomeUnknownException.class : RefusedException.class);
    assertThat(versions).containsOnlyKeys("a/forbidden");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesANewerVersionOnlyWhileItsRemoteCallerWaits(boolean callerWaiting) {
    versions.put("plan/1", 1L);
    CompletableFuture<Long> deletion =
        deleteConditionally(
            () ->
                CompletableFuture.completedFuture(
                    versions.put("plan/1", 2L) == 1 || callerWaiting));
    assertThat(cluster.awaitFailure(deletion) == null).isEqualTo(callerWaiting);
    assertThat(versions.isEmpty()).isEqualTo(callerWaiting);
  }

  @Test
  void deletesAKeyThatIsOverwrittenAfterEveryRead() {
    versions.putAll(Map.of("plan/busy", 1L, "plan/idle", 1L));
    CompletableFuture<Long> deletion =
        deleteConditionally(
            () ->
                CompletableFuture.completedFuture(versions.merge("plan/busy", 1L, Long::sum) > 0));
    assertThat(cluster.await(deletion)).isEqualTo(2);
  }

  @Test
  void startsNoUnconditionalDeleteLongAfterItsCheckOfTheCaller() {
    versions.put("plan/busy", 1L);
    CompletableFuture<Long> deletion =
        deleteConditionally(
            () -> {
              versions.merge("plan/busy", 1L, Long::sum);
              CompletableFuture<Boolean> check = new CompletableFuture<>();
              cluster.simulation.schedule(
                  ofSeconds(3),
                  () -> cluster.clientProcess.getEventLoop().execute(() -> check.complete(true)));
              return check;
            });
    assertThat(cluster.awaitFailure(deletion)).isNotNull();
    assertThat(versions).containsOnlyKeys("plan/busy");
  }

  @Test
  void startsNoConditionalDeleteAfterItsDeadline() {
    versions.put("plan/1", 1L);
    CompletableFuture<Boolean> callerCheck = new CompletableFuture<>();
    assertThat(cluster.awaitFailure(deleteConditionally(() -> callerCheck)))
        .isInstanceOf(RefusedException.class);
    callerCheck.complete(true);
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(versions).containsOnlyKeys("plan/1");
  }

  private CompletableFuture<Long> deleteConditionally(Supplier<CompletableFuture<Boolean>> check) {
    long deadlineNanos = cluster.clientProcess.getEventLoop().getNanos() + ofSeconds(20).toNanos();
    return new ConditionalPrefixDeletion(
            Clients.getEngine(client), "plan/", "", 10, deadlineNanos, check)
        .submit(Clients.getInvoker(client));
  }

  private Result evaluateAttempt(ScriptedCluster.Attempt attempt) {
    Operation operation = attempt.getOperation();
    if (operation instanceof Operation.Transaction transaction) {
      for (Condition condition : transaction.conditions()) {
        long version = versions.getOrDefault(new String(condition.key(), UTF_8), 0L);
        if (version != ((Condition.VersionEquals) condition).version()) {
          return new Result.Conflict(ErrorCode.CONDITION_FAILED, "differs", 0, version, null);
        }
      }
      operation = transaction.mutations().get(0);
    }
    if (operation instanceof Mutation.Put put) {
      versions.put(new String(put.key(), UTF_8), ++lastIndex);
      return new Result.Written(lastIndex, 0);
    }
    if (operation instanceof Mutation.Delete delete) {
      String key = new String(delete.key(), UTF_8);
      return key.endsWith("forbidden")
          ? new Result.Failure(ErrorCode.NOT_AUTHORIZED, "refused")
          : new Result.Written(++lastIndex, versions.remove(key) == null ? 0 : 1);
    }
    if (operation instanceof Operation.Scan scan) {
      List<ScanRow> rows =
          versions.tailMap(new String(scan.startAfter(), UTF_8), false).entrySet().stream()
              .filter(entry -> entry.getKey().startsWith(new String(scan.prefix(), UTF_8)))
              .filter(
                  entry -> cluster.getPartition(entry.getKey()) == attempt.request().partition())
              .map(
                  entry ->
                      new ScanRow(
                          entry.getKey().getBytes(UTF_8), new byte[1], entry.getValue(), 0, 0))
              .limit(scan.limit())
              .toList();
      return new Result.KeyPage(rows, rows.size() == scan.limit(), 1);
    }
    return new Result.Failure(ErrorCode.LEASE_NOT_FOUND, "never existed");
  }
}
