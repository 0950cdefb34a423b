import io.tenure.client.Bounds;
import io.tenure.client.ClaimedKey;
import io.tenure.client.ClientOptions;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.LockOptions;
import io.tenure.client.PutOptions;
import io.tenure.client.ScanOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.Transaction;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

// Times claims, transactions, increments, range scans and deletes by prefix on an empty cluster.
// Usage: java -cp 'LIB/*' tools/bench/JobCalls.java ENDPOINT HTTP_URL [NAME=COMMAND...]
// With -Dcross-partition=true it times only the transactions across partitions.
// Each COMMAND starts an adapter of integrations/conformance, whose times include its hex encoding.

final LockOptions options = LockOptions.ttl(Duration.ofMinutes(10));
final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
final Map<String, String> environment = new HashMap<>();
final Map<String, Process> adaptersByName = new TreeMap<>();
TenureClient client;
String url;

void main(String[] arguments) throws Exception {
  environment.put("TENURE_ENDPOINTS", arguments[0]);
  url = arguments[1];
  client =
      TenureClient.connect(
          ClientOptions.endpoints(arguments[0]).callTimeout(Duration.ofSeconds(30)));
  for (String argument : Arrays.copyOfRange(arguments, 2, arguments.length)) {
    String[] parts = argument.split("=", 2);
    adaptersByName.put(parts[0], new ProcessBuilder("sh", "-c", parts[1]).start());
    callAdapter(
        parts[0],
        "connect",
        "",
        ", \"endpoints\": [\"%s\"], \"token\": null, \"timeout\": 60".formatted(url));
  }
  if (!Boolean.getBoolean("cross-partition")) {
    measureCallsWithinPartition();
  }
  measureCallsAcrossPartitions();
  client.close();
  adaptersByName.values().forEach(Process::destroy);
}

void measureCallsWithinPartition() throws Exception {
  for (int keyCount : new int[] {1_000, 100_000}) {
    measureScans(keyCount);
    measureClaims(keyCount, 100);
  }
  measureClaims(900, 1 << 20);
  measureCall("increment, Java", 200, () -> client.increment("counter", 1));
  measureCall("increment, HTTP", 200, () -> sendRequest("POST", "counters/counter", "{}"));
  measureCall("increment, CLI", 3, () -> runCommand("increment counter"));
  measureAdapters("increment, ", 200, "increment", "counter", "");
  measureTransactions(100);
  measureTransactions(60_000);
  measureReservations();
  measureRetries(1_000);
  measureRetries(1_000_000);
}

/** Puts and transactions alternate, and the first round is a warm-up. */
void measureCallsAcrossPartitions() throws Exception {
  byte[] value = new byte[100];
  runWorkers(32, 100_000, () -> putKeys(drawKeys(2, 100_000), value));
  runWorkers(32, 100_000, () -> client.put(drawKeys(1, 100_000).getFirst(), value));
  runWorkers(32, 50_000, () -> client.getAllAtomically(drawKeys(2, 100_000)));
  for (int round = 0; round < 3; round++) {
    measureCall("put", 2_000, () -> client.put(drawKeys(1, 100_000).getFirst(), value));
    measureCall("2 partitions", 2_000, () -> putKeys(drawKeys(2, 100_000), value));
  }
  measureCall("get", 1_000, () -> client.get(drawKeys(1, 100_000).getFirst()));
  measureCall("read 2 partitions", 1_000, () -> client.getAllAtomically(drawKeys(2, 100_000)));
  measureCall("read 32 partitions", 300, () -> client.getAllAtomically(drawKeys(32, 100_000)));
  measureCall("32 partitions", 300, () -> putKeys(drawKeys(32, 100_000), value));
  for (int keyCount : new int[] {100_000, 10}) {
    measureCall(
        "20,000 of 2 among %d keys, 32 threads".formatted(keyCount),
        1,
        () -> runWorkers(32, 20_000, () -> putKeys(drawKeys(2, keyCount), value)));
  }
  for (int valueBytes : new int[] {100, 1 << 20}) {
    measureInterfaces(drawKeys(2, 100_000), "v".repeat(valueBytes), valueBytes > 100 ? 30 : 1_000);
  }
}

