package io.tenure.bench.load;

import io.tenure.bench.driver.ChangeStream;
import io.tenure.bench.driver.StoreClient;
import io.tenure.bench.verify.StreamSummary;
import io.tenure.bench.workload.ReaderSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;

/** This shard's feed readers, each with its own client and thread. */
public final class FeedLoad {
  private final LoadContext context;
  private final List<FeedFollower> followers = new ArrayList<>();
  private final List<Future<?>> threads = new ArrayList<>();

  /** Starts one reader at {@code startPosition} for each of {@code readerClients}. */
  public FeedLoad(
      LoadContext context, List<StoreClient> readerClients, ChangeStream.Position startPosition) {
    this.context = context;
    List<ReaderSpec> specs =
        context.workload.readers.stream()
            .flatMap(spec -> Collections.nCopies(spec.count, spec).stream())
            .toList();
    for (int i = 0; i < readerClients.size(); i++) {
      int readerId = context.shard.toGlobalIndex(i);
      FeedFollower follower =
          new FeedFollower(
              context, readerId, specs.get(readerId), readerClients.get(i), startPosition);
      followers.add(follower);
      threads.add(context.startPlatformThread(follower::run));
    }
  }

  /**
   * Lets every reader catch up at full speed, and returns what they received. Call this after all
   * writes have ended.
   */
  public List<StreamSummary> drainReaders() throws InterruptedException {
    if (followers.isEmpty()) {
      return List.of();
    }
    try {
      ChangeStream.Position end = context.clients.getFirst().fetchLatestPosition();
      followers.forEach(follower -> follower.stopAt(end));
    } catch (IOException e) {
      context.findings.addIncompleteCheck("the end of the feed is unknown: " + e.getMessage());
      return List.of();
    }
    context.awaitTasks(threads);
    return StreamSummary.groupEqual(
        followers.stream().flatMap(follower -> follower.getSummary().stream()).toList());
  }
}
