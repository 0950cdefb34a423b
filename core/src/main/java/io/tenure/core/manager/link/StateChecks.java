package io.tenure.core.manager.link;

import io.tenure.core.manager.ManagerLink;
import io.tenure.core.manager.proto.StateCheck;
import io.tenure.protocol.log.LogPosition;
import java.util.HashMap;
import java.util.Map;

/**
 * The checks of a node's replicas before a forced recovery. Each holds for one epoch and log
 * position.
 */
final class StateChecks {
  private record Check(long epoch, LogPosition position, StateCheck result) {}

  private final Map<Integer, Check> checksByPartition = new HashMap<>();

  StateCheck getResult(int partition, long epoch, LogPosition position) {
    Check check = checksByPartition.get(partition);
    return check != null && check.epoch == epoch && check.position.equals(position)
        ? check.result
        : StateCheck.STATE_UNCHECKED;
  }

  /** Starts a check, unless one has started for {@code epoch} and {@code position}. */
  void startCheck(int partition, long epoch, LogPosition position, ManagerLink.Listener node) {
    if (getResult(partition, epoch, position) != StateCheck.STATE_UNCHECKED) {
      return;
    }
    Check started = new Check(epoch, position, StateCheck.STATE_CHECKING);
    checksByPartition.put(partition, started);
    node.checkRows(
        partition,
        intact ->
            checksByPartition.replace(
                partition,
                started,
                new Check(
                    epoch, position, intact ? StateCheck.STATE_INTACT : StateCheck.STATE_DAMAGED)));
  }
}
