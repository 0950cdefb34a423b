package io.tenure.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.AttemptId;
import io.tenure.protocol.RecordId;
import io.tenure.protocol.feed.TransactionMarker;
import io.tenure.protocol.log.TransactionEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Cuts the logs of interleaved transfers between three partitions at random ends (T11). */
class TransactionCutTest {
  private static final int PARTITION_COUNT = 3;
  private static final int KEYS_PER_PARTITION = 3;

  /** A marker or a put of a balance. {@code step} is the true time. */
  private record Entry(int partition, long index, int step, KeyChange change) {}

  /** Moves 1 from a key of the participant to one of the home. */
  private static final class Transfer {
    int participant;
    int home;
    String source = "";
    String target = "";
    long prepareIndex;
    long decisionIndex;
  }

  private final List<Entry> entries = new ArrayList<>();
  private final long[] lastIndexes = new long[PARTITION_COUNT];
  private final Map<String, Integer> balances = new HashMap<>();
  private final Set<String> lockedKeys = new HashSet<>();

  @Test
  void restoresWholeTransactionsFromAnyEnds() {
    SplittableRandom random = new SplittableRandom(1);
    runTransfers(random, 300);
    for (int trial = 0; trial < 300; trial++) {
      int[] lateSteps = random.ints(PARTITION_COUNT, 150, 200).toArray();
      int[] endSteps = Arrays.stream(lateSteps).map(step -> step + random.nextInt(30)).toArray();
      Predicate<Entry> isLate = entry -> entry.step > lateSteps[entry.partition];
      // A backlog arrives partition by partition.
      List<Entry> log =
          entries.stream()
              .filter(entry -> entry.step <= endSteps[entry.partition])
              .sorted(Comparator.comparingInt(entry -> entry.step / 40 * 10 + entry.partition))
              .toList();

      List<Entry> applied =
          selectEntries(new TransactionCut(List.of(), /* checksCommits= */ true), log, isLate);

      assertThat(sumBalances(applied)).isZero();
      assertThat(applied).containsAll(listPuts(entry -> entry.step <= 100));
    }
  }

  @Test
  void completesSnapshotsOfDifferentInstants() {
    SplittableRandom random = new SplittableRandom(2);
    runTransfers(random, 300);
    for (int trial = 0; trial < 300; trial++) {
      int[] snapshotSteps = random.ints(PARTITION_COUNT, 50, 150).toArray();
      int[] endSteps =
          random
              .ints(PARTITION_COUNT, Arrays.stream(snapshotSteps).max().orElseThrow(), 160)
              .toArray();
      Predicate<Entry> inSnapshot = entry -> entry.step <= snapshotSteps[entry.partition];
      List<Long> startIndexes =
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(
                  partition ->
                      entries.stream()
                          .filter(inSnapshot)
                          .filter(entry -> entry.partition == partition)
                          .mapToLong(Entry::index)
                          .max()
                          .orElse(0))
              .toList();

      List<Entry> applied = new ArrayList<>(listPuts(inSnapshot));
      applied.addAll(
          selectEntries(
              new TransactionCut(startIndexes, /* checksCommits= */ false),
              entries.stream().filter(inSnapshot.negate()).toList(),
              entry -> entry.step > endSteps[entry.partition]));

      assertThat(sumBalances(applied)).isZero();
    }
  }

  private static List<Entry> selectEntries(
      TransactionCut cut, List<Entry> log, Predicate<Entry> isLate) {
    for (Entry entry : log) {
      TransactionMarker marker = TransactionCut.findMarker(entry.change);
      if (marker != null) {
        cut.addMarker(entry.partition, marker, isLate.test(entry));
      }
    }
    TransactionCut.Selector selector = cut.createSelector();
    return log.stream()
        .filter(entry -> selector.acceptChange(entry.partition, entry.change, isLate.test(entry)))
        .toList();
  }

  private List<Entry> listPuts(Predicate<Entry> filter) {
    return entries.stream()
        .filter(filter)
        .filter(entry -> TransactionCut.findMarker(entry.change) == null)
        .toList();
  }

  private static int sumBalances(List<Entry> puts) {
    Map<String, Integer> restored = new HashMap<>();
    puts.forEach(
        put -> restored.put(put.change.key(), ByteBuffer.wrap(put.change.value()).getInt()));
    return restored.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Each step appends one record. Every transfer has ended at the end. */
  private void runTransfers(SplittableRandom random, int stepCount) {
    List<Transfer> transfers = new ArrayList<>();
    for (int step = 0; step < stepCount || !transfers.isEmpty(); step++) {
      if (transfers.isEmpty()
          || (step < stepCount && transfers.size() < 4 && random.nextBoolean())) {
        prepareTransfer(random, step, transfers);
        continue;
      }
      Transfer transfer = transfers.get(random.nextInt(transfers.size()));
      List<Integer> partitions = List.of(transfer.participant, transfer.home);
      if (transfer.decisionIndex > 0) {
        appendMarker(
            transfer.participant,
            step,
            1,
            new TransactionEntry.Commit(
                transfer.prepareIndex,
                new RecordId(transfer.home, transfer.decisionIndex),
                partitions));
        appendBalance(transfer.participant, step, transfer.source, -1);
        lockedKeys.remove(transfer.source);
        transfers.remove(transfer);
      } else if (!lockedKeys.contains(transfer.target)) {
        transfer.decisionIndex =
            appendMarker(
                transfer.home,
                step,
                1,
                new TransactionEntry.Decision(
                    new AttemptId(0, 0, 0),
                    partitions,
                    List.of(new RecordId(transfer.participant, transfer.prepareIndex))));
        appendBalance(transfer.home, step, transfer.target, 1);
      }
    }
  }

  private void prepareTransfer(SplittableRandom random, int step, List<Transfer> transfers) {
    Transfer transfer = new Transfer();
    transfer.participant = random.nextInt(PARTITION_COUNT - 1);
    transfer.home = random.nextInt(transfer.participant + 1, PARTITION_COUNT);
    transfer.source = transfer.participant + "/" + random.nextInt(KEYS_PER_PARTITION);
    transfer.target = transfer.home + "/" + random.nextInt(KEYS_PER_PARTITION);
    if (lockedKeys.add(transfer.source)) {
      transfer.prepareIndex =
          appendMarker(
              transfer.participant,
              step,
              0,
              new TransactionEntry.Intent(
                  new AttemptId(0, 0, 0), List.of(), "", List.of(), List.of(), List.of(), 0));
      transfers.add(transfer);
    }
  }

  private long appendMarker(int partition, int step, int changeCount, TransactionEntry entry) {
    long index = ++lastIndexes[partition];
    entries.add(
        new Entry(
            partition,
            index,
            step,
            new KeyChange(
                TransactionMarker.KEY,
                new TransactionMarker(index, changeCount, entry).toByteArray(),
                0,
                0)));
    return index;
  }

  private void appendBalance(int partition, int step, String key, int delta) {
    byte[] value =
        ByteBuffer.allocate(Integer.BYTES).putInt(balances.merge(key, delta, Integer::sum)).array();
    entries.add(
        new Entry(partition, lastIndexes[partition], step, new KeyChange(key, value, 0, 0)));
  }
}