void measureInterfaces(List<String> keys, String value, int callCount) throws Exception {
  String putLabel = "put of %d B, ".formatted(value.length());
  String label = "2 partitions, %d B each, ".formatted(value.length());
  String key = keys.getFirst();
  byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
  measureCall(putLabel + "Java", callCount, () -> client.put(key, bytes));
  measureCall(label + "Java", callCount, () -> putKeys(keys, bytes));
  String body =
      keys.stream()
          .map(name -> "{\"put\": \"%s\", \"value\": \"%s\"}".formatted(name, value))
          .collect(Collectors.joining(",", "{\"operations\": [", "]}"));
  measureCall(putLabel + "HTTP", callCount, () -> sendRequest("PUT", "keys/" + key, value));
  measureCall(label + "HTTP", callCount, () -> sendRequest("POST", "transactions", body));
  if (value.length() <= 100) {
    measureCall(putLabel + "CLI", 3, () -> runCommand("put %s %s".formatted(key, value)));
    String command = "txn --put %s %s --put %s %2$s".formatted(key, value, keys.getLast());
    measureCall(label + "CLI", 3, () -> runCommand(command));
  }
  String field = ", \"value\": \"%s\"".formatted(HexFormat.of().formatHex(bytes));
  measureAdapters(putLabel, callCount, "put", key, field);
  String keysField = ", \"keys\": [\"%s\"]".formatted(String.join("\",\"", keys));
  measureAdapters(label, callCount, "put_all_atomically", key, field + keysField);
}

/** Returns keys of {@code partitionCount} different partitions, among {@code keyCount} keys. */
List<String> drawKeys(int partitionCount, int keyCount) {
  Map<Integer, String> keysByPartition = new HashMap<>();
  while (keysByPartition.size() < partitionCount) {
    String key = "cross-" + ThreadLocalRandom.current().nextInt(keyCount);
    keysByPartition.put(client.getPartition(key), key);
  }
  return List.copyOf(keysByPartition.values());
}

Object putKeys(List<String> keys, byte[] value) {
  Transaction transaction = client.transaction();
  keys.forEach(key -> transaction.put(key, value));
  return transaction.commitWithResult();
}

void measureAdapters(String label, int callCount, String operation, String key, String fields)
    throws Exception {
  for (String name : adaptersByName.keySet()) {
    measureCall(label + name, callCount, () -> callAdapter(name, operation, key, fields));
  }
}

String callAdapter(String name, String operation, String key, String fields) throws IOException {
  Process adapter = adaptersByName.get(name);
  adapter
      .outputWriter()
      .append("{\"operation\": \"%s\", \"key\": \"%s\"%s}\n".formatted(operation, key, fields))
      .flush();
  String response = adapter.inputReader().readLine();
  if (response == null || !response.startsWith("{\"result\"")) {
    throw new IOException(name + " adapter: " + response);
  }
  return response;
}

void measureScans(int keyCount) throws Exception {
  String suffix = ", %d keys, ".formatted(keyCount);
  writeKeys("scan/", keyCount, 100);
  ScanOptions first = ScanOptions.defaults().limit(100);
  measureCall(
      "first 100" + suffix + "Java", 40, () -> client.scan("scan/", first).nextPage().get(99));
  measureCall(
      "last 100" + suffix + "Java",
      20,
      () -> client.scan("scan/", first.reverse()).nextPage().get(99));
  measureCall(
      "last 100" + suffix + "HTTP",
      20,
      () -> sendRequest("GET", "keys?prefix=scan/&reverse=true", ""));
  measureCall("last 100" + suffix + "CLI", 3, () -> runCommand("scan scan/ --reverse --limit 100"));
  measureAdapters("last 100" + suffix, 20, "scan", "scan/", ", \"reverse\": true, \"limit\": 100");
  measureCall("delete prefix" + suffix + "Java", 1, () -> client.deletePrefix("scan/"));
  writeKeys("scan/", keyCount, 100);
  measureCall("delete prefix" + suffix + "CLI", 1, () -> runCommand("delete --prefix scan/"));
  writeKeys("scan/", keyCount, 100);
  measureCall("delete prefix" + suffix + "HTTP", 1, this::deleteOverHttp);
  for (String name : adaptersByName.keySet()) {
    writeKeys("scan/", keyCount, 100);
    measureCall(
        "delete prefix" + suffix + name, 1, () -> callAdapter(name, "delete_prefix", "scan/", ""));
  }
}

