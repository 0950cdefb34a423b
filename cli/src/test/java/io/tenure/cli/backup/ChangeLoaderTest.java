package io.tenure.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.OutcomeUnknownException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ChangeLoaderTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void repeatsChangeWithUnknownOutcome() throws InterruptedException {
    loadChange(Duration.ofHours(1), /* soleWriter= */ true);
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void failsAfterTimeoutWithoutProgress() {
    assertThatThrownBy(() -> loadChange(Duration.ZERO, /* soleWriter= */ true))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void doesNotRepeatUnknownOutcomeBesideOtherWriters() {
    assertThatThrownBy(() -> loadChange(Duration.ofHours(1), /* soleWriter= */ false))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThat(attemptCount).hasValue(1);
  }

  /** The link carries 100 kB/s, so a change that waits behind 1 MB times out. */
  @Test
  void sendsNoMoreThanASlowLinkCarriesWithinTheTimeout() throws InterruptedException {
    Duration timeout = Duration.ofSeconds(10);
    AtomicLong nowNanos = new AtomicLong();
    AtomicLong queuedNanos = new AtomicLong();
    ChangeLoader loader =
        new ChangeLoader(
            change -> {
              attemptCount.incrementAndGet();
              return queuedNanos.addAndGet(change.value().length * 10_000L) > timeout.toNanos()
                  ? CompletableFuture.failedFuture(new OutcomeUnknownException("no response"))
                  : CompletableFuture.completedFuture(true);
            },
            timeout,
            /* soleWriter= */ false,
            () -> nowNanos.addAndGet(queuedNanos.getAndSet(0)));

    for (int index = 0; index < 1_000; index++) {
      loader.addChange(new KeyChange("key" + index, new byte[10_000], 0, 0));
    }
    loader.flushChanges();

    assertThat(attemptCount).hasValue(1_000);
  }

  private void loadChange(Duration timeout, boolean soleWriter) throws InterruptedException {
    ChangeLoader loader =
        new ChangeLoader(
            _ ->
                attemptCount.incrementAndGet() == 1
                    ? CompletableFuture.failedFuture(new OutcomeUnknownException("no response"))
                    : CompletableFuture.completedFuture(true),
            timeout,
            soleWriter);
    loader.addChange(new KeyChange("key", null, 0, 0));
    loader.flushChanges();
  }
}
