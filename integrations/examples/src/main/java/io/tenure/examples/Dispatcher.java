package io.tenure.examples;

import io.tenure.client.ClaimedKey;
import io.tenure.client.DeadLetterPolicy;
import io.tenure.client.KeyValue;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Runs jobs that each need several resources to themselves, and one of the furnace's slots. A job's
 * value lists its resources, such as {@code machine-1,tool-7}. Any number of dispatchers can run.
 */
public final class Dispatcher {
  static final String QUEUE_PREFIX = "{orders}/queue/";
  static final String DONE_PREFIX = "{orders}/done/";
  static final String FURNACE = "furnace";
  static final int FURNACE_SLOT_COUNT = 3;
  static final DeadLetterPolicy DEAD_LETTER = new DeadLetterPolicy(3, "{orders}/dead/");

  private static final LockOptions CLAIM =
      LockOptions.ttl(Duration.ofSeconds(10)).waitUpTo(Duration.ofMillis(500));
  private static final LockOptions RESOURCES =
      LockOptions.ttl(Duration.ofSeconds(10)).waitUpTo(Duration.ofMinutes(1));

  private final TenureClient client;
  private final BiConsumer<KeyValue, LockSet> jobRunner;

  public Dispatcher(TenureClient client, BiConsumer<KeyValue, LockSet> jobRunner) {
    this.client = client;
    this.jobRunner = jobRunner;
  }

  /** Takes the endpoints as its argument, and exits when no job is left to claim. */
  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: Dispatcher HOST:PORT,...");
      System.exit(2);
    }
    try (TenureClient client = TenureClient.connect(arguments[0])) {
      new Dispatcher(
              client,
              (job, locks) -> System.out.println(job.key() + " runs with " + locks.grants()))
          .drainQueue();
    }
  }

  public void drainQueue() {
    for (Optional<ClaimedKey> claim = client.claimNext(QUEUE_PREFIX, CLAIM, DEAD_LETTER);
        claim.isPresent();
        claim = client.claimNext(QUEUE_PREFIX, CLAIM, DEAD_LETTER)) {
      try (ClaimedKey job = claim.get()) {
        runJob(job);
      } catch (RuntimeException failure) {
        // An unfinished job is claimed again, until it moves to the dead-letter prefix.
        System.err.println(failure);
      }
    }
  }

  private void runJob(ClaimedKey job) {
    KeyValue entry = job.entry();
    Map<String, LockMode> modesByName = new LinkedHashMap<>();
    for (String resource : entry.valueAsString().split(",", -1)) {
      modesByName.put("resource/" + resource, LockMode.EXCLUSIVE);
    }
    modesByName.put(FURNACE, LockMode.ofPermits(FURNACE_SLOT_COUNT));
    try (LockSet locks = client.acquireAll(modesByName, RESOURCES)) {
      jobRunner.accept(entry, locks);
      client
          .transaction()
          .fencedBy(locks)
          .ifVersion(entry.key(), entry.version())
          .delete(entry.key())
          .put(DONE_PREFIX + entry.key().substring(QUEUE_PREFIX.length()), entry.value())
          .release(job.lock())
          .commit();
    }
  }
}
