package io.tenure.peers.valkey;

import io.tenure.bench.driver.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.commands.ProtocolCommand;
import redis.clients.jedis.exceptions.JedisException;

/** A connection and a thread that sends all queued commands as one batch. */
final class CommandPipeline implements AutoCloseable {
  private static final int MAX_QUEUED_COMMANDS = 1 << 20;
  private static final int MAX_BATCH_COMMANDS = 4096;

  private final Connection connection;
  private final boolean durable;
  private final BlockingQueue<QueuedCommand> queue = new LinkedBlockingQueue<>(MAX_QUEUED_COMMANDS);
  private final Thread thread;

  @SuppressWarnings("ArrayRecordComponent") // Arguments are not copied on the request path.
  private record QueuedCommand(
      ProtocolCommand command, byte[][] arguments, CompletableFuture<Reply> reply) {}

  /** If {@code durable}, each batch ends with a WAITAOF for the primary and both replicas. */
  CommandPipeline(Connection connection, boolean durable) {
    this.connection = connection;
    this.durable = durable;
    this.thread = Thread.ofPlatform().daemon().name("valkey-pipeline").start(this::sendBatches);
  }

  /** The reply has a value if the server returns a string. */
  CompletableFuture<Reply> submitCommand(ProtocolCommand command, byte[]... arguments) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    if (!queue.offer(new QueuedCommand(command, arguments, reply))) {
      reply.complete(Reply.ofFailure(Reply.Status.OVERLOADED, "the pipeline's queue is full"));
    }
    return reply;
  }

  private void sendBatches() {
    List<QueuedCommand> batch = new ArrayList<>();
    try (connection) {
      while (true) {
        batch.clear();
        batch.add(queue.take());
        queue.drainTo(batch, MAX_BATCH_COMMANDS - 1);
        try {
          sendBatch(batch);
        } catch (JedisException e) {
          batch.forEach(queued -> queued.reply().complete(toReply(e)));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendBatch(List<QueuedCommand> batch) {
    batch.forEach(queued -> connection.sendCommand(queued.command(), queued.arguments()));
    List<Object> responses =
        durable ? readDurableResponses(batch.size()) : connection.getMany(batch.size());
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).reply().complete(toReply(responses.get(i)));
    }
  }

  /**
   * A replica answers a request for its offsets before it syncs, and then reports only once a
   * second. WAIT absorbs that first answer, so that WAITAOF asks again after the sync.
   */
  private List<Object> readDurableResponses(int commandCount) {
    connection.sendCommand(Command.WAIT, "2", "0");
    List<Object> responses = connection.getMany(commandCount + 1);
    connection.sendCommand(Command.WAITAOF, "1", "2", "0");
    Object syncedCounts = connection.getOne();
    if (!List.of(1L, 2L).equals(syncedCounts)) {
      throw new JedisException("WAITAOF returned %s; expected [1, 2]".formatted(syncedCounts));
    }
    return responses;
  }

  private static Reply toReply(@Nullable Object response) {
    if (response instanceof JedisException error) {
      return Reply.ofFailure(Reply.Status.UNKNOWN, error.toString());
    }
    return response instanceof byte[] value ? Reply.ofValue(0, value) : Reply.ofVersion(0);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
