package io.tenure.client.internal.feed;

import io.tenure.client.FeedCursor;
import io.tenure.client.FeedLag;
import io.tenure.client.TenureException;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.support.Errors;
import io.tenure.protocol.feed.LagReply;
import io.tenure.protocol.feed.LagRequest;
import io.tenure.protocol.log.LogPosition;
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
  private final Map<LagRequest, LagAnswer> answers = new HashMap<>();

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
    try {
      positions.forEach(cursor -> cursor.checkCluster(client));
    } catch (TenureException exception) {
      return CompletableFuture.failedFuture(exception);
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

  /** A snapshot whose start is unresolved needs no history, so it has no request. */
  private static Stream<LagRequest> createCountRequests(PositionCursor cursor) {
    return cursor.listReadPartitions().stream()
        .filter(
            partition ->
                cursor.getPosition(partition).isResolved()
                    || cursor.getPosition(partition).snapshotBound() == null)
        .map(partition -> createCountRequest(partition, cursor.getPosition(partition)));
  }

  private static LagRequest createCountRequest(int partition, Position position) {
    return position.isResolved()
        ? new LagRequest(partition, position.index(), false, position.getLastRecord())
        : new LagRequest(partition, 0, false, LogPosition.ORIGIN);
  }

  private Stream<LagRequest> createAgeRequests(PositionCursor cursor) {
    List<LagReply> lagging =
        createCountRequests(cursor)
            .map(answers::get)
            .filter(Objects::nonNull)
            .map(LagAnswer::getBestReply)
            .filter(reply -> reply.recordCount() > 0)
            .sorted(Comparator.comparingLong(LagReply::recordCount).reversed())
            .toList();
    return Stream.concat(
            lagging.stream().limit(SAMPLED_PARTITION_COUNT),
            lagging.stream().filter(LagAnswer::isAtRisk))
        .map(reply -> toAgeRequest(reply.request()));
  }

  private static LagRequest toAgeRequest(LagRequest request) {
    return new LagRequest(request.partition(), request.afterIndex(), true, request.lastRecord());
  }

  /**
   * Sends the {@code requests} without a final answer to the replica at {@code replicaIndex}, where
   * 0 is the primary, and then to the following ones.
   */
  private CompletableFuture<Boolean> queryReplicas(List<LagRequest> requests, int replicaIndex) {
    Map<Integer, List<LagRequest>> requestsByPartition =
        requests.stream()
            .distinct()
            .filter(request -> !answers.containsKey(request) || !answers.get(request).isFinal())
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
    Map<Integer, List<LagRequest>> requestsByNodeId = new LinkedHashMap<>();
    requestsByPartition.forEach(
        (partition, requests) -> {
          List<Integer> nodeIds = FeedEngine.getReplicaNodeIds(client, partition);
          if (replicaIndex < nodeIds.size()) {
            requestsByNodeId
                .computeIfAbsent(nodeIds.get(replicaIndex), nodeId -> new ArrayList<>())
                .addAll(requests);
          }
        });
    if (replicaIndex > 0) {
      client.refreshMap();
    }
    return CompletableFuture.allOf(
        requestsByNodeId.entrySet().stream()
            .map(entry -> queryNode(entry.getKey(), entry.getValue()))
            .toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<?> queryNode(int nodeId, List<LagRequest> requests) {
    Address address = client.getRoutes().findAddress(nodeId);
    return address == null
        ? CompletableFuture.completedFuture(true)
        : LagQuery.queryNode(
            client,
            nodeId,
            address,
            requests,
            reply ->
                answers
                    .computeIfAbsent(reply.request(), request -> new LagAnswer(reply))
                    .addReply(nodeId, reply));
  }

  private FeedLag summarizeReplies(PositionCursor cursor) {
    int snapshotCount =
        (int)
            cursor.listReadPartitions().stream()
                .filter(partition -> cursor.getPosition(partition).snapshotBound() != null)
                .count();
    long recordCount = snapshotCount;
    int expiredCount = 0;
    int unavailableCount = 0;
    long retentionMillis = 0;
    List<LagReply> ageReplies = new ArrayList<>();
    for (LagRequest request : createCountRequests(cursor).toList()) {
      LagAnswer answer = answers.get(request);
      if (answer == null || answer.getBestReply().status() == LagReply.Status.NOT_CURRENT) {
        unavailableCount++;
        continue;
      }
      recordCount += answer.getBestReply().recordCount();
      retentionMillis = Math.max(retentionMillis, answer.getBestReply().retentionMillis());
      if (!answer.isRetained() && cursor.getPosition(request.partition()).isResolved()) {
        expiredCount += answer.isExpired() ? 1 : 0;
        unavailableCount += answer.isExpired() ? 0 : 1;
      }
      LagAnswer ageAnswer = answers.get(toAgeRequest(request));
      if (ageAnswer != null) {
        ageReplies.add(ageAnswer.getBestReply());
      }
    }
    // Nodes differ in retention, so it is taken from a partition whose age can be compared with it.
    retentionMillis =
        ageReplies.stream()
            .max(Comparator.comparing(LagAnswer::isAtRisk).thenComparingLong(LagReply::ageMillis))
            .map(LagReply::retentionMillis)
            .orElse(retentionMillis);
    return new FeedLag(
        recordCount,
        Duration.ofMillis(ageReplies.stream().mapToLong(LagReply::ageMillis).max().orElse(0)),
        Duration.ofMillis(retentionMillis),
        expiredCount,
        unavailableCount,
        snapshotCount);
  }
}
