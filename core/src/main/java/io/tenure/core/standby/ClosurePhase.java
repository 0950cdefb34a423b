package io.tenure.core.standby;

import io.tenure.protocol.map.SiteState;

/**
 * The phases of {@link SiteState#closureRound} (S2). A snapshot may depend on any record that had
 * committed when it was taken, so all logs must pass end positions that are read after the last
 * one. The managers start the next phase once every partition has reported the present round.
 */
enum ClosurePhase {
  SNAPSHOTS_ALLOWED,
  /** A partition reports this round only while it needs no snapshot, and then starts none. */
  SNAPSHOTS_ENDED,
  /** A partition reads its source's commit index under R8, and reports once it has passed that. */
  READING_ENDS,
  CLOSED;

  private static final ClosurePhase[] PHASES = values();

  static ClosurePhase getPhase(SiteState site) {
    return PHASES[(int) (site.closureRound() % PHASES.length)];
  }
}
