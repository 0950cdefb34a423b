package io.tenure.history;

import io.tenure.client.Hold;
import io.tenure.client.LockMode;
import io.tenure.client.LockSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Records the {@link HistoryEvent.GrantHeld} events of a shared lock or a lock set. */
public final class GrantRecorder {
  private final RecordingClient client;
  private final Hold hold;
  private final List<LockSet.Grant> grants;
  private final Map<String, LockMode> modesByName;

  /** Records the start of {@code hold}, and from now on its renewals and its loss. */
  public GrantRecorder(
      RecordingClient client,
      Hold hold,
      List<LockSet.Grant> grants,
      Map<String, LockMode> modesByName) {
    this.client = client;
    this.hold = hold;
    this.grants = grants;
    this.modesByName = modesByName;
    hold.onRenewed(_ -> recordGrants(/* ended= */ false));
    hold.onLost(this::recordEnd);
    recordGrants(/* ended= */ !hold.isHeld());
  }

  /** Call this before the release. */
  public void recordEnd() {
    recordGrants(/* ended= */ true);
  }

  private void recordGrants(boolean ended) {
    long timeNanos = client.clock.getNanos();
    long deadlineNanos = client.clock.convertClientNanos(hold.deadlineNanos());
    for (LockSet.Grant grant : grants) {
      LockMode mode = Objects.requireNonNull(modesByName.get(grant.name()));
      client.recorder.append(
          new HistoryEvent.GrantHeld(
              client.clientId,
              grant.name(),
              grant.fencingToken(),
              mode.permits(),
              mode.weight(),
              timeNanos,
              deadlineNanos,
              ended));
    }
  }
}
