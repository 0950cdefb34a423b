package io.tenure.verification.simulator.scenario;

import static io.tenure.verification.simulator.FrameRules.selectFrames;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.DeleteResult;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Request;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** R22: a client's pipelined writes to one partition take effect in the order sent. */
class WriteOrderTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.partitionCount = 2;
            spec.nodeSettings.journalSegmentBytes = 1 << 20;
            spec.slowStateProbability = 1;
          });
  private final String key = cluster.findHashTag(0);
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();
  private final Predicate<SimulatedFrame> responses =
      selectFrames(primary, host, FrameTypes.RESPONSE);

  @Test
  void keepsOrderOfPutsThatAStalledPartitionRefused() {
    List<CompletableFuture<Long>> puts = new ArrayList<>();
    puts.add(client.putAsync(key, "0"));
    cluster.awaitResult(puts.getFirst());
    setSyncsStuck(true);
    for (int index = 1; index <= 300; index++) {
      if (index == 150) {
        setSyncsStuck(false);
      }
      puts.add(client.putAsync(key, Integer.toString(index)));
      cluster.runFor(ofMillis(10));
    }

    assertCommittedInOrder(puts);
    assertThat(client.getStatistics().retries()).isPositive();
    assertThat(getValue(key)).contains("300");
  }

  @Test
  void sendsNewWritesOnceAfterBusyPipelineWasRefused() {
    cluster.getNetwork().setDelay(ofMillis(5), ofMillis(5));
    setSyncsStuck(true);
    List<CompletableFuture<Long>> puts = new ArrayList<>();
    long recoveryRetryCount = 0;
    for (int index = 0; index < 2000; index++) {
      if (index == 750) {
        setSyncsStuck(false);
      } else if (index == 1500) {
        recoveryRetryCount = client.getStatistics().retries();
      }
      puts.add(client.putAsync(key, "value"));
      cluster.runFor(ofMillis(2));
    }

    assertCommittedInOrder(puts);
    assertThat(client.getStatistics().retries()).isPositive().isEqualTo(recoveryRetryCount);
  }

  @Test
  void refusesPutThatArrivesBeforeItsClientKnowsOfThePredecessorsRefusal() {
    cluster.awaitResult(client.putAsync(key, "0"));
    TenureClient other = cluster.connectClient().getApi();
    setSyncsStuck(true);
    var _ = other.putAsync(key, "other");
    cluster.runFor(ofMillis(1300));
    FrameRules.Rule refusal = cluster.getFrameRules().holdFrames(responses);
    CompletableFuture<Long> first = client.putAsync(key, "first");
    cluster.runUntil(refusal::hasMatched);
    setSyncsStuck(false);
    cluster.runFor(ofMillis(300));
    CompletableFuture<Long> second = client.putAsync(key, "second");
    cluster.runFor(ofMillis(50));
    refusal.remove();

    assertCommittedInOrder(List.of(first, second));
  }

  @Test
  void returnsOriginalResultsOfWritesWithoutEffectAfterFailover() {
    long version = cluster.awaitResult(client.putAsync(key + "/present", "0"));
    FrameRules.Rule heldResponses = cluster.getFrameRules().holdFrames(responses);
    CompletableFuture<DeleteResult> deletion = client.deleteAsync(key + "/absent");
    CompletableFuture<Long> insertion =
        client.putAsync(key + "/present", "1", PutOptions.defaults().ifAbsent());
    CompletableFuture<Long> put = client.putAsync(key + "/absent", "new");
    CompletableFuture<DeleteResult> lastDeletion = client.deleteAsync(key + "/present");
    cluster.runFor(ofMillis(200));
    assertThat(heldResponses.hasMatched()).isTrue();
    primary.losePower();

    awaitCompletion(List.of(deletion, insertion, put, lastDeletion));
    assertThat(deletion).isCompletedWithValueMatching(result -> !result.existed());
    assertThat(insertion).isCompletedExceptionally();
    assertThat(insertion.exceptionNow()).isInstanceOf(ConditionFailedException.class);
    assertThat(lastDeletion.join().version()).isGreaterThan(put.join()).isGreaterThan(version);
    assertThat(getValue(key + "/absent")).contains("new");
    assertThat(getValue(key + "/present")).isEmpty();
  }

  @Test
  void keepsOrderOfDeleteAndPutOfNewKeyThroughHandover() {
    long primaryEpoch = cluster.getConfig(0).primaryEpoch();
    List<CompletableFuture<DeleteResult>> deletions = new ArrayList<>();
    List<CompletableFuture<Long>> puts = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      if (index == 20) {
        primary.shutDown();
      }
      deletions.add(client.deleteAsync(key + index));
      puts.add(client.putAsync(key + index, "new"));
      cluster.runFor(ofMillis(2));
    }

    assertCommittedInOrder(puts);
    assertThat(deletions).noneMatch(deletion -> cluster.awaitResult(deletion).existed());
    assertThat(cluster.getConfig(0).primaryEpoch()).isGreaterThan(primaryEpoch);
    assertThat(client.getStatistics().retries()).isPositive();
  }

  @Test
  void evaluatesConditionAfterEarlierFencedPutOfItsKey() {
    Lock lock =
        cluster.awaitResult(
            client.acquireLockAsync(cluster.findHashTag(1), LockOptions.defaults()));

    CompletableFuture<Long> put = client.putAsync(key, "1", PutOptions.defaults().fencedBy(lock));
    CompletableFuture<Long> transaction =
        client.transaction().ifAbsent(key).put(key + "/other", "1").commitAsync();

    awaitCompletion(List.of(put, transaction));
    assertThat(put).isCompleted();
    assertThat(transaction.exceptionNow()).isInstanceOf(ConditionFailedException.class);
  }

  @Test
  void pipelinesColdDeletesFailedConditionsAndFencedWritesWithoutRetry() {
    Lock lock =
        cluster.awaitResult(
            client.acquireLockAsync(cluster.findHashTag(1), LockOptions.defaults()));
    cluster.awaitResult(client.putAsync(key, "0", PutOptions.defaults().fencedBy(lock)));
    long startNanos = cluster.getNanos();
    List<CompletableFuture<Long>> puts = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      var _ = client.deleteAsync(key + "/absent/" + index);
      var _ = client.putAsync(key, "1", PutOptions.defaults().ifAbsent());
      puts.add(client.putAsync(key + "/plain/" + index, "1"));
      if (index >= 100) {
        puts.add(
            client.putAsync(key + "/fenced/" + index, "1", PutOptions.defaults().fencedBy(lock)));
      }
    }

    assertCommittedInOrder(puts);
    assertThat(client.getStatistics().retries()).isZero();
    assertThat(cluster.getNanos() - startNanos).isLessThan(ofMillis(200).toNanos());
  }

  @Test
  void dropsAbandonedPutThatArrivesAfterLaterDeleteOfAbsentKey() {
    SimulatedClient writerHost =
        cluster.startClient(cluster.createClientOptions().callTimeout(ofSeconds(20)));
    TenureClient writer = cluster.awaitResult(writerHost.getConnection());
    cluster.awaitResult(writer.putAsync(key + "/other", "0"));
    // An acquisition outlasts its timeout, and keeps firstIncompleteSequence below the put.
    cluster
        .getFrameRules()
        .holdFrames(selectFrames(cluster.getPrimary(1), writerHost, FrameTypes.RESPONSE));
    var _ = writer.tryAcquireLockAsync(cluster.findHashTag(1), LockOptions.defaults());
    cluster.runFor(ofMillis(50));
    FrameRules.Rule delayedPut =
        cluster
            .getFrameRules()
            .holdFrames(
                selectFrames(writerHost, primary, FrameTypes.REQUEST)
                    .and(
                        frame -> Request.decode(frame.body()).operation() instanceof Mutation.Put));
    CompletableFuture<Long> put = writer.putAsync(key, "abandoned");
    cluster.runUntil(delayedPut::hasMatched);
    cluster.getServers().forEach(SimulatedHost::freeze);
    awaitCompletion(List.of(put));
    assertThat(put.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
    cluster.getServers().forEach(SimulatedHost::unfreeze);

    assertThat(cluster.awaitResult(writer.deleteAsync(key)).existed()).isFalse();
    FrameRules.Rule arrivals =
        cluster.getFrameRules().countFrames(selectFrames(writerHost, primary, FrameTypes.REQUEST));
    delayedPut.remove();
    cluster.runFor(ofMillis(200));

    assertThat(arrivals.hasMatched()).isTrue();
    assertThat(getValue(key)).isEmpty();
  }

  @Test
  void dropsAbandonedPutAfterDeleteThatPrecedesAnAbandonedRelease() {
    Lock lock = cluster.awaitResult(client.acquireLockAsync(key, LockOptions.ttl(ofSeconds(5))));
    FrameRules.Rule delayedPut =
        cluster
            .getFrameRules()
            .holdFrames(
                selectFrames(host, primary, FrameTypes.REQUEST)
                    .and(
                        frame -> Request.decode(frame.body()).operation() instanceof Mutation.Put));
    CompletableFuture<Long> put = client.putAsync(key, "abandoned");
    cluster.runUntil(delayedPut::hasMatched);
    cluster.getServers().forEach(SimulatedHost::freeze);
    cluster.runFor(ofSeconds(2));

    // A release times out after one lease period, so before the writes that precede it.
    CompletableFuture<DeleteResult> deletion = client.deleteAsync(key);
    CompletableFuture<Void> release = lock.releaseAsync();
    awaitCompletion(List.of(release, put));
    assertThat(release.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
    assertThat(put.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
    cluster.getServers().forEach(SimulatedHost::unfreeze);
    assertThat(cluster.awaitResult(deletion).existed()).isFalse();

    FrameRules.Rule arrivals =
        cluster.getFrameRules().countFrames(selectFrames(host, primary, FrameTypes.REQUEST));
    delayedPut.remove();
    cluster.runFor(ofMillis(200));

    assertThat(arrivals.hasMatched()).isTrue();
    assertThat(getValue(key)).isEmpty();
  }

  @Test
  void releasesLockAfterItsHoldersRefusedWrites() {
    Lock lock = cluster.awaitResult(client.acquireLockAsync(key, LockOptions.ttl(ofSeconds(60))));
    setSyncsStuck(true);
    var _ = client.putAsync(key, "0");
    cluster.runFor(ofMillis(1300));
    CompletableFuture<Long> put = client.putAsync(key, "1", PutOptions.defaults().fencedBy(lock));
    CompletableFuture<Void> release = lock.releaseAsync();
    cluster.runFor(ofMillis(200));
    setSyncsStuck(false);

    awaitCompletion(List.of(put, release));
    assertThat(put).isCompleted();
    assertThat(release).isCompleted();
    assertThat(client.getStatistics().retries()).isPositive();
  }

  @Test
  void ordersWritesAfterBatchesThatExceedTheirWindow() {
    Map<String, byte[]> values = new LinkedHashMap<>();
    IntStream.range(0, 3000).forEach(index -> values.put("key/" + index, new byte[1]));
    List<String> deletedKeys = List.of("key/2999", "key/2998");
    CompletableFuture<Map<String, Long>> puts = client.putAllAsync(values);
    CompletableFuture<Map<String, DeleteResult>> deletions = client.deleteAllAsync(deletedKeys);
    CompletableFuture<Long> lastPut = client.putAsync("key/2999", "last");

    awaitCompletion(List.of(puts, deletions, lastPut));
    assertThat(puts.join()).hasSameSizeAs(values);
    assertThat(deletions.join().values()).hasSize(2).allMatch(DeleteResult::existed);
    assertThat(getValue("key/2998")).isEmpty();
    assertThat(getValue("key/2999")).contains("last");
  }

  /** Stalls the partitions without a failover, because no node is healthier than another. */
  private void setSyncsStuck(boolean stuck) {
    cluster.getNodes().forEach(node -> node.getDisk().setSyncStuck(stuck));
  }

  private void awaitCompletion(List<? extends CompletableFuture<?>> futures) {
    futures.forEach(future -> cluster.runUntil(future::isDone));
  }

  private void assertCommittedInOrder(List<CompletableFuture<Long>> puts) {
    awaitCompletion(puts);
    assertThat(puts).allMatch(put -> !put.isCompletedExceptionally());
    assertThat(puts.stream().map(CompletableFuture::join).toList()).as("versions").isSorted();
  }

  private Optional<String> getValue(String name) {
    return cluster.awaitResult(client.getAsync(name)).map(KeyValue::valueAsString);
  }
}
