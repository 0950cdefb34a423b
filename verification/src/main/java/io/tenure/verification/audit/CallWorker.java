package io.tenure.verification.audit;

import io.tenure.verification.audit.Event.Listing;
import io.tenure.verification.audit.Request.CallType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** One thread's calls on keys, locks and leases through one interface. */
final class CallWorker {
  /** The name of the interface in the calls that present an invalid access token. */
  static final String UNAUTHORIZED = "unauthorized";

  private static final String BATCH = "http batch";
  private static final int MAX_BATCH_KEYS = 20;
  private static final int TAG_COUNT = 16;
  private static final int KEYS_PER_TAG = 3;
  private static final int LOCK_COUNT = 6;

  /** Enough keys in one partition for a snapshot of several pages. */
  private static final int COLD_KEY_COUNT = 3000;

  /** The margins of P3: twice the clock drift, and the skew. */
  private static final double CLOCK_ERROR = 0.002;

  private static final long SKEW_MILLIS = 500;

  private final String name;
  private final String prefix;
  private final Api api;
  private final Recording recording;
  private final Random random = new Random();
  private final Map<String, Long> versionsByKey = new HashMap<>();
  private long valueCount;

  CallWorker(String name, String prefix, Api api, Recording recording) {
    this.name = name;
    this.prefix = prefix;
    this.api = api;
    this.recording = recording;
  }

  /** Reads or writes a key that all workers share. */
  void accessKey() throws InterruptedException {
    String tag = prefix + "hot/{%d}/".formatted(random.nextInt(TAG_COUNT));
    int keyIndex = random.nextInt(KEYS_PER_TAG);
    Request request =
        switch (random.nextInt(10)) {
          case 0, 1 -> createWrite(CallType.PUT, tag + keyIndex);
          case 2 -> createWrite(CallType.PUT, prefix + "{cold}/" + random.nextInt(COLD_KEY_COUNT));
          case 3 -> createWrite(CallType.TRANSACTION, tag + keyIndex);
          case 4 -> Request.create(CallType.DELETE, tag + keyIndex);
          default -> Request.create(CallType.GET, tag + keyIndex);
        };
    if (request.type == CallType.TRANSACTION) {
      request.secondKey = tag + (keyIndex + 1) % KEYS_PER_TAG;
    }
    long knownVersion = versionsByKey.getOrDefault(request.key, 0L);
    if (!request.isRead()
        && random.nextInt(3) == 0
        && (request.type != CallType.DELETE || knownVersion != 0)) {
      request.expectedVersion = knownVersion;
    }
    Reply reply = recordCall(request);
    if (reply.isOk()) {
      versionsByKey.put(request.key, reply.version());
    }
    Thread.sleep(random.nextInt(40));
  }

  /** Reads or writes shared keys in one batch, which is recorded as one call for each key. */
  void accessKeys(HttpApi batchApi) throws InterruptedException {
    boolean isRead = random.nextBoolean();
    List<Request> requests =
        random
            .ints(0, TAG_COUNT * KEYS_PER_TAG)
            .distinct()
            .limit(random.nextLong(1, MAX_BATCH_KEYS + 1))
            .mapToObj(i -> prefix + "hot/{%d}/%d".formatted(i / KEYS_PER_TAG, i % KEYS_PER_TAG))
            .map(key -> isRead ? Request.create(CallType.GET, key) : createWrite(CallType.PUT, key))
            .toList();
    long startNanos = System.nanoTime();
    List<Reply> replies = batchApi.executeBatch(requests);
    long endNanos = System.nanoTime();
    for (int i = 0; i < requests.size(); i++) {
      recording.addEvent(
          new Event.Call(BATCH, requests.get(i), replies.get(i), startNanos, endNanos));
    }
    Thread.sleep(random.nextInt(200));
  }

  /** Scans the shared keys of one partition or of all. */
  void scanKeys() throws InterruptedException {
    String scanPrefix =
        prefix + "hot/" + (random.nextBoolean() ? "" : "{%d}".formatted(random.nextInt(TAG_COUNT)));
    long startNanos = System.nanoTime();
    Optional<List<Event.Row>> rows = api.scanKeys(scanPrefix);
    if (rows.isPresent()) {
      recording.addEvent(
          new Listing(Listing.Source.SCAN, scanPrefix, rows.get(), startNanos, System.nanoTime()));
    }
    Thread.sleep(500);
  }

