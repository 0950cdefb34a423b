package io.tenure.core.health;

import io.tenure.core.RunningClock;
import io.tenure.core.log.DiskLoad;
import io.tenure.core.peer.PeerLink;
import io.tenure.protocol.map.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the nodes, this one included, whose syncs stay many times slower than the median without
 * ever reaching the replica timeout.
 */
final class SlowDiskDetector {
  private static final long MIN_SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MIN_SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int SLOWNESS_FACTOR = 8;
  private static final int MIN_COMPARED_DISKS = 3;

  private final Member self;
  private final RunningClock clock;
  private final DiskLoad diskLoad;
  private final LocalHealth localHealth;
  private Map<Member, Long> slowSinceNanos = new HashMap<>();

  SlowDiskDetector(Member self, RunningClock clock, DiskLoad diskLoad, LocalHealth localHealth) {
    this.self = self;
    this.clock = clock;
    this.diskLoad = diskLoad;
    this.localHealth = localHealth;
  }

  private record Disk(Member member, long syncLatencyNanos, Runnable onSlow) {}

  void compareDisks(List<PeerHealth> peers, long nowNanos) {
    List<Disk> disks = new ArrayList<>();
    disks.add(new Disk(self, diskLoad.getSyncLatencyNanos(nowNanos), localHealth::markSlow));
    for (PeerHealth peer : peers) {
      PeerLink link = peer.getLink();
      disks.add(
          new Disk(
              link.getMember(),
              link.getSyncLatencyNanos(),
              () -> peer.markLagging("its syncs are persistently slow")));
    }
    disks.removeIf(disk -> disk.syncLatencyNanos == 0);
    disks.sort(Comparator.comparingLong(Disk::syncLatencyNanos));
    Map<Member, Long> previouslySlow = slowSinceNanos;
    slowSinceNanos = new HashMap<>();
    if (disks.size() < MIN_COMPARED_DISKS) {
      return;
    }
    long thresholdNanos =
        Math.max(
            MIN_SLOW_SYNC_NANOS, SLOWNESS_FACTOR * disks.get(disks.size() / 2).syncLatencyNanos);
    long runningNanos = clock.getNanos();
    for (Disk disk : disks) {
      if (disk.syncLatencyNanos > thresholdNanos) {
        long sinceNanos = previouslySlow.getOrDefault(disk.member, runningNanos);
        slowSinceNanos.put(disk.member, sinceNanos);
        if (runningNanos - sinceNanos >= MIN_SLOW_PERIOD_NANOS) {
          disk.onSlow.run();
        }
      }
    }
  }
}
