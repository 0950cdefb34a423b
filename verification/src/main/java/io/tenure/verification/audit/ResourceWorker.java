package io.tenure.verification.audit;

import io.tenure.client.Lock;
import io.tenure.client.LockGroup;
import io.tenure.client.LockHeldException;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.verification.audit.Request.CallType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * One thread's calls on shared locks, lock sets and groups, counters, transfers, jobs and
 * transactions that read. These have a prefix of their own, because a {@link Register} has one
 * holder and unique values.
 */
final class ResourceWorker {
  static final int PERMITS = 4;
  static final long MAX_COUNTER_VALUE = 1L << 44;
  static final int MAX_ATTEMPTS = 2;
  static final String CALL_LOCKS = "call/";
  static final String LEASED_KEY = "leased";
  static final String QUEUE = "{jobs}/queue/";
  static final String DEAD_LETTERS = "{jobs}/dead/";

  private static final int LOCK_COUNT = 4;
  private static final int ACCOUNT_COUNT = 5;
  private static final long PERIOD_MILLIS = 2000;

  private static final Duration CALLBACK_TIMEOUT = Duration.ofSeconds(10);

  /** A refusal that is later than its wait by less than this has met no unavailable partition. */
  private static final Duration PROMPT_REFUSAL_TIME = Duration.ofMillis(200);

  private final String name;
  private final String prefix;
  private final Api api;
  private final Recording recording;
  private final Random random = new Random();
  private final Map<String, String> valuesByKey = new HashMap<>();
  private long valueCount;

  ResourceWorker(String name, String prefix, Api api, Recording recording) {
    this.name = name;
    this.prefix = prefix;
    this.api = api;
    this.recording = recording;
  }

  /** Holds some of a lock's permits, or the whole lock. */
  void sharePermits() throws InterruptedException {
    Request acquire = Request.create(CallType.ACQUIRE, getTag(random.nextInt(LOCK_COUNT)) + "lock");
    acquire.ttlMillis = PERIOD_MILLIS;
    acquire.waitMillis = random.nextInt(3) * 500L;
    acquire.weight = drawWeight();
    Reply grant = recordCall(acquire);
    long startNanos = System.nanoTime();
    Thread.sleep(random.nextInt(100));
    if (grant.isOk()) {
      long endNanos = Math.min(grant.deadlineNanos(), System.nanoTime());
      recording.addEvent(
          new Event.Share(acquire.key, grant.version(), acquire.weight, startNanos, endNanos));
      releaseLock(acquire.key, grant);
    }
  }

  /** Acquires two shared locks, each with a lock of this call alone that precedes it. */
  void useLockSet(TenureClient client) throws InterruptedException {
    int first = random.nextInt(LOCK_COUNT);
    Map<String, LockMode> modes = new HashMap<>();
    String callId = createValue();
    for (int index : List.of(first, (first + random.nextInt(1, LOCK_COUNT)) % LOCK_COUNT)) {
      modes.put(getTag(index) + "lock", JavaApi.toLockMode(drawWeight()));
      modes.put(getTag(index) + CALL_LOCKS + callId, LockMode.EXCLUSIVE);
    }
    Duration waitTime = Duration.ofMillis(random.nextInt(2) * 300L);
    LockOptions options = LockOptions.ttl(Duration.ofMillis(PERIOD_MILLIS)).waitUpTo(waitTime);
    long callNanos = System.nanoTime();
    try (LockSet locks = client.acquireAll(modes, options)) {
      long startNanos = System.nanoTime();
      Thread.sleep(random.nextInt(100));
      long endNanos = Math.min(locks.deadlineNanos(), System.nanoTime());
      modes.forEach(
          (lock, mode) ->
              recording.addEvent(
                  new Event.Share(
                      lock, locks.fencingToken(lock), mode.weight(), startNanos, endNanos)));
    } catch (LockHeldException _) {
      if (System.nanoTime() - callNanos < waitTime.plus(PROMPT_REFUSAL_TIME).toNanos()) {
        recordRefusal(client, modes.keySet().stream().filter(key -> key.endsWith(callId)).toList());
      }
    } catch (TenureException e) {
      JavaApi.requireTransient(e);
    }
    Thread.sleep(50);
  }

