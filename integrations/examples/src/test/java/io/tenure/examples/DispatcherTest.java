package io.tenure.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.KeyValue;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import io.tenure.embedded.TenureExtension;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class DispatcherTest {
  private static final int JOB_COUNT = 60;

  @RegisterExtension static final TenureExtension TENURE = new TenureExtension();

  private final TenureClient client = TENURE.getClient();
  private final Set<String> busyResources = ConcurrentHashMap.newKeySet();
  private final Semaphore furnaceSlots = new Semaphore(Dispatcher.FURNACE_SLOT_COUNT);

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @BeforeEach
  void deleteJobs() {
    client.deletePrefix("{orders}/");
  }

  @Test
  void sharesNoResourceAndOverfillsNoFurnace() throws Exception {
    IntStream.range(0, JOB_COUNT)
        .forEach(
            i ->
                client.put(
                    Dispatcher.QUEUE_PREFIX + i,
                    "r%d,r%d".formatted(i % 13, (i + 1 + i % 5) % 13)));
    for (Future<?> dispatcher :
        Stream.generate(() -> executor.submit(new Dispatcher(client, this::runJob)::drainQueue))
            .limit(8)
            .toList()) {
      dispatcher.get();
    }
    assertThat(client.scan(Dispatcher.DONE_PREFIX).stream()).hasSize(JOB_COUNT);
    assertThat(client.listLocks("")).isEmpty();
  }

  @Test
  void movesFailingJobAndRunsNext() {
    client.put(Dispatcher.QUEUE_PREFIX + "a", "broken");
    client.put(Dispatcher.QUEUE_PREFIX + "b", "r1");
    new Dispatcher(
            client,
            (job, locks) -> {
              if (job.valueAsString().equals("broken")) {
                throw new IllegalStateException("the resource is broken");
              }
            })
        .drainQueue();
    assertThat(client.scan("{orders}/").stream().map(KeyValue::key))
        .containsExactly(Dispatcher.DEAD_LETTER.prefix() + "a", Dispatcher.DONE_PREFIX + "b");
  }

  private void runJob(KeyValue job, LockSet locks) {
    List<String> resources = List.of(job.valueAsString().split(",", -1));
    assertThat(locks.grants()).hasSize(resources.size() + 1);
    assertThat(resources).allMatch(busyResources::add);
    assertThat(furnaceSlots.tryAcquire()).as("a free slot").isTrue();
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    furnaceSlots.release();
    resources.forEach(busyResources::remove);
  }
}
