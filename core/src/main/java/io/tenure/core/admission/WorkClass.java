package io.tenure.core.admission;

/** The kinds of work that share an event loop by weight. */
public enum WorkClass {
  /** Queued calls, route notices and lease expiry. */
  CALLS(8),
  /** Delivery to caught-up feed readers and watches. */
  LIVE_FEED(2),
  /** Backlog readers, scans, sweeps and rebuilds. */
  BACKGROUND(1);

  final int weight;

  WorkClass(int weight) {
    this.weight = weight;
  }
}
