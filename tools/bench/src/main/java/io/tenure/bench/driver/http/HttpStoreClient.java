package io.tenure.bench.driver.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.driver.HeldLock;
import io.tenure.bench.driver.Reply;
import io.tenure.bench.driver.StoreClient;
import io.tenure.history.HistoryClock;
import io.tenure.protocol.LeaseIds;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Runs each call on a virtual thread. */
final class HttpStoreClient implements StoreClient {
  private static final Executor THREADS = Thread::startVirtualThread;
  private static final byte[] NO_BODY = {};

  private final HttpCalls calls;
  private final Set<HttpLock> renewedLocks = ConcurrentHashMap.newKeySet();

  HttpStoreClient(HttpCalls calls) {
    this.calls = calls;
  }

  @Override
  public CompletableFuture<Reply> get(String key) {
    return startCall("GET", formatKeyPath(key), NO_BODY);
  }

  @Override
  public CompletableFuture<Reply> put(String key, byte[] value) {
    return startCall("PUT", formatKeyPath(key), value);
  }

  @Override
  public CompletableFuture<Reply> compareAndSet(String key, long expectedVersion, byte[] value) {
    return startCall("PUT", formatKeyPath(key) + "?if_version=" + expectedVersion, value);
  }

  @Override
  public CompletableFuture<Reply> delete(String key) {
    return startCall("DELETE", formatKeyPath(key), NO_BODY);
  }

  @Override
  public CompletableFuture<Reply> acquireLock(
      String name, Duration leasePeriod, Duration waitTime) {
    String encodedName = HttpCalls.encodeComponent(name);
    byte[] body =
        ("{\"ttl_ms\":" + leasePeriod.toMillis() + ",\"wait_ms\":" + waitTime.toMillis() + "}")
            .getBytes(StandardCharsets.UTF_8);
    long firstSendNanos = System.nanoTime();
    return CompletableFuture.supplyAsync(
        () ->
            calls.sendCall(
                "POST",
                "/v1/locks/" + encodedName,
                body,
                waitTime,
                grant -> {
                  HttpLock lock =
                      new HttpLock(
                          encodedName, grant, leasePeriod, computeDeadline(firstSendNanos, grant));
                  lock.startRenewing();
                  return Reply.ofLock(lock);
                }),
        THREADS);
  }

  @Override
  public ChangeStream.Position fetchLatestPosition() {
    long requestNanos = HistoryClock.SYSTEM.getNanos();
    return new ChangeStream.Position(
        HttpChangeStream.fetchLatestCursor(calls), requestNanos, HistoryClock.SYSTEM.getNanos());
  }

  @Override
  public ChangeStream openFeed(ChangeStream.Position start) {
    return new HttpChangeStream(calls, start.cursor());
  }

  @Override
  public long getReopenedConnectionCount() {
    return calls.getEndpointChangeCount();
  }

  @Override
  public void close() {
    renewedLocks.stream().map(HttpLock::release).toList().forEach(CompletableFuture::join);
    calls.close();
  }

  private CompletableFuture<Reply> startCall(String method, String path, byte[] body) {
    return CompletableFuture.supplyAsync(
        () -> calls.sendCall(method, path, body, Duration.ZERO, HttpStoreClient::toReply), THREADS);
  }

  private static Reply toReply(JsonNode json) {
    long version = json.path("version").asLong();
    return json.has("value") || json.has("value_base64")
        ? Reply.ofValue(version, HttpCalls.decodeValue(json))
        : Reply.ofVersion(version);
  }

  private static String formatKeyPath(String key) {
    return "/v1/keys/" + HttpCalls.encodeComponent(key);
  }

  private static long computeDeadline(long firstSendNanos, JsonNode response) {
    return firstSendNanos + TimeUnit.MILLISECONDS.toNanos(response.path("valid_for_ms").asLong());
  }

  private static void scheduleTask(long dueNanos, Runnable task) {
    CompletableFuture.delayedExecutor(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS, THREADS)
        .execute(task);
  }

  /** A grant with the local deadline of R13. */
  private final class HttpLock implements HeldLock {
    private final String encodedName;
    private final JsonNode grant;
    private final long periodNanos;
    private final CompletableFuture<Boolean> loss = new CompletableFuture<>();
    private volatile LongConsumer renewalListener = _ -> {};
    private volatile long deadlineNanos;
    private volatile boolean released;

    HttpLock(String encodedName, JsonNode grant, Duration period, long deadlineNanos) {
      this.encodedName = encodedName;
      this.grant = grant;
      this.periodNanos = period.toNanos();
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    public long getToken() {
      return grant.path("token").asLong();
    }

    @Override
    public synchronized boolean isHeld() {
      return !released && System.nanoTime() - deadlineNanos < 0;
    }

    @Override
    public long getLeaseIndex() {
      return LeaseIds.getIndex(grant.path("lease").asLong());
    }

    @Override
    public long getRemainingNanos() {
      return deadlineNanos - System.nanoTime();
    }

    @Override
    public CompletableFuture<Reply> putFenced(String key, byte[] value) {
      return startCall(
          "PUT", formatKeyPath(key) + "?lock=" + encodedName + "&token=" + getToken(), value);
    }

    @Override
    public CompletableFuture<Reply> release() {
      released = true;
      abandon();
      return startCall("DELETE", "/v1/locks/" + encodedName + "?token=" + getToken(), NO_BODY);
    }

    @Override
    public void abandon() {
      renewedLocks.remove(this);
    }

    @Override
    public void onLost(Runnable listener) {
      var _ = loss.thenRun(listener);
    }

    @Override
    public void onRenewed(LongConsumer listener) {
      renewalListener = listener;
    }

    void startRenewing() {
      renewedLocks.add(this);
      scheduleTimers();
    }

    private void scheduleTimers() {
      scheduleTask(deadlineNanos - periodNanos * 2 / 3, this::renewLease);
      scheduleTask(
          deadlineNanos,
          () -> {
            if (!isHeld() && !released) {
              abandon();
              loss.complete(true);
            }
          });
    }

    private void renewLease() {
      if (!renewedLocks.contains(this)) {
        return;
      }
      long firstSendNanos = System.nanoTime();
      calls.sendCall(
          "POST",
          "/v1/leases/" + grant.path("lease").asText() + "/renew",
          NO_BODY,
          Duration.ZERO,
          renewal -> {
            extendDeadline(computeDeadline(firstSendNanos, renewal));
            renewalListener.accept(System.nanoTime() - firstSendNanos);
            return toReply(renewal);
          });
    }

    private synchronized void extendDeadline(long newDeadlineNanos) {
      if (isHeld()) {
        deadlineNanos = newDeadlineNanos;
        scheduleTimers();
      }
    }
  }
}
