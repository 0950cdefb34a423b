package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.DeleteOptions;
import io.tenure.client.Lease;
import io.tenure.client.LeaseOptions;
import io.tenure.client.Lock;
import io.tenure.client.PutOptions;
import io.tenure.protocol.FrameTypes;
import io.tenure.verification.simulator.FrameRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** R18: no call that starts after the next grant misses a fenced write that lands later. */
class FenceQueueTest extends RemoteFence {
  @Test
  void losesNoUpdateOfNextHolder() {
    FrameRules.Rule answer = queuePutAndMoveLock();

    assertThat(decodeValue(raceWithWrite(successor.getAsync(key), answer).join()))
        .isEqualTo("late");
  }

  @Test
  void delaysGetOfAbsentKey() {
    FrameRules.Rule answer = queueWrite(() -> holder.putAsync(otherKey, "late", fenced));
    moveLock();

    assertThat(decodeValue(raceWithWrite(successor.getAsync(otherKey), answer).join()))
        .isEqualTo("late");
  }

  @Test
  void delaysGetBehindFencedDelete() {
    FrameRules.Rule answer =
        queueWrite(() -> holder.deleteAsync(key, DeleteOptions.defaults().fencedBy(lock)));
    moveLock();

    assertThat(raceWithWrite(successor.getAsync(key), answer).join()).isEmpty();
  }

  @Test
  void delaysGetUntilCommit() {
    FrameRules.Rule appends = appendPutAndMoveLock();

    assertThat(decodeValue(raceWithWrite(successor.getAsync(key), appends).join()))
        .isEqualTo("late");
  }

  @Test
  void delaysGetOfUncommittedTransactionThatPrecedesFencedWrite() {
    FrameRules.Rule appends = holdAppends();
    appendRecord(() -> successor.transaction().put(key, "a").put(otherKey, "a").commitAsync());
    FrameRules.Rule answer = queuePutAndMoveLock();
    var get = successor.getAsync(otherKey);
    cluster.runFor(STEP);
    appends.remove();
    assertThat(decodeValue(raceWithWrite(get, answer).join())).isEqualTo("a");
    assertThat(readValue(key)).isEqualTo("late");
  }

  @Test
  void delaysScanOfUncommittedPutThatPrecedesFencedWriteInPipeline() {
    FrameRules.Rule appends = holdAppends();
    appendRecord(() -> holder.putAsync(otherKey, "a"));
    FrameRules.Rule answer = queuePutAndMoveLock();
    var scan = successor.scan(otherKey).nextPageAsync();
    cluster.runFor(STEP);
    appends.remove();
    assertThat(raceWithWrite(scan, answer).join()).hasSize(1);
    assertThat(readValue(key)).isEqualTo("late");
  }

  @Test
  void delaysGetOfQueuedTransactionThatPrecedesFencedWrite() {
    FrameRules.Rule answers = queueWrite(() -> holder.putAsync(key, "first", fenced));
    var _ = holder.transaction().put(key, "a").put(otherKey, "a").commitAsync();
    var _ = holder.putAsync(key, "late", fenced);
    cluster.runFor(ofMillis(10));
    moveLock();
    assertThat(decodeValue(raceWithWrite(successor.getAsync(otherKey), answers).join()))
        .isEqualTo("a");
    assertThat(readValue(key)).isEqualTo("late");
  }

  @Test
  void delaysAtomicRead() {
    FrameRules.Rule answer = queuePutAndMoveLock();
    var read = successor.getAllAtomicallyAsync(List.of(otherKey, key));
    assertThat(raceWithWrite(read, answer).join().get(key).valueAsString()).isEqualTo("late");
  }

  @Test
  void delaysScan() {
    FrameRules.Rule answer = queuePutAndMoveLock();

    assertThat(raceWithWrite(scanValues(), answer).join()).containsExactly("late");
  }

