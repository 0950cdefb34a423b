package io.tenure.verification.simulator.invariant;

import io.tenure.client.Change;
import io.tenure.client.WatchOptions;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.EffectKind;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.CommittedLog;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A watcher gets each name's state as of its opening or later, and from then on every committed
 * change of that name, once and in order.
 */
public final class WatchMatchesLog extends Invariant implements FeedCheck {
  private record Name(String text, boolean lock) {}

  private record Entry(long index, Effect effect) {
    boolean isRemoval() {
      return effect.kind() != EffectKind.PUT && effect.kind() != EffectKind.LOCK_GRANT;
    }
  }

  /** The committed changes that the watch selects. Copies of a check share it. */
  private static final class History {
    final Map<Name, List<Entry>> entriesByName = new HashMap<>();
    long lastIndex;
  }

  private final WatchOptions options;
  private final int partition;
  private final long openIndex;
  private final History history;
  private boolean resumed;

  /**
   * For each name that was delivered as present, the number of its entries that the watcher has
   * passed.
   */
  private final Map<Name, Integer> passedCounts = new HashMap<>();

  /** Creates the check of a watch that is about to be opened. */
  public WatchMatchesLog(SimulatedCluster cluster, WatchOptions options) {
    this(
        cluster,
        options,
        cluster.getCommittedLog(cluster.getPartition(options.getName())).getLastIndex(),
        new History());
  }

  private WatchMatchesLog(
      SimulatedCluster cluster, WatchOptions options, long openIndex, History history) {
    super(cluster);
    this.options = options;
    this.partition = cluster.getPartition(options.getName());
    this.openIndex = openIndex;
    this.history = history;
  }

  @Override
  public void checkChange(Change change) {
    updateHistory();
    Name name = new Name(CommittedModel.formatGrantId(change), isLockKind(change.kind()));
    List<Entry> entries = history.entriesByName.getOrDefault(name, List.of());
    Integer passedCount = passedCounts.get(name);
    int offset = passedCount == null ? 0 : passedCount;
    while (passedCount == null
        && offset < entries.size()
        && !isDeliveryOf(change, entries.get(offset))) {
      offset++;
    }
    if (offset == entries.size() || !isDeliveryOf(change, entries.get(offset))) {
      checkCondition(false, "%s is not the next committed change of the watched name", change);
      return;
    }
    if (passedCount == null) {
      checkFirstChange(change, entries, offset);
    }
    if (passedCount != null || !entries.get(offset).isRemoval()) {
      passedCounts.put(name, offset + 1);
    }
  }

  private void checkFirstChange(Change change, List<Entry> entries, int offset) {
    if (change.isSnapshot()) {
      checkCondition(
          offset + 1 == entries.size() || entries.get(offset + 1).index > openIndex,
          "%s was replaced before the watch opened at index %d",
          change,
          openIndex);
      return;
    }
    checkCondition(
        change.index() > openIndex,
        "%s precedes the watch's opening at index %d",
        change,
        openIndex);
    // Between the pages of a state, and when its delivery is resumed, the removals of rows that
    // were never delivered come too (R15).
    boolean paged =
        resumed || options.getKinds().containsAll(List.of(Change.Kind.PUT, Change.Kind.LOCK_GRANT));
    checkCondition(
        offset == 0
            || entries.get(offset - 1).isRemoval()
            || (paged && entries.get(offset).isRemoval()),
        "%s replaces a state that the watcher did not get",
        change);
  }

  @Override
  public void checkExpiry() {
    checkCondition(
        cluster.getCommittedLog(partition).getHighestDiscardedIndex() > openIndex,
        "a watch expired, but no replica has discarded a record after index %d",
        openIndex);
  }

  @Override
  public boolean isCaughtUp() {
    updateHistory();
    return history.entriesByName.entrySet().stream()
        .allMatch(
            named ->
                passedCounts.containsKey(named.getKey())
                    ? passedCounts.get(named.getKey()) == named.getValue().size()
                    : named.getValue().getLast().isRemoval());
  }

  @Override
  public FeedCheck copyCheck() {
    WatchMatchesLog copy = new WatchMatchesLog(cluster, options, openIndex, history);
    copy.resumed = true;
    copy.passedCounts.putAll(passedCounts);
    return copy;
  }

  private void updateHistory() {
    for (LogRecord record :
        cluster.getCommittedLog(partition).getRecordsFrom(history.lastIndex + 1)) {
      history.lastIndex = record.getIndex();
      for (Effect effect : CommittedLog.decodeEffects(record)) {
        String text = CommittedModel.decodeKey(effect);
        Change.Kind kind = FeedMatchesLog.toChangeKind(effect);
        if (options.getKinds().contains(kind)
            && (options.isPrefix()
                ? text.startsWith(options.getName())
                : text.equals(options.getName()))) {
          history
              .entriesByName
              .computeIfAbsent(
                  new Name(CommittedModel.formatGrantId(effect), isLockKind(kind)),
                  _ -> new ArrayList<>())
              .add(new Entry(record.getIndex(), effect));
        }
      }
    }
  }

  private static boolean isLockKind(Change.Kind kind) {
    return kind != Change.Kind.PUT && kind != Change.Kind.DELETE;
  }

  private static boolean isDeliveryOf(Change change, Entry entry) {
    return change.index() == entry.index && FeedMatchesLog.isDeliveryOf(change, entry.effect);
  }
}
