import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.TenureClient;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures the Java client for {@code bench/clients}. Arguments: the endpoints, the security
 * directory, and then {@code start CLIENT_COUNT} or {@code gets GETS_PER_SECOND INLINE_CALLBACKS}.
 */
public final class ClientProbe {
  private static final int GETS_PER_NEW_CLIENT = 20;
  private static final int PHASE_SECONDS = 3;

  private ClientProbe() {}

  public static void main(String[] arguments) throws InterruptedException {
    ClientOptions options =
        ClientOptions.endpoints(arguments[0])
            .credentials(
                Credentials.certificate(
                    Path.of(arguments[1], "ca.pem"), Path.of(arguments[1], "admin.pem")));
    int count = Integer.parseInt(arguments[3]);
    if (arguments[2].equals("start")) {
      startClients(options, count);
    } else {
      TenureClient client =
          TenureClient.connect(options.inlineCallbacks(Boolean.parseBoolean(arguments[4])));
      runGets(client, count); // The warm-up.
      System.out.println(runGets(client, count));
    }
    Runtime.getRuntime().halt(0);
  }

  /** Connects all clients at once. Each then reads keys of several nodes. */
  private static void startClients(ClientOptions options, int clientCount) {
    long startHeapBytes = measureHeapBytes();
    long startNanos = System.nanoTime();
    Queue<TenureClient> clients = new ConcurrentLinkedQueue<>();
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, clientCount)
            .mapToObj(
                _ ->
                    TenureClient.connectAsync(options)
                        .thenCompose(
                            client -> {
                              clients.add(client);
                              return CompletableFuture.allOf(
                                  IntStream.range(0, GETS_PER_NEW_CLIENT)
                                      .mapToObj(index -> client.getAsync("key-" + index))
                                      .toArray(CompletableFuture[]::new));
                            })
                        .handle((_, failure) -> failure == null))
            .toList();
    long failureCount = results.stream().filter(result -> !result.join()).count();
    System.out.printf(
        "failed=%d ms=%d connection_attempts=%d heap_kib_per_client=%d%n",
        failureCount,
        (System.nanoTime() - startNanos) / 1_000_000,
        clients.stream().mapToLong(client -> client.getStatistics().connectionAttempts()).sum(),
        (measureHeapBytes() - startHeapBytes) / 1024 / Math.max(1, clients.size()));
  }

  private static String runGets(TenureClient client, int getsPerSecond)
      throws InterruptedException {
    long[] latencies = new long[PHASE_SECONDS * getsPerSecond];
    CountDownLatch pending = new CountDownLatch(latencies.length);
    long startCpuNanos = measureCpuNanos();
    long startNanos = System.nanoTime();
    for (int count = 0; count < latencies.length; count++) {
      LockSupport.parkNanos(
          startNanos + count * 1_000_000_000L / getsPerSecond - System.nanoTime());
      int index = count;
      long sendNanos = System.nanoTime();
      client
          .getAsync("key-" + index % 1000)
          .whenComplete(
              (_, failure) -> {
                latencies[index] = failure == null ? System.nanoTime() - sendNanos : Long.MAX_VALUE;
                pending.countDown();
              });
    }
    pending.await();
    long cpuNanos = measureCpuNanos() - startCpuNanos;
    Arrays.sort(latencies);
    return "p50_us=%d p99_us=%d cpu_us_per_get=%.1f"
        .formatted(
            latencies[latencies.length / 2] / 1000,
            latencies[latencies.length / 100 * 99] / 1000,
            cpuNanos / 1000.0 / latencies.length);
  }

  /** Omits the compiler and the collector. */
  private static long measureCpuNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
