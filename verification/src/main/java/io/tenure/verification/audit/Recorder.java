package io.tenure.verification.audit;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedOptions;
import io.tenure.client.FeedReader;
import io.tenure.client.LockOptions;
import io.tenure.client.TenureException;
import io.tenure.client.consumer.Consumers;
import io.tenure.verification.audit.Event.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** Runs the workers on keys under a new prefix, and then reads the final state and feed. */
final class Recorder {
  private static final int KEY_WORKERS_PER_API = 6;
  private static final int LOCK_WORKERS_PER_API = 3;
  private static final int EXPIRY_WORKERS_PER_API = 3;
  private static final int READER_COUNT = 2;
  private static final int WATCHER_COUNT = 16;
  private static final int CONSUMER_INSTANCE_COUNT = 2;

  /** How long after the load the cluster may take to answer the last calls and the final reads. */
  private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(3);

  /** How long the watchers may take to get the changes that the final reader has. */
  private static final Duration WATCH_TIMEOUT = Duration.ofMinutes(1);

  private final String runName = "audit-" + UUID.randomUUID().toString().substring(0, 8);
  private final String prefix = runName + "/";
  private final String resourcePrefix = runName + "-resources/";
  private final Connections connections;
  private final Recording recording;
  private final List<Thread> threads = new ArrayList<>();
  private final List<WatchWorker> watchers = new ArrayList<>();
  private final long endNanos;

  private interface Step {
    void run() throws InterruptedException;
  }

  Recorder(Connections connections, Recording recording, Duration duration) {
    this.connections = connections;
    this.recording = recording;
    this.endNanos = System.nanoTime() + duration.toNanos();
  }

  /** Calls {@code onStart} once the workers run, and faults may begin. */
  void recordRun(Runnable onStart) throws InterruptedException {
    FeedCursor start;
    try (FeedReader reader = connections.getClient().openFeed(FeedOptions.fromLatest())) {
      start = reader.cursor();
    }
    startCallWorkers();
    if (supportsSharedLocks()) {
      startResourceWorkers();
    }
    List<FeedWorker> readers = new ArrayList<>();
    for (int i = 0; i < READER_COUNT; i++) {
      readers.add(createReader("reader-" + i, start));
      repeatStep(readers.getLast()::followFeed);
    }
    repeatStep(createReader("snapshot", start)::copySnapshot);
    ConsumerWorker consumer =
        new ConsumerWorker(
            new Consumers(connections.getClient()),
            runName,
            FeedOptions.from(start).prefix(prefix),
            recording);
    for (int i = 0; i < CONSUMER_INSTANCE_COUNT; i++) {
      repeatStep(consumer::runInstance);
    }
    for (int i = 0; i < WATCHER_COUNT; i++) {
      watchers.add(new WatchWorker(prefix, connections.createApis(), recording));
      startDaemon(watchers.getLast()::followWatches);
    }
    onStart.run();
    awaitThreads(endNanos + FINAL_TIMEOUT.toNanos());
    startThread(
        () -> readFinalState(createReader(Event.Delivery.FINAL_READER, start), readers, consumer));
    startThread(
        new FeedWorker(
                "resources", resourcePrefix, start.toString(), connections.createApis(), recording)
            ::recordResourceFeed);
    awaitThreads(System.nanoTime() + FINAL_TIMEOUT.toNanos());
  }

  private void startCallWorkers() {
    for (int i = 0; i < KEY_WORKERS_PER_API; i++) {
      connections.createApis().forEach(api -> repeatStep(createWorker(api)::accessKey));
    }
    for (int i = 0; i < LOCK_WORKERS_PER_API; i++) {
      connections.createApis().forEach(api -> repeatStep(createWorker(api)::useLock));
    }
    for (int i = 0; i < EXPIRY_WORKERS_PER_API; i++) {
      connections.createApis().forEach(api -> repeatStep(createWorker(api)::awaitExpiry));
    }
    connections.createApis().forEach(api -> repeatStep(createWorker(api)::scanKeys));
    HttpApi batchApi = connections.createHttpApi();
    CallWorker batchWorker = createWorker(batchApi);
    repeatStep(() -> batchWorker.accessKeys(batchApi));
    if (connections.isSecure()) {
      repeatStep(createWorker(connections.createHttpApi("invalid"))::writeWithoutAuthorization);
    }
  }

