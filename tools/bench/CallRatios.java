import io.tenure.client.Bounds;
import io.tenure.client.LeaseOptions;
import io.tenure.client.LockGroup;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;

// Compares transactions, shared locks and lock groups with their plain counterparts.
// Usage: java -cp 'LIB/*' tools/bench/CallRatios.java ENDPOINT
// The calls of a comparison alternate, so that a disturbance affects both.

final int keyCount = 100_000;
final int roundCount = 3;
final byte[] value = new byte[100];
final LockOptions exclusive = LockOptions.ttl(Duration.ofSeconds(10));
TenureClient client;

void main(String[] arguments) throws Exception {
  client = TenureClient.connect(arguments[0]);
  runWorkers(100_000, this::putTwoKeys);
  runWorkers(100_000, () -> client.put(drawKey(), value));
  runWorkers(20_000, () -> runLockCycle(exclusive));
  runWorkers(20_000, () -> runLockCycle(exclusive.shared()));
  compareLatencies(
      "transaction of 2 partitions / put", this::putTwoKeys, () -> client.put(drawKey(), value));
  compareLatencies(
      "shared / exclusive cycle",
      () -> runLockCycle(exclusive.shared()),
      () -> runLockCycle(exclusive));
  compareGroupMembers();
  compareReservations("{stock}/", 40_000);
  compareReservations("stock/", 2_000);
  compareContendedReads();
  client.close();
}

String drawKey() {
  return "ratio/" + ThreadLocalRandom.current().nextInt(keyCount);
}

void putTwoKeys() {
  String first = drawKey();
  String second = drawKey();
  while (client.getPartition(second) == client.getPartition(first)) {
    second = drawKey();
  }
  client.transaction().put(first, value).put(second, value).commitWithResult();
}

void runLockCycle(LockOptions options) {
  client.acquireLock("ratio/lock/" + UUID.randomUUID(), options).release();
}

void compareGroupMembers() {
  try (LockGroup group = client.createLockGroup(Duration.ofSeconds(10))) {
    LockOptions member = LockOptions.group(group);
    IntStream.range(0, 1_000).forEach(index -> client.acquireLock("ratio/member/" + index, member));
    compareLatencies(
        "cycle in a group of 1,000 / alone",
        () -> runLockCycle(member),
        () -> runLockCycle(exclusive));
  }
}

void compareReservations(String prefix, int orderCount) throws Exception {
  IntStream.range(0, 50).forEach(item -> client.put(prefix + item, "1000000000"));
  runWorkers(orderCount, () -> reserveItems(prefix, Bounds.atLeast(0)));
  for (int round = 0; round < roundCount; round++) {
    double unchecked = runWorkers(orderCount, () -> reserveItems(prefix, Bounds.NONE));
    double bounded = runWorkers(orderCount, () -> reserveItems(prefix, Bounds.atLeast(0)));
    System.out.printf(
        "bounded / unchecked orders under %s: %.0f / %.0f per s = %.2f%n",
        prefix, bounded, unchecked, bounded / unchecked);
  }
}

void reserveItems(String prefix, Bounds bounds) {
  Transaction order = client.transaction();
  ThreadLocalRandom.current()
      .ints(0, 50)
      .distinct()
      .limit(5)
      .forEach(item -> order.increment(prefix + item, -1, bounds));
  order.commitWithResult();
}

/** Reads ten keys that each get 1,000 puts/s, with and without a key that has a lease. */
void compareContendedReads() {
  List<String> keys = IntStream.range(0, 10).mapToObj(index -> "ratio/hot/" + index).toList();
  List<String> withLease = Stream.concat(keys.stream(), Stream.of("ratio/leased")).toList();
  long leaseId = client.grantLease("ratio/leased", LeaseOptions.defaults()).id();
  client.put("ratio/leased", value, PutOptions.defaults().lease(leaseId));
  DoubleAccumulator putMillis = new DoubleAccumulator(Math::max, 0);
  try (ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor()) {
    writer.scheduleAtFixedRate(
        () -> keys.forEach(key -> timePut(key, putMillis)), 0, 1, TimeUnit.MILLISECONDS);
    compareLatencies(
        "contended read with a lease / without",
        300,
        () -> client.getAllAtomically(withLease),
        () -> client.getAllAtomically(keys));
  }
  System.out.printf("longest put meanwhile: %.0f ms%n", putMillis.get());
}

/** A failed put is infinitely slow. */
void timePut(String key, DoubleAccumulator millis) {
  long startNanos = System.nanoTime();
  client
      .putAsync(key, value)
      .whenComplete(
          (_, failure) ->
              millis.accumulate(
                  failure == null
                      ? (System.nanoTime() - startNanos) / 1e6
                      : Double.POSITIVE_INFINITY));
}

void compareLatencies(String label, Runnable call, Runnable baseline) {
  compareLatencies(label, 2_000, call, baseline);
}

/** Each call repeats 100 times in turn, so that its background work delays mostly itself. */
void compareLatencies(String label, int callCount, Runnable call, Runnable baseline) {
  for (int round = 0; round < roundCount; round++) {
    List<Double> callMillis = new ArrayList<>();
    List<Double> baselineMillis = new ArrayList<>();
    while (callMillis.size() < callCount) {
      timeCalls(call, callMillis);
      timeCalls(baseline, baselineMillis);
    }
    double median = findMedian(callMillis);
    double baselineMedian = findMedian(baselineMillis);
    System.out.printf(
        "%s: %.2f / %.2f ms = %.2f%n", label, median, baselineMedian, median / baselineMedian);
  }
}

void timeCalls(Runnable call, List<Double> millis) {
  for (int index = 0; index < 100; index++) {
    long startNanos = System.nanoTime();
    call.run();
    millis.add((System.nanoTime() - startNanos) / 1e6);
  }
}

double findMedian(List<Double> samples) {
  return samples.stream().sorted().toList().get(samples.size() / 2);
}

/** Returns the calls per second of 32 threads. */
double runWorkers(int callCount, Runnable call) throws Exception {
  long startNanos = System.nanoTime();
  try (ExecutorService workers = Executors.newFixedThreadPool(32)) {
    for (Future<?> result :
        workers.invokeAll(Collections.nCopies(callCount, Executors.callable(call)))) {
      result.get();
    }
  }
  return callCount / ((System.nanoTime() - startNanos) / 1e9);
}
