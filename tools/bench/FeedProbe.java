import io.tenure.client.Change;
import io.tenure.client.ClientOptions;
import io.tenure.client.Credentials;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the writer and the readers of {@code bench/feed-readers}. Arguments: the nodes, the security
 * directory and the puts per second. Each line of input is a command, whose answer is one line.
 *
 * <ul>
 *   <li>{@code open ENDPOINTS WHOLE_COUNT PREFIX_COUNT} replaces the readers. Each has its own
 *       client, and reads everything or one of 100 prefixes.
 *   <li>{@code write SECONDS} writes, and answers with the lag's p50, p99 and maximum in ms, and
 *       the number of readers that did not get exactly their puts.
 * </ul>
 */
public final class FeedProbe {
  private static final int PREFIX_COUNT = 100;
  private static final int KEYS_PER_PREFIX = 1_000;
  private static final int VALUE_BYTES = 512;
  private static final int MAX_PENDING_PUTS = 10_000;
  private static final int MAX_LAG_MILLIS = 60_000;
  private static final int EVERY_PREFIX = -1;

  private final Credentials credentials;
  private final TenureClient writer;
  private final int putsPerSecond;
  private final List<Reader> readers = new ArrayList<>();
  private final Random random = new Random();

  /** The sum of the versions of each prefix's puts, since the readers were opened. */
  private final AtomicLongArray versionSums = new AtomicLongArray(PREFIX_COUNT);

  private volatile AtomicLongArray countsByLagMillis = new AtomicLongArray(MAX_LAG_MILLIS + 1);

  private FeedProbe(String[] arguments) {
    credentials =
        Credentials.certificate(
            Path.of(arguments[1], "ca.pem"), Path.of(arguments[1], "admin.pem"));
    writer = connectTo(arguments[0]);
    putsPerSecond = Integer.parseInt(arguments[2]);
  }

  public static void main(String[] arguments) throws IOException {
    FeedProbe probe = new FeedProbe(arguments);
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] words = line.split(" ", -1);
      if (words[0].equals("open")) {
        probe.openReaders(words[1], Integer.parseInt(words[2]), Integer.parseInt(words[3]));
        System.out.println("opened");
      } else {
        probe.writeFor(Integer.parseInt(words[1]));
        System.out.println(probe.formatReport());
      }
    }
    Runtime.getRuntime().halt(0);
  }

  private TenureClient connectTo(String endpoints) {
    return TenureClient.connect(ClientOptions.endpoints(endpoints).credentials(credentials));
  }

  private void openReaders(String endpoints, int wholeCount, int prefixCount) {
    readers.forEach(reader -> reader.client.close());
    readers.clear();
    for (int prefix = 0; prefix < PREFIX_COUNT; prefix++) {
      versionSums.set(prefix, 0);
    }
    for (int index = -wholeCount; index < prefixCount; index++) {
      readers.add(
          new Reader(connectTo(endpoints), index < 0 ? EVERY_PREFIX : index % PREFIX_COUNT));
    }
  }

  private void writeFor(int seconds) {
    countsByLagMillis = new AtomicLongArray(MAX_LAG_MILLIS + 1);
    Semaphore permits = new Semaphore(MAX_PENDING_PUTS);
    byte[] randomHalf = new byte[VALUE_BYTES / 2];
    long startNanos = System.nanoTime();
    for (long count = 0; count < (long) seconds * putsPerSecond; count++) {
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(count) / putsPerSecond;
      if (dueNanos > System.nanoTime()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
      int prefix = random.nextInt(PREFIX_COUNT);
      random.nextBytes(randomHalf);
      byte[] value = Arrays.copyOf(randomHalf, VALUE_BYTES);
      ByteBuffer.wrap(value).putLong(dueNanos);
      permits.acquireUninterruptibly();
      var _ =
          writer
              .putAsync(prefix + "/" + random.nextInt(KEYS_PER_PREFIX), value)
              .thenAccept(version -> versionSums.addAndGet(prefix, version))
              .whenComplete((_, _) -> permits.release());
    }
    permits.acquireUninterruptibly(MAX_PENDING_PUTS);
  }

  private String formatReport() {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
    while (!readers.stream().allMatch(Reader::hasAllPuts) && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
    }
    return "%d %d %d %d"
        .formatted(
            computeLagMillis(0.5),
            computeLagMillis(0.99),
            computeLagMillis(1),
            readers.stream().filter(reader -> !reader.hasAllPuts()).count());
  }

  private int computeLagMillis(double quantile) {
    long totalCount = 0;
    for (int millis = 0; millis <= MAX_LAG_MILLIS; millis++) {
      totalCount += countsByLagMillis.get(millis);
    }
    int millis = 0;
    for (long count = countsByLagMillis.get(0); count < quantile * totalCount; ) {
      count += countsByLagMillis.get(++millis);
    }
    return millis;
  }

  private final class Reader {
    final TenureClient client;
    private final int prefix;
    private final FeedReader feed;
    private final AtomicLong versionSum = new AtomicLong();

    Reader(TenureClient client, int prefix) {
      this.client = client;
      this.prefix = prefix;
      feed =
          client.openFeed(
              FeedOptions.fromLatest().prefix(prefix == EVERY_PREFIX ? "" : prefix + "/"));
      pollNextBatch();
    }

    boolean hasAllPuts() {
      long expectedSum = 0;
      for (int index = 0; index < PREFIX_COUNT; index++) {
        expectedSum += prefix == EVERY_PREFIX || prefix == index ? versionSums.get(index) : 0;
      }
      return versionSum.get() == expectedSum;
    }

    private void pollNextBatch() {
      var _ =
          feed.pollAsync(Duration.ofSeconds(10))
              .thenAccept(
                  batch -> {
                    batch.ifPresent(present -> countChanges(present.changes()));
                    if (!feed.isFinished()) {
                      pollNextBatch();
                    }
                  });
    }

    private void countChanges(List<Change> changes) {
      long nowNanos = System.nanoTime();
      for (Change change : changes) {
        long lagMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - change.valueBuffer().getLong());
        countsByLagMillis.incrementAndGet(Math.clamp(lagMillis, 0, MAX_LAG_MILLIS));
        versionSum.addAndGet(change.index());
      }
    }
  }
}
