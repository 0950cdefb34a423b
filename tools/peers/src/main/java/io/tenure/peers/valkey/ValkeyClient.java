package io.tenure.peers.valkey;

import static redis.clients.jedis.util.SafeEncoder.encode;

import io.tenure.bench.driver.ConnectOptions;
import io.tenure.bench.driver.Reply;
import io.tenure.peers.driver.PeerClient;
import io.tenure.peers.driver.PeerLock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.slf4j.LoggerFactory;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.Protocol.Keyword;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisConnectionException;

/**
 * Hashes keys to shards. Reads have connections of their own, so they never wait behind a WAITAOF.
 */
final class ValkeyClient extends PeerClient {
  private static final ProtocolCommand DELETE_IF_EQUAL = () -> encode("DELIFEQ");

  /** Valkey has no fencing tokens. This only identifies the holder. */
  private static final AtomicLong LAST_HOLDER_ID = new AtomicLong();

  private final List<HostAndPort> primaries;
  private final List<CommandPipeline> readPipelines = new ArrayList<>();
  private final List<CommandPipeline> writePipelines = new ArrayList<>();
  private final List<Connection> subscriptions = new ArrayList<>();
  private final Map<Long, String> lockKeysByHolderId = new ConcurrentHashMap<>();

  ValkeyClient(ConnectOptions connection) {
    this.primaries =
        Arrays.stream(connection.endpoints().split(",", -1)).map(HostAndPort::from).toList();
    for (HostAndPort primary : primaries) {
      readPipelines.add(
          new CommandPipeline(openConnection(primary, connection.callTimeout()), false));
      writePipelines.add(
          new CommandPipeline(openConnection(primary, connection.callTimeout()), true));
    }
  }

  @Override
  public CompletableFuture<Reply> get(String key) {
    return selectPipeline(readPipelines, key).submitCommand(Command.GET, encode(key));
  }

  @Override
  public CompletableFuture<Reply> put(String key, byte[] value) {
    return selectPipeline(writePipelines, key).submitCommand(Command.SET, encode(key), value);
  }

  @Override
  public CompletableFuture<Reply> delete(String key) {
    return selectPipeline(writePipelines, key).submitCommand(Command.DEL, encode(key));
  }

  @Override
  public CompletableFuture<Reply> acquireLock(
      String name, Duration leasePeriod, Duration waitTime) {
    String key = toLockKey(name);
    long holderId = LAST_HOLDER_ID.incrementAndGet();
    return selectPipeline(writePipelines, key)
        .submitCommand(
            Command.SET,
            encode(key),
            encode(Long.toString(holderId)),
            Keyword.NX.getRaw(),
            Keyword.PX.getRaw(),
            encode(Long.toString(leasePeriod.toMillis())))
        .thenApply(
            reply -> {
              if (reply.value() == null) {
                return reply.isOk() ? Reply.REJECTED : reply;
              }
              lockKeysByHolderId.put(holderId, key);
              return Reply.ofLock(new PeerLock(holderId, () -> releaseLock(holderId, key)));
            });
  }

  private CompletableFuture<Reply> releaseLock(long holderId, String key) {
    lockKeysByHolderId.remove(holderId);
    return selectPipeline(writePipelines, key)
        .submitCommand(DELETE_IF_EQUAL, encode(key), encode(Long.toString(holderId)));
  }

  /** Subscribes to the key events of every SET, including those outside {@code keyPrefix}. */
  @Override
  public void subscribeToChanges(String keyPrefix, IntConsumer listener) {
    configureNotifications("E$");
    for (HostAndPort primary : primaries) {
      Connection subscription = openConnection(primary, Duration.ZERO);
      subscriptions.add(subscription);
      subscription.sendCommand(Command.SUBSCRIBE, "__keyevent@0__:set");
      subscription.getOne();
      Thread.ofPlatform()
          .daemon()
          .name("valkey-subscriber")
          .start(
              () -> {
                try {
                  while (true) {
                    subscription.getUnflushedObject();
                    listener.accept(1);
                  }
                } catch (JedisConnectionException e) {
                  LoggerFactory.getLogger(ValkeyClient.class)
                      .debug("the subscription to {} ended", primary, e);
                }
              });
    }
  }

  @Override
  public void close() {
    lockKeysByHolderId.forEach((holderId, key) -> releaseLock(holderId, key).join());
    if (!subscriptions.isEmpty()) {
      subscriptions.forEach(Connection::close);
      configureNotifications("");
    }
    readPipelines.forEach(CommandPipeline::close);
    writePipelines.forEach(CommandPipeline::close);
  }

  private void configureNotifications(String eventClasses) {
    readPipelines.forEach(
        pipeline ->
            pipeline
                .submitCommand(
                    Command.CONFIG,
                    Keyword.SET.getRaw(),
                    encode("notify-keyspace-events"),
                    encode(eventClasses))
                .join());
  }

  private static CommandPipeline selectPipeline(List<CommandPipeline> pipelines, String key) {
    return pipelines.get(Math.floorMod(key.hashCode(), pipelines.size()));
  }

  private static Connection openConnection(HostAndPort address, Duration readTimeout) {
    Connection connection = new Connection(address);
    connection.connect();
    connection.setSoTimeout((int) readTimeout.toMillis());
    return connection;
  }
}
