package io.tenure.cli.backup;

import io.tenure.client.OverloadedException;
import io.tenure.client.TenureClient;
import io.tenure.client.TenureException;
import io.tenure.client.UnavailableException;
import io.tenure.runtime.MalformedDataException;
import io.tenure.storage.disk.FileOperations;
import io.tenure.storage.disk.FileSystemDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts, follows and deletes the chains of a continuous backup. A chain is followed until its
 * successor has caught up, so a new snapshot leaves no gap and delays nothing.
 */
final class ContinuousBackup {
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A directory gets this name before it is deleted, so that no chain is ever half deleted. */
  static final String DELETED_NAME = "chain-deleted";

  private record FollowedChain(LogFollower follower, Future<?> task) {}

  private final TenureClient client;
  private final SnapshotWriter snapshotWriter;
  private final Path directory;
  private final Duration snapshotInterval;
  private final Duration retention;
  private final PrintWriter errorWriter;
  private final ClusterClock clock;

  /** Oldest first. The task of a chain that is no longer followed has completed normally. */
  private final List<FollowedChain> chains = new ArrayList<>();

  private @Nullable Future<Chain> snapshot;
  private Path lastStoredDirectory;

  ContinuousBackup(
      TenureClient client,
      SnapshotWriter snapshotWriter,
      Path directory,
      Duration snapshotInterval,
      Duration retention) {
    this.client = client;
    this.snapshotWriter = snapshotWriter;
    this.clock = snapshotWriter.clock();
    this.directory = directory;
    this.lastStoredDirectory = directory;
    this.snapshotInterval = snapshotInterval;
    this.retention = retention;
    this.errorWriter = snapshotWriter.progressWriter();
  }

