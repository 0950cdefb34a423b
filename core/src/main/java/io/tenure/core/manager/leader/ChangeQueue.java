package io.tenure.core.manager.leader;

import io.tenure.core.manager.Consensus;
import io.tenure.core.manager.proto.Change;
import io.tenure.core.manager.proto.Command;
import io.tenure.core.manager.proto.RevocationChange;
import io.tenure.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the changes of one event loop iteration as one log entry. Each producer bounds its own
 * uncommitted changes.
 */
final class ChangeQueue {
  /** Is told whether the entry was applied. After {@code false} it may still be applied later. */
  interface Callback {
    void onCompleted(boolean applied);
  }

  private final EventLoop loop;
  private final Consensus consensus;
  private final NodeLinks links;
  private final CounterRecorder counters;
  private final Command.Builder nextCommand = Command.newBuilder();
  private final List<Callback> callbacks = new ArrayList<>();
  private final long leaderId;
  private boolean stopped;

  ChangeQueue(EventLoop loop, Consensus consensus, NodeLinks links, CounterRecorder counters) {
    this.loop = loop;
    this.consensus = consensus;
    this.links = links;
    this.counters = counters;
    this.leaderId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
  }

  void submitChange(Change.Builder change, Callback callback) {
    submitChanges(List.of(change.build()), callback);
  }

  /**
   * Submits {@code newChanges}. An empty list still commits an entry, which confirms the
   * leadership.
   */
  void submitChanges(List<Change> newChanges, Callback callback) {
    if (callbacks.isEmpty()) {
      loop.defer(this::writeEntry);
    }
    nextCommand.addAllChanges(newChanges);
    callbacks.add(callback);
  }

  /** Submits {@code change}, of which at most one may be uncommitted. */
  void submitRevocationChange(RevocationChange change, Callback callback) {
    nextCommand.setRevocationChange(change);
    submitChanges(List.of(), callback);
  }

  /** Discards queued changes and suppresses all later callbacks. */
  void stop() {
    stopped = true;
  }

  private void writeEntry() {
    Command command =
        nextCommand
            .setLeaderId(leaderId)
            .setFloorCountsHosts(true)
            .setLevelSkipsDepartedNodes(true)
            .addAllCounters(counters.takeCountersForEntry(loop.getNanos()))
            .addAllUnlinkedNodeIds(links.getUnlinkedNodeIds())
            .build();
    List<Callback> entryCallbacks = List.copyOf(callbacks);
    nextCommand.clear();
    callbacks.clear();
    if (!stopped) {
      consensus.replicate(
          command.toByteArray(),
          () -> runCallbacks(entryCallbacks, true),
          () -> runCallbacks(entryCallbacks, false));
    }
  }

  /** Runs the callbacks outside the consensus library, which might catch their exceptions. */
  private void runCallbacks(List<Callback> entryCallbacks, boolean applied) {
    loop.defer(
        () -> {
          if (!stopped) {
            entryCallbacks.forEach(callback -> callback.onCompleted(applied));
          }
        });
  }
}
