package io.tenure.bench.greedy;

import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The greedy clients of {@code bench/stress}, which runs this source file on the jars of the
 * checkout that it measures. It prepares, prints a line, waits for one, runs, and prints its
 * counts.
 *
 * <p>Arguments: {@code ENDPOINTS BEHAVIOR SECONDS CLIENT_COUNT LOAD VALUE_BYTES KEY_COUNT}. {@code
 * LOAD} is each client's calls in flight, or its calls per second for {@code open-put}.
 */
public final class GreedyClients {
  static final String KEY_PREFIX = "greedy/";

  final List<String> endpoints;
  final int clientCount;
  final int load;
  final byte[] value;
  final int keyCount;
  private final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
  private volatile long endNanos;

  private GreedyClients(String[] arguments) {
    endpoints = List.of(arguments[0].split(",", -1));
    clientCount = Integer.parseInt(arguments[3]);
    load = Integer.parseInt(arguments[4]);
    value = new byte[Integer.parseInt(arguments[5])];
    new SplittableRandom(1).nextBytes(value);
    keyCount = Integer.parseInt(arguments[6]);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    GreedyClients clients = new GreedyClients(arguments);
    String behavior = arguments[1];
    int seconds = Integer.parseInt(arguments[2]);
    if (behavior.equals("get") || behavior.equals("unread")) {
      clients.preloadKeys();
    }
    List<Runnable> tasks =
        IntStream.range(0, clients.clientCount)
            .mapToObj(index -> clients.createTask(behavior, index))
            .toList();
    System.out.println("ready");
    if (System.in.read() < 0) {
      Runtime.getRuntime().halt(1);
    }
    clients.endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    tasks.forEach(Thread::startVirtualThread);
    Thread.sleep(TimeUnit.SECONDS.toMillis(seconds));
    System.out.println(
        clients.counts.entrySet().stream()
            .map(count -> count.getValue().sum() / seconds + "/s " + count.getKey())
            .collect(Collectors.joining(", ")));
    System.in.read(); // The backlog of the clients belongs to the recovery.
    Runtime.getRuntime().halt(0);
  }

  boolean isRunning() {
    return System.nanoTime() < endNanos;
  }

  void countEvent(String name) {
    counts.computeIfAbsent(name, _ -> new LongAdder()).increment();
  }

  private Runnable createTask(String behavior, int index) {
    return switch (behavior) {
      case "get", "put", "open-put" -> {
        TenureClient client = TenureClient.connect(String.join(",", endpoints));
        yield () -> runClient(client, behavior, new SplittableRandom(index));
      }
      default -> new RawClient(this, behavior, index)::runUntilEnd;
    };
  }

  private void preloadKeys() {
    try (TenureClient client = TenureClient.connect(String.join(",", endpoints))) {
      List<CompletableFuture<Long>> puts = new ArrayList<>();
      for (int index = 0; index < keyCount; index++) {
        puts.add(client.putAsync(KEY_PREFIX + index, value));
        if (puts.size() * (value.length + 1024L) > 2 << 20 || index == keyCount - 1) {
          puts.forEach(CompletableFuture::join);
          puts.clear();
        }
      }
    }
  }

  private void runClient(TenureClient client, String behavior, SplittableRandom random) {
    boolean openLoop = behavior.equals("open-put");
    Semaphore permits = new Semaphore(openLoop ? Integer.MAX_VALUE : load);
    long startNanos = System.nanoTime() + random.nextLong(1_000_000_000L / load + 1);
    for (long callCount = 0; isRunning(); callCount++) {
      permits.acquireUninterruptibly();
      if (openLoop) {
        LockSupport.parkNanos(startNanos + callCount * 1_000_000_000L / load - System.nanoTime());
      }
      String key = KEY_PREFIX + random.nextInt(keyCount);
      CompletableFuture<?> call =
          behavior.equals("get") ? client.getAsync(key) : client.putAsync(key, value);
      var _ =
          call.whenComplete(
              (_, failure) -> {
                countEvent(failure == null ? "ok" : describeFailure(failure));
                permits.release();
              });
    }
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof TenureException
        ? cause.getClass().getSimpleName().replace("Exception", "")
        : String.valueOf(cause);
  }
}
