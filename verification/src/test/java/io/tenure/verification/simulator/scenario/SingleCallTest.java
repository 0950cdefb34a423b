package io.tenure.verification.simulator.scenario;

import static io.tenure.verification.simulator.FrameRules.selectFrames;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureClient;
import io.tenure.client.UnavailableException;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Request;
import io.tenure.runtime.ByteReader;
import io.tenure.simulation.SimulatedFrame;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedGateway;
import io.tenure.verification.simulator.SimulatedHost;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway's client has state only while it has calls, and loses nothing that a session gave. */
class SingleCallTest extends GatewayScenario {
  private static final int WORKER_COUNT = 40;

  /** The gateway's own poll for the map, and its successor. */
  private static final int MAX_OWN_CHANNELS = 2;

  private final SimulatedGateway gateway = cluster.getGateways().getFirst();
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedClient host = connectWorker(List.of(gateway));
  private final TenureClient worker = host.getApi();

  SingleCallTest() {
    cluster.awaitResult(worker.getAsync("key"));
    cluster.runFor(ofSeconds(11));
    cluster.awaitResult(worker.getAsync("key"));
    cluster.runFor(ofSeconds(3));
  }

  @Test
  void keepsNoChannelOrSessionAfterACall() {
    long idleBytes = getBufferBytes();
    List<SimulatedClient> hosts =
        IntStream.range(0, WORKER_COUNT).mapToObj(_ -> connectWorker(List.of(gateway))).toList();

    hosts.stream()
        .map(client -> client.getApi().putAsync("key", "value"))
        .toList()
        .forEach(cluster::awaitResult);
    cluster.runFor(ofMillis(1));

    assertThat(gateway.getGateway().measureUsage().channelCount())
        .isLessThanOrEqualTo(MAX_OWN_CHANNELS);
    assertThat(getBufferBytes() - idleBytes).isLessThan(8 << 10);
  }

  @Test
  void closesTheChannelsOfPipelinesOnceTheyAreIdle() {
    long idleBytes = getBufferBytes();
    for (int index = 0; index < WORKER_COUNT; index++) {
      startPuts(connectWorker(List.of(gateway)).getApi(), 3).forEach(cluster::awaitResult);
    }
    assertThat(gateway.getGateway().measureUsage().channelCount()).isGreaterThan(WORKER_COUNT / 2);

    cluster.runFor(ofMillis(2_100));

    assertThat(gateway.getGateway().measureUsage().channelCount())
        .isLessThanOrEqualTo(MAX_OWN_CHANNELS);
    assertThat(getBufferBytes() - idleBytes).isLessThan(8 << 10);
  }

  @Test
  void sendsANewClientsFirstCallAndRenewalsWithoutARoundTrip() {
    SimulatedClient newHost = connectWorker(List.of(gateway));
    FrameRules.Rule roundTrips =
        rules.countFrames(
            selectEnvelopes(newHost, FrameTypes.HELLO)
                .or(selectEnvelopes(newHost, FrameTypes.CLOCK_PROBE)));

    Lock lock =
        cluster.awaitResult(
            newHost.getApi().acquireLockAsync("lock", LockOptions.ttl(ofSeconds(10))));
    cluster.runFor(ofSeconds(50));

    assertThat(lock.isHeld()).isTrue();
    assertThat(roundTrips.getMatchCount()).isZero();
    assertThat(newHost.getApi().getStatistics().retries()).isZero();
  }

  @Test
  void appliesWritesInOrderThatFollowASingleCallAtAnyDelay() {
    for (int delayMicros = 0; delayMicros < 6_000; delayMicros += 100) {
      CompletableFuture<Long> first = worker.putAsync("key", "first");
      cluster.runFor(ofNanos(1000L * delayMicros));
      List<CompletableFuture<Long>> later = startPuts(worker, 3);

      cluster.runUntil(later.getLast()::isDone, ofMillis(200));

      assertThat(List.of(first.join(), later.get(0).join(), later.get(2).join())).isSorted();
      cluster.runFor(ofMillis(2_100));
    }
    assertThat(worker.getStatistics().retries()).isZero();
  }

  @Test
  void sendsEachCallOnceMoreAfterALongSilenceOfItsGateway() {
    SimulatedClient mover = connectWorker(cluster.getGateways());
    cluster.partitionNetwork(List.of(mover), cluster.getGateways());
    List<CompletableFuture<Long>> puts = startPuts(mover.getApi(), 8);
    cluster.runFor(ofMillis(2_100));

    cluster.unblockLink(mover, cluster.getGateways().getLast());
    cluster.unblockLink(cluster.getGateways().getLast(), mover);
    puts.forEach(cluster::awaitResult);

    assertThat(mover.getApi().getStatistics().retries()).isLessThanOrEqualTo(puts.size());
  }

  @Test
  void watchesAStalledPartitionOnceForAllClients() {
    List<SimulatedClient> hosts =
        IntStream.range(0, WORKER_COUNT).mapToObj(_ -> connectWorker(List.of(gateway))).toList();
    FrameRules.Rule watches = rules.countFrames(selectEnvelopes(gateway, FrameTypes.ROUTE_WATCH));
    primary.pause();

    List<CompletableFuture<Long>> puts =
        hosts.stream().map(client -> client.getApi().putAsync("key", "value")).toList();
    cluster.runUntil(() -> puts.stream().allMatch(CompletableFuture::isDone), ofSeconds(1));

    assertThat(puts).noneMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(watches.getMatchCount()).isBetween(1, cluster.getNodes().size());
  }

