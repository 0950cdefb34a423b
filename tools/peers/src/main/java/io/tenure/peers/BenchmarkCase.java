package io.tenure.peers;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * A row of the comparison. Cases run in this order, so a cluster loses a server only in its last
 * one.
 */
public enum BenchmarkCase {
  PUT("put/s", false),
  MIXED("70% get, 30% put, operations/s", false),
  MIXED_P99("70/30 with put p99 ≤ 10 ms, operations/s", false),
  SINGLE_PUT("One client's put, p50 ms", true),
  LOCKS("Lock cycles/s", false),
  READERS("70/30 with 60 readers, operations/s", false),
  YCSB_A("YCSB A, operations/s", false),
  YCSB_B("YCSB B, operations/s", false),
  YCSB_C("YCSB C, operations/s", false),
  INSERT("Inserts/s", false),
  FACTORY("`factory` inside its limits, operations/s per server core", false),
  SECONDARY_PAUSED("Stall, secondary paused, ms", true),
  PRIMARY_PAUSED("Stall, primary paused, ms", true),
  PRIMARY_KILLED("Stall, primary killed, ms", true);

  private final String title;
  private final boolean latency;

  BenchmarkCase(String title, boolean latency) {
    this.title = title;
    this.latency = latency;
  }

  public String getTitle() {
    return title;
  }

  /** Returns whether the case's value is a time, so that lower is better. */
  public boolean isLatency() {
    return latency;
  }

  public boolean hasFault() {
    return this == SECONDARY_PAUSED || this == PRIMARY_PAUSED || this == PRIMARY_KILLED;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
