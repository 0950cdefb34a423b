import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;

// Prints the rates of exclusive and shared lock cycles, and the time to grant a queue of shared
// waiters. The argument is the endpoints. See docs/locks.md.

final LockOptions exclusive = LockOptions.ttl(Duration.ofHours(1));
final int concurrency = 512;
final Duration roundDuration = Duration.ofSeconds(3);

void main(String[] arguments) {
  try (TenureClient client = TenureClient.connect(arguments[0])) {
    for (int round = 0; round < 5; round++) {
      IO.println(
          "cycles/s: exclusive %d, shared %d"
              .formatted(measureRate(client, exclusive), measureRate(client, exclusive.shared())));
    }
    for (int waiterCount : List.of(100, 1_000, 10_000)) {
      IO.println(
          "%d waiters granted in %d ms"
              .formatted(waiterCount, measureQueueMillis(client, waiterCount)));
    }
  }
}

long measureRate(TenureClient client, LockOptions options) {
  LongAdder cycleCount = new LongAdder();
  long endNanos = System.nanoTime() + roundDuration.toNanos();
  try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
    for (int i = 0; i < concurrency; i++) {
      String name = "throughput/" + i;
      executor.execute(
          () -> {
            while (System.nanoTime() < endNanos) {
              client.acquireLock(name, options).release();
              cycleCount.increment();
            }
          });
    }
  }
  return cycleCount.sum() / roundDuration.toSeconds();
}

long measureQueueMillis(TenureClient client, int waiterCount) {
  Lock writer = client.acquireLock("queue", exclusive);
  LockOptions waiting = exclusive.shared().waitUpTo(Duration.ofMinutes(5));
  List<CompletableFuture<Lock>> readers =
      Stream.generate(() -> client.acquireLockAsync("queue", waiting)).limit(waiterCount).toList();
  while (client.getLockInfo("queue").orElseThrow().waiterCount() < waiterCount) {
    readers.forEach(reader -> reader.getNow(null)); // Throws the failure of a waiter.
  }
  long startNanos = System.nanoTime();
  writer.release();
  readers.forEach(CompletableFuture::join);
  long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  readers.stream()
      .map(reader -> reader.join().releaseAsync())
      .toList()
      .forEach(CompletableFuture::join);
  return elapsedMillis;
}
