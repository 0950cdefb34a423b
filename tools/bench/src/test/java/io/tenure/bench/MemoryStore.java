package io.tenure.bench;

import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Driver;
import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.measure.EpochClock;
import io.tenure.history.Fingerprints;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A store in memory that is correct unless it is given a {@link Fault}. */
final class MemoryStore implements Driver {
  /** A fault affects every this-many-th opportunity. */
  private static final int FAULT_INTERVAL = 7;

  private final List<Partition> partitions;
  private final Map<String, Semaphore> locks = new ConcurrentHashMap<>();
  private final AtomicLong opportunityCount = new AtomicLong();
  private volatile boolean feedEnabled;
  volatile Fault fault;

  enum Fault {
    NONE,
    /** Legal: puts fail with an unknown outcome, and half of them take effect. */
    UNKNOWN_OUTCOME,
    /** Legal: puts are refused. */
    OVERLOAD,
    STALE_READ,
    CORRUPT_READ,
    ABSENT_READ,
    FORGET_WRITE,
    APPLY_TWICE,
    APPLY_REFUSED,
    GRANT_HELD_LOCK,
    REUSE_TOKEN,
    EXPIRE_EARLY,
    IGNORE_FENCE,
    FEED_GAP,
    FEED_DUPLICATE,
    FEED_REORDER,
    FEED_OMITS_RELEASES_FOR_ONE_READER,
    FEED_RESUME_SKIPS,
    FEED_FAILURE
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(long index, ChangeStream.Kind kind, String key, byte[] value) {}

  private final class Partition {
    final Map<String, Entry> values = new ConcurrentHashMap<>();
    final Map<String, Entry> previousValues = new ConcurrentHashMap<>();
    private final List<Entry> log = new ArrayList<>();
    private long lastIndex;

    synchronized long append(ChangeStream.Kind kind, String key, byte[] value) {
      Entry entry = new Entry(++lastIndex, kind, key, value);
      if (feedEnabled) {
        log.add(entry);
      }
      if (kind == ChangeStream.Kind.DELETE) {
        values.remove(key);
      } else if (kind == ChangeStream.Kind.PUT && !shouldInjectFault(Fault.FORGET_WRITE, key)) {
        previousValues.put(key, Objects.requireNonNullElse(values.put(key, entry), entry));
      }
      return lastIndex;
    }

    synchronized List<Entry> readLog(int offset) {
      return new ArrayList<>(log.subList(Math.min(offset, log.size()), log.size()));
    }
  }

  MemoryStore(int partitionCount, Fault fault) {
    this.partitions = IntStream.range(0, partitionCount).mapToObj(_ -> new Partition()).toList();
    this.fault = fault;
  }

  @Override
  public String getName() {
    return "memory";
  }

  @Override
  public StoreClient connect(ConnectOptions connection, int clientId) {
    return new Client(clientId);
  }

  private boolean shouldInjectFault(Fault candidate, String key) {
    return fault == candidate
        && !key.contains("_control/")
        && opportunityCount.getAndIncrement() % FAULT_INTERVAL == 0;
  }

  private Partition getPartition(String key) {
    return partitions.get(
        Math.floorMod(Fingerprints.extendHash(0, key.hashCode()), partitions.size()));
  }

  private final class Client implements StoreClient {
    private final int clientId;
    private final Set<Grant> grants = ConcurrentHashMap.newKeySet();
    private int openCount;

    Client(int clientId) {
      this.clientId = clientId;
    }

    @Override
    public CompletableFuture<Reply> get(String key) {
      Partition partition = getPartition(key);
      Entry entry =
          (shouldInjectFault(Fault.STALE_READ, key) ? partition.previousValues : partition.values)
              .get(key);
      if (entry == null || shouldInjectFault(Fault.ABSENT_READ, key)) {
        return CompletableFuture.completedFuture(Reply.ofVersion(0));
      }
      byte[] value = entry.value.clone();
      if (shouldInjectFault(Fault.CORRUPT_READ, key)) {
        value[value.length - 1] ^= 1;
      }
      return CompletableFuture.completedFuture(Reply.ofValue(entry.index, value));
    }

    @Override
    public CompletableFuture<Reply> put(String key, byte[] value) {
      Reply failure = null;
      int applyCount = shouldInjectFault(Fault.APPLY_TWICE, key) ? 2 : 1;
      if (shouldInjectFault(Fault.OVERLOAD, key) || shouldInjectFault(Fault.APPLY_REFUSED, key)) {
        failure = Reply.ofFailure(Reply.Status.OVERLOADED, "injected overload");
        applyCount = fault == Fault.OVERLOAD ? 0 : 1;
      } else if (shouldInjectFault(Fault.UNKNOWN_OUTCOME, key)) {
        failure = Reply.ofFailure(Reply.Status.UNKNOWN, "injected timeout");
        applyCount = value[0] & 1;
      }
      long version = 0;
      for (int i = 0; i < applyCount; i++) {
        version = getPartition(key).append(ChangeStream.Kind.PUT, key, value);
      }
      return CompletableFuture.completedFuture(
          failure == null ? Reply.ofVersion(version) : failure);
    }

    @Override
    public CompletableFuture<Reply> compareAndSet(String key, long expectedVersion, byte[] value) {
      Partition partition = getPartition(key);
      synchronized (partition) {
        Entry entry = partition.values.get(key);
        return (entry == null ? 0 : entry.index) == expectedVersion
            ? put(key, value)
            : CompletableFuture.completedFuture(Reply.REJECTED);
      }
    }

    @Override
    public CompletableFuture<Reply> delete(String key) {
      Partition partition = getPartition(key);
      synchronized (partition) {
        return CompletableFuture.completedFuture(
            Reply.ofVersion(
                partition.values.containsKey(key)
                    ? partition.append(ChangeStream.Kind.DELETE, key, new byte[0])
                    : 0));
      }
    }

