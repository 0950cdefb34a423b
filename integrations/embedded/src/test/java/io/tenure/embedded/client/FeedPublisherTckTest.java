package io.tenure.embedded.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.FeedBatch;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedPublisher;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.embedded.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.reactivestreams.FlowAdapters;
import org.reactivestreams.tck.TestEnvironment;
import org.reactivestreams.tck.flow.FlowPublisherVerification;
import org.testng.annotations.AfterClass;
import org.testng.annotations.BeforeClass;
import org.testng.annotations.Test;

/** Runs the Reactive Streams TCK on the feed of a cluster. */
public final class FeedPublisherTckTest extends FlowPublisherVerification<FeedBatch> {
  private static final int SIGNAL_TIMEOUT_MILLIS = 10_000;
  private static final int NO_SIGNAL_TIMEOUT_MILLIS = 100;

  /** TCK 1.0.4 polls for an expected error only once, so this is also the timeout. */
  private static final int ERROR_POLL_INTERVAL_MILLIS = 2_000;

  private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
  private EmbeddedCluster cluster;
  private TenureClient client;

  public FeedPublisherTckTest() {
    super(createEnvironment());
  }

  private static TestEnvironment createEnvironment() {
    return new TestEnvironment(
        SIGNAL_TIMEOUT_MILLIS, NO_SIGNAL_TIMEOUT_MILLIS, ERROR_POLL_INTERVAL_MILLIS);
  }

  @BeforeClass
  public void startCluster() throws Exception {
    cluster = EmbeddedCluster.start();
    client = cluster.connectClient();
    var _ =
        writer.scheduleWithFixedDelay(
            () -> client.put("load/" + System.nanoTime(), ""), 0, 3, TimeUnit.MILLISECONDS);
  }

  @AfterClass
  public void stopCluster() throws IOException {
    writer.close();
    client.close();
    cluster.close();
  }

  @Override
  public Flow.Publisher<FeedBatch> createFlowPublisher(long batchCount) {
    return new FeedPublisher(
        () ->
            client
                .openFeedAsync(FeedOptions.fromLatest())
                .thenApply(reader -> new LimitedReader(reader, batchCount)));
  }

  @Override
  public Flow.Publisher<FeedBatch> createFailedFlowPublisher() {
    TenureClient closedClient = cluster.connectClient();
    closedClient.close();
    return new FeedPublisher(closedClient, FeedOptions.fromEarliest());
  }

  @Test
  public void deliversChangesAndCompletesWhenCaughtUp() throws InterruptedException {
    List<Long> versions = IntStream.range(0, 20).mapToObj(_ -> client.put("order/1", "")).toList();
    var subscriber =
        createEnvironment()
            .newManualSubscriber(
                FlowAdapters.<FeedBatch>toPublisher(
                    new FeedPublisher(
                        client, FeedOptions.fromEarliest().prefix("order/").untilCaughtUp())));
    List<Long> indexes = new ArrayList<>();
    for (var batch = subscriber.requestNextElementOrEndOfStream();
        batch.isDefined();
        batch = subscriber.requestNextElementOrEndOfStream()) {
      batch.get().changes().forEach(change -> indexes.add(change.index()));
    }
    assertThat(indexes).isEqualTo(versions);
  }

  /** Ends a reader after a number of batches, because the TCK needs streams of an exact length. */
  private static final class LimitedReader implements FeedReader {
    private final FeedReader reader;
    private final AtomicLong remainingCount;

    LimitedReader(FeedReader reader, long batchCount) {
      this.reader = reader;
      this.remainingCount = new AtomicLong(batchCount);
      if (batchCount == 0) {
        reader.close();
      }
    }

    @Override
    public CompletableFuture<Optional<FeedBatch>> pollAsync(Duration timeout) {
      return reader
          .pollAsync(timeout)
          .whenComplete(
              (_, _) -> {
                if (remainingCount.decrementAndGet() == 0) {
                  reader.close();
                }
              });
    }

    @Override
    public Optional<FeedBatch> poll(Duration timeout) {
      return pollAsync(timeout).join();
    }

    @Override
    public Iterator<FeedBatch> iterator() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FeedCursor cursor() {
      return reader.cursor();
    }

    @Override
    public boolean isFinished() {
      return reader.isFinished();
    }

    @Override
    public void close() {
      reader.close();
    }
  }
}
