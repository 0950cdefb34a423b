import io.tenure.client.FeedBatch;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.LeaderElection;
import io.tenure.client.LeaseOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.consumer.ConsumerOptions;
import io.tenure.client.consumer.Consumers;
import io.tenure.client.consumer.FeedConsumer;

// Prints the median time of each call in ms, on the data of time_calls.py.
// Usage: TimeCalls.java HOST:PORT [CASE...]

static final int ROW_COUNT = 200_000;
static final int MAX_REPEAT_COUNT = 20_000;
static final long MAX_CASE_NANOS = 2_000_000_000;
static final FeedOptions SNAPSHOT = FeedOptions.fromSnapshot().prefix("row/").untilCaughtUp();

void main(String[] arguments) {
  try (TenureClient client = TenureClient.connect(arguments[0])) {
    Map<String, BooleanSupplier> cases = listCases(client);
    if (arguments.length > 1) {
      cases.keySet().retainAll(List.of(arguments));
    }
    cases.forEach(
        (name, action) -> {
          List<Long> times = new ArrayList<>();
          long deadlineNanos = System.nanoTime() + MAX_CASE_NANOS;
          while (times.size() < MAX_REPEAT_COUNT && System.nanoTime() < deadlineNanos) {
            long startNanos = System.nanoTime();
            if (!action.getAsBoolean()) {
              throw new AssertionError(name + " has an unexpected result");
            }
            times.add(System.nanoTime() - startNanos);
          }
          Collections.sort(times);
          IO.println("java %s %.3f".formatted(name, times.get(times.size() / 2) / 1e6));
        });
  }
}

Map<String, BooleanSupplier> listCases(TenureClient client) {
  byte[] smallValue = "x".repeat(100).getBytes(StandardCharsets.UTF_8);
  byte[] largeValue = new byte[1 << 20];
  Arrays.fill(largeValue, (byte) 0xff);
  List<String> keys = IntStream.range(0, 10_000).mapToObj("row/%06d"::formatted).toList();
  Map<String, BooleanSupplier> cases = new LinkedHashMap<>();
  cases.put("get", () -> client.get(keys.getFirst()).orElseThrow().value().length == 100);
  cases.put("put", () -> client.put("small", smallValue) > 0);
  cases.put("get_1MiB", () -> client.get("large").orElseThrow().value().length == 1 << 20);
  cases.put("put_1MiB", () -> client.put("large", largeValue) > 0);
  cases.put("get_all_10", () -> client.getAll(keys.subList(0, 10)).size() == 10);
  cases.put("get_all_10000", () -> client.getAll(keys).size() == 10_000);
  Map<String, byte[]> values =
      keys.stream().collect(Collectors.toMap(key -> key, key -> smallValue));
  cases.put("put_all_10000", () -> client.putAll(values).size() == 10_000);
  cases.put(
      "lease",
      () -> {
        client.grantLease("lease", LeaseOptions.defaults()).release();
        return true;
      });
  cases.put(
      "campaign",
      () -> {
        new LeaderElection(client, "election")
            .campaign("candidate", Duration.ofSeconds(10))
            .resign();
        return true;
      });
  cases.put("list_locks_10", () -> client.listLocks("lock/0000").size() == 10);
  cases.put("list_locks_10000", () -> client.listLocks("lock/").size() == 10_000);
  cases.put("scan", () -> client.scan("row/").stream().count() == ROW_COUNT);
  cases.put("snapshot", () -> countSnapshotRows(client) == ROW_COUNT);
  cases.put("consumer", () -> countConsumedRows(client) == ROW_COUNT);
  return cases;
}

int countSnapshotRows(TenureClient client) {
  int rowCount = 0;
  try (FeedReader reader = client.openFeed(SNAPSHOT)) {
    for (FeedBatch batch : reader) {
      rowCount += batch.changes().size();
    }
  }
  return rowCount;
}

int countConsumedRows(TenureClient client) {
  int rowCount = 0;
  ConsumerOptions options =
      ConsumerOptions.of(SNAPSHOT).applicationCursors(shard -> Optional.empty());
  try (FeedConsumer consumer =
      new Consumers(client).openInstance(UUID.randomUUID().toString(), options)) {
    while (!consumer.isFinished()) {
      rowCount += consumer.poll(Duration.ofMillis(250)).size();
      consumer.getCursorsToStore();
      consumer.acknowledge();
    }
  }
  return rowCount;
}
