package io.tenure.verification.simulator.workload;

import io.tenure.client.Hold;
import io.tenure.client.LockGroup;
import io.tenure.client.LockMode;
import io.tenure.client.LockOptions;
import io.tenure.client.LockSet;
import io.tenure.history.GrantRecorder;
import io.tenure.verification.simulator.SimulatedClient;
import io.tenure.verification.simulator.invariant.LockGroupsEndTogether;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A lock group whose locks and sets join, leave and are revoked, on contended names. */
final class LockGroupActor extends Actor {
  private record Member(Hold hold, List<LockSet.Grant> grants, GrantRecorder recorder) {}

  /** One group, from its creation to its release. */
  private final class GroupRun {
    final LockGroup group = client.createLockGroup(context.drawLeasePeriod());
    final LockGroupsEndTogether.TrackedGroup tracked = context.groups.trackGroup(host, group);
    final List<Member> members = new ArrayList<>();

    CompletableFuture<?> runActions(int remainingCount) {
      if (remainingCount == 0 || isClosed() || shouldStop()) {
        return endGroup();
      }
      return ignoreFailure(runAction())
          .thenCompose(_ -> awaitHoldTime())
          .thenCompose(_ -> runActions(group.isHeld() ? remainingCount - 1 : 0));
    }

    private CompletableFuture<?> runAction() {
      return switch (members.isEmpty() ? 0 : choices.drawInt(0, 9)) {
        case 0, 1, 2, 3, 4, 5 -> addMember();
        case 6, 7, 8 -> releaseMember(choices.drawElement(members));
        default -> revokeMember(choices.drawElement(members));
      };
    }

    private CompletableFuture<?> addMember() {
      LockMode mode = choices.drawBoolean(0.5) ? LockMode.EXCLUSIVE : LockMode.ofPermits(3);
      LockOptions options =
          LockOptions.group(group)
              .mode(mode)
              .waitUpTo(choices.drawBoolean(0.3) ? Duration.ZERO : choices.drawMillis(10, 1_000));
      List<String> names = List.of(context.grouped.drawLock(), context.grouped.drawLock());
      if (choices.drawBoolean(0.3) && !names.getFirst().equals(names.getLast())) {
        return client
            .acquireAllAsync(names, options)
            .thenAccept(
                locks -> {
                  context.holds.trackLockSet(host, locks);
                  trackMember(locks, locks.grants(), mode);
                });
      }
      return client
          .acquireLockAsync(names.getFirst(), options)
          .thenAccept(
              lock -> {
                context.holds.trackLock(host, lock);
                trackMember(
                    lock,
                    List.of(new LockSet.Grant(lock.name(), lock.fencingToken(), lock.leaseId())),
                    mode);
              });
    }

    private void trackMember(Hold hold, List<LockSet.Grant> grants, LockMode mode) {
      context.cluster.getCoverage().increment("client.group_members");
      Map<String, LockMode> modesByName =
          grants.stream().collect(Collectors.toMap(LockSet.Grant::name, _ -> mode));
      members.add(
          new Member(hold, grants, new GrantRecorder(recordingClient, hold, grants, modesByName)));
      tracked.addMember(hold, grants);
    }

    private CompletableFuture<?> releaseMember(Member member) {
      members.remove(member);
      member.recorder.recordEnd();
      CompletableFuture<?> release = member.hold.releaseAsync();
      tracked.removeMember(member.hold);
      return release;
    }

    private CompletableFuture<?> revokeMember(Member member) {
      return client.revokeLeaseAsync(choices.drawElement(member.grants).leaseId());
    }

    /** Some lost groups are never released, so that only the loss ends their other members. */
    private CompletableFuture<?> endGroup() {
      if (!group.isHeld() && choices.drawBoolean(0.5)) {
        return CompletableFuture.completedFuture(true);
      }
      if (choices.drawBoolean(0.05)) {
        group.abandon();
        return CompletableFuture.completedFuture(true);
      }
      members.forEach(member -> member.recorder.recordEnd());
      CompletableFuture<?> release = group.releaseAsync();
      tracked.recordRelease();
      return release;
    }
  }

  LockGroupActor(WorkloadContext context, SimulatedClient host) {
    super(context, host);
  }

  @Override
  CompletableFuture<?> runStep() {
    return new GroupRun().runActions(choices.drawInt(1, 12));
  }
}