  /** Below feature level 3 the checks of the {@link ResourceWorker}s stay untested. */
  private boolean supportsSharedLocks() {
    try {
      connections
          .getClient()
          .acquireLock(resourcePrefix + "probe", LockOptions.defaults().shared())
          .close();
    } catch (TenureException e) {
      return e.getCode() != TenureException.Code.UNSUPPORTED_VERSION;
    }
    return true;
  }

  private void startResourceWorkers() {
    List<Function<ResourceWorker, Step>> steps =
        List.of(
            worker -> worker::sharePermits,
            worker -> worker::sharePermits,
            worker -> () -> worker.useLockSet(connections.getClient()),
            worker -> () -> worker.useLockGroup(connections.getClient()),
            worker -> worker::transferAmount,
            worker -> worker::readBalances,
            worker -> worker::rewriteLeasedKey,
            worker -> worker::swapValue,
            worker -> worker::incrementCounter,
            worker -> worker::processJobs);
    for (Function<ResourceWorker, Step> step : steps) {
      for (Api api : connections.createApis()) {
        repeatStep(
            step.apply(
                new ResourceWorker("worker-" + threads.size(), resourcePrefix, api, recording)));
      }
    }
  }

  /** Repeats the final reads until no expiry or late write has happened during them. */
  private void readFinalState(
      FeedWorker finalReader, List<FeedWorker> readers, ConsumerWorker consumer)
      throws InterruptedException {
    List<FeedEntry> finalFeed = finalReader.catchUp();
    long watchDeadlineNanos = System.nanoTime() + WATCH_TIMEOUT.toNanos();
    for (WatchWorker watcher : watchers) {
      watcher.finishWatch(finalFeed, watchDeadlineNanos);
    }
    do {
      for (FeedWorker reader : readers) {
        reader.catchUp();
      }
      consumer.catchUp();
      long startNanos = System.nanoTime();
      List<Event.Row> rows = new JavaApi(connections.getClient()).scanKeys(prefix).orElseThrow();
      recording.addEvent(
          new Listing(Listing.Source.FINAL_SCAN, prefix, rows, startNanos, System.nanoTime()));
    } while (!finalReader.catchUp().isEmpty());
    consumer.deleteConsumer();
  }

  private CallWorker createWorker(Api api) {
    return new CallWorker("worker-" + threads.size(), prefix, api, recording);
  }

  private FeedWorker createReader(String name, FeedCursor start) {
    return new FeedWorker(name, prefix, start.toString(), connections.createApis(), recording);
  }

  private void repeatStep(Step step) {
    startThread(
        () -> {
          while (System.nanoTime() < endNanos) {
            step.run();
          }
        });
  }

  private void startThread(Step step) {
    threads.add(startDaemon(step));
  }

  private Thread startDaemon(Step step) {
    Runnable task =
        () -> {
          try {
            step.run();
          } catch (InterruptedException | RuntimeException e) {
            recording.addEvent(new Event.Failure(e + " at " + List.of(e.getStackTrace())));
          }
        };
    return Thread.ofPlatform().daemon().start(task);
  }

  private void awaitThreads(long deadlineNanos) throws InterruptedException {
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        recording.addEvent(
            new Event.Failure(
                "a worker has not finished %d s after the load: %s"
                    .formatted(FINAL_TIMEOUT.toSeconds(), List.of(thread.getStackTrace()))));
        thread.interrupt();
      }
    }
    threads.clear();
  }
}
