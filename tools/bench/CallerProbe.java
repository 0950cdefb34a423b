import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Runs the clients of {@code bench/large-cluster-gateway}. Each holds a lock, and together they
 * send three gets for each put, in an open loop. Arguments: the gateways, the security directory,
 * the client count, the calls per second, and the seconds in which the rate rises to that. It
 * prints one line of JSON each second.
 */
public final class CallerProbe {
  private static final byte[] VALUE = new byte[512];
  private static final int KEY_COUNT = 1_000_000;

  private final Recorder latencyMicros = new Recorder(2);
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicInteger lostLockCount = new AtomicInteger();

  public static void main(String[] arguments) {
    ClientOptions options =
        ClientOptions.endpoints(arguments[0])
            .credentials(
                Credentials.certificate(
                    Path.of(arguments[1], "ca.pem"), Path.of(arguments[1], "admin.pem")))
            .inlineCallbacks(true);
    CallerProbe probe = new CallerProbe();
    List<CompletableFuture<TenureClient>> starts =
        IntStream.range(0, Integer.parseInt(arguments[2]))
            .mapToObj(index -> probe.startClient(options, "machines/" + index))
            .toList();
    probe.offerCalls(
        starts.stream().map(CompletableFuture::join).toList(),
        Double.parseDouble(arguments[3]),
        Double.parseDouble(arguments[4]));
  }

  private CompletableFuture<TenureClient> startClient(ClientOptions options, String lockName) {
    return TenureClient.connectAsync(options)
        .thenCompose(
            client ->
                client
                    .acquireLockAsync(lockName, LockOptions.defaults())
                    .thenAccept(lock -> lock.onLost(lostLockCount::incrementAndGet))
                    .thenApply(_ -> client));
  }

  private void offerCalls(List<TenureClient> clients, double callsPerSecond, double rampSeconds) {
    System.out.println("ready");
    long rampStartNanos = System.nanoTime();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long reportedSecond = System.currentTimeMillis() / 1000;
    long dueNanos = rampStartNanos;
    while (true) {
      double rateFraction = Math.clamp((dueNanos - rampStartNanos) / 1e9 / rampSeconds, 0.1, 1);
      dueNanos += (long) (random.nextExponential() * 1e9 / (rateFraction * callsPerSecond));
      if (dueNanos > System.nanoTime()) {
        LockSupport.parkNanos(Math.max(dueNanos - System.nanoTime(), 200_000));
      }
      TenureClient client = clients.get(random.nextInt(clients.size()));
      String key = "order/" + random.nextInt(KEY_COUNT);
      long startNanos = dueNanos;
      CompletableFuture<?> call =
          random.nextInt(4) == 0 ? client.putAsync(key, VALUE) : client.getAsync(key);
      call.whenComplete(
          (_, failure) -> {
            if (failure == null) {
              latencyMicros.recordValue(Math.max(0, System.nanoTime() - startNanos) / 1000);
            } else {
              failureCount.incrementAndGet();
            }
          });
      if (System.currentTimeMillis() / 1000 > reportedSecond) {
        reportedSecond = System.currentTimeMillis() / 1000;
        printReport(reportedSecond);
      }
    }
  }

  private void printReport(long unixSecond) {
    Histogram micros = latencyMicros.getIntervalHistogram();
    System.out.printf(
        "{\"time\": %d, \"calls\": %d, \"p50\": %d, \"p99\": %d, \"max\": %d, \"failures\": %d,"
            + " \"lost\": %d}%n",
        unixSecond,
        micros.getTotalCount(),
        micros.getValueAtPercentile(50),
        micros.getValueAtPercentile(99),
        micros.getMaxValue(),
        failureCount.getAndSet(0),
        lostLockCount.getAndSet(0));
  }
}
