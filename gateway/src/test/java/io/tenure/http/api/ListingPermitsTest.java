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
    CompletableFuture<Boolean> firstResponse = new CompletableFuture<>();
    startListing("{first}/", firstResponse);
    assertThat(countStartedListings()).isOne();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      startListing("{tenant-%d}/".formatted(index));
    }
    assertThat(countStartedListings()).isEqualTo(16);

    firstResponse.complete(true);
    waitUntil(() -> startedCount.get() > 16);
    assertThat(countStartedListings()).isEqualTo(17);
  }

  private void startListing(String prefix) {
    startListing(prefix, response);
  }

  private void startListing(String prefix, CompletableFuture<Boolean> ownResponse) {
    Runnable listing =
        () -> {
          startedCount.incrementAndGet();
          CompletableFuture.anyOf(ownResponse, response).join();
        };
    callers.add(
        Thread.ofVirtual()
            .start(() -> permits.runListing(prefix.getBytes(UTF_8), PARTITION_COUNT, listing)));
  }

  /** Waits until every caller blocks, on a permit or on its response. */
  private int countStartedListings() {
    waitUntil(
        () ->
            callers.stream()
                .allMatch(
                    caller -> !caller.isAlive() || caller.getState() == Thread.State.WAITING));
    return startedCount.get();
  }
}
