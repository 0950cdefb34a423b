package io.tenure.core.replication;

import io.tenure.core.manager.Proposal;
import io.tenure.core.state.ClientCall;
import io.tenure.protocol.log.LogRecord;
import java.util.List;

/** Receives what the replicas of a node have done. */
public interface ProgressListener {
  /** Reports a record that has committed and has been applied. */
  void onCommitted(int partition, LogRecord record);

  /** Reports that the log was deleted or moved to a snapshot. */
  void onLogReset(int partition);

  /** Reports that {@link Primary#getReplicatedIndex} has risen. */
  void onCopyReplicated(int partition);

  /**
   * Reports that {@code partition} started or stopped serving. {@code unansweredCalls} were
   * evaluated and may still take effect.
   */
  void onServingChanged(int partition, List<ClientCall> unansweredCalls);

  /** Reports a proposal, which must reach the manager (R2). */
  void onProposed(Proposal proposal);

  /** Reports that a replica's state, here or on a follower, is damaged or was outvoted. */
  void onDivergenceFound();
}
