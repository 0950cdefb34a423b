package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.PutOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.map.ClusterMode;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A client that holds a lock, and a key with the value "old" in another partition. The key's
 * primary has no replica of the lock's partition.
 */
abstract class RemoteFence {
  /** Long enough for a few commits, and well below the timeout of a check. */
  static final Duration STEP = ofMillis(25);

  static final int LOCK_PARTITION = 0;

  final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            if (usesReadLease()) {
              spec.nodeSettings.readLease = Duration.ofMillis(100);
            }
            if (sharesConnections()) {
              spec.nodeSettings.connectionSharingWritesPerSecond = 0;
            }
            spec.featureLevel = getFeatureLevel();
            spec.nodeCount = 6;
            spec.partitionCount = 12;
          });
  final FrameRules rules = cluster.getFrameRules();
  final SimulatedNode lockPrimary = cluster.getPrimary(LOCK_PARTITION);
  final int keyPartition =
      findPartition(
          partition ->
              !cluster.getPrimary(partition).equals(lockPrimary)
                  && !cluster.getSecondaries(LOCK_PARTITION).contains(cluster.getPrimary(partition))
                  && !cluster.getSecondaries(partition).contains(lockPrimary));
  final SimulatedNode keyPrimary = cluster.getPrimary(keyPartition);
  final String lockName = cluster.findHashTag(LOCK_PARTITION) + "/lock";
  final String prefix = cluster.findHashTag(keyPartition) + "/";
  final String key = prefix + "counter";
  final String otherKey = prefix + "other";
  final SimulatedClient holderHost = cluster.connectClient();
  final TenureClient holder = holderHost.getApi();
  final TenureClient successor = cluster.connectClient().getApi();
  final Lock lock = cluster.awaitResult(holder.acquireLockAsync(lockName));
  final PutOptions fenced = PutOptions.defaults().fencedBy(lock);

  /** Also opens every connection, so that no step of a scenario waits for a handshake. */
  RemoteFence() {
    cluster.awaitResult(holder.putAsync(key, "old", fenced));
    cluster.awaitResult(successor.getAsync(key));
    cluster.awaitResult(successor.getLockInfoAsync(lockName));
  }

  final int findPartition(IntPredicate predicate) {
    return IntStream.range(1, cluster.getSpec().partitionCount)
        .filter(predicate)
        .findFirst()
        .orElseThrow();
  }

  FrameRules.Rule holdAnswers() {
    return rules.holdFrames(selectAnswers(keyPrimary));
  }

  /** Selects the queries and the confirmed reads by which {@code source} checks a grant. */
  static Predicate<SimulatedFrame> selectChecks(SimulatedNode source, SimulatedNode target) {
    return FrameRules.selectFrames(source, target, FrameTypes.GRANT_QUERY)
        .or(FrameRules.selectFrames(source, target, FrameTypes.REQUEST));
  }

  final Predicate<SimulatedFrame> selectAnswers(SimulatedNode target) {
    return FrameRules.selectFrames(lockPrimary, target, FrameTypes.GRANT_ANSWER)
        .or(FrameRules.selectFrames(lockPrimary, target, FrameTypes.RESPONSE));
  }

  /** Runs {@code write} up to the answer of its check, which the returned rule holds. */
  FrameRules.Rule queueWrite(Supplier<CompletableFuture<?>> write) {
    FrameRules.Rule answer = holdAnswers();
    var _ = write.get();
    cluster.runUntil(answer::hasMatched);
    return answer;
  }

  /** Queues a put of "late" whose check says "current", and then moves the lock. */
  FrameRules.Rule queuePutAndMoveLock() {
    FrameRules.Rule answer = queueWrite(() -> holder.putAsync(key, "late", fenced));
    moveLock();
    return answer;
  }

  Lock moveLock() {
    cluster.awaitResult(lock.releaseAsync());
    return cluster.awaitResult(successor.acquireLockAsync(lockName));
  }

  /** Gives {@code call} time to bypass the queued write, and then lets that write proceed. */
  <T> CompletableFuture<T> raceWithWrite(CompletableFuture<T> call, FrameRules.Rule heldFrames) {
    cluster.runFor(STEP);
    heldFrames.remove();
    cluster.runUntil(call::isDone);
    cluster.runFor(STEP);
    if (cluster.getCount(Counters.Event.GRANT_CHECK_FAILURES) > 0) {
      throw new IllegalStateException("the scenario is too slow: a check timed out");
    }
    return call;
  }

  String readValue(String readKey) {
    return decodeValue(cluster.awaitResult(successor.getAsync(readKey)));
  }

  static String decodeValue(Optional<KeyValue> entry) {
    return entry.map(found -> new String(found.value(), StandardCharsets.UTF_8)).orElse("absent");
  }

  Throwable awaitFailure(CompletableFuture<?> call) {
    cluster.runUntil(call::isDone);
    assertThat(call).isCompletedExceptionally();
    return call.exceptionNow();
  }

  void assertStale(CompletableFuture<?> write) {
    assertThat(awaitFailure(write)).isInstanceOf(StaleTokenException.class);
  }

  <T> T awaitSuccess(CompletableFuture<T> call) {
    cluster.runUntil(call::isDone);
    assertThat(call).isCompleted();
    return call.join();
  }

  Duration measureLatency(CompletableFuture<?> call) {
    long startNanos = cluster.getNanos();
    awaitSuccess(call);
    return Duration.ofNanos(cluster.getNanos() - startNanos);
  }

  int getFeatureLevel() {
    return ClusterMode.MAX_FEATURE_LEVEL;
  }

  /** Whether two nodes use one connection for both directions, as they do under load. */
  boolean sharesConnections() {
    return false;
  }

  /** Whether the tests check rules of the read lease, which is off by default. */
  boolean usesReadLease() {
    return false;
  }
}
