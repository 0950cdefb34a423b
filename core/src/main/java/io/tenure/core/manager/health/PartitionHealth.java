package io.tenure.core.manager.health;

import java.util.List;

/**
 * A partition's health. The texts are empty for a healthy one.
 *
 * @param cause why it is not healthy
 * @param action what the operator should do
 * @param nodeNames the nodes whose replicas are missing
 */
public record PartitionHealth(
    HealthState state, String cause, String action, List<String> nodeNames) {
  static final PartitionHealth HEALTHY =
      new PartitionHealth(HealthState.HEALTHY, "", "", List.of());

  public String formatReason() {
    return state == HealthState.HEALTHY ? "" : cause + "; " + action;
  }
}
