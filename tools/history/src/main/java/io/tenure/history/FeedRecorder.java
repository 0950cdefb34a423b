package io.tenure.history;

import io.tenure.client.Change;
import io.tenure.history.HistoryEvent.FeedChange;
import io.tenure.history.HistoryEvent.FeedOpened;
import java.util.List;

/** Records what one feed reader receives, across its restarts. Not thread-safe. */
public final class FeedRecorder {
  private final HistoryRecorder recorder;
  private final int readerId;
  private final boolean recordsChanges;
  private final HistoryClock clock;
  private FeedHashChains chains = new FeedHashChains();
  private FeedHashChains savedChains = new FeedHashChains();

  FeedRecorder(HistoryRecorder recorder, int readerId, boolean recordsChanges, HistoryClock clock) {
    this.recorder = recorder;
    this.readerId = readerId;
    this.recordsChanges = recordsChanges;
    this.clock = clock;
  }

  /** {@code timeNanos} is a time by which the reader's start position was fixed. */
  public void recordOpen(FeedOpened.Origin origin, String prefix, long timeNanos) {
    chains = savedChains.copy();
    recorder.append(new FeedOpened(readerId, timeNanos, origin, prefix));
  }

  public void recordChanges(List<Change> changes) {
    long timeNanos = clock.getNanos();
    for (Change change : changes) {
      FeedChange.Kind kind =
          switch (change.kind()) {
            case PUT -> FeedChange.Kind.PUT;
            case DELETE -> change.isExpiry() ? FeedChange.Kind.KEY_EXPIRE : FeedChange.Kind.DELETE;
            case LEASE_GRANT, LEASE_RENEW -> FeedChange.Kind.LEASE_PERIOD;
            case LOCK_GRANT -> FeedChange.Kind.LOCK_GRANT;
            case LOCK_RELEASE -> FeedChange.Kind.LOCK_RELEASE;
            case LOCK_EXPIRE -> FeedChange.Kind.LOCK_EXPIRE;
            case LEASE_REVOKE -> FeedChange.Kind.LEASE_REVOKE;
            default -> FeedChange.Kind.OTHER;
          };
      String key = kind == FeedChange.Kind.OTHER ? "" : change.key();
      long valueId =
          kind == FeedChange.Kind.PUT
              ? Fingerprints.computeValueId(change.value())
              : HistoryEvent.ABSENT;
      long nameHash = 31L * key.hashCode() + change.kind().name().hashCode();
      chains.addChange(
          change.partition(),
          change.index(),
          Fingerprints.extendHash(nameHash, valueId + change.token() + change.lease()));
      if (recordsChanges && (!kind.isKeyChange() || recorder.isRecorded(key))) {
        recorder.append(
            new FeedChange(
                readerId,
                timeNanos,
                change.partition(),
                change.index(),
                kind,
                key,
                valueId,
                change.token(),
                change.lease()));
      }
    }
  }

  public void recordCursorSave() {
    savedChains = chains.copy();
    recorder.append(new HistoryEvent.FeedCursorSaved(readerId, clock.getNanos()));
  }

  /**
   * Records that the reader has reached a latest cursor that was requested at {@code asOfNanos},
   * and its chained hashes. Call this once, last.
   */
  public void recordCaughtUp(long asOfNanos) {
    recorder.append(new HistoryEvent.FeedCaughtUp(readerId, asOfNanos));
    chains.toDigests(readerId).forEach(recorder::append);
  }
}