boolean deleteOverHttp() throws Exception {
  return sendRequest("DELETE", "keys?prefix=scan/", "").contains("next_start_after")
      && deleteOverHttp();
}

void measureClaims(int jobCount, int valueBytes) throws Exception {
  String prefix = "{%s}/".formatted(UUID.randomUUID());
  String suffix = ", %d jobs of %d B, ".formatted(jobCount, valueBytes);
  writeKeys(prefix, jobCount, valueBytes);
  if (jobCount >= 100_000) {
    // The timed claims then follow 70,000 finished and 20,000 locked jobs.
    measureCall(
        "claim and finish 70,000 jobs, 200 workers",
        1,
        () -> runWorkers(200, 70_000, () -> finishJob(claimJob(prefix))));
    runWorkers(200, 20_000, () -> claimJob(prefix));
  }
  measureCall("claim" + suffix + "Java", 200, () -> claimJob(prefix));
  measureCall(
      "claim" + suffix + "HTTP",
      200,
      () -> sendRequest("POST", "claims", "{\"prefix\": \"%s\"}".formatted(prefix)));
  measureCall("claim" + suffix + "CLI", 3, () -> runCommand("claim " + prefix));
  measureAdapters("claim" + suffix, 200, "claim", prefix, ", \"ttl\": 600");
}

void measureTransactions(int valueBytes) throws Exception {
  String prefix = "{%s}/".formatted(UUID.randomUUID());
  String value = "v".repeat(valueBytes);
  writeKeys(prefix, 64, valueBytes);
  List<String> keys = IntStream.range(0, 64).mapToObj(i -> prefix + i).toList();
  String label = "read 64 keys of %d B, ".formatted(valueBytes);
  measureCall(label + "Java", 100, () -> client.getAllAtomically(keys));
  String gets = keys.stream().map("{\"get\": \"%s\"}"::formatted).collect(Collectors.joining(","));
  measureCall(
      label + "HTTP",
      100,
      () -> sendRequest("POST", "transactions", "{\"operations\": [%s]}".formatted(gets)));
  measureCall(
      label + "CLI", 3, () -> runCommand("txn --json --get " + String.join(" --get ", keys)));
  measureAdapters(
      label,
      20,
      "get_all_atomically",
      "",
      ", \"keys\": [\"%s\"]".formatted(String.join("\",\"", keys)));

  String key = keys.getFirst();
  label = "compare, get and put %d B, ".formatted(valueBytes);
  measureCall(
      label + "Java",
      100,
      () -> client.transaction().ifValue(key, value).get(key).put(key, value).commitWithResult());
  String body =
      """
      {"conditions": [{"key": "%1$s", "value": "%2$s"}], "operations": [{"get": "%1$s"}, {"put": "%1$s", "value": "%2$s"}]}\
      """
          .formatted(key, value);
  measureCall(label + "HTTP", 100, () -> sendRequest("POST", "transactions", body));
  measureCall(
      label + "CLI",
      3,
      () ->
          runCommand("txn --if-value %1$s %2$s --get %1$s --put %1$s %2$s".formatted(key, value)));
  measureAdapters(
      label,
      100,
      "swap",
      key,
      ", \"value\": \"%1$s\", \"expected\": \"%1$s\"".formatted("76".repeat(valueBytes)));
}

/** The two kinds alternate, and the first round is a warm-up. */
void measureReservations() throws Exception {
  IntStream.range(0, 50).forEach(item -> client.put("{stock}/" + item, "1000000000"));
  for (int round = 0; round < 8; round++) {
    Bounds bounds = round % 2 == 0 ? Bounds.NONE : Bounds.atLeast(0);
    measureCall(
        "40,000 orders of 5 items, 32 threads, " + (round % 2 == 0 ? "unchecked" : "bounded"),
        1,
        () -> runWorkers(32, 40_000, () -> reserveItems(bounds)));
  }
}