  /** Competes for a lock, writes under it, and keeps using its token after the hold has ended. */
  void useLock() throws InterruptedException {
    int lockIndex = random.nextInt(LOCK_COUNT);
    Request acquire =
        Request.create(CallType.ACQUIRE, prefix + "{job-%d}/lock".formatted(lockIndex));
    acquire.ttlMillis = random.nextLong(1000, 3000);
    acquire.waitMillis = random.nextBoolean() ? 0 : random.nextLong(1, 3000);
    acquire.isRenewed = true;
    Reply grant = recordCall(acquire);
    if (!grant.isOk()) {
      Thread.sleep(50);
      return;
    }
    long startNanos = System.nanoTime();
    long deadlineNanos = grant.deadlineNanos();
    recordCall(Request.create(CallType.GET, getOutputKey(lockIndex)));
    for (int i = random.nextInt(10) == 0 ? 20 : 1; i > 0; i--) {
      recordCall(createFencedWrite(acquire.key, grant, lockIndex));
      Thread.sleep(random.nextInt(100));
      long renewedNanos = api.renewLock(grant);
      if (System.nanoTime() < deadlineNanos) {
        deadlineNanos = Math.max(deadlineNanos, renewedNanos);
      }
    }
    api.stopRenewals();
    boolean isAbandoned = random.nextInt(15) == 0;
    long endNanos = isAbandoned ? deadlineNanos : Math.min(deadlineNanos, System.nanoTime());
    recording.addEvent(
        new Event.Hold(acquire.key, grant.version(), startNanos, endNanos, Event.NEVER));
    if (!isAbandoned) {
      recordCall(createRelease(acquire.key, grant));
    }
    do {
      recordCall(createFencedWrite(acquire.key, grant, lockIndex));
      Thread.sleep(random.nextInt(50));
    } while (System.nanoTime() < endNanos + TimeUnit.MILLISECONDS.toNanos(isAbandoned ? 300 : 0));
  }

  /** Creates a lock, a key with a TTL or a leased key, and polls it until it has expired. */
  void awaitExpiry() throws InterruptedException {
    String tag = prefix + "{%s-%d}/".formatted(name, random.nextInt(TAG_COUNT));
    long ttlMillis = random.nextLong(1000, 6000);
    Request request =
        switch (random.nextInt(3)) {
          case 0 -> Request.create(CallType.ACQUIRE, tag + "lock");
          case 1 -> Request.create(CallType.GRANT_LEASE, tag + "leased");
          default -> createWrite(CallType.PUT, tag + "ttl");
        };
    request.ttlMillis = ttlMillis;
    // A late write of an earlier call must not replace the key.
    request.expectedVersion = request.type == CallType.PUT ? 0 : Request.ANY_VERSION;
    long startNanos = System.nanoTime();
    Reply reply = recordCall(request);
    long limitNanos = System.nanoTime() + toNanos(ttlMillis * (1 + CLOCK_ERROR) + SKEW_MILLIS);
    long deadlineNanos =
        request.type == CallType.PUT
            ? startNanos + toNanos(ttlMillis * (1 - CLOCK_ERROR))
            : reply.deadlineNanos();
    if (reply.isOk() && request.type == CallType.GRANT_LEASE) {
      Request put = createWrite(CallType.PUT, request.key);
      put.lease = reply.lease();
      put.expectedVersion = 0;
      reply = recordCall(put);
    }
    if (!reply.isOk()) {
      Thread.sleep(100);
      return;
    }
    recording.addEvent(
        new Event.Hold(request.key, reply.version(), System.nanoTime(), deadlineNanos, limitNanos));
    Request read =
        Request.create(
            request.type == CallType.ACQUIRE ? CallType.CHECK_TOKEN : CallType.GET, request.key);
    read.token = reply.version();
    Reply state;
    do {
      Thread.sleep(50);
      state = recordCall(read);
    } while (System.nanoTime() < limitNanos + toNanos(10_000)
        && state.outcome() != Reply.Outcome.STALE_TOKEN
        && !(state.isOk() && state.version() != reply.version()));
  }

  /** Attempts a write, for which the interface must have an invalid access token. */
  void writeWithoutAuthorization() throws InterruptedException {
    recordCall(UNAUTHORIZED, createWrite(CallType.PUT, prefix + "hot/{0}/0"));
    Thread.sleep(500);
  }

  /** Creates a put in the lock's partition or in another one, or a check of the token. */
  private Request createFencedWrite(String lock, Reply grant, int lockIndex) {
    Request request =
        switch (random.nextInt(3)) {
          case 0 -> Request.create(CallType.CHECK_TOKEN, lock);
          case 1 -> createWrite(CallType.PUT, lock + "-state");
          default -> createWrite(CallType.PUT, getOutputKey(lockIndex));
        };
    request.fenceLock = request.isRead() ? "" : lock;
    request.token = grant.version();
    return request;
  }

  private String getOutputKey(int lockIndex) {
    return prefix + "{output-%d}".formatted(lockIndex);
  }

  private Request createRelease(String lock, Reply grant) {
    Request request = Request.create(CallType.RELEASE, lock);
    if (random.nextBoolean()) {
      request = createWrite(CallType.TRANSACTION, lock + "-state");
      request.secondKey = lock + "-result";
      request.fenceLock = lock;
      request.releasesLock = true;
    }
    request.token = grant.version();
    return request;
  }

  private Request createWrite(CallType type, String key) {
    Request request = Request.create(type, key);
    request.value = name + "/" + valueCount++;
    return request;
  }

  private Reply recordCall(Request request) throws InterruptedException {
    return recordCall(api.getName(), request);
  }

  private Reply recordCall(String apiName, Request request) throws InterruptedException {
    long startNanos = System.nanoTime();
    Reply reply = api.execute(request);
    recording.addEvent(new Event.Call(apiName, request, reply, startNanos, System.nanoTime()));
    return reply;
  }

  private static long toNanos(double millis) {
    return (long) (millis * 1e6);
  }
}
