package io.tenure.client.internal.link;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.ScriptedCluster;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.Connection;
import io.tenure.runtime.EventLoop;
import io.tenure.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node's byte window, the retry tokens and the second connection. */
class FlowControlTest {
  private static final Result WRITTEN = new Result.Written(1, 0);
  private static final Result UNAVAILABLE = new Result.Failure(ErrorCode.UNAVAILABLE, "blocked");

  private final ScriptedCluster cluster = new ScriptedCluster(600);
  private final Simulation simulation = cluster.simulation;
  private final String key = cluster.getKey(0);
  private final TenureClient client;

  FlowControlTest() {
    cluster.placePartitions();
    client = cluster.await(cluster.connectAsync(ClientOptions.endpoints("node-0:1")));
  }

  @Test
  void keepsUnansweredBytesWithinTheWindow() {
    grantWindow(10_000);

    List<CompletableFuture<Long>> puts = startPuts(20, 3_000);
    simulation.runFor(ofMillis(50));
    assertThat(cluster.attempts).hasSize(3);
    cluster.attempts.get(0).sendResult(WRITTEN);
    simulation.runFor(ofMillis(10));
    assertThat(cluster.attempts).hasSize(4);
    grantWindow(1 << 20);

    assertThat(cluster.attempts).hasSameSizeAs(puts);
    assertThat(cluster.attempts.stream().map(attempt -> attempt.request().sequence())).isSorted();
  }

  @Test
  void sendsOneCallThatExceedsTheWindow() {
    grantWindow(1_000);
    cluster.script = attempt -> WRITTEN;

    assertThat(startPuts(3, 1 << 20)).allMatch(put -> cluster.await(put) == 1);
  }

  @Test
  void sendsSmallCallsBetweenLargeOnes() {
    answerAfter(ofMillis(20));
    List<CompletableFuture<Long>> largePuts = startPuts(40, 1 << 20);

    cluster.await(client.putAsync(cluster.getKey(6), "small"));

    assertThat(largePuts.get(10)).isNotDone();
  }

  @Test
  void refusesNoCallDuringAStallOrTheCatchUpAfterIt() {
    grantWindow(1);
    answerAfter(ofMillis(1_500));
    List<CompletableFuture<Long>> puts = new ArrayList<>(startPuts(40, 1));
    simulation.runFor(ofMillis(10));
    answerAfter(ofMillis(50));

    for (int index = 0; index < 15; index++) {
      simulation.runFor(ofMillis(200));
      puts.add(client.putAsync(key, "a"));
    }

    assertThat(puts).allMatch(put -> cluster.await(put) == 1);
  }

  @Test
  void refusesNoCallDuringTheCatchUpAfterAFailover() {
    cluster.nodes.get(0).process.pause();
    answerAfter(ofMillis(100));
    List<CompletableFuture<Long>> puts = new ArrayList<>(startPuts(50, 1 << 20));
    simulation.runFor(ofMillis(1_500));
    cluster.promoteNode(0, 1);

    for (int index = 0; index < 8; index++) {
      simulation.runFor(ofMillis(200));
      puts.addAll(startPuts(1, 1 << 20));
    }

    assertThat(puts).allMatch(put -> cluster.await(put) == 1);
  }

  @Test
  void retriesFewCallsDuringAnOutageAndAllSoonAfterIt() {
    cluster.script = attempt -> UNAVAILABLE;
    var gets = IntStream.range(0, 500).mapToObj(i -> client.getAsync(cluster.getKey(i))).toList();
    simulation.runFor(ofSeconds(10));
    // Without tokens, a call is repeated after about 1, 2, 4 and 8 s.
    assertThat(cluster.attempts).hasSizeLessThan(5 * gets.size() + 30);

    cluster.script = attempt -> new Result.NotFound(1);
    simulation.runFor(ofSeconds(2));

    assertThat(gets).allMatch(get -> get.isDone() && !get.isCompletedExceptionally());
  }

