package io.tenure.client.internal.feed;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.ErrorCode;
import io.tenure.protocol.feed.LagReply;
import io.tenure.protocol.feed.LagRequest;
import io.tenure.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Measures the lag of cursors. It counts the records of every partition, which needs no disk read,
 * and then reads the age in the partitions with most records and in all that may be at risk.
 */
public final class LagMeasurement {
  private static final int REPLICA_COUNT = 3;
  private static final int SAMPLED_PARTITION_COUNT = 64;

  private final ClientEngine client;
  private final Map<LagRequest, LagReply> replies = new HashMap<>();

  private LagMeasurement(ClientEngine client) {
    this.client = client;
  }

  /** Starts from any thread. The result completes on a callback thread. */
  public static CompletableFuture<List<FeedLag>> measureLag(
      ClientEngine client, List<FeedCursor> cursors) {
    if (client.isClosing()) {
      return CompletableFuture.failedFuture(Errors.createClosedException());
    }
    List<PositionCursor> positions = cursors.stream().map(PositionCursor::of).toList();
    for (PositionCursor cursor : positions) {
      if (!cursor.getClusterId().equals(client.getClusterId())
          || cursor.getPartitionCount() != client.getRoutes().getPartitionCount()) {
        return CompletableFuture.failedFuture(
            Errors.toException(
                ErrorCode.WRONG_CLUSTER,
                "a cursor belongs to cluster %s; this is cluster %s"
                    .formatted(cursor.getClusterId(), client.getClusterId())));
      }
    }
    LagMeasurement measurement = new LagMeasurement(client);
    return measurement
        .queryReplicas(positions.stream().flatMap(LagMeasurement::createCountRequests).toList(), 0)
        .thenCompose(
            done ->
                measurement.queryReplicas(
                    positions.stream().flatMap(measurement::createAgeRequests).toList(), 0))
        .thenApply(done -> positions.stream().map(measurement::summarizeReplies).toList());
  }

  /** A partition whose snapshot has not started needs no history, so it has no request. */
  private static Stream<LagRequest> createCountRequests(PositionCursor cursor) {
    return cursor.partitions().stream()
        .filter(
            partition ->
                cursor.getPosition(partition).index() != Position.NOT_STARTED
                    || cursor.getPosition(partition).snapshotBound() == null)
        .map(
            partition ->
                new LagRequest(
                    partition, Math.max(0, cursor.getPosition(partition).index()), false));
  }

  private Stream<LagRequest> createAgeRequests(PositionCursor cursor) {
    List<LagReply> lagging =
        createCountRequests(cursor)
            .map(replies::get)
            .filter(Objects::nonNull)
            .filter(reply -> reply.recordCount() > 0)
            .sorted(Comparator.comparingLong(LagReply::recordCount).reversed())
            .toList();
    return Stream.concat(
            lagging.stream().limit(SAMPLED_PARTITION_COUNT),
            lagging.stream().filter(LagMeasurement::mayBeAtRisk))
        .map(reply -> toAgeRequest(reply.request()));
  }

  private static boolean mayBeAtRisk(LagReply reply) {
    return new FeedLag(
            reply.recordCount(),
            Duration.ofMillis(reply.ageMillis()),
            Duration.ofMillis(reply.retentionMillis()),
            0,
            0)
        .isAtRisk();
  }

  private static LagRequest toAgeRequest(LagRequest request) {
    return new LagRequest(request.partition(), request.afterIndex(), true);
  }

  /**
   * Sends the unanswered {@code requests} to the replica at {@code replicaIndex}, where 0 is the
   * primary, and then to the following ones.
   */
  private CompletableFuture<Boolean> queryReplicas(List<LagRequest> requests, int replicaIndex) {
    Map<Integer, List<LagRequest>> requestsByPartition =
        requests.stream()
            .distinct()
            .filter(request -> !replies.containsKey(request))
            .collect(Collectors.groupingBy(LagRequest::partition));
    if (requestsByPartition.isEmpty() || replicaIndex == REPLICA_COUNT) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.completedFuture(requestsByPartition)
        .thenComposeAsync(grouped -> queryNodes(grouped, replicaIndex), client.getLoop())
        .thenComposeAsync(done -> queryReplicas(requests, replicaIndex + 1), client::runCallback);
  }

  private CompletableFuture<Void> queryNodes(
      Map<Integer, List<LagRequest>> requestsByPartition, int replicaIndex) {
    Map<Address, List<LagRequest>> requestsByAddress = new LinkedHashMap<>();
    requestsByPartition.forEach(
        (partition, requests) -> {
          List<Integer> nodeIds = FeedEngine.getReplicaNodeIds(client, partition);
          Address address =
              replicaIndex < nodeIds.size()
                  ? client.getRoutes().findAddress(nodeIds.get(replicaIndex))
                  : null;
          if (address != null) {
            requestsByAddress.computeIfAbsent(address, key -> new ArrayList<>()).addAll(requests);
          }
        });
    if (replicaIndex > 0) {
      client.refreshMap();
    }
    return CompletableFuture.allOf(
        requestsByAddress.entrySet().stream()
            .map(entry -> LagQuery.queryNode(client, entry.getKey(), entry.getValue(), replies))
            .toArray(CompletableFuture[]::new));
  }

  private FeedLag summarizeReplies(PositionCursor cursor) {
    long recordCount = 0;
    long ageMillis = 0;
    long retentionMillis = Long.MAX_VALUE;
    int expiredCount = 0;
    int unavailableCount = 0;
    for (LagRequest request : createCountRequests(cursor).toList()) {
      LagReply ageReply = replies.get(toAgeRequest(request));
      LagReply reply = ageReply != null ? ageReply : replies.get(request);
      if (reply == null) {
        unavailableCount++;
        continue;
      }
      recordCount += reply.recordCount();
      ageMillis = Math.max(ageMillis, ageReply == null ? 0 : ageReply.ageMillis());
      retentionMillis = Math.min(retentionMillis, reply.retentionMillis());
      if (reply.expired()
          && cursor.getPosition(request.partition()).index() != Position.NOT_STARTED) {
        expiredCount++;
      }
    }
    return new FeedLag(
        recordCount,
        Duration.ofMillis(ageMillis),
        Duration.ofMillis(retentionMillis == Long.MAX_VALUE ? 0 : retentionMillis),
        expiredCount,
        unavailableCount);
  }
}
