package io.tenure.history.check;

import io.tenure.history.HistoryEvent.LockCall;
import io.tenure.history.HistoryEvent.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The calls and grants of one lock. */
final class LockHistory {
  final String name;
  final List<LockCall> calls = new ArrayList<>();

  /** The acquire calls that were granted, in order of end time. */
  final List<LockCall> acquisitions = new ArrayList<>();

  final NavigableMap<Long, GrantHistory> grants = new TreeMap<>();

  LockHistory(String name) {
    this.name = name;
  }

  GrantHistory getGrant(long token) {
    return grants.computeIfAbsent(token, GrantHistory::new);
  }

  @Nullable GrantHistory findNextGrant(long token) {
    Map.Entry<Long, GrantHistory> entry = grants.higherEntry(token);
    return entry == null ? null : entry.getValue();
  }

  void addCall(LockCall call, LeaseHistory lease) {
    calls.add(call);
    if (call.type() == LockCall.Type.RELEASE) {
      getGrant(call.token()).addRelease(call);
    } else if (call.type() == LockCall.Type.ACQUIRE && call.outcome() == Outcome.OK) {
      acquisitions.add(call);
      GrantHistory grant = getGrant(call.token());
      grant.acquire = call;
      grant.lease = lease;
    }
  }

  void completeIndex(PartitionTimeline timeline) {
    acquisitions.sort(Comparator.comparingLong(LockCall::endNanos));
    timeline.locks.add(this);
    acquisitions.forEach(
        call -> timeline.addRecord(call.token(), name, call.startNanos(), call.endNanos(), call));
  }
}
