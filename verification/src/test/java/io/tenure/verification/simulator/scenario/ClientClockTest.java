package io.tenure.verification.simulator.scenario;

import static io.tenure.verification.simulator.FrameRules.selectFrames;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.support.ClientRuntime;
import io.tenure.client.internal.support.SharedMemoryLimit;
import io.tenure.core.Counters;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.request.ClockRange;
import io.tenure.protocol.request.Request;
import io.tenure.runtime.EventLoop;
import io.tenure.verification.simulator.FrameRules;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import io.tenure.verification.simulator.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's half of R21: the clock ranges of its reads, and the deadlines of its attempts. */
class ClientClockTest {
  private static final String KEY = "key";
  private static final int READ_COUNT = 2000;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, spec -> spec.nodeSettings.readLease = ofMillis(100));
  private final SimulatedNode primary = cluster.getPrimary(0);
  private final SimulatedClient host = cluster.connectClient();
  private final TenureClient client = host.getApi();

  @ParameterizedTest
  @ValueSource(doubles = {-SimulatedClient.MAX_CLOCK_SLEW, 0, SimulatedClient.MAX_CLOCK_SLEW})
  void getsLocalAnswersForSteadyReads(double slew) {
    host.setClockSlew(slew);
    assertThat(countConfirmedReads()).isLessThan(READ_COUNT / 100);
  }

  @Test
  void getsOnlyConfirmedAnswersOnRequest() {
    Clients.getEngine(client).requireConfirmedReads();
    assertThat(countConfirmedReads()).isEqualTo(READ_COUNT);
  }

  @Test
  void getsLocalAnswersForRareReadsWithAnUnslewedClock() {
    TenureClient rareReader = connectWithUnslewedClock();
    countConfirmedReads();
    long startCount = cluster.getCount(Counters.Event.READS_DELAYED);
    for (int index = 0; index < 20_000; index++) { // The other client keeps the lease renewed.
      cluster.awaitResult((index % 500 == 499 ? rareReader : client).getAsync(KEY));
      cluster.runFor(ofMillis(2));
    }
    assertThat(cluster.getCount(Counters.Event.READS_DELAYED) - startCount).isLessThan(4);
  }

  @Test
  void neverUnderestimatesNodeClockWithSlowClockAndDelayedResponses() {
    assertNodeClockIsNeverUnderestimated(client);
  }

  @Test
  void neverUnderestimatesNodeClockWithAnUnslewedClock() {
    assertNodeClockIsNeverUnderestimated(connectWithUnslewedClock());
  }

  private TenureClient connectWithUnslewedClock() {
    EventLoop loop = host.getProcess().getEventLoop();
    return cluster.awaitResult(
        Clients.connectAsync(
            new ClientRuntime(
                loop,
                host.getProcess().getNetwork(),
                loop,
                loop::execute,
                () -> 0,
                cluster::getNanos,
                new SharedMemoryLimit(0),
                new SharedMemoryLimit(0)),
            cluster.createClientOptions()));
  }

  private void assertNodeClockIsNeverUnderestimated(TenureClient reader) {
    host.setClockSlew(-SimulatedClient.MAX_CLOCK_SLEW);
    cluster.getNetwork().setDelay(ofMillis(0), ofMillis(0));
    cluster.getNetwork().setExtraDelay(primary.getMachine(), host.getMachine(), ofMillis(20));
    List<Long> margins = new ArrayList<>();
    cluster
        .getFrameRules()
        .addListener(
            frame -> {
              if (selectFrames(host, primary, FrameTypes.REQUEST).test(frame)) {
                ClockRange range = Request.decode(frame.body()).clockRange();
                margins.add(range.upperEstimateNanos() - primary.getMachine().getNanos());
              }
            });
    for (int index = 0; index < 100; index++) {
      cluster.awaitResult(reader.getAsync(KEY));
      cluster.runFor(ofMillis(5L * index));
    }

    assertThat(margins).hasSize(100).allMatch(margin -> margin >= 0);
  }

  @Test
  void readsNoStaleValueFromDeposedPrimaryThatWasFrozen() {
    TenureClient writer = cluster.connectClient().getApi();
    cluster.awaitResult(client.putAsync(KEY, "old"));
    // The lease at the freeze begins after every sample of the client.
    for (int index = 0; index < 30; index++) {
      cluster.awaitResult(writer.getAsync(KEY));
      cluster.runFor(ofMillis(5));
    }
    primary.freeze();
    cluster.runUntil(() -> !cluster.getPrimary(0).equals(primary) && cluster.isServing(0));
    cluster.awaitResult(writer.putAsync(KEY, "new"));
    cluster.partitionNetwork(
        List.of(primary, host),
        cluster.getServers().stream().filter(server -> !server.equals(primary)).toList());
    primary.unfreeze();

    List<CompletableFuture<Optional<KeyValue>>> reads = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      reads.add(client.getAsync(KEY));
      cluster.runFor(ofMillis(5));
    }
    cluster.healNetwork();

    assertThat(reads)
        .allSatisfy(
            read ->
                assertThat(cluster.awaitResult(read).map(KeyValue::valueAsString)).contains("new"));
  }

  @Test
  void appliesNoAttemptAfterTheTimeoutOfClientWithFastClock() {
    host.setClockSlew(SimulatedClient.MAX_CLOCK_SLEW);
    cluster.getFrameRules().blockForwarding();
    FrameRules.Rule attempts =
        cluster.getFrameRules().holdFrames(selectFrames(host, primary, FrameTypes.REQUEST));
    // Otherwise another node forwards the put in time.
    cluster.getFrameRules().holdFrames(frame -> frame.type() == FrameTypes.CHANNEL_OPEN);
    CompletableFuture<Long> put = client.putAsync(KEY, "late");
    cluster.runUntil(put::isDone);
    attempts.remove();
    cluster.runFor(ofMillis(200));

    assertThat(put.exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.awaitResult(client.getAsync(KEY))).isEmpty();
  }

  /** Reads every few milliseconds, and returns how many reads needed a round trip between nodes. */
  private long countConfirmedReads() {
    long startCount = cluster.getCount(Counters.Event.READS_DELAYED);
    for (int index = 0; index < READ_COUNT; index++) {
      cluster.awaitResult(client.getAsync(KEY));
      cluster.runFor(ofMillis(2));
    }
    return cluster.getCount(Counters.Event.READS_DELAYED) - startCount;
  }
}
