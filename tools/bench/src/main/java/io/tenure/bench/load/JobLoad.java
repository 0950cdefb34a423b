package io.tenure.bench.load;

import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.bench.measure.Metric;
import io.tenure.bench.verify.Findings;
import io.tenure.bench.verify.LockTracker;
import io.tenure.bench.workload.JobSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Job cycles, each on a virtual thread. Contended jobs are shared by all shards. An uncontended job
 * has one cycle at a time.
 */
public final class JobLoad {
  private static final Reply NO_IDLE_JOB =
      Reply.ofFailure(Reply.Status.OVERLOADED, "not sent, because all of jobs.locks were in use");

  /** An estimate of a cycle's stack and values. */
  private static final int CYCLE_BYTES = 4096;

  private final LoadContext context;
  private final JobSpec spec;
  private final LockCalls lockCalls;
  private final @Nullable JobKeys keys;
  private final List<Job> contendedJobs = new ArrayList<>();
  private final Queue<Job> idleJobs = new ConcurrentLinkedQueue<>();

  /**
   * The keys that cycles access: {@code state} has one key per job, in the partition of its lock.
   */
  public record JobKeys(Keyspace state, Keyspace remote) {}

  /** {@code mayBeHeld} is true after a cycle that could not confirm its release. */
  private record Job(int index, LockTracker tracker, boolean mayBeHeld) {}

  public JobLoad(LoadContext context, LockCalls lockCalls, @Nullable JobKeys keys) {
    this.context = context;
    this.spec = context.workload.jobs;
    this.lockCalls = lockCalls;
    this.keys = keys;
  }

  public List<Future<?>> startThreads(SplittableRandom random) {
    if (!spec.isActive()) {
      return List.of();
    }
    for (int i = 0; i < spec.contendedLocks; i++) {
      contendedJobs.add(createJob(i));
    }
    for (int i = 0; i < context.shard.countOwned(context.workload.getJobLockCount()); i++) {
      idleJobs.add(createJob(spec.contendedLocks + context.shard.toGlobalIndex(i)));
    }
    return ArrivalLoop.startThreads(context, spec, 1, CYCLE_BYTES, random, CycleSource::new);
  }

  private Job createJob(int index) {
    return new Job(
        index, new LockTracker(context.namespace.getJobLock(index), context.findings), false);
  }

  private void runCycle(long intendedNanos, RandomGenerator random) throws InterruptedException {
    if (random.nextDouble() < spec.contendedFraction) {
      Cycle cycle = new Cycle(contendedJobs.get(random.nextInt(contendedJobs.size())), random);
      cycle.holdAndRelease(cycle.acquireAndWork(Metric.LOCK_WAIT, spec.maxWait, intendedNanos));
      return;
    }
    Job job = idleJobs.poll();
    if (job == null) {
      context.metrics.recordReply(Metric.LOCK_ACQUIRE, intendedNanos, NO_IDLE_JOB);
      return;
    }
    Cycle cycle = new Cycle(job, random);
    HeldLock lock =
        job.mayBeHeld
            ? cycle.takeOver()
            : cycle.acquireAndWork(Metric.LOCK_ACQUIRE, Duration.ZERO, intendedNanos);
    if (lock != null && random.nextDouble() < spec.abandonFraction) {
      HeldLock abandoned = lock;
      abandoned.abandon();
      cycle = new Cycle(job, random);
      lock = cycle.takeOver();
      if (lock != null) {
        cycle.checkWriteIsFenced(abandoned);
      }
    }
    idleJobs.add(new Job(job.index, job.tracker, !cycle.holdAndRelease(lock)));
  }

  /** One worker's attempt at a job. */
  private final class Cycle {
    private final Job job;
    private final RandomGenerator random;
    private final StoreClient client;

    Cycle(Job job, RandomGenerator random) {
      this.job = job;
      this.random = random;
      this.client = context.selectClient(random);
    }

    @Nullable HeldLock takeOver() {
      return acquireAndWork(
          Metric.LOCK_TAKEOVER, spec.period.plus(spec.maxWait), EpochClock.getNanos());
    }

    @Nullable HeldLock acquireAndWork(Metric metric, Duration waitTime, long intendedNanos) {
      HeldLock lock =
          lockCalls.acquireLock(metric, client, job.tracker, spec.period, waitTime, intendedNanos);
      if (lock != null && keys != null) {
        KeyCalls state = new KeyCalls(context, keys.state);
        KeyCalls remote = new KeyCalls(context, keys.remote);
        int remoteRank = random.nextInt(remote.getKeyCount());
        state.get(client, job.index, EpochClock.getNanos()).join();
        remote.get(client, remoteRank, EpochClock.getNanos()).join();
        state
            .put(Metric.FENCED_PUT, job.index, 0, EpochClock.getNanos(), random, lock::putFenced)
            .join();
        remote
            .put(
                Metric.FENCED_PUT_REMOTE,
                remoteRank,
                0,
                EpochClock.getNanos(),
                random,
                lock::putFenced)
            .join();
      }
      return lock;
    }

    /** Writes with the token of a holder that has a successor. The store must reject it. */
    void checkWriteIsFenced(HeldLock staleLock) {
      if (keys != null
          && new KeyCalls(context, keys.state)
              .put(
                  Metric.FENCED_PUT,
                  job.index,
                  0,
                  EpochClock.getNanos(),
                  random,
                  staleLock::putFenced)
              .join()
              .isOk()) {
        context.findings.addViolation(
            Findings.Check.STALE_FENCED_WRITE,
            "lock %s accepted a write with token %d after a later grant"
                .formatted(job.tracker.getName(), staleLock.getToken()));
      }
    }

    /** Returns whether the lock is certainly free. */
    boolean holdAndRelease(@Nullable HeldLock lock) throws InterruptedException {
      if (lock == null) {
        return false;
      }
      EpochClock.sleepUntil(
          EpochClock.getNanos() + (long) (random.nextExponential() * spec.meanHold.toNanos()));
      return lockCalls.releaseLock(job.tracker, lock);
    }
  }

  private final class CycleSource implements ArrivalLoop.OperationSource {
    private final SplittableRandom random;

    CycleSource(SplittableRandom random) {
      this.random = random;
    }

    @Override
    public CompletableFuture<?> startOperation(long intendedNanos) {
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      SplittableRandom cycleRandom = random.split();
      var _ =
          context.startVirtualThread(
              () -> {
                try {
                  runCycle(intendedNanos, cycleRandom);
                } finally {
                  done.complete(true);
                }
              });
      return done;
    }

    @Override
    public Metric selectDroppedMetric() {
      return Metric.LOCK_ACQUIRE;
    }
  }
}
