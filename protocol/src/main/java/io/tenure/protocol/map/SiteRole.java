package io.tenure.protocol.map;

/** What a site does with its partitions. The ordinal is the wire value. */
public enum SiteRole {
  /** Serves calls. A cluster without a standby has this role. */
  ACTIVE,
  /** Seals its partitions for a switchover, which its managers may still cancel (S4). */
  SEALING,
  /** Seals its partitions, because the other site continues (S5, S7). */
  RETIRED,
  /** Copies the other site's committed records (S1). */
  STANDBY,
  /** A standby that has stopped copying for a forced promotion, which may still be refused (S6). */
  PROMOTING
}