  @Test
  void waitsForTheRetryDelayOfARefusal() {
    cluster.script =
        attempt -> new Result.Failure(ErrorCode.OVERLOADED, "full", "buffer_memory", 700);
    var unused = client.getAsync(key);

    long firstNanos = cluster.awaitAttempt(Operation.Get.class, 0).nanos();

    assertThat(Duration.ofNanos(cluster.awaitAttempt(Operation.Get.class, 1).nanos() - firstNanos))
        .isBetween(ofMillis(700), ofMillis(1_000));
  }

  @Test
  void resendsFewWritesOfAChainForEachRefusalOfItsHead() {
    Set<Long> evaluated = new HashSet<>();
    boolean[] blocked = {true};
    cluster.script =
        attempt -> {
          long predecessor = attempt.request().predecessorSequence();
          if (predecessor != 0 && !evaluated.contains(predecessor)) {
            return new Result.NotEvaluated(Result.NotEvaluated.Reason.PREDECESSOR_MISSING);
          }
          return !blocked[0] && evaluated.add(attempt.request().sequence()) ? WRITTEN : UNAVAILABLE;
        };
    List<CompletableFuture<Long>> puts = startPuts(1_000, 1);
    simulation.runFor(ofSeconds(5));
    assertThat(cluster.attempts).hasSizeLessThan(puts.size() + 100);

    blocked[0] = false;
    simulation.runFor(ofMillis(1_200));

    assertThat(puts).allMatch(put -> put.getNow(0L) == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void renewsOnASecondConnectionOnlyBehindBulkData(int valueBytes) {
    long leaseId = LeaseIds.createLeaseId(0, 5);
    startPuts(3, valueBytes);
    var unused = client.renewLeaseAsync(leaseId);

    Connection renewalConnection = cluster.awaitAttempt(Operation.RenewLease.class, 0).connection();

    assertThat(!renewalConnection.equals(cluster.awaitAttempt(Mutation.Put.class, 0).connection()))
        .isEqualTo(valueBytes > 1);
  }

  @Test
  void repeatsARenewalOnASecondConnectionBehindLargeResponses() {
    var unused = client.renewLeaseAsync(LeaseIds.createLeaseId(0, 5));
    Connection first = cluster.awaitAttempt(Operation.RenewLease.class, 0).connection();
    cluster.script = attempt -> new Result.Failure(ErrorCode.INVALID_ARGUMENT, "x".repeat(100_000));
    cluster.awaitFailure(client.getAsync(key));

    assertThat(cluster.awaitAttempt(Operation.RenewLease.class, 1).connection()).isNotSameAs(first);
    assertThat(cluster.getTimeSince(0)).isLessThan(ofMillis(500));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20})
  void opensTheSecondConnectionWithAnAcquisitionBehindBulkData(int valueBytes) {
    startPuts(3, valueBytes);
    var unused = client.acquireLockAsync(key);

    simulation.runFor(ofMillis(100));

    assertThat(cluster.nodes.get(0).connections).hasSize(valueBytes > 1 ? 2 : 1);
  }

  @Test
  void renewsRightAfterASlowHandshakeOfTheSecondConnection() {
    ScriptedCluster.Node node = cluster.nodes.get(0);
    simulation.getNetwork().setDelay(ofMillis(200), ofMillis(200));
    startPuts(3, 1 << 20);
    var unused = client.renewLeaseAsync(LeaseIds.createLeaseId(0, 5));
    simulation.runUntil(() -> node.connections.size() == 2, ofSeconds(5));
    long helloNanos = simulation.getNanos();

    cluster.awaitAttempt(Operation.RenewLease.class, 0);

    assertThat(cluster.getTimeSince(helloNanos)).isLessThan(ofMillis(450));
  }

  private void grantWindow(int windowBytes) {
    cluster.nodes.get(0).connections.get(0).send(new Credit(/* forWrites= */ true, windowBytes));
    simulation.runFor(ofMillis(10));
  }

  private List<CompletableFuture<Long>> startPuts(int count, int valueBytes) {
    return Stream.generate(() -> client.putAsync(key, new byte[valueBytes])).limit(count).toList();
  }

  private void answerAfter(Duration delay) {
    cluster.script =
        attempt -> {
          EventLoop loop = cluster.nodes.get(attempt.nodeId()).process.getEventLoop();
          loop.schedule(delay.toNanos(), () -> attempt.sendResult(WRITTEN));
          return null;
        };
  }
}
