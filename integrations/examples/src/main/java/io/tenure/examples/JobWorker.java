package io.tenure.examples;

import io.tenure.client.ConditionFailedException;
import io.tenure.client.KeyValue;
import io.tenure.client.Lock;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockOptions;
import io.tenure.client.StaleTokenException;
import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs queued jobs on a {@link Machine}. Each step of a submission runs once, however many workers
 * compete, crash or pause. Writing a job's key again replaces its submission.
 */
public final class JobWorker {
  private static final String QUEUE_PREFIX = "queue/";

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
  public static void main(String[] arguments) throws InterruptedException {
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
   * Runs the jobs under the keys {@code queue/{JOB}}, whose values are comma-separated steps, until
   * none is left.
   */
  public void drainQueue() throws InterruptedException {
    for (List<KeyValue> jobs = client.scan(QUEUE_PREFIX).nextPage();
        !jobs.isEmpty();
        jobs = client.scan(QUEUE_PREFIX).nextPage()) {
      jobs.forEach(job -> tryRunJob(job.key().substring(QUEUE_PREFIX.length())));
      Thread.sleep(100);
    }
  }

  /** {@code job} is a hash tag, so its keys and its lock share a partition. */
  private void tryRunJob(String job) {
    try (Lock lock = client.acquireLock("lock/" + job, lockOptions)) {
      // Another worker may have finished the job since the scan.
      Optional<KeyValue> specification = client.get(QUEUE_PREFIX + job);
      if (specification.isEmpty()) {
        return;
      }
      long token = lock.fencingToken();
      long version = specification.get().version();
      String[] steps = specification.get().valueAsString().split(",", -1);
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
          .put("done/" + job, specification.get().value())
          .release(lock)
          .commit();
    } catch (LockHeldException exception) {
      // Another worker runs this job.
    } catch (ConditionFailedException exception) {
      // The job was submitted again while it ran, and stays queued.
    } catch (Machine.FencedException | StaleTokenException exception) {
      progressListener.accept("%s: lock lost: %s".formatted(job, exception.getMessage()));
    }
  }
}
