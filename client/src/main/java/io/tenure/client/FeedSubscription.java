package io.tenure.client;

import io.tenure.client.internal.feed.BufferedFeedReader;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.SharedRuntimes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls a reader once per requested batch. At most one poll or signal is in progress, which
 * serializes the signals.
 */
final class FeedSubscription implements Flow.Subscription {
  private static final Logger LOG = LoggerFactory.getLogger(FeedSubscription.class);
  private static final Duration UNLIMITED_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  /** Null once the subscription has ended. */
  private Flow.@Nullable Subscriber<? super FeedBatch> subscriber;

  private @Nullable FeedReader reader;
  private @Nullable IllegalArgumentException requestError;
  private long demand;
  private boolean busy = true;

  FeedSubscription(Flow.Subscriber<? super FeedBatch> subscriber) {
    this.subscriber = subscriber;
  }

  void openReader(Supplier<CompletableFuture<FeedReader>> readerFactory) {
    try {
      Futures.addCallbacks(readerFactory.get(), this::startPolling, this::endSubscription);
    } catch (RuntimeException exception) {
      endSubscription(exception);
    }
  }

  @Override
  public void request(long count) {
    synchronized (this) {
      if (count > 0) {
        demand += Math.min(count, Long.MAX_VALUE - demand);
      } else {
        requestError =
            new IllegalArgumentException(
                "request count is %d; non-positive subscription requests are illegal (Reactive Streams rule 3.9)"
                    .formatted(count));
        closeReader();
      }
    }
    pollIfDue();
  }

  @Override
  public synchronized void cancel() {
    subscriber = null;
    closeReader();
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
    }
  }

  private void startPolling(FeedReader openReader) {
    if (openReader instanceof BufferedFeedReader buffered) {
      buffered.announceStart();
    }
    resumePolling(openReader);
  }

  private void resumePolling(FeedReader openReader) {
    synchronized (this) {
      reader = openReader;
      busy = false;
      if (subscriber == null || requestError != null) {
        closeReader();
      }
    }
    pollIfDue();
  }

  private void pollIfDue() {
    FeedReader polledReader;
    synchronized (this) {
      // The poll of a finished reader is empty, so it completes the subscription without demand.
      if (busy || subscriber == null || reader == null || (demand == 0 && !reader.isFinished())) {
        return;
      }
      busy = true;
      polledReader = reader;
    }
    // The executor bounds the recursion if the poll has completed already.
    var unused =
        polledReader
            .pollAsync(UNLIMITED_TIMEOUT)
            .whenCompleteAsync(
                (batch, failure) -> {
                  if (failure != null || batch.isEmpty()) {
                    endSubscription(failure);
                  } else {
                    deliverBatch(batch.get());
                    resumePolling(polledReader);
                  }
                },
                SharedRuntimes.getCallbackExecutor());
  }

  private void deliverBatch(FeedBatch batch) {
    Flow.Subscriber<? super FeedBatch> receiver;
    synchronized (this) {
      receiver = subscriber;
      demand--;
    }
    try {
      if (receiver != null) {
        receiver.onNext(batch);
      }
    } catch (Throwable exception) {
      LOG.error("Cancelling a feed subscription whose onNext has thrown", exception);
      cancel();
    }
  }

  private void endSubscription(@Nullable Throwable failure) {
    Flow.Subscriber<? super FeedBatch> receiver;
    Throwable cause;
    synchronized (this) {
      receiver = subscriber;
      cause = failure != null ? failure : requestError;
      cancel();
    }
    if (receiver != null && cause != null) {
      receiver.onError(cause);
    } else if (receiver != null) {
      receiver.onComplete();
    }
  }
}
