package io.tenure.cli.backup;

import io.tenure.protocol.Slots;
import io.tenure.protocol.feed.TransactionMarker;
import io.tenure.runtime.Sha256;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One state of a backup. Each partition comes from one chain, whose log ends for it before its
 * first change after {@code lastMillis}, or earlier where the {@link TransactionCut} requires it.
 * So a transaction is included whole or not at all.
 */
final class RestorePoint {
  interface ChangeHandler {
    void handleChange(KeyChange change) throws InterruptedException;
  }

  private interface EntryHandler {
    void handleEntry(TimedChange entry) throws InterruptedException;
  }

  /** A chain, without the partitions that other sources supply. */
  record Source(Chain chain, BitSet omittedPartitions) {
    Predicate<String> createKeyFilter() {
      if (omittedPartitions.isEmpty()) {
        return _ -> true;
      }
      int partitionCount = chain.listEndIndexes().length;
      return key ->
          !omittedPartitions.get(
              Slots.getPartition(key.getBytes(StandardCharsets.UTF_8), partitionCount));
    }
  }

  /** The cut of the logs, and how many segments of each source have changes that it needs. */
  private record Plan(TransactionCut cut, List<Integer> segmentCounts) {}

  /** Newest first. */
  private final List<Source> sources;

  private final Instant time;
  private final long lastMillis;
  private @Nullable Plan plan;

  private RestorePoint(List<Source> sources, Instant time, long lastMillis) {
    this.sources = sources;
    this.time = time;
    this.lastMillis = lastMillis;
  }

  /** The state has every write that was acknowledged before this time, and TTLs count from it. */
  Instant getTime() {
    return time;
  }

  /**
   * Returns every change that the backup has. Two chains are written at once after a snapshot, so
   * each partition comes from the newest chain with its highest index. No clock decides that.
   */
  static RestorePoint selectLatest(List<Chain> chains) {
    List<Source> sources =
        chains.size() == 1
            ? List.of(new Source(chains.getFirst(), new BitSet()))
            : selectSources(chains);
    return new RestorePoint(sources, Chain.getLatestEndTime(chains), Long.MAX_VALUE);
  }

  private static List<Source> selectSources(List<Chain> chains) {
    List<Source> sources = new ArrayList<>();
    long[] highestIndexes = new long[chains.getFirst().listEndIndexes().length];
    for (Chain chain : chains) {
      long[] indexes = chain.listEndIndexes();
      BitSet omittedPartitions = new BitSet();
      for (int partition = 0; partition < indexes.length; partition++) {
        if (indexes[partition] < highestIndexes[partition]) {
          omittedPartitions.set(partition);
        } else {
          highestIndexes[partition] = indexes[partition];
          for (Source older : sources) {
            older.omittedPartitions.set(partition);
          }
        }
      }
      sources.addFirst(new Source(chain, omittedPartitions));
      sources.removeIf(source -> source.omittedPartitions.cardinality() == indexes.length);
    }
    return sources;
  }

