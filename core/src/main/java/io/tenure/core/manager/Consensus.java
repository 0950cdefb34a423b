package io.tenure.core.manager;

import io.tenure.core.manager.proto.ServerReport;
import io.tenure.runtime.Address;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A manager's view of its Raft group. Used on the manager's event loop only. */
public interface Consensus {
  /** Returns the address of the manager believed to lead, if any. */
  @Nullable Address getLeaderAddress();

  /** Returns the addresses of the group's current members. */
  List<Address> getMemberAddresses();

  /** Returns the reports of this manager and of the members that it hears from. */
  Map<Address, ServerReport> getManagerReports();

  /** Returns the highest feature level that every member is known to support. */
  int getCommonFeatureLevel();

  /**
   * Commits {@code command}. {@code onApplied} runs after the local state machine applied it. After
   * {@code onFailure} it may still commit.
   */
  void replicate(byte[] command, Runnable onApplied, Runnable onFailure);
}