  /**
   * Runs until it is interrupted or fails.
   *
   * @param onStep receives the latest time that can be restored, once there is one
   */
  void runBackup(Consumer<Instant> onStep) throws IOException, InterruptedException {
    List<Chain> storedChains =
        Chain.readSubdirectories(
            directory,
            (damagedDirectory, error) ->
                errorWriter.printf(
                    "warning: %s is skipped, and stays until you delete it: %s%n",
                    damagedDirectory, error.getMessage()));
    checkCluster();
    deleteIncompleteChains();
    lastStoredDirectory =
        Chain.listDirectories(directory).stream().max(Path::compareTo).orElse(directory);
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      try {
        for (int index = 0; index < storedChains.size(); index++) {
          addChain(executor, storedChains.get(index), isSuperseded(storedChains, index));
        }
        while (true) {
          updateChains();
          updateSnapshot(executor);
          if (!chains.isEmpty()) {
            onStep.accept(Chain.getLatestEndTime(listChains()));
          }
          Thread.sleep(STEP_INTERVAL);
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** A chain with a damaged checkpoint still names its cluster. */
  private void checkCluster() throws IOException {
    for (Path chainDirectory : Chain.listDirectories(directory)) {
      UUID clusterId;
      try {
        clusterId = Manifest.readManifest(chainDirectory).clusterId();
      } catch (MalformedDataException | IllegalArgumentException _) {
        continue;
      }
      if (!clusterId.equals(client.getClusterId())) {
        throw new IllegalArgumentException(
            "%s is a backup of cluster %s, not of %s; use a new directory"
                .formatted(directory, clusterId, client.getClusterId()));
      }
    }
  }

  private List<Chain> listChains() {
    return chains.stream().map(chain -> chain.follower.getChain()).toList();
  }

  /** The next chain may have failed before it caught up, so any later one counts. */
  private static boolean isSuperseded(List<Chain> chains, int index) {
    return chains.stream()
        .skip(index + 1L)
        .anyMatch(
            successor ->
                successor.isCaughtUp()
                    && !chains.get(index).getEndTime().isBefore(successor.getStartTime()));
  }

  private void addChain(ExecutorService executor, Chain chain, boolean superseded) {
    LogFollower follower = new LogFollower(client, clock, chain);
    chains.add(
        new FollowedChain(follower, executor.submit(() -> superseded || followChain(follower))));
  }

  /** Returns false if the chain cannot be continued. */
  private boolean followChain(LogFollower follower) throws IOException, InterruptedException {
    boolean cursorExpired = false;
    while (true) {
      try {
        // The next snapshot needs every partition, so the others are copied until it has one.
        if (cursorExpired && !follower.excludeLostPartitions()) {
          return false;
        }
        cursorExpired = false;
        follower.copyChanges();
        return true;
      } catch (UnavailableException | OverloadedException exception) {
        errorWriter.println("warning: the feed is read again: " + exception.getMessage());
        Thread.sleep(RETRY_DELAY);
      } catch (TenureException | MalformedDataException exception) {
        if (exception instanceof TenureException refusal
            && refusal.getCode() != TenureException.Code.CURSOR_EXPIRED) {
          throw exception;
        }
        errorWriter.printf(
            "warning: %s cannot be continued, so a later snapshot replaces it: %s%n",
            follower.getChain().directory(), exception.getMessage());
        if (exception instanceof MalformedDataException) {
          return false;
        }
        cursorExpired = true;
      }
    }
  }

  private void updateChains() throws IOException, InterruptedException {
    List<Chain> states = listChains();
    for (int index = 0; index < chains.size(); index++) {
      FollowedChain chain = chains.get(index);
      if (chain.task.isDone()) {
        PartTasks.getResult(chain.task);
      } else if (isSuperseded(states, index)
          || (chain.follower.hasLostPartitions()
              && states.stream().skip(index + 1L).anyMatch(Chain::isCaughtUp))) {
        chain.follower.requestStop();
      }
    }
    // An old chain is kept until the newest one has reached the period of retention.
    Instant oldestTime = Instant.ofEpochMilli(clock.estimateMillis()).minus(retention);
    if (chains.size() > 1
        && chains.getFirst().task.isDone()
        && states.getFirst().getEndTime().isBefore(oldestTime)
        && states.getLast().getEndTime().isAfter(oldestTime)) {
      Files.move(states.getFirst().directory(), directory.resolve(DELETED_NAME));
      FileSystemDirectory.syncDirectory(directory);
      FileOperations.deleteTree(directory.resolve(DELETED_NAME));
      chains.removeFirst();
    }
  }

  private void updateSnapshot(ExecutorService executor) throws IOException, InterruptedException {
    if (snapshot == null) {
      if (chains.isEmpty()
          || chains.getLast().task.isDone()
          || chains.getLast().follower.hasLostPartitions()
          || followsDamagedChain()
          || listChains()
              .getLast()
              .getStartTime()
              .plus(snapshotInterval)
              .isBefore(Instant.ofEpochMilli(clock.estimateMillis()))) {
        snapshot = executor.submit(this::createChain);
      }
    } else if (snapshot.isDone()) {
      addChain(executor, PartTasks.getResult(snapshot), /* superseded= */ false);
      snapshot = null;
    }
  }

  /**
   * Returns whether a restore would refuse the backup for a damaged chain after the last intact
   * one.
   */
  private boolean followsDamagedChain() {
    return listChains().getLast().directory().compareTo(lastStoredDirectory) < 0;
  }

  private Chain createChain() throws IOException, InterruptedException {
    Path chainDirectory = Files.createDirectory(Chain.selectNextDirectory(directory));
    FileSystemDirectory.syncDirectory(directory);
    while (true) {
      try (LogWriter log = new LogWriter(chainDirectory, List.of(), 0)) {
        long startMillis = clock.fetchMillis() - 1;
        SnapshotWriter.Snapshot written = snapshotWriter.writeParts(client, chainDirectory);
        Checkpoint checkpoint =
            log.saveCheckpoint(written.cursor(), startMillis, clock.estimateMillis());
        Manifest manifest = written.manifest().withStartIndexes(written.startIndexes());
        manifest.writeFile(chainDirectory);
        return new Chain(chainDirectory, manifest, checkpoint);
      } catch (UnavailableException | OverloadedException exception) {
        errorWriter.println("warning: the snapshot starts again: " + exception.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void deleteIncompleteChains() throws IOException {
    FileOperations.deleteTree(directory.resolve(DELETED_NAME));
    for (Path chainDirectory : Chain.listDirectories(directory)) {
      if (!Chain.hasSnapshot(chainDirectory)) {
        FileOperations.deleteTree(chainDirectory);
      }
    }
  }
}
