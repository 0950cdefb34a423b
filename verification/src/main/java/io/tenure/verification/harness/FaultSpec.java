package io.tenure.verification.harness;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One fault of a schedule. */
final class FaultSpec {
  public @Nullable Type type;
  public List<String> targets = List.of("any-node");
  public Duration at = Duration.ZERO;
  public Duration duration = Duration.ofSeconds(3);
  public List<String> peers = List.of("all", "clients");
  public Direction direction = Direction.BOTH;
  public Duration syncDelay = Duration.ofSeconds(1);

  enum Type {
    KILL,
    TERMINATE,
    PAUSE,
    PARTITION,
    SILENT_DEATH,
    POWER_LOSS,
    SLOW_DISK,
    FAILED_SYNC,
    FULL_DISK,
    WIPED_DISK,
    OLD_DISK,
    CORRUPT_DISK;

    boolean replacesFiles() {
      return this == WIPED_DISK || this == OLD_DISK || this == CORRUPT_DISK;
    }

    boolean blocksLinks() {
      return this == PARTITION || this == SILENT_DEATH || this == POWER_LOSS;
    }

    boolean destroysSyncedData() {
      return this == WIPED_DISK || this == OLD_DISK || this == CORRUPT_DISK;
    }
  }

  /** The traffic that a partition blocks, as seen by its targets. */
  enum Direction {
    BOTH,
    INBOUND,
    OUTBOUND
  }

  Type getType() {
    if (type == null) {
      throw new IllegalArgumentException(
          "the fault with targets %s has no type".formatted(targets));
    }
    return type;
  }

  void validate(FaultSchedule schedule) {
    boolean allowsClients = getType() == Type.PARTITION;
    targets.forEach(target -> TargetSelector.validateTarget(target, schedule, allowsClients));
    peers.forEach(peer -> TargetSelector.validateTarget(peer, schedule, true));
  }
}
