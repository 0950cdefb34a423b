package io.tenure.protocol;

/** The purpose of a connection. The ordinal is the wire value. */
public enum Role {
  /** A client's requests to a node. */
  CLIENT,
  /** A feed reader's stream from a node. */
  FEED,
  /** A node's appends to a peer. */
  REPLICATION,
  /** A learner's download of snapshots and history from a peer. */
  TRANSFER,
  /** A node's link to a manager. */
  NODE,
  /** Raft traffic between managers. */
  MANAGER,
  /** An operator's commands that create or change the manager group. */
  BOOTSTRAP,
  /** A gateway's channels to a node. */
  GATEWAY,
  /** A client's channels through a node that acts as its gateway. */
  FORWARDING,
  /** A feed reader's stream through a node that acts as its gateway. */
  FORWARDED_FEED,
  /** A node's checks of fences in other nodes' partitions (R18). */
  GRANT_QUERY,
  /** The exchanges of the other site's manager leader, which a node passes to its own. */
  SITE,
  /** A standby's node, which copies the records of an active site's node (S1). */
  STANDBY
}
