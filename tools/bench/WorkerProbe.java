import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.FeedReader;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureClient;
import io.tenure.client.WatchOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the workers of {@code bench/many-clients}. Each is a client with a lock and a watch of its
 * own key. Arguments: the gateways, a prefix for the names, and with TLS the security directory.
 * Each line of input is a command, whose answer is one line of JSON.
 *
 * <ul>
 *   <li>{@code start COUNT} adds workers.
 *   <li>{@code check GATEWAY SECONDS} makes the workers that prefer this gateway, or {@code all},
 *       write their keys in that time, and waits until their watches show the writes.
 *   <li>{@code report} only answers.
 * </ul>
 */
public final class WorkerProbe {
  private static final int MAX_STARTING_WORKERS = 64;
  private static final int MAX_GATEWAYS_PER_WORKER = 4;
  private static final int CHECK_TIMEOUT_SECONDS = 30;

  private final List<Worker> workers = new ArrayList<>();
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicInteger lostLockCount = new AtomicInteger();
  private final Random random = new Random();
  private final String[] arguments;
  private final Credentials credentials;
  private int checkCount;

  private WorkerProbe(String[] arguments) {
    this.arguments = arguments;
    this.credentials =
        arguments.length > 2
            ? Credentials.certificate(
                Path.of(arguments[2], "ca.pem"), Path.of(arguments[2], "admin.pem"))
            : null;
  }

  public static void main(String[] arguments) throws IOException {
    WorkerProbe probe = new WorkerProbe(arguments);
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      System.out.println(probe.runCommand(line.split(" ", -1)));
    }
    Runtime.getRuntime().halt(0);
  }

  private String runCommand(String[] words) {
    int workerCount =
        switch (words[0]) {
          case "start" -> startWorkers(Integer.parseInt(words[1]));
          case "check" -> checkWorkers(words[1], Double.parseDouble(words[2]));
          case "report" -> workers.size();
          default -> throw new IllegalArgumentException("unknown command " + words[0]);
        };
    return "{\"workers\": %d, \"failures\": %d, \"lost_leases\": %d, \"held_leases\": %d}"
        .formatted(
            workerCount,
            failureCount.getAndSet(0),
            lostLockCount.getAndSet(0),
            workers.stream().filter(worker -> worker.lock != null && worker.lock.isHeld()).count());
  }

  private int startWorkers(int workerCount) {
    Semaphore permits = new Semaphore(MAX_STARTING_WORKERS);
    for (int count = 0; count < workerCount; count++) {
      List<String> gateways = new ArrayList<>(List.of(arguments[0].split(",", -1)));
      Collections.rotate(gateways, workers.size());
      Collections.shuffle(gateways.subList(1, gateways.size()), random);
      Worker worker = new Worker(arguments[1] + workers.size(), gateways.getFirst());
      workers.add(worker);
      ClientOptions options =
          ClientOptions.endpoints(
                  String.join(
                      ",", gateways.subList(0, Math.min(gateways.size(), MAX_GATEWAYS_PER_WORKER))))
              .credentials(credentials)
              .inlineCallbacks(true);
      permits.acquireUninterruptibly();
      countFailure(worker.start(options)).thenRun(permits::release);
    }
    permits.acquireUninterruptibly(MAX_STARTING_WORKERS);
    return workerCount;
  }

  private int checkWorkers(String gateway, double seconds) {
    List<Worker> selected =
        workers.stream()
            .filter(worker -> worker.lock != null)
            .filter(worker -> gateway.equals("all") || worker.preferredGateway.equals(gateway))
            .toList();
    String value = "check-" + ++checkCount;
    long startNanos = System.nanoTime();
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (Worker worker : selected) {
      long offsetNanos = (long) (seconds * 1e9 * results.size() / selected.size());
      LockSupport.parkNanos(startNanos + offsetNanos - System.nanoTime());
      results.add(countFailure(worker.writeAndObserve(value)));
    }
    results.forEach(CompletableFuture::join);
    return selected.size();
  }

  private CompletableFuture<Object> countFailure(CompletableFuture<?> step) {
    return step.handle(
        (_, failure) -> {
          if (failure != null && failureCount.getAndIncrement() == 0) {
            failure.printStackTrace();
          }
          return null;
        });
  }

  private final class Worker {
    final String name;
    final String preferredGateway;
    volatile Lock lock;
    private TenureClient client;
    private FeedReader watch;

    Worker(String name, String preferredGateway) {
      this.name = name;
      this.preferredGateway = preferredGateway;
    }

    CompletableFuture<?> start(ClientOptions options) {
      return TenureClient.connectAsync(options)
          .thenCompose(
              connected -> {
                client = connected;
                return client.watchAsync(WatchOptions.key("orders/" + name));
              })
          .thenCompose(
              opened -> {
                watch = opened;
                return client.acquireLockAsync("machines/" + name, LockOptions.defaults());
              })
          .thenAccept(
              granted -> {
                granted.onLost(lostLockCount::incrementAndGet);
                lock = granted;
              });
    }

    CompletableFuture<?> writeAndObserve(String value) {
      return client
          .putAsync("orders/" + name, value)
          .thenCompose(this::awaitVersion)
          .orTimeout(CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private CompletableFuture<Object> awaitVersion(long version) {
      return watch
          .pollAsync(Duration.ofSeconds(CHECK_TIMEOUT_SECONDS))
          .thenCompose(
              batch ->
                  batch.orElseThrow().changes().stream()
                          .anyMatch(change -> change.index() == version)
                      ? CompletableFuture.completedFuture(null)
                      : awaitVersion(version));
    }
  }
}