long reserveItems(Bounds bounds) {
  Transaction order = client.transaction();
  ThreadLocalRandom.current()
      .ints(0, 50)
      .distinct()
      .limit(5)
      .forEach(item -> order.increment("{stock}/" + item, -1, bounds));
  return order.commit();
}

/** The delayed jobs precede the ready ones, and each claim fails. */
void measureRetries(int delayedCount) throws Exception {
  String tag = "{%s}/".formatted(UUID.randomUUID());
  String prefix = tag + "queue/";
  Duration delay = Duration.ofHours(1);
  AtomicInteger lastIndex = new AtomicInteger();
  runWorkers(
      200,
      delayedCount,
      () ->
          client.put(
              prefix + lastIndex.incrementAndGet(),
              new byte[100],
              PutOptions.defaults().delay(delay)));
  writeKeys(prefix + "ready/", 1_000, 100);
  DeadLetterPolicy policy = new DeadLetterPolicy(5, tag + "dead/");
  Callable<Object> claim = () -> client.claimNext(prefix, options, policy).orElseThrow();
  String label = "claim behind %d delayed jobs, ".formatted(delayedCount);
  measureCall(label + "first", 1, claim);
  measureCall(label + "Java", 200, claim);
  String fields = ", \"max_attempts\": 5, \"dead_letter\": \"%s\"".formatted(policy.prefix());
  measureCall(
      label + "HTTP",
      200,
      () -> sendRequest("POST", "claims", "{\"prefix\": \"%s\"%s}".formatted(prefix, fields)));
  measureCall(
      label + "CLI",
      3,
      () ->
          runCommand(
              "claim %s --max-attempts 5 --dead-letter %s".formatted(prefix, policy.prefix())));
  measureAdapters(label, 200, "claim_job", prefix, fields + ", \"ttl\": 600");
}

ClaimedKey claimJob(String prefix) {
  return client.claimNext(prefix, options).orElseThrow();
}

long finishJob(ClaimedKey job) {
  return client.transaction().delete(job.entry().key()).release(job.lock()).commit();
}

int runWorkers(int threadCount, int callCount, Callable<Object> call) throws Exception {
  try (ExecutorService workers = Executors.newFixedThreadPool(threadCount)) {
    for (Future<Object> result : workers.invokeAll(Collections.nCopies(callCount, call))) {
      result.get();
    }
  }
  return callCount;
}

void writeKeys(String prefix, int keyCount, int valueBytes) {
  byte[] value = "v".repeat(valueBytes).getBytes(StandardCharsets.UTF_8);
  client.putAll(
      IntStream.range(0, keyCount).boxed().collect(Collectors.toMap(i -> prefix + i, i -> value)));
}

String sendRequest(String method, String path, String body) throws Exception {
  HttpRequest request =
      HttpRequest.newBuilder(URI.create(url + "/v1/" + path))
          .header("Content-Type", "application/json")
          .method(method, HttpRequest.BodyPublishers.ofString(body))
          .build();
  HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
  if (response.statusCode() != 200) {
    throw new IOException(response.body());
  }
  return response.body();
}

String runCommand(String arguments) throws Exception {
  ProcessBuilder builder = new ProcessBuilder(("./tenure " + arguments).split(" "));
  builder.environment().putAll(environment);
  Process process = builder.redirectErrorStream(true).start();
  String output = process.inputReader().readAllAsString();
  if (process.waitFor() != 0) {
    throw new IOException(output);
  }
  return output;
}

void measureCall(String name, int callCount, Callable<?> call) throws Exception {
  double[] millis = new double[callCount];
  for (int i = 0; i < callCount; i++) {
    long startNanos = System.nanoTime();
    call.call();
    millis[i] = (System.nanoTime() - startNanos) / 1e6;
  }
  Arrays.sort(millis);
  System.out.printf(
      "%-45s median %.2f ms, maximum %.1f ms%n",
      name, millis[callCount / 2], millis[callCount - 1]);
}