  static RestorePoint selectTime(List<Chain> chains, Instant time) {
    if (chains.getFirst().checkpoint() == null) {
      throw new IllegalArgumentException(
          "--time needs a backup that was made with --continuous, and %s has no log"
              .formatted(chains.getFirst().directory()));
    }
    return chains.reversed().stream()
        .filter(chain -> chain.coversTime(time) && !time.isBefore(chain.getFirstRestoreTime()))
        .findFirst()
        .map(
            chain ->
                new RestorePoint(
                    List.of(new Source(chain, new BitSet())), time, time.toEpochMilli()))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--time is %s, but the backup covers only [%s]"
                        .formatted(
                            time,
                            chains.stream()
                                .filter(chain -> chain.coversTime(chain.getFirstRestoreTime()))
                                .map(
                                    chain ->
                                        chain.getFirstRestoreTime() + " to " + chain.getEndTime())
                                .collect(Collectors.joining(", ")))));
  }

  Chain getNewestChain() {
    return sources.getFirst().chain;
  }

  List<ChangeFile> listFiles() {
    return sources.stream().flatMap(source -> source.chain.listFiles(lastMillis).stream()).toList();
  }

  /** Returns what every run of one restore has in common. With a time, it reads the log. */
  byte[] computeHash() throws IOException, InterruptedException {
    MessageDigest digest = Sha256.createDigest();
    for (Source source : sources) {
      digest.update(ChecksummedJson.toBytes(source.chain.manifest()));
      if (source.chain.checkpoint() != null) {
        digest.update(Long.toString(lastMillis).getBytes(StandardCharsets.UTF_8));
        digest.update(source.omittedPartitions.toByteArray());
      }
    }
    if (lastMillis == Long.MAX_VALUE && getNewestChain().checkpoint() != null) {
      // A run from a shorter log would keep the keys that only an earlier run's log has.
      digest.update(Long.toString(countEntries()).getBytes(StandardCharsets.UTF_8));
    } else if (lastMillis != Long.MAX_VALUE) {
      // A change is dated before its commit, so a longer copy can have more before the same time.
      Map<Integer, Long> countsByPartition = new TreeMap<>();
      readLog(
          0,
          _ -> true,
          new LongAdder(),
          entry -> countsByPartition.merge(entry.partition(), 1L, Long::sum));
      digest.update(countsByPartition.toString().getBytes(StandardCharsets.UTF_8));
    }
    return digest.digest();
  }

  /** Counts the entries of {@link #listFiles}, also those that are left out. */
  long countEntries() {
    return listFiles().stream().mapToLong(file -> file.content().changes()).sum();
  }

  /**
   * Passes on one part of each source's snapshot, and then the log of that part's partitions.
   *
   * @param progress counts the part's and its partitions' entries, also those that are left out
   * @return the number of changes passed on
   */
  long readChanges(int partIndex, LongAdder progress, ChangeHandler handler)
      throws IOException, InterruptedException {
    long changeCount = 0;
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      Source source = sources.get(sourceIndex);
      changeCount += readPart(source, partIndex, progress, handler);
      int partCount = source.chain.manifest().parts().size();
      changeCount +=
          readLog(
              sourceIndex,
              partition -> SnapshotWriter.getPartIndex(partition, partCount) == partIndex,
              progress,
              entry ->
                  handler.handleChange(
                      entry.change().reduceTtl(time.toEpochMilli() - entry.timeMillis())));
    }
    return changeCount;
  }

  private long readPart(Source source, int partIndex, LongAdder progress, ChangeHandler handler)
      throws IOException, InterruptedException {
    Chain chain = source.chain;
    ChangeFile part = chain.listParts().get(partIndex);
    Predicate<String> keyFilter = source.createKeyFilter();
    long snapshotAgeMillis = time.toEpochMilli() - chain.getStartTime().toEpochMilli();
    long changeCount = 0;
    try (DataInputStream input = part.openChanges()) {
      for (long i = 0; i < part.content().changes(); i++) {
        KeyChange change = KeyChange.readChange(input, chain.manifest().formatVersion());
        if (chain.manifest().formatVersion() == 1
            && RestoreMarker.isMarker(change.key(), change.value())) {
          throw new IllegalArgumentException(
              "backup %s has the key %s: it was taken during an incomplete restore, and lacks keys"
                  .formatted(chain.directory(), RestoreMarker.KEY));
        }
        if (keyFilter.test(change.key())) {
          handler.handleChange(change.reduceTtl(snapshotAgeMillis));
          changeCount++;
        }
        progress.increment();
      }
    }
    return changeCount;
  }

  private long readLog(
      int sourceIndex, IntPredicate partitionFilter, LongAdder progress, EntryHandler handler)
      throws IOException, InterruptedException {
    Source source = sources.get(sourceIndex);
    Plan logPlan = getPlan();
    TransactionCut.Selector selector = logPlan.cut.createSelector();
    LongAdder changeCount = new LongAdder();
    List<ChangeFile> segments = source.chain.listSegments(Long.MAX_VALUE);
    int listedCount = source.chain.listSegments(lastMillis).size();
    for (int index = 0; index < logPlan.segmentCounts.get(sourceIndex); index++) {
      int progressStep = index < listedCount ? 1 : 0;
      readSegment(
          segments.get(index),
          entry -> {
            if (partitionFilter.test(entry.partition())) {
              if (!source.omittedPartitions.get(entry.partition())
                  && selector.acceptChange(
                      entry.partition(), entry.change(), entry.timeMillis() > lastMillis)) {
                handler.handleEntry(entry);
                changeCount.increment();
              }
              progress.add(progressStep);
            }
          });
    }
    return changeCount.sum();
  }

  private synchronized Plan getPlan() throws IOException, InterruptedException {
    if (plan == null) {
      // Every source has its partitions at least up to the start of the newest one, which is a cut.
      TransactionCut cut =
          new TransactionCut(getNewestChain().manifest().startIndexes(), /* checksCommits= */ true);
      List<Integer> segmentCounts = new ArrayList<>();
      for (Source source : sources) {
        segmentCounts.add(addMarkers(source, cut));
      }
      plan = new Plan(cut, segmentCounts);
    }
    return plan;
  }

  /**
   * Returns the number of segments read. A commit can follow the last that {@link #listFiles} has.
   */
  private int addMarkers(Source source, TransactionCut cut)
      throws IOException, InterruptedException {
    List<ChangeFile> segments = source.chain.listSegments(Long.MAX_VALUE);
    int listedCount = source.chain.listSegments(lastMillis).size();
    BitSet latePartitions = new BitSet();
    int index = 0;
    for (; index < listedCount || (index < segments.size() && cut.awaitsCommit()); index++) {
      if (index >= listedCount) {
        segments.get(index).verifyChecksum(_ -> {});
      }
      readSegment(
          segments.get(index),
          entry -> {
            if (entry.timeMillis() > lastMillis) {
              latePartitions.set(entry.partition());
            }
            TransactionMarker marker = TransactionCut.findMarker(entry.change());
            if (marker != null && !source.omittedPartitions.get(entry.partition())) {
              cut.addMarker(entry.partition(), marker, latePartitions.get(entry.partition()));
            }
          });
    }
    return index;
  }

  private static void readSegment(ChangeFile segment, EntryHandler handler)
      throws IOException, InterruptedException {
    try (DataInputStream input = segment.openChanges()) {
      for (long i = 0; i < segment.content().changes(); i++) {
        handler.handleEntry(TimedChange.readChange(input));
      }
    }
  }
}
