package io.tenure.core.manager.health;

/** A member of the manager group, as the leader sees it. */
public record ManagerHealth(String address, State state) {
  /** Whether the manager counts towards the majority. */
  public enum State {
    LEADER,
    FOLLOWER,
    /** It runs, but does not vote yet. */
    CATCHING_UP,
    DOWN
  }

  /** Returns the name under which the manager at {@code address} is listed beside the nodes. */
  public static String formatName(String address) {
    return "manager " + address;
  }
}