  @Test
  void delaysScanUntilCommit() {
    FrameRules.Rule appends = appendPutAndMoveLock();

    assertThat(raceWithWrite(scanValues(), appends).join()).containsExactly("late");
  }

  @Test
  void delaysPlainPut() {
    FrameRules.Rule answer = queuePutAndMoveLock();

    awaitSuccess(raceWithWrite(successor.putAsync(key, "plain"), answer));

    assertThat(readValue(key)).isEqualTo("plain");
  }

  @Test
  void delaysPlainDelete() {
    FrameRules.Rule answer = queuePutAndMoveLock();

    awaitSuccess(raceWithWrite(successor.deleteAsync(key), answer));

    assertThat(readValue(key)).isEqualTo("absent");
  }

  @Test
  void delaysCondition() {
    FrameRules.Rule answer = queueWrite(() -> holder.putAsync(otherKey, "late", fenced));
    moveLock();

    var transaction = successor.transaction().ifAbsent(otherKey).put(key, "new").commitAsync();

    assertThat(awaitFailure(raceWithWrite(transaction, answer)))
        .isInstanceOf(ConditionFailedException.class);
  }

  @Test
  void delaysWriteThatWouldSatisfyConditionOfQueuedWrite() {
    FrameRules.Rule answer =
        queueWrite(
            () ->
                holder
                    .transaction()
                    .fencedBy(lock)
                    .ifAbsent(key)
                    .put(otherKey, "late")
                    .commitAsync());
    moveLock();

    awaitSuccess(raceWithWrite(successor.deleteAsync(key), answer));

    assertThat(readValue(otherKey)).isEqualTo("absent");
  }

  @Test
  void evaluatesFencedWritesInArrivalOrder() {
    int partition =
        findPartition(
            candidate ->
                candidate != keyPartition && !cluster.getPrimary(candidate).equals(lockPrimary));
    Lock otherLock =
        cluster.awaitResult(successor.acquireLockAsync(cluster.findHashTag(partition)));
    FrameRules.Rule answer = queuePutAndMoveLock();

    awaitSuccess(
        raceWithWrite(
            successor.putAsync(key, "new", PutOptions.defaults().fencedBy(otherLock)), answer));

    assertThat(readValue(key)).isEqualTo("new");
  }

  @Test
  void delaysReleaseThatRemovesKey() {
    Lock localLock = cluster.awaitResult(successor.acquireLockAsync(prefix + "lock"));
    long leaseId =
        cluster.awaitResult(successor.getLockInfoAsync(localLock.name())).orElseThrow().leaseId();
    FrameRules.Rule answer = queuePutIfAbsentOfAttachedKey(leaseId);

    awaitSuccess(raceWithWrite(localLock.releaseAsync(), answer));

    assertThat(readValue(key)).isEqualTo("absent");
  }

  @Test
  void delaysEndOfLeaseThatRemovesKey() {
    Lease lease = cluster.awaitResult(successor.grantLeaseAsync(key, LeaseOptions.defaults()));
    FrameRules.Rule answer = queuePutIfAbsentOfAttachedKey(lease.id());

    awaitSuccess(raceWithWrite(lease.releaseAsync(), answer));

    assertThat(readValue(key)).isEqualTo("absent");
  }

  @Test
  void delaysGetOfKeyThatQueuedReleaseRemoves() {
    Lock localLock = cluster.awaitResult(holder.acquireLockAsync(prefix + "lock"));
    long leaseId =
        cluster.awaitResult(holder.getLockInfoAsync(localLock.name())).orElseThrow().leaseId();
    cluster.awaitResult(holder.putAsync(key, "attached", PutOptions.defaults().lease(leaseId)));
    FrameRules.Rule answer =
        queueWrite(() -> holder.transaction().fencedBy(lock).release(localLock).commitAsync());
    moveLock();

    assertThat(raceWithWrite(successor.getAsync(key), answer).join()).isEmpty();
  }

