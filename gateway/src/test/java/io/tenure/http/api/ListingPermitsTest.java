package io.tenure.http.api;

import static io.tenure.testing.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ListingPermitsTest {
  private static final int PARTITION_COUNT = 256;

  private final ListingPermits permits = new ListingPermits();
  private final CompletableFuture<Boolean> response = new CompletableFuture<>();
  private final AtomicInteger startedCount = new AtomicInteger();
  private final List<Thread> callers = new ArrayList<>();

  @AfterEach
  void completeAllListings() throws InterruptedException {
    response.complete(true);
    for (Thread caller : callers) {
      caller.join();
    }
    assertThat(startedCount).hasValue(callers.size());
  }

  @Test
  void queuesTheListingsOfEachPartitionSeparately() {
    assertThat(Slots.getPartition("{jobs}".getBytes(UTF_8), PARTITION_COUNT))
        .isNotEqualTo(Slots.getPartition("{orders}".getBytes(UTF_8), PARTITION_COUNT));
    for (int index = 0; index < 2 * ListingPermits.MAX_TAGGED; index++) {
      startListing("{jobs}/" + index);
      startListing("untagged/" + index);
    }
    assertThat(countStartedListings()).isEqualTo(2 * ListingPermits.MAX_PER_QUEUE);

    startListing("{orders}/");
    assertThat(countStartedListings()).isEqualTo(2 * ListingPermits.MAX_PER_QUEUE + 1);
  }

  @Test
  void limitsTheTaggedListingsOfAllPartitionsTogether() {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      startListing("{tenant-%d}/".formatted(index));
    }
    assertThat(countStartedListings()).isEqualTo(ListingPermits.MAX_TAGGED);
  }

  private void startListing(String prefix) {
    Runnable listing =
        () -> {
          startedCount.incrementAndGet();
          response.join();
        };
    callers.add(
        Thread.ofVirtual()
            .start(() -> permits.runListing(prefix.getBytes(UTF_8), PARTITION_COUNT, listing)));
  }

  /** Waits until every caller blocks, on a permit or on its response. */
  private int countStartedListings() {
    waitUntil(() -> callers.stream().allMatch(caller -> caller.getState() == Thread.State.WAITING));
    return startedCount.get();
  }
}
