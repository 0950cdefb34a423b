package io.tenure.core.manager.health;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * One reason why a cluster is not healthy.
 *
 * @param action what the operator should do
 * @param servers the names of the nodes and managers that cause it
 * @param partitions the partitions that it affects
 */
public record Problem(
    Kind kind, String reason, String action, List<String> servers, List<Integer> partitions) {
  /** The kinds, most urgent first. Each has an alert rule and a section in the runbook. */
  public enum Kind {
    PARTITIONS_UNAVAILABLE,
    PARTITIONS_UNKNOWN,
    NO_MANAGER_LEADER,
    GRANTS_WITHHELD,
    DISK_FULL,
    MANAGER_DOWN,
    NODE_DOWN,
    NODE_SUPPRESSED,
    DATA_DAMAGED,
    SECURITY_FILE_INVALID,
    PARTITIONS_DEGRADED,
    SITE_UNREACHABLE,
    NO_STANDBY,
    STANDBY_LAGGING,
    LOST_RECORDS,
    ACCESS_FILES_DIFFER,
    STORES_REPLACED,
    MOVE_STUCK,
    SETTINGS_DIFFER;

    /** Returns false if the kind costs no fault tolerance. Its remedy may need restarts. */
    public boolean blocksRestart() {
      return switch (this) {
        case GRANTS_WITHHELD,
            SITE_UNREACHABLE,
            NO_STANDBY,
            STANDBY_LAGGING,
            LOST_RECORDS,
            ACCESS_FILES_DIFFER,
            STORES_REPLACED,
            MOVE_STUCK,
            SETTINGS_DIFFER ->
            false;
        default -> true;
      };
    }

    public HealthState getState() {
      return switch (this) {
        case PARTITIONS_UNAVAILABLE -> HealthState.UNAVAILABLE;
        case PARTITIONS_UNKNOWN -> HealthState.UNKNOWN;
        default -> HealthState.DEGRADED;
      };
    }

    public String getAlertName() {
      return Arrays.stream(name().split("_", -1))
          .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
          .collect(Collectors.joining("", "Tenure", ""));
    }
  }
}
