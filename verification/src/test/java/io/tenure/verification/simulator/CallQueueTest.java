package io.tenure.verification.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.core.Counters;
import io.tenure.core.admission.MemoryPool;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Role;
import io.tenure.protocol.map.Member;
import io.tenure.protocol.map.RouteWatch;
import io.tenure.protocol.request.ClockProbe;
import io.tenure.protocol.request.Credit;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Request;
import io.tenure.protocol.request.Response;
import io.tenure.protocol.request.Result;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.ConnectionHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Greedy callers beside a calm one, on a node with 16 MiB of buffer memory. */
class CallQueueTest {
  private static final String LARGE_KEY = "large";
  private static final Operation LARGE_GET = new Operation.Get(LARGE_KEY.getBytes(UTF_8));
  private static final Operation SMALL_PUT = new Mutation.Put(new byte[] {'k'}, new byte[100]);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.partitionCount = 1;
            spec.nodeSettings.journalSegmentBytes = 4 << 20;
            spec.nodeSettings.rowCacheBytes = 16 << 20;
            spec.nodeSettings.callerMemoryBytes = 48 << 20;
          });
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final MemoryPool buffers = primary.getAdmission().memory().getBuffers();
  private final TenureClient calm = cluster.connectClient().getApi();
  private long peakBufferBytes;
  private double backlog;
  private long sequence;

  CallQueueTest() {
    primary.getAdmission().commitWindow().addBacklogSource(() -> backlog);
    cluster
        .getMonitor()
        .addObserver(
            new ClusterObserver.EventObserver() {
              @Override
              public void onEventEnded() {
                peakBufferBytes = Math.max(peakBufferBytes, buffers.getUsedBytes());
              }
            });
  }

  @Test
  void answersABurstOfLargeReadsWithinTheBudgetAndWithoutRefusal() {
    putLargeValue();
    List<TenureClient> clients =
        Stream.generate(() -> cluster.connectClient().getApi()).limit(20).toList();
    List<CompletableFuture<Integer>> lengths = new ArrayList<>();
    for (TenureClient client : clients) {
      for (int count = 0; count < 4; count++) {
        lengths.add(client.getAsync(LARGE_KEY).thenApply(entry -> entry.get().value().length));
      }
    }

    assertThat(lengths).allMatch(length -> cluster.awaitResult(length) == Limits.MAX_VALUE_BYTES);
    assertThat(peakBufferBytes).isBetween(8L << 20, buffers.getCapacityBytes());
    assertThat(cluster.getCount(Counters.Event.OVERLOAD_REFUSALS)).isZero();
  }

  @Test
  void disconnectsCallersThatHoldScarceMemoryWithoutReading() {
    putLargeValue();
    Lock lock = acquireShortLock();
    long idleBytes = buffers.getUsedBytes();
    List<RawConnection> stalled = Stream.generate(this::connectToPrimary).limit(20).toList();
    for (RawConnection connection : stalled) {
      connection.setReading(false);
      connection.sendFrames(createRequests(100, LARGE_GET));
    }

    assertThat(measureLatency(calm.putAsync("key", "value"))).isLessThan(ofMillis(20));
    assertThat(measureLatency(calm.getAsync(LARGE_KEY))).isLessThan(ofSeconds(3));
    cluster.runUntil(() -> !buffers.isUnderPressure());
    assertThat(peakBufferBytes).isBetween(12L << 20, buffers.getCapacityBytes());
    assertThat(lock.isHeld()).isTrue();

    stalled.forEach(RawConnection::close);
    cluster.runUntil(() -> buffers.getUsedBytes() <= idleBytes);
  }

  @Test
  void boundsTheRepliesOfACallerThatSendsWithoutReading() {
    primary.takeBufferMemory(256 << 10);
    long takenBytes = buffers.getUsedBytes();
    RawConnection connection = connectToPrimary();
    connection.setReading(false);
    for (int count = 0; count < 30; count++) {
      connection.sendFrames(Stream.generate(() -> new ClockProbe(1, 2)).limit(20_000).toList());
    }
    assertThat(peakBufferBytes - takenBytes).isBetween(1L, 2L << 20);
  }

  @Test
  void keepsTheExcessOfManySmallCallersInTheirClients() {
    Lock lock = acquireShortLock();
    List<TenureClient> clients =
        Stream.generate(() -> cluster.connectClient().getApi()).limit(40).toList();
    clients.forEach(client -> cluster.awaitResult(client.putAsync("key", "value")));
    backlog = 0.99; // One write commits at a time.
    primary.getDisk().setSyncLatency(ofMillis(4), ofMillis(4));
    long idleBytes = buffers.getUsedBytes();
    List<CompletableFuture<Long>> puts = new ArrayList<>();

    for (int count = 0; count < 300; count++) {
      clients.forEach(client -> puts.add(client.putAsync("key", "value")));
      cluster.runFor(ofMillis(100));
    }

    assertThat(buffers.getUsedBytes() - idleBytes).isLessThan(100_000);
    assertThat(puts.stream().filter(put -> !put.isDone()).count()).isLessThan(puts.size() / 4);
    assertThat(cluster.getCount(Counters.Event.OVERLOAD_REFUSALS)).isZero();
    assertThat(lock.isHeld()).isTrue();
    backlog = 0;
    cluster.runFor(ofSeconds(1));
    assertThat(measureLatency(clients.getFirst().putAsync("key", "value")))
        .isLessThan(ofMillis(50));
  }

  @Test
  void refusesOnlyTheCallerThatIgnoresItsCredit() {
    Lock lock = acquireShortLock();
    backlog = 0.9;
    primary.getDisk().setSyncLatency(ofMillis(3), ofMillis(3));
    TenureClient pipelining = cluster.connectClient().getApi();
    List<CompletableFuture<Long>> versions =
        IntStream.range(0, 3_000)
            .mapToObj(index -> pipelining.putAsync("key", "" + index))
            .toList();
    RawConnection flood = connectToPrimary();
    for (int count = 0; count < 12; count++) {
      flood.sendFrames(createRequests(400, new Mutation.Put(new byte[] {'k'}, new byte[4000])));
      assertThat(measureLatency(calm.putAsync("calm", "value"))).isLessThan(ofMillis(20));
    }

    assertThat(listCredits(flood)).anyMatch(credit -> credit.windowBytes() < 1 << 20);
    assertThat(listRefusals(flood))
        .isNotEmpty()
        .allMatch(refusal -> refusal.limitName().equals("call_queue"))
        .allMatch(refusal -> refusal.retryDelayMillis() > 0);
    assertThat(versions.stream().map(cluster::awaitResult)).isSorted();
    assertThat(lock.isHeld()).isTrue();
  }

  @Test
  void servesReadsRenewalsAndReleasesWhileStorageAdmitsNoWrite() {
    Lock lock = acquireShortLock();
    TenureClient writer = cluster.connectClient().getApi();
    backlog = 1;
    cluster.runFor(ofMillis(50));
    CompletableFuture<Long> put = writer.putAsync("key", "refused");
    cluster.runFor(ofMillis(500));

    assertThat(measureLatency(writer.getAsync("key"))).isLessThan(ofMillis(20));
    assertThatThrownBy(() -> cluster.awaitResult(put)).hasStackTraceContaining("commit_queue");
    CompletableFuture<Long> delayedPut = writer.putAsync("other", "delayed");
    cluster.runFor(ofMillis(500));
    assertThat(lock.isHeld()).isTrue();
    assertThat(measureLatency(lock.releaseAsync())).isLessThan(ofMillis(20));

    backlog = 0;
    cluster.awaitResult(delayedPut);
    assertThat(cluster.awaitResult(writer.getAsync("key"))).isEmpty();
  }

  @Test
  void restoresTheWindowOfACallerWhoseCallsArriveOneByOne() {
    RawConnection connection = connectToPrimary();
    backlog = 1;
    for (int count = 0; count < 10; count++) {
      connection.sendFrames(createRequests(1, SMALL_PUT));
      cluster.runFor(ofMillis(20));
    }
    assertThat(listCredits(connection)).as("credits after a stall alone").isEmpty();
    connectToPrimary().sendFrames(createRequests(8_000, SMALL_PUT));
    connection.sendFrames(createRequests(1, SMALL_PUT));
    assertThat(listCredits(connection))
        .containsExactly(new Credit(true, Credit.CALL_OVERHEAD_BYTES));

    backlog = 0;
    for (int count = 0; count < 20; count++) {
      connection.sendFrames(createRequests(1, new Mutation.Put(new byte[] {'k'}, new byte[4000])));
      cluster.runFor(ofMillis(20));
    }

    assertThat(listCredits(connection).getLast()).isEqualTo(new Credit(true, 128 << 10));
  }

  @Test
  void refusesNoCallerThatFilledItsWindowBeforeALongStall() {
    RawConnection connection = connectToPrimary();
    backlog = 0.99;
    primary.getDisk().setSyncLatency(ofMillis(10), ofMillis(10));
    cluster.runFor(ofMillis(50));
    connection.sendFrames(createRequests(10_000, SMALL_PUT));

    for (int count = 0; count < 60; count++) {
      connection.sendFrames(createRequests(1, SMALL_PUT));
      cluster.runFor(ofMillis(50));
    }

    assertThat(listCredits(connection)).isNotEmpty();
    assertThat(listRefusals(connection)).isEmpty();
  }

  @Test
  void pacesLargeWritesBehindABacklogAndLetsSmallOnesPass() {
    backlog = 0.75; // The ceiling is 256 KiB.
    cluster.runFor(Duration.ofMillis(50));
    TenureClient greedy = cluster.connectClient().getApi();
    List<CompletableFuture<Long>> largePuts =
        Stream.generate(() -> greedy.putAsync(LARGE_KEY, new byte[1 << 20])).limit(8).toList();
    cluster.runFor(Duration.ofMillis(900));

    CompletableFuture<Long> smallPut = calm.putAsync("small", "value");
    cluster.runFor(Duration.ofMillis(100));

    assertThat(smallPut).isCompleted();
    assertThat(largePuts).filteredOn(CompletableFuture::isDone).hasSize(3);
    largePuts.forEach(cluster::awaitResult);
  }

  @Test
  void resumesParkedWritesAheadOfTheCallersQueuedOnes() {
    // Requests for the next primary epoch wait until it begins, and then commit one at a time.
    long nextEpoch = cluster.getConfig(0).epoch() + 1;
    Map<SimulatedNode, RawConnection> connections = new HashMap<>();
    for (SimulatedNode node : cluster.getSecondaries(0)) {
      node.getAdmission().commitWindow().addBacklogSource(() -> 0.99);
      RawConnection connection =
          new RawConnection(cluster, node.getAddress(), Role.CLIENT, Member.NONE);
      connection.sendFrames(createRequests(node, nextEpoch, 50, SMALL_PUT));
      connections.put(node, connection);
    }
    FrameRules.Rule acknowledgements =
        cluster.getFrameRules().holdFrames(frame -> frame.type() == FrameTypes.ACKNOWLEDGEMENT);
    primary.kill();
    cluster.runUntil(() -> cluster.getConfig(0).epoch() == nextEpoch);
    cluster.runFor(Duration.ofMillis(20));

    // The new map has resumed the first requests once. These are resumed only when the epoch
    // starts.
    RawConnection connection = connections.get(cluster.getPrimary(0));
    connection.sendFrames(createRequests(cluster.getPrimary(0), nextEpoch, 50, SMALL_PUT));
    cluster.runFor(Duration.ofMillis(20));
    acknowledgements.remove();
    cluster.runUntil(() -> cluster.isServing(0));
    connection.sendFrames(createRequests(cluster.getPrimary(0), nextEpoch, 50, SMALL_PUT));
    List<byte[]> bodies = connection.getBodies(FrameTypes.RESPONSE);
    cluster.runUntil(() -> bodies.size() == 150);

    List<Response> responses = bodies.stream().map(ByteReader::new).map(Response::decode).toList();
    assertThat(responses).allMatch(response -> response.result() instanceof Result.Written);
    assertThat(responses.stream().map(Response::sequence)).isSorted();
  }

  @Test
  void resumesParkedRenewalAheadOfEarlierParkedWrites() {
    Lock lock = cluster.awaitResult(calm.acquireLockAsync("lock", LockOptions.ttl(ofSeconds(60))));
    long nextEpoch = cluster.getConfig(0).epoch() + 1;
    Map<SimulatedNode, RawConnection> connections = new HashMap<>();
    for (SimulatedNode node : cluster.getSecondaries(0)) {
      RawConnection connection =
          new RawConnection(cluster, node.getAddress(), Role.CLIENT, Member.NONE);
      connection.sendFrames(createRequests(node, nextEpoch, 500, SMALL_PUT));
      connection.sendFrames(
          createRequests(node, nextEpoch, 1, new Operation.RenewLease(lock.leaseId())));
      assertThat(connection.getBodies(FrameTypes.RESPONSE)).isEmpty();
      connections.put(node, connection);
    }
    primary.kill();
    cluster.runUntil(() -> cluster.getConfig(0).epoch() == nextEpoch);
    List<byte[]> bodies = connections.get(cluster.getPrimary(0)).getBodies(FrameTypes.RESPONSE);
    cluster.runUntil(() -> bodies.size() == 501);

    List<Result> results =
        bodies.stream().map(body -> Response.decode(new ByteReader(body)).result()).toList();
    assertThat(results.getFirst()).isInstanceOf(Result.LeaseGranted.class);
    assertThat(results.subList(1, 501)).hasOnlyElementsOfType(Result.Written.class);
  }

  @Test
  void refusesTheRequestOfADiscardedFrame() {
    RawConnection connection = connectToPrimary();
    Request request = createRequests(1, SMALL_PUT).getFirst();
    connection.sendFrames(
        List.of(
            new RawConnection.Frame(
                ConnectionHandler.DISCARDED_FRAME,
                writer -> {
                  int endOffset = writer.getSize() + ConnectionHandler.DISCARDED_PREFIX_BYTES;
                  writer.writeByte(request.getType());
                  request.encode(writer);
                  writer.truncate(endOffset);
                })));
    assertThat(listRefusals(connection))
        .singleElement()
        .matches(refusal -> refusal.limitName().equals("buffer_memory"));
  }

  @Test
  void chargesRouteWatchesUntilTheirConnectionCloses() {
    RawConnection connection = connectToPrimary();
    long sessionBytes = buffers.getUsedBytes();
    connection.sendFrames(List.of(new RouteWatch(0, 1_000), new RouteWatch(0, 1_001)));
    assertThat(buffers.getUsedBytes()).isGreaterThan(sessionBytes);
    connection.close();
    cluster.runUntil(() -> buffers.getUsedBytes() == sessionBytes - (2 << 10));
  }

  private void putLargeValue() {
    cluster.awaitResult(calm.putAsync(LARGE_KEY, new byte[Limits.MAX_VALUE_BYTES]));
  }

  private Lock acquireShortLock() {
    return cluster.awaitResult(calm.acquireLockAsync("lock", LockOptions.ttl(ofSeconds(1))));
  }

  private Duration measureLatency(CompletableFuture<?> call) {
    long startNanos = cluster.getNanos();
    cluster.awaitResult(call);
    return Duration.ofNanos(cluster.getNanos() - startNanos);
  }

  private RawConnection connectToPrimary() {
    return new RawConnection(cluster, primary.getAddress(), Role.CLIENT, Member.NONE);
  }

  private List<Request> createRequests(int count, Operation operation) {
    return createRequests(primary, cluster.getConfig(0).primaryEpoch(), count, operation);
  }

  private List<Request> createRequests(
      SimulatedNode node, long primaryEpoch, int count, Operation operation) {
    long deadlineMillis = node.getProcess().getEventLoop().getNanos() / 1_000_000 + 30_000;
    return Stream.generate(
            () -> new Request(1, ++sequence, 0, 1, 0, primaryEpoch, deadlineMillis, operation))
        .limit(count)
        .toList();
  }

  private static List<Credit> listCredits(RawConnection connection) {
    return connection.getBodies(FrameTypes.CREDIT).stream()
        .map(ByteReader::new)
        .map(Credit::decode)
        .toList();
  }

  private static List<Result.Failure> listRefusals(RawConnection connection) {
    return connection.getBodies(FrameTypes.RESPONSE).stream()
        .map(body -> Response.decode(new ByteReader(body)).result())
        .filter(Result.Failure.class::isInstance)
        .map(Result.Failure.class::cast)
        .toList();
  }
}
