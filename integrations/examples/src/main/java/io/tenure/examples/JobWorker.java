package io.tenure.examples;

import io.tenure.client.ClaimedKey;
import io.tenure.client.ConditionFailedException;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockOptions;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.ScanOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs queued jobs on a {@link Machine}. Each step of a submission runs once, however many workers
 * compete, crash or pause. Writing a job's key again replaces its submission.
 */
public final class JobWorker {
  private static final String QUEUE_PREFIX = "{jobs}/queue/";
  private static final String DONE_PREFIX = "{jobs}/done/";

  private final TenureClient client;
  private final Machine machine;
  private final LockOptions lockOptions;
  private final Consumer<String> progressListener;

  public JobWorker(
      TenureClient client,
      Machine machine,
      LockOptions lockOptions,
      Consumer<String> progressListener) {
    this.client = client;
    this.machine = machine;
    this.lockOptions = lockOptions;
    this.progressListener = progressListener;
  }

  /** Takes the endpoints as its argument, and exits when the queue is empty. */
  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: JobWorker HOST:PORT,...");
      System.exit(2);
    }
    try (TenureClient client = TenureClient.connect(arguments[0])) {
      new JobWorker(
              client, new Machine(), LockOptions.ttl(Duration.ofSeconds(10)), System.out::println)
          .drainQueue();
    }
  }

  /**
   * Runs the jobs under the keys {@code {jobs}/queue/JOB}, whose values are comma-separated steps,
   * until none is left.
   */
  public void drainQueue() {
    LockOptions options = lockOptions.waitUpTo(Duration.ofMillis(500));
    while (true) {
      try {
        Optional<ClaimedKey> claim = client.claimNext(QUEUE_PREFIX, options);
        if (claim.isPresent()) {
          runJob(claim.get().entry(), claim.get().lock());
        } else if (client
            .scan(QUEUE_PREFIX, ScanOptions.defaults().limit(1))
            .nextPage()
            .isEmpty()) {
          return; // No other worker has a job that could return to the queue.
        }
      } catch (OutcomeUnknownException exception) {
        // An unfinished job stays in the queue, and is claimed again.
        progressListener.accept("retrying: " + exception.getMessage());
      }
    }
  }

  private void runJob(KeyValue specification, Lock lock) {
    String job = specification.key().substring(QUEUE_PREFIX.length());
    try (lock) {
      long token = lock.fencingToken();
      long version = specification.version();
      String[] steps = specification.valueAsString().split(",", -1);
      for (int index = machine.claimJob(job, version, token); index < steps.length; index++) {
        if (!lock.isHeld()) {
          return;
        }
        // A pause here can outlast the lease, so the machine must check the token too.
        progressListener.accept("%s: %s with token %d".formatted(job, steps[index], token));
        machine.executeStep(job, steps[index], token);
      }
      client
          .transaction()
          .ifVersion(QUEUE_PREFIX + job, version)
          .delete(QUEUE_PREFIX + job)
          .put(DONE_PREFIX + job, specification.value())
          .release(lock)
          .commit();
    } catch (ConditionFailedException exception) {
      // The job was submitted again while it ran, and stays queued.
    } catch (Machine.FencedException | StaleTokenException exception) {
      progressListener.accept("%s: lock lost: %s".formatted(job, exception.getMessage()));
    }
  }
}