  @Test
  void chargesTheLocksOfAllSingleCallsToOneShare() {
    MemoryBudget memory = primary.getAdmission().memory();
    var other = memory.createCaller("other", 0).retained();
    var probe = memory.createCaller("", 0).retained();
    while (probe.canCharge(4 << 10)) {
      other.charge(memory.getRetained().getCapacityBytes() / 20_000);
    }

    Throwable refusal = null;
    for (int index = 0; index < 100 && refusal == null; index++) {
      CompletableFuture<Lock> lock =
          worker.acquireLockAsync("lock-" + index, LockOptions.ttl(ofSeconds(500)));
      refusal = cluster.awaitResult(lock.handle((_, failure) -> failure));
      cluster.runFor(ofMillis(200));
    }

    assertThat(refusal).as("the refusal of the caller").hasMessageContaining("retained_memory");
    cluster.awaitResult(connectWorker(List.of(gateway)).getApi().acquireLockAsync("modest"));
  }

  @Test
  void endsTheWaitOfAClientThatExits() {
    var _ = worker.claimNextAsync("{job}/", LockOptions.ttl(ofSeconds(60)).waitUpTo(ofSeconds(60)));
    cluster.runFor(ofMillis(50));
    host.kill();
    cluster.runFor(ofMillis(10));

    putValue("{job}/1", "value");

    assertThat(cluster.awaitResult(directClient.getLockInfoAsync("{job}/1"))).isEmpty();
  }

  @Test
  void renewsALockWhileTheConnectionForOtherCallsIsBlocked() {
    Lock lock =
        cluster.awaitResult(worker.acquireLockAsync("lock", LockOptions.ttl(ofMillis(1_200))));
    cluster.runFor(ofMillis(2_500));
    rules.holdFrames(
        selectEnvelopes(gateway, FrameTypes.REQUEST)
            .and(frame -> decodeRequest(frame).operation() instanceof Mutation.Put));
    var _ = worker.putAsync("key", "value");

    cluster.runFor(ofMillis(1_800));

    assertThat(lock.isHeld()).isTrue();
  }

  @Test
  void reportsNoEffectOfWritesToANodeThatIsDown() {
    cluster.getNodes().forEach(SimulatedHost::kill);
    cluster.runFor(ofMillis(10));

    for (CompletableFuture<Long> put : startPuts(worker, 3)) {
      assertThatThrownBy(() -> cluster.awaitResult(put)).isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  void reportsAnUnknownOutcomeIfTheNodeFailsDuringASingleCall() {
    FrameRules.Rule response = rules.holdFrames(selectEnvelopes(primary, FrameTypes.RESPONSE));
    CompletableFuture<Long> put = worker.putAsync("key", "value");
    cluster.runUntil(response::hasMatched);

    cluster.getNodes().forEach(SimulatedHost::kill);

    assertThatThrownBy(() -> cluster.awaitResult(put)).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void dropsAFirstWriteThatArrivesAfterItsTimeout() {
    cluster.runFor(ofSeconds(2)); // The gateway's sample is now between two refreshes.
    SimulatedClient newHost =
        cluster.startClient(
            cluster.createClientOptions(List.of(gateway)).callTimeout(ofSeconds(3)));
    cluster.awaitResult(newHost.getConnection());
    FrameRules.Rule request =
        rules.holdFrames(selectFrames(newHost, gateway, FrameTypes.CHANNEL_START));
    CompletableFuture<Long> put = newHost.getApi().putAsync("late", "value");
    cluster.runUntil(request::hasMatched);
    newHost.pause();
    cluster.runFor(ofSeconds(3));

    request.remove();
    cluster.runFor(ofSeconds(1));

    assertThat(put).isNotDone();
    assertThat(cluster.awaitResult(directClient.getAsync("late"))).isEmpty();
  }

  @Test
  void sendsNoOriginAheadOfTheClockOfAFrozenNode() {
    cluster.runFor(ofSeconds(2));
    cluster.getServers().forEach(SimulatedHost::freeze);
    cluster.runFor(ofMillis(300));
    List<Long> leadMillis = new ArrayList<>();
    SimulatedClient newHost = connectWorker(List.of(gateway));
    rules.addListener(
        frame -> {
          if (selectEnvelopes(newHost, FrameTypes.REQUEST).test(frame)) {
            leadMillis.add(
                decodeRequest(frame).origin().clockMillis()
                    - TimeUnit.NANOSECONDS.toMillis(primary.getMachine().getNanos()));
          }
        });

    var _ = newHost.getApi().putAsync("key", "value");
    cluster.runFor(ofMillis(50));

    assertThat(leadMillis).isNotEmpty().allMatch(millis -> millis <= 0);
  }

  private long getBufferBytes() {
    return primary.getAdmission().memory().getBuffers().getUsedBytes();
  }

  private static List<CompletableFuture<Long>> startPuts(TenureClient client, int count) {
    return IntStream.range(0, count).mapToObj(index -> client.putAsync("key", "" + index)).toList();
  }

  private static Request decodeRequest(SimulatedFrame envelope) {
    ByteReader body = envelope.body();
    body.readVarLong();
    body.readByte();
    return Request.decode(body);
  }
}
