package io.tenure.client.internal.feed;

import io.tenure.client.UnavailableException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.FrameTypes;
import io.tenure.protocol.Role;
import io.tenure.protocol.feed.ConsumerRegister;
import io.tenure.protocol.feed.ConsumerRegistered;
import io.tenure.protocol.handshake.Refusal;
import io.tenure.protocol.map.PartitionConfig;
import io.tenure.runtime.Address;
import io.tenure.runtime.ByteReader;
import io.tenure.runtime.CloseReason;
import io.tenure.runtime.Connection;
import io.tenure.runtime.ConnectionHandler;
import io.tenure.runtime.ScheduledTask;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Registers a named consumer with the managers, through the replicas of its partition in turn,
 * until the call timeout. Runs on the event loop.
 */
public final class ConsumerRegistration implements ConnectionHandler {
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ClientEngine client;
  private final String name;
  private final int partition;
  private final long deadlineNanos;
  private final CompletableFuture<ConsumerRegistered> result = new CompletableFuture<>();
  private @Nullable Connection connection;
  private @Nullable ScheduledTask timeout;
  private int attemptCount;

  private ConsumerRegistration(ClientEngine client, String name, int partition) {
    this.client = client;
    this.name = name;
    this.partition = partition;
    this.deadlineNanos = client.getLoop().getNanos() + client.getCallTimeoutNanos();
  }

  /** Starts from any thread. The result completes on a callback thread. */
  public static CompletableFuture<ConsumerRegistered> registerConsumer(
      ClientEngine client, String name, int partition) {
    ConsumerRegistration registration = new ConsumerRegistration(client, name, partition);
    client.getLoop().execute(registration::sendAttempt);
    return client.publish(registration.result);
  }

  private void sendAttempt() {
    if (client.isClosing()) {
      result.completeExceptionally(Errors.createClosedException());
      return;
    }
    List<Integer> nodeIds = FeedEngine.getReplicaNodeIds(client, partition);
    int nodeId =
        nodeIds.isEmpty() ? PartitionConfig.NO_NODE : nodeIds.get(attemptCount++ % nodeIds.size());
    Address address = client.getRoutes().findAddress(nodeId);
    if (address == null) {
      retryLater("partition %d has no known replica".formatted(partition));
      return;
    }
    connection = client.getLinks().openStream(nodeId, address, Role.FEED, this);
    connection.send(new ConsumerRegister(name));
    timeout =
        client
            .getLoop()
            .schedule(ATTEMPT_TIMEOUT_NANOS, () -> retryLater(address + " did not answer"));
  }

  @Override
  public void onFrame(int type, ByteReader body) {
    if (type == FrameTypes.CONSUMER_REGISTERED) {
      ConsumerRegistered reply = ConsumerRegistered.decode(body);
      endAttempt();
      result.complete(reply);
    } else if (type == FrameTypes.REFUSAL) {
      Refusal refusal = Refusal.decode(body);
      if (refusal.code() == ErrorCode.UNAVAILABLE || refusal.code() == ErrorCode.OVERLOADED) {
        retryLater(refusal.message());
      } else {
        endAttempt();
        result.completeExceptionally(Errors.toException(refusal.code(), refusal.message()));
      }
    }
  }

  @Override
  public void onClose(CloseReason reason, String detail) {
    retryLater(detail);
  }

  private void retryLater(String reason) {
    endAttempt();
    if (client.getLoop().getNanos() - deadlineNanos >= 0) {
      result.completeExceptionally(
          new UnavailableException(
              "consumer %s could not be registered with the managers: %s".formatted(name, reason)));
    } else {
      client.refreshMap();
      client.getLoop().schedule(RETRY_DELAY_NANOS, this::sendAttempt);
    }
  }

  private void endAttempt() {
    if (timeout != null) {
      timeout.cancel();
    }
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