  /** Relies on locks of several partitions until their group's deadline, and then revokes one. */
  void useLockGroup(TenureClient client) throws InterruptedException {
    Semaphore callbacks = new Semaphore(0);
    try (LockGroup group = client.createLockGroup(Duration.ofMillis(PERIOD_MILLIS))) {
      group.onLost(callbacks::release);
      List<Lock> locks = new ArrayList<>();
      for (int index = random.nextInt(2); index < LOCK_COUNT; index += 2) {
        locks.add(
            client.acquireLock(
                getTag(index) + "member", LockOptions.group(group).waitUpTo(group.ttl())));
      }
      long startNanos = System.nanoTime();
      Thread.sleep(random.nextLong(2 * PERIOD_MILLIS));
      long endNanos = Math.min(group.deadlineNanos(), System.nanoTime());
      for (Lock lock : locks) {
        recording.addEvent(
            new Event.Share(
                lock.name(), lock.fencingToken(), Request.EXCLUSIVE, startNanos, endNanos));
      }
      client.revokeLease(locks.getLast().leaseId());
      Thread.sleep(PERIOD_MILLIS);
      List<String> heldLocks = locks.stream().filter(Lock::isHeld).map(Lock::name).toList();
      int callbackCount =
          callbacks.tryAcquire(CALLBACK_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              ? 1 + callbacks.availablePermits()
              : 0;
      recording.addEvent(new Event.LostGroup(callbackCount, heldLocks));
    } catch (TenureException e) {
      if (e.getCode() != TenureException.Code.LOCK_HELD
          && e.getCode() != TenureException.Code.LEASE_NOT_FOUND) {
        JavaApi.requireTransient(e);
      }
    }
  }

  /** Moves a random amount, which identifies the call in the feed, between two hash tags. */
  void transferAmount() throws InterruptedException {
    List<String> accounts = shuffleAccounts();
    Request transfer = Request.create(CallType.TRANSFER, accounts.getFirst());
    transfer.secondKey = accounts.getLast();
    transfer.delta = random.nextLong(1, MAX_COUNTER_VALUE);
    recordCall(transfer);
    Thread.sleep(random.nextInt(100));
  }

  void readBalances() throws InterruptedException {
    Request read = Request.create(CallType.GET_ATOMICALLY, "");
    read.keys = shuffleAccounts();
    if (random.nextBoolean()) {
      read.keys.add(getTag(random.nextInt(ACCOUNT_COUNT)) + LEASED_KEY);
    }
    recordCall(read);
    Thread.sleep(random.nextInt(100));
  }

  /**
   * Writes random values under a lease that is not renewed. An atomic read of that key can have no
   * intents, and uses read locks.
   */
  void rewriteLeasedKey() throws InterruptedException {
    Request grant =
        Request.create(CallType.GRANT_LEASE, getTag(random.nextInt(ACCOUNT_COUNT)) + LEASED_KEY);
    grant.ttlMillis = PERIOD_MILLIS;
    Reply lease = recordCall(grant);
    do {
      if (lease.isOk()) {
        Request put = Request.create(CallType.PUT, grant.key);
        put.value = Long.toString(random.nextLong(1, MAX_COUNTER_VALUE));
        put.lease = lease.lease();
        recordCall(put);
      }
      Thread.sleep(random.nextInt(400));
    } while (lease.isOk() && System.nanoTime() < lease.deadlineNanos());
  }

  /** Replaces a value and gets the previous one, at times on the condition of its last own one. */
  void swapValue() throws InterruptedException {
    Request swap = Request.create(CallType.SWAP, getTag(random.nextInt(LOCK_COUNT)) + "value");
    swap.value = createValue();
    swap.expectedValue = random.nextBoolean() ? "" : valuesByKey.getOrDefault(swap.key, "");
    if (recordCall(swap).isOk()) {
      valuesByKey.put(swap.key, swap.value);
    }
    Thread.sleep(random.nextInt(60));
  }

  /** Adds a random delta, which identifies the call in the feed. */
  void incrementCounter() throws InterruptedException {
    Request increment = Request.create(CallType.INCREMENT, prefix + "counter");
    increment.delta = random.nextLong(-MAX_COUNTER_VALUE, MAX_COUNTER_VALUE);
    recordCall(increment);
    Thread.sleep(random.nextInt(60));
  }

  /** Submits a job whose value is its key, and fails attempts until the jobs are dead letters. */
  void processJobs() throws InterruptedException {
    Request put = Request.create(CallType.PUT, prefix + QUEUE + createValue());
    put.value = put.key;
    put.delayMillis = random.nextBoolean() ? 0 : random.nextLong(1, 2000);
    recordCall(put);
    for (int i = 0; i <= MAX_ATTEMPTS; i++) {
      Request claim = Request.create(CallType.CLAIM, prefix + QUEUE);
      claim.secondKey = prefix + DEAD_LETTERS;
      claim.ttlMillis = PERIOD_MILLIS;
      Reply job = recordCall(claim);
      if (job.isOk() && job.version() != 0) {
        releaseLock(job.value(), job);
      }
      Thread.sleep(random.nextInt(200));
    }
  }

  private void recordRefusal(TenureClient client, List<String> ownLocks) {
    try {
      recording.addEvent(
          new Event.RefusedSet(
              ownLocks.stream().filter(lock -> client.getLockInfo(lock).isPresent()).toList()));
    } catch (TenureException e) {
      JavaApi.requireTransient(e);
    }
  }

  private void releaseLock(String lock, Reply grant) throws InterruptedException {
    Request release = Request.create(CallType.RELEASE, lock);
    release.token = grant.version();
    recordCall(release);
  }

  private List<String> shuffleAccounts() {
    List<String> accounts = new ArrayList<>();
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      accounts.add(getTag(index) + "balance");
    }
    Collections.shuffle(accounts, random);
    return accounts;
  }

  private int drawWeight() {
    return random.nextInt(6) == 0 ? Request.EXCLUSIVE : random.nextInt(1, PERMITS);
  }

  private String getTag(int index) {
    return prefix + "{resource-%d}/".formatted(index);
  }

  private String createValue() {
    return name + "-" + valueCount++;
  }

  private Reply recordCall(Request request) throws InterruptedException {
    long startNanos = System.nanoTime();
    Reply reply = api.execute(request);
    recording.addEvent(new Event.ResourceCall(request, reply, startNanos, System.nanoTime()));
    return reply;
  }
}