    @Override
    public CompletableFuture<Reply> acquireLock(
        String name, Duration leasePeriod, Duration waitTime) {
      Semaphore lock =
          shouldInjectFault(Fault.GRANT_HELD_LOCK, name)
              ? new Semaphore(1)
              : locks.computeIfAbsent(name, _ -> new Semaphore(1, true));
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      Thread.startVirtualThread(
          () -> {
            try {
              reply.complete(
                  lock.tryAcquire(
                          name.contains("_control/") ? 0 : waitTime.toNanos(), TimeUnit.NANOSECONDS)
                      ? Reply.ofLock(new Grant(this, name, lock, leasePeriod))
                      : Reply.REJECTED);
            } catch (InterruptedException e) {
              reply.completeExceptionally(e);
            }
          });
      return reply;
    }

    @Override
    public ChangeStream.Position fetchLatestPosition() {
      feedEnabled = true;
      return new ChangeStream.Position(
          new Stream(
                  clientId,
                  partitions.stream().mapToInt(partition -> partition.readLog(0).size()).toArray())
              .saveCursor(),
          0,
          0);
    }

    @Override
    public ChangeStream openFeed(ChangeStream.Position start) {
      int skipCount = openCount++ > 0 && fault == Fault.FEED_RESUME_SKIPS ? 1 : 0;
      return new Stream(
          clientId,
          start
              .cursor()
              .lines()
              .mapToInt(offset -> Integer.parseInt(offset) + skipCount)
              .toArray());
    }

    @Override
    public long getReopenedConnectionCount() {
      return 0;
    }

    @Override
    public void close() {
      grants.forEach(Grant::end);
    }
  }

  private final class Grant implements HeldLock {
    private final Client client;
    private final String name;
    private final Semaphore lock;
    private final Duration leasePeriod;
    private final long token;
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile long deadlineNanos = Long.MAX_VALUE;

    Grant(Client client, String name, Semaphore lock, Duration leasePeriod) {
      this.client = client;
      this.name = name;
      this.lock = lock;
      this.leasePeriod = leasePeriod;
      long index = getPartition(name).append(ChangeStream.Kind.LOCK_GRANT, name, new byte[0]);
      this.token = shouldInjectFault(Fault.REUSE_TOKEN, name) ? 1 : index;
      client.grants.add(this);
    }

    void end() {
      if (ended.compareAndSet(false, true)) {
        client.grants.remove(this);
        getPartition(name).append(ChangeStream.Kind.LOCK_RELEASE, name, new byte[0]);
        lock.release();
      }
    }

    @Override
    public long getToken() {
      return token;
    }

    @Override
    public boolean isHeld() {
      return EpochClock.getNanos() < deadlineNanos;
    }

    @Override
    public CompletableFuture<Reply> putFenced(String key, byte[] value) {
      return ended.get() && fault != Fault.IGNORE_FENCE
          ? CompletableFuture.completedFuture(Reply.REJECTED)
          : client.put(key, value);
    }

    @Override
    public CompletableFuture<Reply> release() {
      deadlineNanos = 0;
      end();
      return CompletableFuture.completedFuture(Reply.ofVersion(0));
    }

    @Override
    public void abandon() {
      // The lease is near its end, which keeps tests short.
      long remainingNanos = leasePeriod.toNanos() / 10;
      deadlineNanos =
          EpochClock.getNanos()
              + (fault == Fault.EXPIRE_EARLY ? leasePeriod.toNanos() : remainingNanos);
      CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS).execute(this::end);
    }

    @Override
    public void onLost(Runnable listener) {}

    @Override
    public void onRenewed(LongConsumer listener) {}
  }

  private final class Stream implements ChangeStream {
    private final int readerId;
    private final int[] offsets;

    Stream(int readerId, int[] offsets) {
      this.readerId = readerId;
      this.offsets = offsets;
    }

    @Override
    public void poll(Duration timeout, Listener listener) throws InterruptedException {
      Thread.sleep(10);
      deliverAll(listener);
    }

    @Override
    public void drain(Position end, Listener listener) throws IOException {
      if (fault == Fault.FEED_FAILURE) {
        throw new IOException("injected feed failure");
      }
      deliverAll(listener);
    }

    private void deliverAll(Listener listener) {
      for (int partition = 0; partition < offsets.length; partition++) {
        List<Entry> entries = partitions.get(partition).readLog(offsets[partition]);
        offsets[partition] += entries.size();
        for (Entry entry : fault == Fault.FEED_REORDER ? entries.reversed() : entries) {
          for (int i = 0; i < countDeliveries(entry); i++) {
            listener.onChange(partition, entry.index, entry.kind, entry.key, entry.value);
          }
        }
      }
      listener.onBatchEnd();
    }

    /**
     * Gaps and duplicates are the same for every reader, so only the comparison with the writes
     * finds them.
     */
    private int countDeliveries(Entry entry) {
      boolean selected = entry.kind == Kind.PUT && entry.index % FAULT_INTERVAL == 0;
      return switch (fault) {
        case FEED_GAP -> selected ? 0 : 1;
        case FEED_DUPLICATE -> selected ? 2 : 1;
        case FEED_OMITS_RELEASES_FOR_ONE_READER ->
            readerId == 1 && entry.kind == Kind.LOCK_RELEASE ? 0 : 1;
        default -> 1;
      };
    }

    @Override
    public String saveCursor() {
      return String.join("\n", Arrays.stream(offsets).mapToObj(Integer::toString).toList());
    }

    @Override
    public void close() {}
  }
}
