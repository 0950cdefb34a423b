package io.tenure.verification.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.ClientOptions;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.core.admission.MemoryAccount;
import io.tenure.core.admission.MemoryBudget;
import io.tenure.core.admission.MemoryPool;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** Many feed readers stop reading, and then all match one large record. */
class StalledFeedReaderTest {
  private static final int READER_COUNT = 64;
  private static final int VALUE_BYTES = 1 << 20;

  /** A third of a process's memory for callers is for buffers. */
  private static final long BUFFER_BYTES = 16 << 20;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          spec -> {
            spec.gatewayCount = 1;
            spec.gatewayMemoryBytes = 3 * BUFFER_BYTES;
            spec.nodeSettings.callerMemoryBytes = 3 * BUFFER_BYTES;
          });

  @Test
  void boundsTheBuffersOfAPrimary() {
    assertBounded(
        cluster.createClientOptions(),
        cluster.getPrimary(0).getAdmission().memory().getBuffers()::getUsedBytes);
  }

  @Test
  void boundsTheBuffersOfAGateway() {
    assertBounded(
        cluster.createClientOptions(cluster.getGateways()),
        () -> cluster.getGateways().getFirst().getGateway().measureUsage().queuedBytes());
  }

  /** From the fifth value on, the stalled streams leave the live window and read the log. */
  @Test
  void leavesOtherPrincipalsTheirShareOfAPrimary() {
    MemoryBudget memory = cluster.getPrimary(0).getAdmission().memory();
    MemoryAccount otherPrincipal = memory.createCaller("other", 0).buffers();
    SimulatedClient writer = cluster.connectClient();
    openStalledReaders(cluster.createClientOptions());

    for (int count = 0; count < 10; count++) {
      var _ = writer.getApi().putAsync("key", createValue());
      for (int step = 0; step < 1_000; step++) {
        cluster.runFor(ofMillis(1));
        assertThat(otherPrincipal.canCharge(VALUE_BYTES / 4))
            .as("value %d, used bytes %d", count, memory.getBuffers().getUsedBytes())
            .isTrue();
      }
    }
  }

  @Test
  void servesABacklogReaderBesideStalledOnesOfItsPrincipal() {
    int valueCount = 200;
    SimulatedClient client = cluster.connectClient();
    for (int count = 0; count < valueCount; count++) {
      cluster.awaitResult(client.getApi().putAsync("key", Arrays.copyOf(createValue(), 100_000)));
    }
    MemoryPool buffers = cluster.getPrimary(0).getAdmission().memory().getBuffers();
    SimulatedClient readers = cluster.connectClient();
    for (int count = 0; count < READER_COUNT; count++) {
      cluster.awaitResult(readers.getApi().openFeedAsync(FeedOptions.fromEarliest()));
    }
    readers.pause();
    cluster.runUntil(buffers::isUnderPressure);
    cluster.runFor(ofMillis(200));

    FeedReader reader =
        cluster.awaitResult(client.getApi().openFeedAsync(FeedOptions.fromEarliest()));

    for (int changeCount = 0; changeCount < 10; ) {
      changeCount +=
          cluster.awaitResult(reader.pollAsync(ofMillis(500))).orElseThrow().changes().size();
    }
    assertThat(buffers.isUnderPressure()).isTrue();
  }

  private void openStalledReaders(ClientOptions readerOptions) {
    SimulatedClient readers = cluster.startClient(readerOptions);
    cluster.awaitResult(readers.getConnection());
    for (int count = 0; count < READER_COUNT; count++) {
      cluster.awaitResult(readers.getApi().openFeedAsync(FeedOptions.fromLatest()));
    }
    cluster.runFor(ofSeconds(1));
    readers.pause();
  }

  private static byte[] createValue() {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom(1).nextBytes(value);
    return value;
  }

  private void assertBounded(ClientOptions readerOptions, LongSupplier usedBytes) {
    SimulatedClient writer = cluster.connectClient();
    openStalledReaders(readerOptions);

    var _ = writer.getApi().putAsync("key", createValue());
    long peakBytes = 0;
    for (int step = 0; step < 1_000; step++) {
      cluster.runFor(ofMillis(1));
      peakBytes = Math.max(peakBytes, usedBytes.getAsLong());
    }

    assertThat(peakBytes).isBetween(BUFFER_BYTES / 2, BUFFER_BYTES + 2 * VALUE_BYTES);
  }
}
