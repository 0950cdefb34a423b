package io.tenure.core.manager;

import java.util.List;

/** The state that a {@link Consensus} group replicates. Called on the manager's event loop. */
public interface ConsensusStateMachine {
  /**
   * Applies a committed command. The first one is the command that was given at bootstrap; it may
   * be delivered again later.
   */
  void applyCommand(byte[] command);

  /**
   * Shows what the store holds at the start, none of which is applied until a leader exists. The
   * last commands may never commit.
   *
   * @param snapshot precedes {@code commands}, and is empty if there is none
   */
  default void previewLog(byte[] snapshot, List<byte[]> commands) {}

  /** Reports that each command of {@link #previewLog} is applied, or will never be. */
  default void endPreview() {}

  byte[] takeSnapshot();

  void installSnapshot(byte[] snapshot);

  /**
   * Reports {@code true} once this manager leads and has applied every earlier term's commands, and
   * {@code false} when that ends.
   */
  void onLeadershipChanged(boolean leader);
}
