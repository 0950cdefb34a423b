package io.tenure.peers.zookeeper;

import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Reply;
import io.tenure.peers.driver.PeerClient;
import io.tenure.peers.driver.PeerLock;
import io.tenure.peers.driver.Retries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * One pipelined ZooKeeper session. Every key is a child of the root. Reads are local to a server
 * and may be stale, so replies carry no version for the generator to check.
 */
final class ZooKeeperClient extends PeerClient {
  private static final int SESSION_TIMEOUT_MILLIS = 10_000;
  private static final int ATTEMPT_TIMEOUT_MILLIS = 500;

  private final ConnectOptions connection;
  private final boolean replacesFailedSession;
  private volatile ZooKeeper session;

  /**
   * With {@code replacesFailedSession}, a failed or slow call opens a new session at once. That
   * loses the session's locks, but avoids the library's reconnection delays of several seconds.
   */
  ZooKeeperClient(ConnectOptions connection, boolean replacesFailedSession) {
    this.replacesFailedSession = replacesFailedSession;
    this.connection = connection;
    this.session = openSession(connection);
  }

  @Override
  public CompletableFuture<Reply> get(String key) {
    return sendRequest(
        reply ->
            session.getData(
                toPath(key),
                false,
                (code, _, _, value, _) ->
                    reply.complete(
                        code == Code.NONODE.intValue()
                            ? EMPTY_REPLY
                            : toReply(code, Reply.ofValue(0, value))),
                null));
  }

  @Override
  public CompletableFuture<Reply> put(String key, byte[] value) {
    String path = toPath(key);
    return sendRequest(
        reply ->
            session.setData(
                path,
                value,
                -1,
                (code, _, _, _) -> {
                  if (code == Code.NONODE.intValue()) {
                    createNode(
                        path,
                        value,
                        CreateMode.PERSISTENT,
                        (createCode, _) -> reply.complete(toReply(createCode, EMPTY_REPLY)));
                  } else {
                    reply.complete(toReply(code, EMPTY_REPLY));
                  }
                },
                null));
  }

  @Override
  public CompletableFuture<Reply> delete(String key) {
    return sendRequest(
        reply ->
            session.delete(
                toPath(key),
                -1,
                (code, _, _) ->
                    reply.complete(
                        code == Code.NONODE.intValue() ? EMPTY_REPLY : toReply(code, EMPTY_REPLY)),
                null));
  }

  /** Creates one ephemeral node, which is the lock recipe without the queue of waiters. */
  @Override
  public CompletableFuture<Reply> acquireLock(
      String name, Duration leasePeriod, Duration waitTime) {
    String key = toLockKey(name);
    return sendRequest(
        reply ->
            createNode(
                toPath(key),
                new byte[0],
                CreateMode.EPHEMERAL,
                (code, stat) ->
                    reply.complete(
                        switch (Code.get(code)) {
                          case OK -> Reply.ofLock(new PeerLock(stat.getCzxid(), () -> delete(key)));
                          // A failure is retried, which waits for the expiry of an earlier run's
                          // session.
                          case NODEEXISTS ->
                              waitTime.isZero() ? Reply.REJECTED : toReply(code, EMPTY_REPLY);
                          default -> toReply(code, EMPTY_REPLY);
                        })));
  }

  /** Watches the root, so {@code listener} also counts changes outside {@code keyPrefix}. */
  @Override
  public void subscribeToChanges(String keyPrefix, IntConsumer listener) {
    Reply result =
        sendRequest(
                reply ->
                    session.addWatch(
                        "/",
                        event -> listener.accept(event.getType() == EventType.None ? 0 : 1),
                        AddWatchMode.PERSISTENT_RECURSIVE,
                        (code, _, _) -> reply.complete(toReply(code, EMPTY_REPLY)),
                        null))
            .join();
    if (!result.isOk()) {
      throw new IllegalStateException("cannot add a watch: " + result.error());
    }
  }

  @Override
  public void close() {
    closeSession(session);
  }

  private void createNode(
      String path, byte[] value, CreateMode mode, BiConsumer<Integer, Stat> callback) {
    session.create(
        path,
        value,
        ZooDefs.Ids.OPEN_ACL_UNSAFE,
        mode,
        (code, _, _, _, stat) -> callback.accept(code, stat),
        null);
  }

  private CompletableFuture<Reply> sendRequest(Consumer<CompletableFuture<Reply>> sender) {
    return Retries.retryCall(
        connection.callTimeout(),
        () -> {
          CompletableFuture<Reply> reply = new CompletableFuture<>();
          ZooKeeper attemptSession = session;
          sender.accept(reply);
          if (!replacesFailedSession) {
            return reply;
          }
          return reply
              .orTimeout(ATTEMPT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .whenComplete(
                  (answer, failure) -> {
                    if (failure != null || answer.isFailure()) {
                      replaceSession(attemptSession);
                    }
                  });
        });
  }

  private synchronized void replaceSession(ZooKeeper failedSession) {
    if (session.equals(failedSession)) {
      session = openSession(connection);
      Thread.startVirtualThread(() -> closeSession(failedSession));
    }
  }

  private static void closeSession(ZooKeeper session) {
    try {
      session.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static ZooKeeper openSession(ConnectOptions connection) {
    try {
      return new ZooKeeper(connection.endpoints(), SESSION_TIMEOUT_MILLIS, _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Reply toReply(int code, Reply success) {
    return code == Code.OK.intValue()
        ? success
        : Reply.ofFailure(Reply.Status.UNKNOWN, Code.get(code).name());
  }

  private static String toPath(String key) {
    return "/" + key.replace('/', ':');
  }
}
