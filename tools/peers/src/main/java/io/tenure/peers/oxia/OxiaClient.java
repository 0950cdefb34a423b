package io.tenure.peers.oxia;

import io.oxia.client.api.AsyncOxiaClient;
import io.oxia.client.api.OxiaClientBuilder;
import io.oxia.client.api.exceptions.KeyAlreadyExistsException;
import io.oxia.client.api.options.DeleteOption;
import io.oxia.client.api.options.PutOption;
import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Reply;
import io.tenure.peers.cluster.CpuSet;
import io.tenure.peers.driver.PeerClient;
import io.tenure.peers.driver.PeerLock;
import io.tenure.peers.driver.Retries;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.LoggerFactory;

/**
 * Oxia's asynchronous Java client, which batches by shard. Its versions start at 0, and the
 * generator's at 1.
 */
final class OxiaClient extends PeerClient {
  private static final Set<PutOption> LOCK_OPTIONS =
      Set.of(PutOption.IfRecordDoesNotExist, PutOption.AsEphemeralRecord);

  private final AsyncOxiaClient client;
  private final Duration callTimeout;

  OxiaClient(ConnectOptions connection) {
    this.callTimeout = connection.callTimeout();
    this.client =
        OxiaClientBuilder.create(connection.endpoints())
            .requestTimeout(callTimeout)
            .batchingThreads(CpuSet.SERVER_COUNT)
            .asyncClient()
            .orTimeout(callTimeout.toMillis(), TimeUnit.MILLISECONDS)
            .join();
  }

  @Override
  public CompletableFuture<Reply> get(String key) {
    return Retries.retryCall(
        callTimeout,
        () ->
            client
                .get(key)
                .thenApply(
                    result ->
                        result == null
                            ? EMPTY_REPLY
                            : Reply.ofValue(result.version().versionId() + 1, result.value())));
  }

  @Override
  public CompletableFuture<Reply> put(String key, byte[] value) {
    return Retries.retryCall(
        callTimeout,
        () ->
            client
                .put(key, value)
                .thenApply(result -> Reply.ofVersion(result.version().versionId() + 1)));
  }

  @Override
  public CompletableFuture<Reply> delete(String key) {
    return Retries.retryCall(callTimeout, () -> client.delete(key).thenApply(_ -> EMPTY_REPLY));
  }

  @Override
  public CompletableFuture<Reply> acquireLock(
      String name, Duration leasePeriod, Duration waitTime) {
    String key = toLockKey(name);
    return client
        .put(key, new byte[0], LOCK_OPTIONS)
        .thenApply(
            result ->
                Reply.ofLock(
                    new PeerLock(
                        result.version().versionId() + 1,
                        () -> releaseLock(key, result.version().versionId()))))
        .exceptionally(
            failure ->
                failure.getCause() instanceof KeyAlreadyExistsException
                    ? Reply.REJECTED
                    : toFailure(failure));
  }

  private CompletableFuture<Reply> releaseLock(String key, long versionId) {
    return client
        .delete(key, Set.of(DeleteOption.IfVersionIdEquals(versionId)))
        .thenApply(_ -> EMPTY_REPLY)
        .exceptionally(PeerClient::toFailure);
  }

  /** Oxia has no filter, so {@code listener} also counts changes outside {@code keyPrefix}. */
  @Override
  public void subscribeToChanges(String keyPrefix, IntConsumer listener) {
    client.notifications(_ -> listener.accept(1));
  }

  @Override
  public void close() {
    try {
      client.close();
    } catch (Exception e) {
      LoggerFactory.getLogger(OxiaClient.class).warn("cannot close the client's sessions", e);
    }
  }
}
