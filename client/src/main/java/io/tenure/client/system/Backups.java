package io.tenure.client.system;

import io.tenure.client.Change;
import io.tenure.client.ClientOptions;
import io.tenure.client.FeedCursor;
import io.tenure.client.FeedReader;
import io.tenure.client.TenureClient;
import io.tenure.client.internal.call.ClientEngine;
import io.tenure.client.internal.facade.Clients;
import io.tenure.client.internal.feed.BufferedFeedReader;
import io.tenure.client.internal.feed.PositionCursor;
import io.tenure.client.internal.support.Errors;
import io.tenure.client.internal.support.Futures;
import io.tenure.client.internal.support.Operations;
import io.tenure.client.internal.support.SharedRuntimes;
import io.tenure.protocol.LeaseIds;
import io.tenure.protocol.Origins;
import io.tenure.protocol.feed.EncodedChange;
import io.tenure.protocol.request.IdempotencyKey;
import io.tenure.protocol.request.Mutation;
import io.tenure.protocol.request.Operation;
import io.tenure.protocol.request.Result;
import io.tenure.protocol.request.WallClockWindow;
import io.tenure.runtime.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The calls of a backup and a restore. */
public final class Backups {
  private Backups() {}

  /** Creates the only kind of client that a cluster serves during the restore with that id. */
  public static TenureClient connectForRestore(ClientOptions options, long restoreId) {
    ClientEngine engine = new ClientEngine(SharedRuntimes.selectRuntime(options), options);
    engine.setRestoreId(restoreId);
    return Futures.await(Clients.startClient(engine));
  }

  /**
   * Makes the later snapshots of {@code client} start with one small page, so that none times out
   * on a slow link. An unavailable partition then delays the others, so this suits only a reader
   * that needs all of them.
   */
  public static void enableSlowStart(TenureClient client) {
    Clients.getEngine(client).enableSlowStart();
  }

  /**
   * Returns whether, since the last call, bytes have arrived that {@code reader} needs for its
   * snapshot or to catch up. Later changes do not count: other partitions send them while one is
   * unavailable.
   */
  public static boolean takeProgress(FeedReader reader) {
    return ((BufferedFeedReader) reader).takeProgress();
  }

  /**
   * Makes the later feed readers of {@code client} also get the attempts and delays of jobs, and
   * the markers of transactions across partitions.
   */
  public static void includeJobRows(TenureClient client) {
    Clients.getEngine(client).includeJobRows();
  }

  /** Returns the highest index that {@code cursor} has passed in any partition. */
  public static long getHighestIndex(FeedCursor cursor) {
    return PositionCursor.of(cursor).getHighestIndex();
  }

  /** Returns the index that {@code cursor} has passed in each of its partitions. */
  public static long[] listIndexes(FeedCursor cursor) {
    return PositionCursor.of(cursor).listIndexes();
  }

  /** Returns {@code cursor} with some partitions moved back to the indexes of their records. */
  public static FeedCursor rewindCursor(FeedCursor cursor, Map<Integer, Long> indexesByPartition) {
    return PositionCursor.of(cursor).rewindTo(indexesByPartition);
  }

  /** Returns the one of {@link Origins} under which a restore keeps the id of {@code change}. */
  public static long getOrigin(Change change) {
    long origin = ((EncodedChange) change).getOrigin();
    return origin != 0 ? origin : Origins.createOrigin(change.partition(), change.index());
  }

  /** Blocks for {@code future}, and throws its failure itself. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    return Futures.await(future);
  }

  /** Asks up to {@code maxCount} random nodes with a primary for their wall clocks, in ms. */
  public static CompletableFuture<List<CompletableFuture<Long>>> requestPrimaryTimes(
      TenureClient client, int maxCount) {
    ClientEngine engine = Clients.getEngine(client);
    return CompletableFuture.supplyAsync(
        () -> {
          RandomGenerator random = engine.getLoop().getRandom();
          int partitionCount = client.getPartitionCount();
          int firstPartition = random.nextInt(partitionCount);
          Set<Integer> nodeIds = new HashSet<>();
          List<CompletableFuture<Long>> requests = new ArrayList<>();
          for (int index = 0; index < partitionCount && requests.size() < maxCount; index++) {
            int partition = (firstPartition + index) % partitionCount;
            if (nodeIds.add(engine.getRoutes().getPrimary(partition))) {
              requests.add(requestPrimaryTime(client, partition, random.nextLong()));
            }
          }
          return requests;
        },
        engine.getLoop());
  }

  /** A primary refuses a write whose window has passed, and states its time (R10). */
  private static CompletableFuture<Long> requestPrimaryTime(
      TenureClient client, int partition, long nonce) {
    IdempotencyKey key =
        IdempotencyKey.fromHash(
                Sha256.createDigest().digest(Long.toString(nonce).getBytes(StandardCharsets.UTF_8)),
                System.nanoTime() + Clients.getEngine(client).getCallTimeoutNanos())
            .withWindow(new WallClockWindow(0, 0));
    return OperationClient.of(client)
        .submitOperation(
            partition, new Operation.RevokeLease(LeaseIds.createUnusedId(partition), false), key)
        .thenApply(result -> Errors.requireResult(result, Result.OutsideWindow.class).wallMillis());
  }

  /** Only the client of a restore may call this. */
  public static CompletableFuture<?> putRestoredKey(
      TenureClient client, String key, byte[] value, long ttlMillis, long origin) {
    return restoreKey(
        client, key, new Mutation.Put(Operations.encodeKey(key), value, ttlMillis, origin));
  }

  /** Like {@link #putRestoredKey}. The key may be an internal one. */
  public static CompletableFuture<?> deleteRestoredKey(TenureClient client, String key) {
    return restoreKey(client, key, new Mutation.Delete(Operations.encodeKey(key)));
  }

  private static CompletableFuture<?> restoreKey(
      TenureClient client, String key, Mutation mutation) {
    ClientEngine engine = Clients.getEngine(client);
    int partition = client.getPartition(key);
    return CompletableFuture.completedFuture(mutation)
        .thenComposeAsync(operation -> engine.call(partition, operation), engine.getLoop())
        .thenApply(result -> Errors.requireResult(result, Result.Written.class));
  }
}
