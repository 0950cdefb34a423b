import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Holds locks with a lease each for {@code bench/leases}. Arguments: the endpoints, the security
 * directory, the number of locks and of clients, and the period in seconds. Once it has all locks,
 * it answers each line of its input with its lost locks and its renewals so far.
 */
public final class LeaseProbe {
  private static final int MAX_ACQUISITIONS_IN_FLIGHT = 8192;

  private LeaseProbe() {}

  public static void main(String[] arguments) throws IOException {
    ClientOptions options =
        ClientOptions.endpoints(arguments[0])
            .credentials(
                Credentials.certificate(
                    Path.of(arguments[1], "ca.pem"), Path.of(arguments[1], "admin.pem")));
    List<TenureClient> clients =
        Stream.generate(() -> TenureClient.connect(options))
            .limit(Integer.parseInt(arguments[3]))
            .toList();
    List<Lock> locks =
        acquireLocks(
            clients,
            Integer.parseInt(arguments[2]),
            Duration.ofSeconds(Long.parseLong(arguments[4])));
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    while (input.readLine() != null) {
      System.out.println(
          locks.stream().filter(lock -> !lock.isHeld()).count()
              + " "
              + clients.stream().mapToLong(client -> client.getStatistics().renewals()).sum());
    }
    Runtime.getRuntime().halt(0);
  }

  /** Takes one interval of renewals at least, so that they are spread evenly. */
  private static List<Lock> acquireLocks(
      List<TenureClient> clients, int lockCount, Duration period) {
    LockOptions options = LockOptions.ttl(period);
    List<CompletableFuture<Lock>> acquisitions = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < lockCount; index++) {
      if (index >= MAX_ACQUISITIONS_IN_FLIGHT) {
        acquisitions.get(index - MAX_ACQUISITIONS_IN_FLIGHT).join();
      }
      LockSupport.parkNanos(
          startNanos + period.toNanos() / 4 / lockCount * index - System.nanoTime());
      acquisitions.add(
          clients
              .get(index % clients.size())
              .acquireLockAsync("cluster/pods/%011d/lock".formatted(index), options));
    }
    return acquisitions.stream().map(CompletableFuture::join).toList();
  }
}
