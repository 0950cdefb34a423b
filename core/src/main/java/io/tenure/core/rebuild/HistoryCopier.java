package io.tenure.core.rebuild;

import io.tenure.core.replication.HistoryState;
import io.tenure.protocol.map.Member;

/** Chooses the sources from which a replica copies the history that it lacks. */
interface HistoryCopier {
  /** Starts the next download if one is due, and returns the state of the history. */
  HistoryState continueSearch();

  /** Starts a new search at once, even without capacity: it may displace older history. */
  void restartSearch();

  void cancelDownload();

  /** Returns whether the first attempt after a start, a snapshot or damage is in progress. */
  boolean isDelayingJoin();

  /** Returns whether {@code source} may hold history that this replica lacks and has room for. */
  boolean isNeededSource(Member source);

  /** Returns whether a running, reachable node has yet to answer that it has no older record. */
  boolean hasRunningNeededSource();

  void handleChunkStored(Member source);

  void handleChunkRefused();

  void handleSourceExhausted(Member source);

  /** Continues before the records that the log had kept beyond a gap, which any source may have. */
  void restartDownload();

  void handleFailure();
}