  @Test
  void keepsValueOfQueuedPutWhenOldValueExpires() {
    cluster.awaitResult(holder.putAsync(key, "old", PutOptions.defaults().ttl(ofSeconds(1))));
    cluster.runFor(ofMillis(980));
    FrameRules.Rule answer = queuePutAndMoveLock();

    assertThat(decodeValue(raceWithWrite(successor.getAsync(key), answer).join()))
        .isEqualTo("late");
    cluster.runFor(ofSeconds(1));
    assertThat(readValue(key)).isEqualTo("late");
  }

  @Test
  void delaysNoCallOfOtherKeys() {
    queueWrite(() -> holder.putAsync(key, "late", fenced));

    assertThat(measureLatency(successor.putAsync(otherKey, "a"))).isLessThan(STEP);
    assertThat(measureLatency(holder.getAsync(otherKey))).isLessThan(STEP);
    assertThat(measureLatency(successor.scan(otherKey).nextPageAsync())).isLessThan(STEP);
  }

  @Test
  void keepsOrderOfPipelinedWritesWithoutRetries() {
    FrameRules.Rule requests =
        rules.countFrames(FrameRules.selectFrames(holderHost, keyPrimary, FrameTypes.REQUEST));
    List<CompletableFuture<Long>> puts = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      puts.add(
          holder.putAsync(prefix + index, "a", index % 3 == 0 ? fenced : PutOptions.defaults()));
    }

    assertThat(puts.stream().map(this::awaitSuccess).toList()).isSorted();
    assertThat(requests.getMatchCount()).isEqualTo(puts.size());
  }

  @Test
  void starvesNeitherFencedNorPlainCallsOnBusyKey() {
    long endNanos = cluster.getNanos() + ofMillis(300).toNanos();
    for (int index = 0; index < 8; index++) {
      repeatPut(PutOptions.defaults(), endNanos);
      repeatPut(fenced, endNanos);
    }
    cluster.runFor(STEP);

    assertThat(measureLatency(holder.putAsync(key, "a", fenced))).isLessThan(STEP);
    assertThat(measureLatency(holder.putAsync(key, "a"))).isLessThan(STEP);
    assertThat(measureLatency(holder.getAsync(key))).isLessThan(STEP);
    assertThat(measureLatency(holder.scan(prefix).nextPageAsync())).isLessThan(STEP);
  }

  private void repeatPut(PutOptions options, long endNanos) {
    if (cluster.getNanos() < endNanos) {
      var _ = successor.putAsync(key, "busy", options).thenRun(() -> repeatPut(options, endNanos));
    }
  }

  private FrameRules.Rule queuePutIfAbsentOfAttachedKey(long leaseId) {
    cluster.awaitResult(successor.putAsync(key, "attached", PutOptions.defaults().lease(leaseId)));
    FrameRules.Rule answer = queueWrite(() -> holder.putAsync(key, "late", fenced.ifAbsent()));
    moveLock();
    return answer;
  }

  /** Returns the rule that keeps the put uncommitted. */
  private FrameRules.Rule appendPutAndMoveLock() {
    FrameRules.Rule appends = holdAppends();
    appendRecord(() -> holder.putAsync(key, "late", fenced));
    moveLock();
    return appends;
  }

  private FrameRules.Rule holdAppends() {
    return rules.holdFrames(
        frame ->
            frame.type() == FrameTypes.APPEND && frame.source().equals(keyPrimary.getMachine()));
  }

  private void appendRecord(Supplier<CompletableFuture<?>> write) {
    long index = keyPrimary.getLog(keyPartition).getLastIndex();
    var _ = write.get();
    cluster.runUntil(() -> keyPrimary.getLog(keyPartition).getLastIndex() > index);
  }

  private CompletableFuture<List<String>> scanValues() {
    return successor
        .scan(prefix)
        .nextPageAsync()
        .thenApply(page -> page.stream().map(entry -> decodeValue(Optional.of(entry))).toList());
  }
}
