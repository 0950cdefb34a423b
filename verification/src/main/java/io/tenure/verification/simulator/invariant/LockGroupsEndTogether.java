package io.tenure.verification.simulator.invariant;

import io.tenure.client.Hold;
import io.tenure.client.LockGroup;
import io.tenure.client.LockSet;
import io.tenure.protocol.log.Effect;
import io.tenure.protocol.log.LogRecord;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A lock group is held only while every member's grants are live, and its loss callback runs once,
 * before any of them ends. After its loss or release, no member is held.
 */
public final class LockGroupsEndTogether extends Invariant {
  /** The time in which a resumed process runs its overdue timers and their callbacks. */
  private static final long RESUME_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** What an application knows of its group. */
  public final class TrackedGroup {
    private final SimulatedClient client;
    private final LockGroup group;
    private final Map<Hold, List<LockSet.Grant>> grantsByMember = new LinkedHashMap<>();
    private boolean lost;

    private TrackedGroup(SimulatedClient client, LockGroup group) {
      this.client = client;
      this.group = group;
    }

    public void addMember(Hold member, List<LockSet.Grant> grants) {
      grantsByMember.put(member, grants);
      if (lost) {
        checkMembersEnded();
      }
    }

    /** Call this directly after starting the release of {@code member}. */
    public void removeMember(Hold member) {
      grantsByMember.remove(member);
    }

    /** Call this directly after starting the group's release. */
    public void recordRelease() {
      groups.remove(this);
      checkMembersEnded();
    }

    private void recordLoss() {
      cluster.getCoverage().increment("client.lost_groups");
      checkCondition(!lost, "%s runs the loss callback of a group twice", client);
      lost = true;
      groups.remove(this);
      checkMembersEnded();
    }

    private void checkMembersEnded() {
      checkCondition(!group.isHeld(), "%s holds a group after its end", client);
      grantsByMember.forEach(
          (member, grants) ->
              checkCondition(
                  !member.isHeld(), "%s holds %s after the end of its group", client, grants));
    }

    private void checkGrantsLive() {
      grantsByMember.forEach(
          (member, grants) -> {
            if (grants.stream()
                    .allMatch(grant -> model.isGrantLive(grant.name(), grant.fencingToken()))
                || HoldsAreExclusive.isExtendedByFreeze(client, member)) {
              return;
            }
            checkCondition(
                group.deadlineNanos() <= client.getMachine().getNanos() || !group.isHeld(),
                "%s believes that it holds a group with %s, which the committed log contradicts",
                client,
                grants);
            checkCondition(
                !client.isRunningSince(cluster.getNanos() - RESUME_NANOS),
                "%s ended before %s has run the loss callback of their group",
                grants,
                client);
          });
    }
  }

  private final CommittedModel model;
  private final List<TrackedGroup> groups = new ArrayList<>();

  public LockGroupsEndTogether(SimulatedCluster cluster, CommittedModel model) {
    super(cluster);
    this.model = model;
  }

  public TrackedGroup trackGroup(SimulatedClient client, LockGroup group) {
    TrackedGroup tracked = new TrackedGroup(client, group);
    groups.add(tracked);
    group.onLost(tracked::recordLoss);
    return tracked;
  }

  @Override
  public void onCommitted(int partition, LogRecord record, List<Effect> effects) {
    groups.removeIf(tracked -> !tracked.client.isAlive());
    List.copyOf(groups).forEach(TrackedGroup::checkGrantsLive);
  }
}
